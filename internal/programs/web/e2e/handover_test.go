//go:build browser

package e2e

import (
	"fmt"
	"mime"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"layermesh/internal/programs/explain"
	"layermesh/internal/programs/web"
)

// openSlowly films a page whose peer's last bytes come only once they are released.
func (b tab) openSlowly(o *origin) (release func()) { return b.openWithout(o, corePath) }

// openWithout does that to any of its files.
func (b tab) openWithout(o *origin, path string) (release func()) {
	module, released, files := must(os.ReadFile(filepath.Join(siteFolder, path))), make(chan struct{}), http.NewServeMux()
	files.Handle("/", http.FileServer(http.Dir(siteFolder)))
	files.HandleFunc("/"+path, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", mime.TypeByExtension(filepath.Ext(path)))
		w.Write(module[:len(module)-1000])
		select {
		case <-released:
			w.Write(module[len(module)-1000:])
		case <-r.Context().Done():
		}
	})
	server := httptest.NewServer(files)
	b.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	link := o.link
	link.Page = server.URL
	b.before("{" + framesProbe + "}")
	b.goTo(link.String())
	return func() { close(released) }
}

// awaitVideo returns once a newcomer would find a segment about to fall due.
func (o *origin) awaitVideo(delaySeconds int) {
	eventually(o.t, "a whole delay of video", func() bool { return len(o.dueTimes()) > delaySeconds+2 })
}

const notingRequests = `{
	const real = fetch;
	window.asked = [];
	window.fetch = (url, how) => real(url, how).then((reply) => {
		const [, from = 0, to = Infinity] = (reply.status == 206 && /(\d+)-(\d+)/.exec(new Headers(how.headers).get("Range"))) || [];
		if (reply.ok) asked.push({ url: String(url).split("?")[0], from: +from, to: +to });
		return reply;
	});
}`

func TestThePeerCarriesOnFromThePreludeWithNothingRepeatedOrLost(t *testing.T) {
	t.Parallel()
	relay := newAddress()
	o := startOrigin(t, small, 6, usualDelay, "RELAYS=http://"+relay)
	o.playClip()
	start(t, exec.Command(layermesh, "relay", o.link.String(), "--listen", relay))
	o.awaitVideo(8)
	// The second outlasts all that had been made when it began.
	for _, alone := range []int{1, 11} {
		t.Run(fmt.Sprint("after ", alone), func(t *testing.T) {
			t.Parallel()
			b := newLoneTab(t)
			b.before(listening + notingRequests)
			release := b.openSlowly(o)
			b.until(fmt.Sprintf(`window.reported?.filter((s) => s.layers).length >= %d`, alone))
			b.insist(`player.state == "base_only" && !player.paused && !player.stats`, `!(told.length = 0)`)
			release()
			b.await("every layer", func(v view) bool { return v.lately(2, 3, 3) })
			b.wantOnTime(o)
			b.wantTold([]explain.Message{}...)
			b.insist(`handed.every((s, i) => s.Seq == handed[0].Seq + i && s.Layers)`)
			// The blocks of a layer that the mesh has not brought may be asked for in several ranges.
			if twice := eval[[]string](b, `asked.filter((a, i) => /manifest|layer$/.test(a.url) &&
				asked.slice(0, i).some((b) => b.url == a.url && b.from <= a.to && a.from <= b.to)).map((a) => a.url)`); len(twice) > 0 {
				t.Error("these were fetched twice:", twice)
			}
		})
	}
}

// notingChannels counts the data channels that open before the peer has started, and the bytes that they ever bring.
// It leaves out those of a visit to a tracker, whose ICE password is always the same.
const notingChannels = `{
	const { createDataChannel } = RTCPeerConnection.prototype;
	window.early = { opened: 0, bytes: 0 };
	RTCPeerConnection.prototype.createDataChannel = function (...args) {
		const channel = createDataChannel.apply(this, args);
		channel.addEventListener("open", () => {
			if (window.layermeshHost || this.remoteDescription.sdp.includes("a=ice-pwd:layermesh")) return;
			early.opened++;
			channel.addEventListener("message", ({ data }) => (early.bytes += data.byteLength));
		});
		return channel;
	};
}`

// notingStart notes when the peer starts, in ms from the page's own start.
const notingStart = `{
	const looking = setInterval(() => window.layermeshHost && (clearInterval(looking), (window.peerBegan = performance.now())), 10);
}`

// A page gives up the pipes that it opened early once they are earlyLife ms old. One whose peer starts by half of that must use them.
const earlyLife = 3000

// wantEarlyPipes opens pages until one makes a claim true. The wait is for a page that starts in time: one that does, and fails, fails the test.
// begin opens one, and returns a way to let its download end.
func wantEarlyPipes(t *testing.T, script, opened, claim string, begin func(tab) (release func())) {
	t.Helper()
	browser, stop := newChromium()
	t.Cleanup(stop)
	must(0, chromedp.Do(browser))
	eventually(t, "a page that starts in time", func() bool {
		b := visit(t, browser)
		defer b.close()
		b.before(script + notingStart)
		release := begin(b)
		b.until(fmt.Sprintf("%s || performance.now() > %d", opened, 2*earlyLife))
		release()
		b.watch(1)
		if eval[float64](b, "peerBegan") < earlyLife/2 {
			b.until(claim)
		}
		return eval[bool](b, claim)
	})
}

func TestAConnectionThatOpensDuringTheDownloadBringsTheVideo(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 60)
	o.playClip()
	o.addNativeViewers(2)
	o.awaitVideo(5)
	// The tracker that the page calls first never answers.
	dead := must(net.Listen("tcp", "127.0.0.1:0"))
	defer dead.Close()
	o.link.Trackers, o.link.Members = append(o.link.Trackers, "http://"+dead.Addr().String()), 1
	wantEarlyPipes(t, notingChannels, "window.early?.opened", "early.bytes > 20e3", func(b tab) func() { return b.openSlowly(o) })
}

// notingVisits counts the pipes that have brought a message, and notes whether the page has spoken on the first.
const notingVisits = `{
	window.visits = { heard: 0, first: false };
	const note = (pipe) => {
		pipe.addEventListener("message", () => {
			const first = ++visits.heard === 1, { send } = pipe;
			pipe.send = (data) => ((visits.first ||= first), send.call(pipe, data));
		}, { once: true });
		return pipe;
	};
	const { createDataChannel } = RTCPeerConnection.prototype;
	RTCPeerConnection.prototype.createDataChannel = function (...args) {
		return note(createDataChannel.apply(this, args));
	};
	window.WebSocket = new Proxy(WebSocket, { construct: (Socket, args) => note(new Socket(...args)) });
}`

func TestAVisitThatBeginsBeforeThePlayersScriptIsThePlayersOwn(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 60)
	o.playClip()
	o.awaitVideo(5)
	needs, _ := web.Needs(must(os.ReadFile(filepath.Join(siteFolder, "index.html"))))
	wantEarlyPipes(t, notingVisits, "window.visits?.heard", "visits.first", func(b tab) func() { return b.openWithout(o, needs[1]) })
}
