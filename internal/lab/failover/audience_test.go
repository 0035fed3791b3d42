//go:build linux && failover

package failover

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/chromedp/chromedp"
)

// play is one segment as a viewer reported it. A deadline that was missed has no number.
type play struct {
	Seq, Layers int
	SHA256      string
}

// audience is some `watch` processes, and a Chromium, which is the last of them.
type audience struct {
	*group
	tab       context.Context
	processes []*process

	lock    sync.Mutex
	plays   [][]play
	reasons []string // for the latest status of each process
}

// withoutUDP stands for the upload of a viewer whose UDP the firewall drops.
const withoutUDP = -1

// recordPlays is run in the page.
const recordPlays = `localStorage["layermesh.sharing"] = 25; window.plays = [];
	addEventListener("layermesh:segment", ({detail}) => plays.push({seq: detail.seq, layers: detail.layers}));
	addEventListener("layermesh:missed", () => plays.push({}));
	document.querySelector("layermesh-player").uploadLimit = 25; true`

// gather returns an audience once all of it has had a picture for a while. Each viewer shares as many Mbps as it is told.
func gather(g *group, viewers int, upload func(viewer int) int) *audience {
	a, link := &audience{group: g, plays: make([][]play, viewers+1), reasons: make([]string, viewers)}, g.describe(0).Link
	for i := range viewers {
		share, gid := "--no-upload", uint32(0)
		if mbps := upload(i); mbps > 0 {
			share = fmt.Sprint("--upload-mbps=", mbps)
		} else if mbps == withoutUDP {
			gid = noUDP
		}
		a.processes = append(a.processes, g.run(fmt.Sprint("viewer", i), gid, func(text string) {
			var line struct {
				Play, Missed *play
				Status       *struct{ Reason string }
			}
			a.lock.Lock()
			defer a.lock.Unlock()
			if json.Unmarshal([]byte(text), &line) == nil && line.Play != nil {
				a.plays[i] = append(a.plays[i], *line.Play)
			} else if line.Missed != nil {
				a.plays[i] = append(a.plays[i], play{})
			} else if line.Status != nil {
				a.reasons[i] = line.Status.Reason
			}
		}, "watch", link, "--json", "--quiet", share))
		time.Sleep(100 * time.Millisecond)
	}
	allocator, stop := chromedp.NewExecAllocator(context.Background(), chromedp.Headless, chromedp.NoSandbox, chromedp.DisableGPU, chromedp.NoFirstRun,
		chromedp.Flag("disable-background-networking", true), chromedp.Flag("disable-dev-shm-usage", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE "+host+", EXCLUDE *.local"))
	g.Cleanup(stop)
	a.tab, _ = chromedp.NewContext(allocator)
	g.must(chromedp.Do(a.tab, chromedp.Navigate(link)))
	_, err := chromedp.Run(a.tab, chromedp.Evaluate[bool](recordPlays))
	g.must(err)
	a.awaitPictures(10)
	return a
}

// look returns all that each viewer has reported.
func (a *audience) look() [][]play {
	shown, err := chromedp.Run(a.tab, chromedp.Evaluate[[]play]("plays"))
	a.must(err)
	a.lock.Lock()
	defer a.lock.Unlock()
	a.plays[len(a.plays)-1] = shown
	return append([][]play(nil), a.plays...)
}

// find returns a process whose status has a reason, or -1.
func (a *audience) find(reason string) int {
	a.lock.Lock()
	defer a.lock.Unlock()
	return slices.Index(a.reasons, reason)
}

// awaitPictures waits until every viewer's last so many reports, all of them new, are of pictures.
func (a *audience) awaitPictures(n int) {
	before := a.look()
	a.await("everyone to have a picture", func() bool {
		for i, plays := range a.look() {
			if !pictured(before[i], plays, n) {
				return false
			}
		}
		return true
	})
}

// pictured reports whether a viewer's last n reports are all new, and of pictures.
func pictured(before, plays []play, n int) bool {
	return len(plays) >= len(before)+n && skips(plays[len(plays)-n:]) == 0
}

// skips counts the reports that were not of a picture.
func skips(plays []play) (n int) {
	for _, p := range plays {
		if p.Layers == 0 {
			n++
		}
	}
	return n
}

// check requires each viewer to have reported every number once and in order, and all to have played the same bytes.
// It returns the most segments that any skipped.
func (a *audience) check(maySkip bool) (most int) {
	sums := map[[2]int]string{}
	for i, plays := range a.look() {
		last, skipped := 0, 0
		for _, p := range plays {
			if p.Seq == 0 {
				continue
			} else if last > 0 && p.Seq != last+1 {
				a.Errorf("viewer %d reported %d after %d", i, p.Seq, last)
			}
			if last = p.Seq; p.Layers == 0 {
				skipped++
			} else if key := [2]int{p.Seq, p.Layers}; p.SHA256 != "" && sums[key] != "" && sums[key] != p.SHA256 {
				a.Errorf("viewer %d played other bytes than the rest for segment %d", i, p.Seq)
			} else if p.SHA256 != "" {
				sums[key] = p.SHA256
			}
		}
		if most = max(most, skipped); !maySkip && skips(plays) > 0 {
			a.Errorf("viewer %d had no picture %d times in %d", i, skips(plays), len(plays))
		}
	}
	return most
}
