//go:build browser

package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"testing"
	"time"

	"layermesh/internal/network/rtc"
	"layermesh/internal/network/transport"
)

// echoPage sends back every message, until a short one tells it to close the channel. It offers, unless it is given an offer.
const echoPage = `<script type="module">
	const pc = new RTCPeerConnection(), swap = async (body) => (await fetch("/", { method: "POST", body })).text();
	window.lanes = [0, 1].map((id) => Object.assign(pc.createDataChannel("", { negotiated: true, id }), {
		binaryType: "arraybuffer", onmessage: ({ data }) => data.byteLength === 2 ? lanes[id].close() : lanes[id].send(data),
	}));
	const offer = await swap(""), gathered = new Promise((done) => (pc.onicecandidate = (e) => e.candidate || done()));
	if (offer) await pc.setRemoteDescription({ type: "offer", sdp: offer });
	await pc.setLocalDescription();
	await gathered;
	const answer = await swap(pc.localDescription.sdp);
	if (answer) await pc.setRemoteDescription({ type: "answer", sdp: answer });
</script>`

// With -firefox, this holds the native stack's SCTP and DTLS records to Firefox's.
func TestABrowserEchoesTheNativeStackOverALossyPath(t *testing.T) {
	t.Parallel()
	for _, nativeOffers := range []bool{true, false} {
		t.Run(fmt.Sprint("the native end offers: ", nativeOffers), func(t *testing.T) {
			stack := must(rtc.Listen(rtc.Config{Listen: serverIP + ":0"}))
			defer stack.Close()
			described, opened, closed := make(chan transport.Description, 1), make(chan bool), make(chan bool)
			echoes := [2]chan []byte{make(chan []byte, 1000), make(chan []byte, 1000)}
			ev := transport.Events{
				Described: func(d transport.Description, complete bool) {
					if complete {
						described <- d
					}
				},
				Opened: func() { close(opened) }, Closed: func() { close(closed) },
				Message: func(lane transport.Lane, msg []byte) { echoes[lane] <- msg },
			}
			var c transport.Conn
			page := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch far, given := transport.ParseSDP(string(must(io.ReadAll(r.Body)))); {
				case r.Method == http.MethodGet:
					io.WriteString(w, echoPage)
				case nativeOffers && given:
					c.Accept(far)
				case nativeOffers:
					c = stack.Connect(nil, ev)
					io.WriteString(w, (<-described).SDP(true))
				case given:
					c = stack.Connect(&far, ev)
					io.WriteString(w, (<-described).SDP(false))
				}
			}))
			defer page.Close()
			browse(t, page.URL)
			receive(t, "the channels to open", opened)
			defer c.Close()
			runScript(t, `nft 'add table ip lossy%[1]d; add chain ip lossy%[1]d in { type filter hook input priority 0; }
				add rule ip lossy%[1]d in udp sport %[1]d numgen inc mod 41 == 9 drop; add rule ip lossy%[1]d in udp dport %[1]d numgen inc mod 41 == 9 drop'`, stack.Addr().Port())

			var sent [][]byte
			for i := range 100 {
				sent = append(sent, make([]byte, []int{1, 30, 1156, 4624, transport.MaxMessage}[i%5]))
				rand.Read(sent[i])
				c.Send(transport.Lane(i%2), sent[i])
			}
			for i, msg := range sent {
				if !bytes.Equal(receive(t, fmt.Sprint("echo ", i), echoes[i%2]), msg) {
					t.Fatalf("message %d came back changed", i)
				}
			}
			c.Send(transport.Control, make([]byte, 2))
			receive(t, "word that the channel has closed", closed)
		})
	}
}

func runScript(t testing.TB, format string, args ...any) {
	t.Helper()
	if out, err := exec.Command("sh", "-ec", fmt.Sprintf(format, args...)).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

func receive[T any](t *testing.T, what string, from <-chan T) (v T) {
	t.Helper()
	select {
	case v = <-from:
	case <-time.After(patience):
		t.Fatal("gave up waiting for", what)
	}
	return v
}
