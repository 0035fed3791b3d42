package cdn_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/cdn"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/known"
)

func TestAFirstPictureComesAtOnceWheneverTheViewerArrives(t *testing.T) {
	for phase := time.Duration(0); phase < s; phase += 100 * ms {
		t.Run(phase.String(), func(t *testing.T) {
			o := newOffice(t)
			o.run(phase)
			o.skew = phase * 10_000
			joined := o.now
			if o.join(paid).steady(10, "1"); o.first-joined > 550*ms {
				t.Errorf("it took %v", o.first-joined)
			}
		})
	}
}

func TestAViewerWithNoUDPPaysForEachByteOnceAndLeavesTheTrackerAlone(t *testing.T) {
	o := newOffice(t).join(paid)
	o.steady(60, "1")
	hellos, requests, before := o.hellos, len(o.requests), o.Stats()
	o.steady(200, "1")
	after := o.Stats()
	if hellos, requests = o.hellos-hellos, len(o.requests)-requests; hellos < 1 || hellos > 3 || requests > 450 {
		t.Errorf("in 200 s it said %d Hellos, and made %d requests", hellos, requests)
	}
	if after.FromCDN-before.FromCDN != after.PlayedBytes-before.PlayedBytes || after.Drawn.Upper != 0 || after.Mainstay != paid.Address {
		t.Errorf("its figures went from %+v to %+v", before.Stats, after.Stats)
	}
}

func TestItHearsOfAPauseAJumpAndABulletinWithNoTracker(t *testing.T) {
	o := newOffice(t).join(paid)
	o.steady(70, "1")
	hellos := o.hellos
	o.paused = true
	if played := o.run(30 * s); strings.Contains(played, "0") || o.reason != status.Paused || o.hellos > hellos+1 {
		t.Errorf("in a pause it played %q, was told %v, and said %d Hellos", played, o.reason, o.hellos-hellos)
	}
	o.paused, o.trackerDown = false, true
	if played := o.run(20 * s); len(played) < 11 || strings.Contains(played, "0") {
		t.Errorf("after it, it played %q", played)
	}
	o.news.Next += 5000
	o.run(10 * s)
	o.steady(10, "1")
	o.allow(servers.Allowance{})
	if o.run(6 * s); len(o.posted) != 1 {
		t.Errorf("it had %d bulletins", len(o.posted))
	}
}

func TestARelayGivesTheTimeAndEveryLayer(t *testing.T) {
	o := newOffice(t)
	o.trackerDown, o.skew = true, time.Hour
	if played := o.join(paid, relay).run(4 * s); len(played) < 3 {
		t.Errorf("it began with %q", played)
	}
	if o.steady(20, "3"); o.Stats().Drawn.Upper != 0 || slices.Contains(o.requests, cdn.Request{Source: paid.Address, Object: cdn.Object{Kind: cdn.Time}}) {
		t.Errorf("the CDN was asked for more than the base: %+v", o.Stats().Stats)
	}
}

// faults are what a source can do wrong.
var faults = map[string]func(*office, cdn.Request, *answer){
	"dead":    func(_ *office, _ cdn.Request, a *answer) { a.delay = mesh.Never },
	"failing": func(_ *office, _ cdn.Request, a *answer) { *a = answer{outcome: cdn.Failed} },
	"slow":    func(_ *office, _ cdn.Request, a *answer) { a.delay = 4500 * ms },
	"full": func(_ *office, r cdn.Request, a *answer) {
		if r.IsVideo() {
			*a = answer{outcome: cdn.Full}
		}
	},
	"stale": func(_ *office, r cdn.Request, a *answer) {
		if *a = (answer{outcome: cdn.NotYet}); r.Kind == cdn.News {
			*a = answer{body: cdn.Edition{Next: 15}.Encode()}
		}
	},
	"sitting on video": func(_ *office, r cdn.Request, a *answer) {
		if r.IsVideo() {
			a.delay = mesh.Never
		}
	},
	"wrong video": func(_ *office, r cdn.Request, a *answer) {
		if r.IsVideo() {
			a.body[len(a.body)-1]++
		}
	},
	"short answers": func(_ *office, _ cdn.Request, a *answer) { a.body = a.body[:len(a.body)/2] },
	"replays": func(o *office, r cdn.Request, a *answer) {
		r.Seq--
		*a = o.lookUp(r.Object)
	},
	"a forged pause": func(o *office, r cdn.Request, a *answer) {
		if *a = (answer{outcome: cdn.NotYet}); r.Kind == cdn.News {
			*a = answer{body: cdn.Edition{Next: stream.MaxSeq, Notice: stream.Notice{At: o.now, Until: o.now + 3*s, Newest: o.newest.Mark()}}.Encode()}
		}
	},
}

