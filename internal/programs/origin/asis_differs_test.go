package origin

// What is taken for a difference between viewers, and for how long.

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/tracks"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
)

func (p *packager) awaitFile(n int) {
	for p.next() <= n {
		time.Sleep(100 * time.Millisecond)
	}
}

func TestADifferenceIsNeverForgottenEarly(t *testing.T) {
	const odd = 16
	for name, c := range map[string]struct{ paired, outage, restart, loss bool }{
		"listed with the next":            {paired: true},
		"while the origin is down":        {outage: true},
		"and the encoder then restarts":   {outage: true, restart: true},
		"when the origin loses its disks": {loss: true},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			r := start(t, ordinary(t), false)
			p := newPackager(t, packaging{heights: []int{360}, personal: between(odd, odd+1), lumpy: func(made int) int {
				if c.paired && made == odd+1 {
					return odd
				}
				return made
			}})
			link, stop := r.Link(), p.follow(t, lineup.Main, []string{r.cfg.Admin}, r.cfg)
			awaitList(t, link, hasTracks(1))
			if c.outage {
				r.stop()
			}
			p.awaitFile(odd)
			until := time.Now().Add(ingest.WithheldFor)
			p.awaitFile(odd + 12)
			if c.restart {
				stop()
				p.follow(t, lineup.Main, []string{r.cfg.Admin}, r.cfg)
			}
			if c.loss {
				r.stop()
				must(0, errors.Join(os.RemoveAll(filepath.Join(r.cfg.Data, settings.TracksDir)), os.RemoveAll(filepath.Join(r.cfg.Data, folder.BroadcastsDir))))
			}
			if c.outage || c.loss {
				r = start(t, r.Server.cfg, false)
			}
			for time.Sleep(15 * time.Second); time.Until(until) > 0; time.Sleep(5 * time.Second) {
				if l := listOf(link); !strings.HasPrefix(l.Note, tracks.Withheld) {
					t.Fatalf("with %v to go, the list is %+v", time.Until(until), l.Head)
				}
			}
			if time.Sleep(20 * time.Second); listOf(link).Note != "" {
				t.Errorf("afterwards, the list is %+v", listOf(link).Head)
			}
		})
	}
}

func TestAVariantThatIsOnlyLongerIsADifference(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		isSeconds := func(r *http.Request) bool {
			return r.FormValue("t") == "1" && strings.HasSuffix(r.URL.Path, "seg15.m4s")
		}
		r, _ := carrying(t, packaging{edge: forSome(isSeconds, func(w http.ResponseWriter, _ *http.Request, origin http.Handler) {
			w.Write(append(origin.(*packager).bytes(360, 15, 0), "a mark"...))
		}), heights: []int{360}})
		awaitList(t, r.Link(), func(l tracks.List) bool { return strings.Contains(l.Note, "different bytes") })
	})
}

func TestLikeNamesInTwoFoldersAreNoDifference(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r, p := carrying(t, packaging{heights: []int{360}, name: func(height, n, _ int) string {
			if n < 14 {
				return fmt.Sprintf("first/v%d/seg%d.m4s", height, n)
			}
			return fmt.Sprintf("second/v%d/seg%d.m4s", height, n-4)
		}})
		if p.awaitFile(22); listOf(r.Link()).Rollout != 100 {
			t.Errorf("the list is %+v", listOf(r.Link()).Head)
		}
	})
}

// dated has a date range for a break from file 16, whose end is marked before another.
func dated(p *packager, end int) func(int) string {
	date := func(n int) string { return p.began.Add(time.Duration(n) * 2 * time.Second).Format(time.RFC3339) }
	return func(n int) string {
		tags, tag := "#EXT-X-PROGRAM-DATE-TIME:"+date(n), "\n#EXT-X-DATERANGE:ID=\"7\",START-DATE=\""+date(16)
		if n >= 16 && n <= end {
			tags += tag + `",PLANNED-DURATION=10,SCTE35-OUT=0xFC`
		}
		if n == end {
			tags += fmt.Sprint(tag, `",DURATION=`, 2*(end-16), ",SCTE35-IN=0xFC")
		}
		return tags
	}
}

