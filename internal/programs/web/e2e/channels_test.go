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
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/transport"
)

// echoPage sends back every message, until a short one tells it to close the channel. It offers, unless it is given an offer.
const echoPage = `<script type="module">
	const pc = new RTCPeerConnection(), swap = async (body) => (await fetch("/", { method: "POST", body })).text();
	window.lanes = [0, 1].map((id) => Object.assign(pc.createDataChannel("", { negotiated: true, id, ...(id && { maxPacketLifeTime: 1500 }) }), {
		binaryType: "arraybuffer", onmessage: ({ data }) => data.byteLength === 2 ? lanes[id].close() : lanes[id].send(data),
	}));
	const offer = await swap(""), gathered = new Promise((done) => (pc.onicecandidate = (e) => e.candidate || done()));
	if (offer) await pc.setRemoteDescription({ type: "offer", sdp: offer });
	await pc.setLocalDescription();
	await gathered;
	const answer = await swap(pc.localDescription.sdp);
	if (answer) await pc.setRemoteDescription({ type: "answer", sdp: answer });
</script>`

// echoer is the native end of a connection to a browser that shows that page.
type echoer struct {
	transport.Conn
	events         transport.Events
	opened, closed chan bool
	echoes         [2]chan []byte
	lastBulk       []byte // to come back
}

func newEchoer() *echoer {
	e := &echoer{opened: make(chan bool), closed: make(chan bool), echoes: [2]chan []byte{make(chan []byte, 1000), make(chan []byte, 1000)}}
	e.events = transport.Events{
		Opened: func() { close(e.opened) }, Closed: func() { close(e.closed) },
		Message: func(lane transport.Lane, msg []byte) { e.echoes[lane] <- msg },
	}
	return e
}

func meetEchoPage(t *testing.T, stack *rtc.Stack, nativeOffers bool) *echoer {
	e, described := newEchoer(), make(chan transport.Description, 1)
	e.events.Described = func(d transport.Description, complete bool) {
		if complete {
			described <- d
		}
	}
	page := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch far, given := transport.ParseSDP(string(must(io.ReadAll(r.Body)))); {
		case r.Method == http.MethodGet:
			io.WriteString(w, echoPage)
		case nativeOffers && given:
			e.Accept(far)
		case nativeOffers:
			e.Conn = stack.Connect(nil, e.events)
			io.WriteString(w, (<-described).SDP(true))
		case given:
			e.Conn = stack.Connect(&far, e.events)
			io.WriteString(w, (<-described).SDP(false))
		}
	}))
	t.Cleanup(page.Close)
	browse(t, page.URL)
	receive(t, "the channels to open", e.opened)
	return e
}

// echo sends messages of every size on both lanes, and checks that they come back.
func (e *echoer) echo(t *testing.T) {
	t.Helper()
	var sent [][]byte
	for i := range 50 {
		sent = append(sent, make([]byte, []int{1, 30, 1156, 4624, transport.MaxMessage}[i%5]))
		rand.Read(sent[i])
		e.Send(transport.Control, sent[i])
	}
	for _, msg := range sent {
		e.echoBulk(t, msg)
	}
	for i, msg := range sent {
		if !bytes.Equal(receive(t, fmt.Sprint("echo ", i), e.echoes[transport.Control]), msg) {
			t.Fatalf("message %d came back changed", i)
		}
	}
}

// echoBulk sends a message on the bulk lane, and again if it is given up, until it comes back. Only copies of the last may come first.
func (e *echoer) echoBulk(t *testing.T, msg []byte) {
	t.Helper()
	e.Send(transport.Bulk, msg)
	for giveUp := time.After(patience); ; {
		select {
		case got := <-e.echoes[transport.Bulk]:
			if bytes.Equal(got, msg) {
				e.lastBulk = msg
				return
			} else if !bytes.Equal(got, e.lastBulk) {
				t.Fatalf("%d bytes came that were not awaited", len(got))
			}
		case <-time.After(3 * mesh.BulkLifetime):
			e.Send(transport.Bulk, msg)
		case <-giveUp:
			t.Fatalf("a message of %d bytes never came back", len(msg))
		}
	}
}

// giveUp has a block lost for good on one way, and checks that the next message passes it.
func (e *echoer) giveUp(t *testing.T, stack *rtc.Stack, way string) {
	t.Helper()
	// Only its short last packet gets through, ever.
	runScript(t, `nft 'add table ip long%[1]d; add chain ip long%[1]d in { type filter hook input priority 0; }
		add rule ip long%[1]d in udp %[2]s %[1]d udp length > 1000 drop'`, stack.Addr().Port(), way)
	e.Send(transport.Bulk, make([]byte, 4700))
	e.echoBulk(t, []byte{3, 3, 3})
}