func (o *office) spoil(source cdn.Source, fault string) {
	o.tamper = func(r cdn.Request, a *answer) {
		if r.Source == source.Address {
			faults[fault](o, r, a)
		}
	}
}

func TestItMovesOnFromABadSourceWithoutASkip(t *testing.T) {
	for fault := range faults {
		t.Run(fault, func(t *testing.T) {
			o := newOffice(t).join(relay, second)
			if o.run(15 * s); o.Stats().Mainstay != relay.Address {
				t.Errorf("it began at %q", o.Stats().Mainstay)
			}
			o.spoil(relay, fault)
			o.steady(70, "3")
		})
		t.Run(fault+" from the start", func(t *testing.T) {
			o := newOffice(t)
			o.spoil(relay, fault)
			if played := o.join(relay, second).run(20 * s); len(played) < 17 || strings.Contains(played, "0") {
				t.Errorf("it played %q", played)
			}
		})
	}
}

func TestWithOneBadSourceItSaysSoAndIsBackSoonAfterTheSource(t *testing.T) {
	for fault := range faults {
		t.Run(fault, func(t *testing.T) {
			o := newOffice(t).join(paid)
			o.run(15 * s)
			o.spoil(paid, fault)
			o.run(17 * s)
			before, requests := o.Stats(), len(o.requests)
			if full := fault == "full"; before.State != mesh.Queued || before.AllFull != full || (o.reason == status.NoRoom) != full {
				t.Errorf("it is told %v, with %+v", o.reason, before.Stats)
			}
			o.run(20 * s)
			if wasted := o.Stats().FromCDN - before.FromCDN; len(o.requests)-requests > 100 || float64(wasted) > 30*format.Rate(1) {
				t.Errorf("in 20 s it made %d requests, for %d bytes", len(o.requests)-requests, wasted)
			}
			o.tamper = nil
			o.run(8 * s)
			o.steady(10, "1")
		})
	}
}

func TestACacheThatIsBadNowAndThenCostsNoBase(t *testing.T) {
	o, rng := newOffice(t).join(paid), rand.New(rand.NewPCG(3, 4))
	o.allow(servers.Allowance{Upper: servers.Unlimited})
	o.run(10 * s)
	some := []string{"dead", "failing", "slow", "stale", "wrong video", "short answers", "replays"}
	o.tamper = func(r cdn.Request, a *answer) {
		if a.delay = time.Duration(rng.IntN(300)) * ms; rng.IntN(10) == 0 {
			faults[some[rng.IntN(len(some))]](o, r, a)
		}
	}
	if played := o.run(200 * s); strings.Contains(played, "0") || strings.Count(played, "3") < 180 {
		t.Errorf("it played %q", played)
	}
}

func TestItTakesTheLayersThatItsDownloadCarries(t *testing.T) {
	for kbps, layers := range map[float64]string{440: "1", 600: "1", 850: "1", 1200: "2", 1500: "2", 2200: "3"} {
		for _, far := range []time.Duration{0, 300 * ms} {
			t.Run(fmt.Sprint(kbps, far), func(t *testing.T) {
				o := newOffice(t)
				o.download, o.tamper = kbps*mesh.Kbps, func(_ cdn.Request, a *answer) { a.delay = far }
				least := 26
				if kbps < 800 { // it first gets 4 s in hand
					least = 24
				}
				if played := o.join(relay).run(30 * s); len(played) < least || strings.Contains(played, "0") {
					t.Errorf("it began with %q", played)
				}
				o.steady(60, layers)
			})
		}
	}
}