func TestABreakThatOverrunsItsPlanIsLeftOutAndSharingGoesOn(t *testing.T) {
	for _, end := range []int{22, 30} {
		for _, isDated := range []bool{false, true} {
			memnet.Run(t, fmt.Sprint(end, isDated), func(t *testing.T) {
				r, p := carrying(t, packaging{heights: []int{360}, personal: between(16, end), tags: at(map[int]string{16: "#EXT-X-CUE-OUT:10", end: "#EXT-X-CUE-IN"})})
				if isDated {
					p.change(func(how *packaging) { how.tags = dated(p, end) })
				}
				missed := joinSwarm(t, awaitList(t, r.Link(), hasTracks(1)).Tracks[0]).missed(t, p, 360, 14, end+4)
				if len(missed) != end-16 || missed[0] != 16 || listOf(r.Link()).Rollout != 100 {
					t.Errorf("%v did not come, and the list is %+v", missed, listOf(r.Link()).Head)
				}
			})
		}
	}
}

func TestADifferenceAfterABreakStopsAllSharing(t *testing.T) {
	for name, c := range map[string]struct {
		tags   map[int]string
		odd    int
		within time.Duration
	}{
		"whose end is marked":    {map[int]string{14: "#EXT-X-CUE-OUT:4", 16: "#EXT-X-CUE-IN"}, 16, 2 * time.Second},
		"that is well over":      {map[int]string{14: "#EXT-X-CUE-OUT:4"}, 20, 2 * time.Second},
		"whose end never is, so": {map[int]string{14: "#EXT-X-CUE-OUT:4"}, 16, 10*time.Minute + 5*time.Second},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			r, p := carrying(t, packaging{heights: []int{360}, personal: between(c.odd, c.odd+1), tags: at(c.tags)})
			s := joinSwarm(t, awaitList(t, r.Link(), hasTracks(1)).Tracks[0])
			p.awaitFile(c.odd)
			if time.Sleep(c.within); listOf(r.Link()).Rollout != 0 || len(s.missed(t, p, 360, c.odd, c.odd+5)) != 5 {
				t.Errorf("the list is %+v, or files were signed", listOf(r.Link()).Head)
			}
		})
	}
}

func TestTheEndOfABreakIsNotTakenForALostFeed(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r, p := carrying(t, packaging{heights: []int{360}, slow: 900 * time.Millisecond, tags: at(map[int]string{22: "#EXT-X-CUE-OUT", 32: "#EXT-X-CUE-IN"})})
		for p.awaitFile(20); p.next() < 38; time.Sleep(100 * time.Millisecond) {
			if got := r.causes(); r.condition().Status != dashboard.OnAir || slices.Contains(got, dashboard.RenditionIdle) {
				t.Fatalf("before file %d, it is %v with %v", p.next(), r.condition().Status, got)
			}
		}
	})
}

func TestADoubtAfterABreakStopsEveryRenditionAndOutlastsACrash(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		isOdd := func(r *http.Request) bool {
			return r.FormValue("t") == "1" && strings.HasSuffix(r.URL.Path, "v720/seg17.m4s")
		}
		r := start(t, ordinary(t), false)
		p := newPackager(t, packaging{tags: at(map[int]string{14: "#EXT-X-CUE-OUT:4"}), edge: forSome(isOdd, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			w.Write([]byte("another's"))
		})})
		p.follow(t, lineup.Main, []string{r.cfg.Admin}, r.cfg)
		low, _, _ := awaitList(t, r.Link(), hasTracks(2)).Find("/"+p.name(360, 0, 0), tracks.Whole)
		if missed := joinSwarm(t, low).missed(t, p, 360, 18, 26); len(missed) != 8 {
			t.Errorf("of the other rendition, only %v did not come", missed)
		}
		p.follow(t, lineup.Main, []string{r.cfg.Admin}, r.cfg) // it finds the folder as a crash would leave it
		awaitList(t, r.Link(), func(l tracks.List) bool { return strings.HasPrefix(l.Note, tracks.Withheld) })
	})
}