// Firefox takes a skip, but ignores a lifetime: see docs/known-issues.md.
func TestABrowserAndTheNativeStackEachGiveUpAnOldBlockAndGoOn(t *testing.T) {
	t.Parallel()
	ways := []string{"sport", "dport"}
	if *firefox != "" {
		ways = ways[:1]
	}
	for _, way := range ways {
		t.Run(way, func(t *testing.T) {
			stack := must(rtc.Listen(rtc.Config{Listen: serverIP + ":0"}))
			defer stack.Close()
			c := meetEchoPage(t, stack, true)
			defer c.Close()
			c.echoBulk(t, []byte{1})
			c.giveUp(t, stack, way)
		})
	}
}

// burst sends slices together on the bulk lane, and reports whether all came back. Those that do must be whole and in order.
func (e *echoer) burst(t *testing.T) bool {
	t.Helper()
	var owed [][]byte
	for i := range 3 {
		owed = append(owed, make([]byte, 4624))
		rand.Read(owed[i])
		e.Send(transport.Bulk, owed[i])
	}
	for all := true; ; {
		select {
		case got := <-e.echoes[transport.Bulk]:
			i := slices.IndexFunc(owed, func(msg []byte) bool { return bytes.Equal(msg, got) })
			if i < 0 {
				t.Fatalf("%d bytes came changed, twice or out of order", len(got))
			}
			all, owed = all && i == 0, owed[i+1:]
			if len(owed) == 0 {
				return all
			}
		case <-time.After(4 * mesh.BulkLifetime):
			return false
		}
	}
}

// A busy machine may make any one burst too old. But each meets the fault, so none comes back whole unless it is repaired.
func TestABrowserAndTheNativeStackEachRepairBlocksInOrder(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"sport", "dport"} {
		t.Run(way, func(t *testing.T) {
			stack := must(rtc.Listen(rtc.Config{Listen: serverIP + ":0"}))
			defer stack.Close()
			c, port := meetEchoPage(t, stack, true), stack.Addr().Port()
			defer c.Close()
			runScript(t, `nft 'add table ip repair%[1]d; add chain ip repair%[1]d in { type filter hook input priority 0; }'`, port)
			drop := func(which string) {
				runScript(t, `nft 'flush chain ip repair%[1]d in; add rule ip repair%[1]d in udp %[2]s %[1]d udp length > 1000 %[3]s drop'`, port, way, which)
			}
			// A cut is measured in packets, so that it is short on any machine: it takes all of a slice.
			for _, which := range []string{"numgen inc mod 7 == 2", "numgen inc mod 1000 < 4"} {
				deadline := time.Now().Add(patience)
				for drop(which); !c.burst(t); drop(which) {
					if time.Now().After(deadline) {
						t.Fatalf("the loss of packets by %q was never repaired", which)
					}
				}
			}
		})
	}
}

// With -firefox, this holds the native stack's SCTP and DTLS records to Firefox's.
func TestABrowserEchoesTheNativeStackOverALossyPath(t *testing.T) {
	t.Parallel()
	for _, nativeOffers := range []bool{true, false} {
		t.Run(fmt.Sprint("the native end offers: ", nativeOffers), func(t *testing.T) {
			stack := must(rtc.Listen(rtc.Config{Listen: serverIP + ":0"}))
			defer stack.Close()
			c := meetEchoPage(t, stack, nativeOffers)
			defer c.Close()
			runScript(t, `nft 'add table ip lossy%[1]d; add chain ip lossy%[1]d in { type filter hook input priority 0; }
				add rule ip lossy%[1]d in udp sport %[1]d numgen inc mod 41 == 9 drop; add rule ip lossy%[1]d in udp dport %[1]d numgen inc mod 41 == 9 drop'`, stack.Addr().Port())

			c.echo(t)
			c.Send(transport.Control, make([]byte, 2))
			receive(t, "word that the channel has closed", c.closed)
		})
	}
}

// A browser doubts a path after five seconds of silence, so the second outage is longer.
func TestABrowsersChannelsOutlastTheNativeProcess(t *testing.T) {
	t.Parallel()
	stack := must(rtc.Listen(rtc.Config{Listen: serverIP + ":0"}))
	c := meetEchoPage(t, stack, false)
	for _, outage := range []time.Duration{0, 7 * time.Second, time.Second} {
		c.echo(t) // which takes seconds, and would leave what was kept too old to be taken up
		kept := c.Conn.(transport.Keepable).Keep()
		for range 100 { // records whose numbers the next process cannot know
			c.Send(transport.Control, make([]byte, 1156))
			receive(t, "an echo", c.echoes[transport.Control])
		}
		c.Conn.(transport.Keepable).Leave()
		c.Close()
		stack.Close()
		time.Sleep(outage)

		stack, c = must(rtc.Listen(rtc.Config{Listen: stack.Addr().String()})), newEchoer()
		began := time.Now()
		c.Conn = stack.Revive(kept, c.events)
		c.Send(transport.Control, []byte{1})
		receive(t, "the first echo", c.echoes[transport.Control])
		t.Logf("after %v away, the first echo took %v", outage, time.Since(began))
	}
	c.echo(t)
	c.giveUp(t, stack, "sport") // which the browser must have agreed to afresh
	c.Close()
	stack.Close()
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