func TestACapTakesUpperLayersFirst(t *testing.T) {
	o := newOffice(t).join(paid)
	for _, c := range []struct {
		kbps   float64
		layers string
	}{{1e6, "3"}, {550, "2"}, {1, "1"}, {1320, "3"}, {0, "1"}} {
		o.allow(servers.Allowance{Upper: c.kbps * mesh.Kbps})
		o.steady(15, "123")
		before := o.Stats().Drawn.Upper
		if o.steady(20, c.layers); float64(o.Stats().Drawn.Upper-before) > (20*s+format.Delay/2).Seconds()*c.kbps*mesh.Kbps {
			t.Errorf("allowed %v kbps, it took %d bytes in 20 s", c.kbps, o.Stats().Drawn.Upper-before)
		}
	}
	o.allow(servers.Allowance{Shut: 1})
	o.run(20 * s)
	requests := len(o.requests)
	if o.run(10 * s); len(o.requests) > requests || o.reason != status.NoRoom {
		t.Errorf("shut out, it made %d requests and was told %v", len(o.requests)-requests, o.reason)
	}
}

func TestAnAllowanceForAThirdOfALayerGivesAThirdOfTheViewersAllOfIt(t *testing.T) {
	const viewers = 60
	o, lucky := newOffice(t), 0
	o.allow(servers.Allowance{Upper: 550 / 3 * mesh.Kbps})
	for o.seed = range viewers {
		o.join(paid).run(10 * s)
		played := o.run(10 * s)
		if lucky += strings.Count(played[:1], "2"); strings.Trim(played, played[:1]) != "" {
			t.Errorf("a viewer played %q", played)
		}
		o.Leave(o.now)
		o.run(s)
		o.plays = nil
	}
	if lucky < 12 || lucky > 28 {
		t.Errorf("%d of %d had it", lucky, viewers)
	}
}

func TestItCarriesOnFromAPage(t *testing.T) {
	o := newOffice(t).join(relay)
	o.trackerDown = true
	shown := o.newest.Seq - 7 // due in 0.7 s
	head := peer.HeadStart{Sent: o.now - s, Answered: o.now - s + trip, Earliest: o.now - s, Latest: o.now - s, Next: shown + 1}
	for seq := shown - 1; seq <= shown+1; seq++ {
		for _, object := range []cdn.Object{{Kind: cdn.Manifest, Seq: seq}, {Kind: cdn.Layer, Seq: seq, Index: 1}} {
			head.Fetched = append(head.Fetched, peer.Fetched{Request: cdn.Request{Source: relay.Address, Object: object}, Body: o.lookUp(object).body})
		}
	}
	o.Sources.TakeOver(o.now, head)
	if o.steady(12, "3"); o.plays[0].Seq != head.Next {
		t.Errorf("it began with %d, after the page's %d", o.plays[0].Seq, shown)
	}
	for _, f := range head.Fetched {
		if slices.Contains(o.requests, f.Request) {
			t.Errorf("it fetched %v again", f.Request)
		}
	}
}

func TestRequestsEndWithTheirSourceOrTheViewer(t *testing.T) {
	o := newOffice(t).join(relay)
	o.run(5 * s)
	o.tamper = func(_ cdn.Request, a *answer) { a.delay = 400 * ms }
	for _, end := range []func(){func() { o.Sources.Use(o.now, []cdn.Source{second}) }, func() { o.Leave(o.now) }} {
		for len(o.open) == 0 {
			o.run(10 * ms)
		}
		if end(); len(o.open) > 0 {
			t.Errorf("%v are still open", o.open)
		}
	}
}

func FuzzDecodeNews(f *testing.F) {
	f.Add(cdn.Edition{Next: 7, Notice: stream.Notice{Until: epoch}, Bulletins: []stream.Bulletin{{Body: []byte("list")}}}.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if e, err := cdn.DecodeNews(b); err == nil && e.Notice.Until != 0 {
			if again, err := cdn.DecodeNews(e.Encode()); err != nil || !reflect.DeepEqual(e, again) {
				t.Fatalf("%+v came back as %+v, %v", e, again, err)
			}
		}
	})
}

// freeze has a source go on giving the news of this moment, and lack all that comes later. The others forget what is past due.
func (o *office) freeze(stale cdn.Source) {
	then := o.news
	o.tamper = func(r cdn.Request, a *answer) {
		if r.Kind == cdn.News && r.Source == stale.Address {
			*a = answer{body: then.Encode()}
		} else if r.Kind < cdn.News && (o.segments[r.Seq].Manifest == nil || o.segments[r.Seq].Due < o.now-2*s || r.Source == stale.Address && r.Seq >= then.Next) {
			*a = answer{outcome: cdn.NotYet}
		}
	}
}

