//go:build browser && relay

package e2e

import (
	"fmt"
	"iter"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/media"
	"github.com/chromedp/cdproto/security"
	"github.com/chromedp/chromedp"
)

// A television is a tab that plays HLS, by hls.js or by Chromium's own player.
type television struct {
	tab
	name   string
	raised iter.Seq2[media.EventPlayerErrorsRaised, error]
}

const ownPlayer = "Chromium's own player"

// idleTelevision has yet to be given an address.
func idleTelevision(t *testing.T, name string) television {
	tv := television{tab: newTab(t), name: name}
	must(chromedp.Call(tv.ctx, security.SetIgnoreCertificateErrors, security.SetIgnoreCertificateErrorsParams{Ignore: true}))
	tv.do(chromedp.Navigate(site + "/built/"))
	tv.raised = chromedp.Events(tv.ctx, media.PlayerErrorsRaised)
	must(chromedp.Call(tv.ctx, media.Enable, cdp.Empty{}))
	return tv
}

func newTelevision(t *testing.T, address string, own bool) television {
	tv := idleTelevision(t, "hls.js")
	script := string(must(os.ReadFile("testdata/players/node_modules/hls.js/dist/hls.min.js"))) + "\n" + fmt.Sprintf(hlsPage, address)
	if own {
		tv.name, script = ownPlayer, fmt.Sprintf(`window.faults = [];
			document.body.appendChild(Object.assign(document.createElement("video"), { muted: true, autoplay: true, src: %q }));`, address)
	}
	eval[bool](tv.tab, script+"true")
	return tv
}

// causes returns the reasons in Chromium's media log for the player's error, of which a page is told only the kind.
// The log comes in batches. The tab is closed if it has no error after a few of those.
func (tv television) causes() (all []string) {
	defer time.AfterFunc(5*time.Second, tv.close).Stop()
	for event := range tv.raised {
		for _, e := range event.Errors {
			for _, cause := range e.Cause {
				all = append(all, cause.ErrorType)
			}
		}
		if all != nil {
			break
		}
	}
	return all
}

// playsOn waits for so many more seconds of pictures, at 25 a second or more, and for sound.
func (tv television) playsOn(t *testing.T, seconds int, when string) {
	t.Helper()
	const video = `(v => %s)(document.querySelector("body > video"))`
	played := func() []int {
		return eval[[]int](tv.tab, fmt.Sprintf(video, "[v.getVideoPlaybackQuality().totalVideoFrames, v.webkitAudioDecodedByteCount]"))
	}
	from, faults := played(), ""
	eventually(t, tv.name+" to play "+when, func() bool {
		if faults = eval[string](tv.tab, fmt.Sprintf(video, `faults.join() + (v.error ? " fatal: " + v.error.message : "")`)); strings.Contains(faults, "fatal") {
			t.Fatalf("%s stopped %s: %s %v", tv.name, when, faults, tv.causes())
		}
		now := played()
		return now[0] > from[0]+25*seconds && now[1] > from[1]
	})
	fmt.Fprintf(t.Output(), "%s plays %s; faults so far: %q\n", tv.name, when, faults)
}

func (r *relayProcess) restart(t *testing.T) {
	r.Process.Kill()
	r.Wait()
	time.Sleep(700 * time.Millisecond)
	r.Cmd = exec.Command(r.Path, r.Args[1:]...)
	start(t, r.Cmd)
}

func TestRelayThatIsAloneRestartsUnderHLSJS(t *testing.T) {
	o := startOrigin(t, small, 10, usualDelay)
	o.playClip()
	r := o.startRelay(newAddress())
	tv := newTelevision(t, o.link.HLS(), false)
	tv.playsOn(t, 4, "at first")
	for range 3 {
		r.restart(t)
		tv.playsOn(t, 18, "after a restart")
	}
}

func smallLadder(o *origin) {
	o.ladder = small
	o.encode("test", "--layers-kbps", "200,300,500", "--size", "640x360", "--preset", "ultrafast")
}

func TestRelayFreezesAndTheOriginDiesUnderTelevisionsBehindACache(t *testing.T) {
	c := startCDN(t, smallLadder)
	sets := []television{newTelevision(t, c.address, true), newTelevision(t, c.address, false)}
	playOn := func(when string) {
		t.Helper()
		for _, tv := range sets {
			tv.playsOn(t, 7, when)
		}
	}
	playOn("at first")
	for _, r := range c.relays {
		r.Process.Signal(syscall.SIGSTOP)
		playOn("while a relay is frozen")
		r.Process.Signal(syscall.SIGCONT)
		playOn("after it has thawed")
	}
	c.origin.kill()
	time.Sleep(15 * time.Second)
	c.origin.start()
	time.Sleep(10 * time.Second)
	playOn("after an outage of the origin")
}

// A limit of that player, which keeps only the last three of the segments that are new: see docs/operators/relays.md.
func TestRelayCannotKeepChromiumsOwnPlayerGoingThroughAStallThatHLSJSOutlasts(t *testing.T) {
	o, r := loneRelay(t)
	own, other := newTelevision(t, o.link.HLS(), true), newTelevision(t, o.link.HLS(), false)
	own.playsOn(t, 4, "at first")
	r.Process.Signal(syscall.SIGSTOP)
	time.Sleep(7 * time.Second)
	r.Process.Signal(syscall.SIGCONT)
	other.playsOn(t, 14, "after a stall")
	own.insist(`document.querySelector("body > video").error`)
}
