//go:build browser

package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/transport"
	"layermesh/internal/network/viewer"
	"layermesh/internal/programs/dashboard"
)

// openDashboard opens an origin's on a small phone, with the token in its address.
func openDashboard(t *testing.T, o *origin) tab {
	address := must(url.Parse(o.admin))
	address.User = url.UserPassword("anyone", must(ingest.ReadToken(filepath.Join(filepath.Dir(o.token), "admin.token"))))
	b := newTab(t)
	b.do(chromedp.EmulateViewport(360, 640), chromedp.Navigate(address.String()))
	return b
}

// untilVerdict waits for a colour and some words, which must be on the first screen. Nothing there may be green unless the verdict is.
func (b tab) untilVerdict(level string, words ...string) {
	b.Helper()
	claim := fmt.Sprintf(`document.querySelector("#status").className === %q`, level)
	for _, w := range words {
		claim += fmt.Sprintf(` && document.querySelector("#problem").textContent.includes(%q)`, w)
	}
	b.until(claim)
	b.insist(`document.querySelector("#problem").getBoundingClientRect().bottom <= innerHeight`, `document.documentElement.scrollWidth <= innerWidth`,
		`!document.querySelector(".good") || document.querySelector("#status").className === "good"`)
	b.photograph("dashboard " + level + " " + strings.NewReplacer("/", "", "<", "").Replace(strings.Join(words, " ")))
}

// spectator is a native viewer that shares nothing. If it is walled in, its WebRTC gets nowhere.
type spectator struct {
	*rtc.Stack
	walledIn bool
}

func (s spectator) Connect(offer *transport.Description, ev transport.Events) transport.Conn {
	if s.walledIn {
		ev.Described = func(transport.Description, bool) {}
	}
	return s.Stack.Connect(offer, ev)
}

func (spectator) Status(mesh.Time, status.Reason) {}
func (spectator) Play(mesh.Time, peer.Play)       {}

func (o *origin) addSpectators(n int, walledIn bool) {
	for range n {
		s := spectator{must(rtc.Listen(rtc.Config{Listen: "127.0.0.1:0"})), walledIn}
		v := viewer.Join(s, o.link, peer.Config{Upload: -1}, s)
		o.t.Cleanup(func() { v.Leave(); s.Close() })
	}
}

// putByHand hands over three bytes as a segment of three layers, whose lengths it gives as it is told.
func (o *origin) putByHand(lengths string) {
	put := must(http.NewRequest(http.MethodPut, o.admin+ingest.Path+"feed/0", strings.NewReader("abc")))
	put.Header.Set("Authorization", "Bearer "+must(ingest.ReadToken(o.token)))
	put.Header.Set("Layermesh-Layers", lengths)
	put.Header.Set("Layermesh-Layers-Kbps", "200,300,500")
	must(http.DefaultClient.Do(put)).Body.Close()
}

func TestTheDashboardIsGreenOnlyWhileTheFeedIsWhole(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	b := openDashboard(t, o)
	var dropped atomic.Int64 // as an encoder that is short of CPU would say
	admin := must(url.Parse(o.admin))
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(admin)
		r.Out.Header.Set("Layermesh-Health", fmt.Sprint("dropped_ms=", dropped.Load()))
	}})
	t.Cleanup(proxy.Close)
	o.admin = proxy.URL
	held := o.playClip()
	o.addSpectators(1, false)
	b.until(`document.querySelector("#base b").textContent === "100.00%"`)
	b.untilVerdict("good")

	dropped.Store(7000)
	b.untilVerdict("bad", "dropped 7.0 s of the last 30", "more cores")
	held.Store(true)
	b.untilVerdict("bad", "No segments are arriving")
	b.until(`!document.querySelector("#saved b").textContent.includes("%")`)
}

func TestTheDashboardIsNotGreenWhileViewersAreQueued(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, []int{400}, 2)
	o.playClip()
	o.addSpectators(10, false)
	openDashboard(t, o).untilVerdict("bad", "viewers are waiting for room", "layermesh relay")
}

func TestTheDashboardTellsViewersWhoCannotConnectFromThoseWaitingForRoom(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	o.playClip()
	o.addSpectators(1, false)
	o.addSpectators(2, true)
	b := openDashboard(t, o)
	b.untilVerdict("bad", "2 of 3 viewers cannot connect", "STUN")
	b.insist(`!document.querySelector(".tiles").textContent.includes("waiting for room")`)
}

func TestTheDashboardSaysWhatTheLadderIsAndWhy(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, nil, 6, "DELAY_MS=3000")
	feed := changing(t)[12:]
	o.playGroups(feed)
	var shown, carried float64 // in kbps; all but the base is the picture
	for _, g := range feed {
		for j, layer := range g.Layers {
			kbps := float64(len(layer)) / 125 / float64(len(feed))
			shown, carried = shown+kbps*float64(min(j, 1)), carried+kbps
		}
	}
	open(t, o.link)
	b := openDashboard(t, o)
	// The dashboard measures the last few segments, which differ a little from the mean.
	b.until(fmt.Sprintf(`((m) => m && Math.abs(m[1] / %f - 1) < 0.05 && Math.abs(m[2] / %f - 1) < 0.05)(
		document.querySelector("#rates").textContent.match(/^Each viewer sees (\d+) kbps, of (\d+) kbps carried\.$/))`, shown, carried))
	b.insist(`document.querySelector("#ladder b").textContent == "250 kbps + 250 kbps"`, `document.querySelector("#why").textContent.length > 20`,
		`!document.querySelector("#layers").textContent.includes("2 layers")`, `document.querySelector("#picture").children.length > 0`)
}

func TestTheDashboardListsNoLayersBeforeTheFirstFeed(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, nil, 0)
	b := openDashboard(t, o)
	b.until(`document.querySelector("#facts").textContent.includes("No segments yet")`)
	b.insist(`document.querySelector("#layers").children.length === 1`)
	o.putByHand("1,1,1")
	b.until(`document.querySelector("#layers").children.length === 4 && !document.querySelector("#viewers").innerHTML.includes("NaN")`)
}

func TestTheDashboardSaysWhyAnEncoderWasRefusedInPlainText(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	b := openDashboard(t, o)
	o.putByHand("<img src=x>")
	b.untilVerdict("bad", "refused the encoder at 127.0.0.1", "<img src=x>")
	b.insist(`!document.querySelector("#problem img")`)
}

func TestTheDashboardTellsARefusedTokenFromADeadOrigin(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	b := openDashboard(t, o)
	b.until(`document.querySelector("#facts").textContent.includes("No segments yet")`)
	o.kill()
	b.untilVerdict("bad", "The origin is not answering")
	if err := os.Remove(filepath.Join(filepath.Dir(o.token), "admin.token")); err != nil {
		t.Fatal(err)
	}
	o.start()
	b.untilVerdict("bad", "refuses this page's token")
}

func TestTheDashboardsButtonSaysWhenItDidNothing(t *testing.T) {
	t.Parallel()
	d := dashboard.New(dashboard.Action{Label: "Halftime", Do: func() error { return errors.New("halftime is already under way") }})
	d.Record(dashboard.Snapshot{At: time.Second, Name: "<b>final</b>", Status: dashboard.NoFeed})
	server := httptest.NewServer(d)
	t.Cleanup(server.Close)
	b := open(t, must(url.Parse(server.URL)))
	b.until(`document.querySelector("#name").textContent === "<b>final</b>"`)
	b.do(chromedp.Click("#actions button"))
	b.until(`document.querySelector("#actions button").textContent === "Halftime is already under way"`)
}