func TestOldNewsKeepsNoNewcomerFromASourceThatIsWell(t *testing.T) {
	o := newOffice(t)
	o.freeze(paid)
	o.run(15 * s)
	for o.seed = range 10 {
		joined := o.now
		if o.join(paid, relay).run(10 * s); o.first == 0 || o.first-joined > 3*s {
			t.Errorf("with seed %d, the first picture came after %v", o.seed, o.first-joined)
		}
		o.Leave(o.now)
		o.run(1100 * ms)
		o.plays, o.first = nil, 0
	}
}

func TestOldNewsDoesNotInterruptAPause(t *testing.T) {
	o := newOffice(t).join(paid, relay)
	o.run(40 * s)
	o.paused, o.trackerDown = true, true
	o.run(15 * s)
	for _, stale := range []cdn.Source{paid, relay} {
		o.freeze(stale)
		for i := range 700 {
			if o.run(100 * ms); o.reason != status.Paused {
				t.Fatalf("%d ms after %s went stale, it is told %v", 100*i, stale.Address, o.reason)
			}
		}
	}
}

func TestAViewerKeepsToTheLimitOnItsDownload(t *testing.T) {
	for _, kbps := range []float64{300, 500, 1200} {
		t.Run(fmt.Sprint(kbps), func(t *testing.T) {
			o := newOffice(t)
			o.limit = kbps * mesh.Kbps
			o.join(relay)
			for range 4 {
				before := o.Stats().FromRelays
				if played := o.run(10 * s); float64(o.Stats().FromRelays-before) > 10*o.limit+format.Rate(1) || kbps > 400 && (played == "" || strings.Contains(played, "0")) {
					t.Errorf("in 10 s it took %d bytes, and played %q", o.Stats().FromRelays-before, played)
				}
			}
		})
	}
}

// An allowance that ends within a layer is shared out by lot, so it bounds the audience's mean, and not each viewer.
func TestAnAudienceKeepsToAnAllowanceThatEndsWithinALayer(t *testing.T) {
	const viewers = 60
	for kbps, layers := range map[float64]string{400: "12", 1100: "23", 1250: "23"} {
		t.Run(fmt.Sprint(kbps), func(t *testing.T) {
			o, taken := newOffice(t), 0.0
			o.allow(servers.Allowance{Upper: kbps * mesh.Kbps})
			for o.seed = range viewers {
				o.join(paid).run(10 * s)
				before := o.Stats().Drawn.Upper
				o.steady(20, layers)
				taken += float64(o.Stats().Drawn.Upper-before) / viewers
				o.Leave(o.now)
				o.run(s)
				o.plays = nil
			}
			if taken > (20*s+format.Delay/2).Seconds()*kbps*mesh.Kbps {
				t.Errorf("allowed %v kbps, a viewer took %.0f bytes in 20 s on average", kbps, taken)
			}
		})
	}
}

// The office fails the test at any picture that is late.
func TestARelayThatAPageHasAskedHasOneVoteOnTheTime(t *testing.T) {
	const behind = 800 * ms
	o := newOffice(t).join(relay)
	o.tamper = func(r cdn.Request, a *answer) {
		if r.Kind == cdn.Time {
			a.body = cdn.Reading{Earliest: o.now - behind, Latest: o.now - behind, Newest: o.newest.Mark(), News: o.news}.Encode()
		}
	}
	o.Sources.TakeOver(o.now, peer.HeadStart{Relay: relay.Address, Sent: o.now - trip, Answered: o.now, Earliest: o.now - behind, Latest: o.now - behind})
	o.after(trip+ms, func() { o.trackerDown = true }) // once it has answered, so that the relay is asked again
	o.steady(20, "123")
}

func TestALoneCacheThatIsSlowWithinTheDelayCostsNoBase(t *testing.T) {
	for _, delay := range []time.Duration{700 * ms, 1300 * ms, 2 * s} {
		for _, from := range []time.Duration{0, 15 * s} {
			t.Run(fmt.Sprint(delay, " from ", from), func(t *testing.T) {
				o := newOffice(t).join(paid)
				o.run(from)
				o.tamper = func(_ cdn.Request, a *answer) { a.delay = delay }
				o.run(25 * s)
				o.steady(60, "1")
			})
		}
	}
}

func TestACDNIsAskedOnceForEachManifestAndOnceForAllOfItsVideo(t *testing.T) {
	for kbps, layers := range map[float64]string{550: "2", 1e6: "3"} {
		t.Run(layers, func(t *testing.T) {
			o := newOffice(t).join(paid)
			o.allow(servers.Allowance{Upper: kbps * mesh.Kbps})
			// A narrow allowance takes this long to pay for the segments that were in flight when it came, and buys some in two parts.
			if early := slices.DeleteFunc(slices.Clone(o.asked(100*s)), func(r cdn.Request) bool { return !r.IsVideo() }); len(early) > 150 || o.Stats().Twice > 0 {
				t.Errorf("in its first 100 s it asked for video %d times, and had %d bytes twice", len(early), o.Stats().Twice)
			}
			before, asked := o.Stats(), map[cdn.Kind]int{}
			for _, r := range o.asked(60 * s) {
				asked[r.Kind]++
			}
			o.steady(10, layers)
			after := o.Stats()
			if asked[cdn.Manifest] > 60 || asked[cdn.Video]+asked[cdn.Layer] > 60 || after.FromCDN-before.FromCDN != after.PlayedBytes-before.PlayedBytes {
				t.Errorf("in a minute it asked for %v, and its figures went from %+v to %+v", asked, before, after)
			}
			if base := float64(after.Drawn.Base - before.Drawn.Base); base < 70*format.Rate(1) || base > 75*format.Rate(1) {
				t.Errorf("it counts %v bytes of the base", base)
			}
		})
	}
}

// Known issue cdn-requests (players): A viewer that cannot reach the mesh makes 2.2 requests of a CDN for each segment of 1 s,
// where the target is two. After one late file, it makes 3.2 for 30 s, which can fail `make audit PLANS=cdn`.
// See journal/cdn-ranges.md#the-options.
func TestOneLateFileCostsACDNOnlyAFewMoreRequests(t *testing.T) {
	if known.Bug(t, "cdn-requests", `it made \d+ requests`) {
		return
	}
	o := newOffice(t).join(paid)
	o.allow(servers.Allowance{Upper: 1e6 * mesh.Kbps})
	o.run(60 * s)
	o.tamper = func(r cdn.Request, a *answer) {
		if r.IsVideo() {
			a.delay, o.tamper = mesh.Never, nil
		}
	}
	if asked := len(o.asked(40 * s)); asked > 2*40+5 {
		t.Errorf("in 40 s it made %d requests", asked)
	}
}

// Known issue split-purchase (quality): Under a narrow cap on a CDN, a viewer with no parents buys some segments in two parts
// for its first 100 s. That is up to 2.5 requests a segment, where two are promised.

func TestACDNIsAskedTwiceASegmentSoonAfterAViewerComes(t *testing.T) {
	if known.Bug(t, "split-purchase", `it asked for video \d+ times`) {
		return
	}
	o := newOffice(t).join(paid)
	o.allow(servers.Allowance{Upper: 550 * mesh.Kbps})
	o.run(20 * s)
	if video := slices.DeleteFunc(slices.Clone(o.asked(60*s)), func(r cdn.Request) bool { return !r.IsVideo() }); len(video) > 60 {
		t.Errorf("in a minute it asked for video %d times", len(video))
	}
}

func TestACDNThatIgnoresRangesStillGivesAPictureAndIsCountedInFull(t *testing.T) {
	o := newOffice(t).join(paid)
	o.ignoresRanges = true
	o.allow(servers.Allowance{Upper: 550 * mesh.Kbps})
	o.run(20 * s)
	before := o.Stats().Drawn.Upper
	if played := o.run(60 * s); strings.Trim(played, "12") != "" || !strings.Contains(played, "2") || float64(o.Stats().Drawn.Upper-before) > 65*550*mesh.Kbps {
		t.Errorf("it played %q, for %d bytes", played, o.Stats().Drawn.Upper-before)
	}
}
