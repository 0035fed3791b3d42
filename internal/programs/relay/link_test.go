package relay

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/known"
)

// seat lets so many come, a second apart.
func (c *crowd) seat(n int) []*watcher {
	for range n {
		c.join()
		c.pass(time.Second)
	}
	return c.viewers[len(c.viewers)-n:]
}

func lostNothing(t *testing.T, when any, viewers []*watcher) {
	t.Helper()
	for i, g := range viewers {
		if len(g.layers) == 0 || slices.Contains(g.layers, 0) || g.state == mesh.Queued {
			t.Errorf("%v: viewer %d played %v, and is %v", when, i, g.layers, g.state)
			return
		}
	}
}

// The fifth promise: a newcomer is served or queued, and those who were there do not pay for it.
// That includes the relay's later trials of more places.
func TestARelayThatOverstatesItsUploadCostsItsFirstViewersNothing(t *testing.T) {
	for seed, rush := range []struct {
		more int
		gap  time.Duration
	}{{20, time.Second}, {3, time.Second}, {4, 5 * time.Second}, {10, 300 * time.Millisecond}, {30, 100 * time.Millisecond}, {30, 0}} {
		c := newCrowd(uint64(seed), 40, 12)
		first := c.seat(10)
		c.pass(10 * time.Second)
		for range rush.more {
			c.join()
			c.pass(rush.gap)
		}
		c.pass(2 * longestHold)
		lostNothing(t, rush, first)
		for i, g := range c.viewers {
			if g.unaware > 2 {
				t.Errorf("%v: viewer %d skipped %d without being told to wait", rush, i, g.unaware)
			}
		}
	}
}

// Either could be feigned, or be the viewers' own bad links.
func TestAStrainOfThreeViewersOrUnderAnEighthOfThePlacesCostsTheFirstNothing(t *testing.T) {
	for name, k := range map[string]struct {
		said, link  float64
		first, more int
	}{"three": {10, 2.5, 2, 1}, "an eighth": {200, 12, 10, 20}, "two": {10, 1.5, 1, 1}, "four": {10, 3.5, 3, 1}} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(1, k.said, k.link)
			first := c.seat(k.first)
			c.pass(10 * time.Second)
			c.seat(k.more)
			c.pass(time.Minute)
			lostNothing(t, "at the end", first)
		})
	}
}

func TestASteadyStreamOfNewcomersToALinkOfUnderAnEighthCostsTheFirstNothing(t *testing.T) {
	c := newCrowd(1, 200, 12)
	first := c.seat(10)
	c.pass(10 * time.Second)
	for range 90 {
		c.join()
		c.pass(300 * time.Millisecond)
	}
	lostNothing(t, "at the end", first)
}

// rush has ten viewers a second come to an empty relay with a link of twelve bases. The queue's manifests take more and more of that.
func rush(seed uint64, viewers int) []*watcher {
	c := newCrowd(seed, 200, 12)
	for range viewers {
		c.join()
		c.pass(100 * time.Millisecond)
	}
	c.pass(format.Delay)
	return c.viewers
}

// Less video drains than at the cut, but that is no sign of slow downloads.
func TestAQueueThatGrowsOnASmallLinkDoesNotPutOutTheFirstViewer(t *testing.T) {
	lostNothing(t, "at the end", rush(1, 160)[:1])
}

func TestAQueueThatGrowsOnASmallLinkCostsThoseWithPlacesNothing(t *testing.T) {
	if (known.Rate{Of: 200, Few: 2}).Holds(t) {
		return
	}
	lostNothing(t, "at the end", rush(1, 160)[:7])
}

// Known issue relay-104 (relays): A very long queue at a relay with a slow uplink can cost its viewers their places, because
// each queued viewer keeps asking, and fetches manifests.

// 360 viewers come to an uplink that carries 12 copies of the base. A queue of 160 does no harm there.
func TestAQueueOfThirtyTimesASmallLinkCostsThoseWithPlacesNothing(t *testing.T) {
	if known.Bug(t, "relay-104", `viewer \d played`) {
		return
	}
	lostNothing(t, "at the end", rush(1, 360)[:7])
}

func TestANewcomerToABusyRelayDoesNotStartWithNothingInHand(t *testing.T) {
	for seed := range uint64(10) {
		first := rush(seed, 40)[:7]
		first[0].crowd.pass(format.Delay)
		lostNothing(t, seed, first)
	}
}

func TestALinkThatFallsUnderAnEighthForGoodStillServesItsFirstViewer(t *testing.T) {
	c := newCrowd(1, 200, 100)
	first := c.seat(10)[:1]
	c.pass(10 * time.Second)
	c.link = 3 * format.Rate(1)
	c.pass(time.Minute)
	lostNothing(t, "at the end", first)
}

// A viewer has about 5 s in hand. While it lasts, a dip cannot be told from a link that has fallen
// for good. So in a longer one the first play on, and the rest lose only what they did not have.
func TestADipToATrickleCostsViewersOnlyWhatTheyDidNotHaveInHand(t *testing.T) {
	const inHand = 5 * time.Second
	for dip := 3 * time.Second; dip < 12*time.Second; dip += time.Second {
		c := newCrowd(uint64(dip), 200, 100)
		c.seat(10)
		c.pass(10 * time.Second)
		link := c.link
		c.link = 3 * format.Rate(1)
		if c.pass(3 * time.Second); len(c.places.placed) < 10 {
			t.Errorf("after 3 s, %d are queued", 10-len(c.places.placed))
		}
		c.pass(dip - 3*time.Second)
		c.link = link
		if c.pass(1500 * time.Millisecond); len(c.places.placed) < 10 {
			t.Errorf("after %v, only %d are back", dip, len(c.places.placed))
		}
		if c.pass(format.Delay); dip < inHand {
			lostNothing(t, dip, c.viewers)
		}
		lostNothing(t, dip, c.viewers[:2])
		for i, g := range c.viewers {
			if skipped := g.peer.Stats().Skipped; time.Duration(skipped-1)*format.Segment > max(dip-inHand, 0) {
				t.Errorf("in %v, viewer %d skipped %d", dip, i, skipped)
			}
		}
	}
}

// Known issue relay-102 (relays): If a relay's uplink almost stops for 5 s or more, it queues most of its viewers, the latest
// first, until the uplink recovers. It cannot tell such a dip from a lasting fall. See
// journal/relay-slack.md#a-dip-in-the-link.

func TestALinkThatDipsToATricklePutsNobodyOutOfAnEighthOfThePlaces(t *testing.T) {
	if known.Bug(t, "relay-102", `after \d+s, \d+ are queued`) {
		return
	}
	for dip := 3 * time.Second; dip < 12*time.Second; dip += 2 * time.Second {
		c := newCrowd(uint64(dip), 200, 100)
		c.seat(10)
		c.pass(10 * time.Second)
		link := c.link
		c.link = 3 * format.Rate(1)
		c.pass(dip)
		if c.link = link; len(c.places.placed) < 10 {
			t.Errorf("after %v, %d are queued", dip, 10-len(c.places.placed))
		}
	}
}

func TestARelayThatOverstatesItsUploadGivesUpOtherLayersBeforeAnyBase(t *testing.T) {
	for _, link := range []float64{15, 30, 60} {
		c := newCrowd(1, 200, link)
		c.layers = 3
		c.pass(format.Delay)
		c.seat(10)
		c.pass(time.Minute)
		lostNothing(t, link, c.viewers)
	}
}

func TestAViewerIsNotPutOutForAnotherWhoseOwnDownloadIsTooSlow(t *testing.T) {
	c := newCrowd(1, 10, 100)
	c.join().download = 0.8 * format.Rate(1)
	c.pass(time.Second)
	g := c.join()
	c.pass(15 * time.Second)
	download := g.download
	g.download = 0.5 * format.Rate(1)
	keepsPlaces(t, c, "in its dip", 5*time.Second)
	g.download = download
	c.pass(10 * time.Second)
	lostNothing(t, "at the end", c.viewers[1:])
}

// The first is still living on what it had in hand, and has yet to skip.
func TestAViewerIsNotPutOutForAnotherWhoseOwnDownloadIsOnlyALittleTooSlow(t *testing.T) {
	for seed, share := range []float64{0.85, 0.9, 0.95} {
		for wait := 10 * time.Second; wait < 40*time.Second; wait += 7 * time.Second {
			c := newCrowd(uint64(seed), 10, 100)
			c.join().download = share * format.Rate(1)
			c.pass(time.Second)
			g := c.join()
			c.pass(wait)
			g.download = 0.5 * format.Rate(1)
			keepsPlaces(t, c, []any{share, wait}, 5*time.Second)
		}
	}
}

// The port has only what the mesh leaves. If that waited for a child to take a base, the child might never have one.
func TestTheMeshMakesWayForChildrenWhoHaveYetToTakeABase(t *testing.T) {
	c := newCrowd(1, 5, 0.7) // the tenth that the mesh always leaves
	for range c.places.plan.places {
		c.join()
	}
	c.pass(3 * time.Second)
	if left := c.places.upload - c.places.plan.mesh; left < 5*format.Rate(1) {
		t.Errorf("the mesh leaves five children %.1f bases", left/format.Rate(1))
	}
}

func TestALinkThatPausesCostsARelayNoPlaces(t *testing.T) {
	for pause := time.Second; pause < 4*time.Second; pause += 300 * time.Millisecond {
		c := newCrowd(uint64(pause), 20, 100)
		c.seat(20)
		c.pass(10*time.Second + pause)
		link := c.link
		c.link = 0
		c.pass(pause)
		c.link = link
		c.pass(10 * time.Second)
		if lostNothing(t, pause, c.viewers); c.places.plan.places != 20 {
			t.Errorf("after %v it has %d places", pause, c.places.plan.places)
		}
	}
}

// keepsPlaces lets time pass, in which the relay must never have fewer for anyone.
func keepsPlaces(t *testing.T, c *crowd, when any, d time.Duration) {
	t.Helper()
	for places := c.places.plan.places; d > 0; d -= reviewEvery {
		if c.pass(reviewEvery); c.places.plan.places < places {
			t.Errorf("%v: it has %d places of %d", when, c.places.plan.places, places)
			return
		}
	}
}

// Viewers whose WebRTC works come to a relay in an outage, and stay for a while after it.
func TestViewersWhoAlsoDrawOnTheMeshAreNoStrain(t *testing.T) {
	c := newCrowd(1, 54, 100)
	viewers := c.seat(6)
	c.pass(10 * time.Second)
	for _, g := range viewers {
		g.meshed = true
	}
	keepsPlaces(t, c, "with the mesh", 30*time.Second)
	lostNothing(t, "at the end", viewers)
}

func TestViewersWhoAlsoDrawOnTheMeshCanShowARealStrain(t *testing.T) {
	c := newCrowd(1, 40, 5)
	for range 30 {
		c.join().meshed = true
		c.pass(time.Second)
	}
	if c.pass(20 * time.Second); c.places.plan.places >= 30 {
		t.Error("it has", c.places.plan.places, "places")
	}
}

func TestViewersWhoAreCutOffAreNoStrain(t *testing.T) {
	for cut := 3 * time.Second; cut < 14*time.Second; cut += 1300 * time.Millisecond {
		for _, pause := range []bool{false, true} {
			c := newCrowd(uint64(cut), 54, 100)
			viewers := c.seat(7)[:5]
			c.pass(10*time.Second + cut)
			for _, g := range viewers {
				g.severed = true
			}
			if pause {
				c.pass(time.Second)
				c.paused = true
			}
			keepsPlaces(t, c, cut, cut)
			for _, g := range viewers {
				g.severed = false
			}
			c.paused = false
			keepsPlaces(t, c, cut, 15*time.Second)
		}
	}
}

func TestViewersWithNarrowDownloadsAreNoStrain(t *testing.T) {
	c := newCrowd(1, 20, 100)
	for range 20 {
		c.join().download = 1.15 * format.Rate(1)
		c.pass(500 * time.Millisecond)
	}
	if c.pass(time.Minute); c.places.plan.places != 20 {
		t.Error("it has", c.places.plan.places, "places")
	}
	lostNothing(t, "at the end", c.viewers)
}

// These are too narrow for the base, and nobody else is there to show that the link is sound.
func TestFourSlowDownloadsAreNoStrain(t *testing.T) {
	c := newCrowd(1, 54, 100)
	for range 4 {
		c.join().download = 0.7 * format.Rate(1)
	}
	keepsPlaces(t, c, "with four slow downloads", 140*time.Second)
	later := c.seat(20)
	c.pass(10 * time.Second)
	lostNothing(t, "at the end", later)
}

func TestAFewSlowDownloadsNeverCostARelayAPlace(t *testing.T) {
	for quick := range 2 {
		for _, gap := range []time.Duration{0, 700 * time.Millisecond} {
			for _, download := range []float64{0.3, 0.7, 0.9} {
				c := newCrowd(1, 54, 100)
				c.seat(quick)
				for range 4 {
					c.join().download = download * format.Rate(1)
					keepsPlaces(t, c, []any{quick, gap, download}, gap)
				}
				keepsPlaces(t, c, []any{quick, gap, download}, 30*time.Second)
				lostNothing(t, []any{gap, download}, c.viewers[:quick])
			}
		}
	}
}

// It comes when the first segments that it can play are nearly due, however long it has waited.
func TestAViewerLetInFromARelaysQueueDoesNotSkipAfterItsFirstPicture(t *testing.T) {
	for phase := time.Duration(0); phase < format.Segment; phase += 50 * time.Millisecond {
		for _, download := range []float64{1.15, 1.3} {
			c := newCrowd(uint64(phase/(50*time.Millisecond)), 1, 100)
			c.way = 60 * time.Millisecond
			gone := c.join()
			c.pass(3*time.Second + phase)
			c.join().download = download * format.Rate(1)
			c.pass(15 * time.Second)
			gone.leave()
			c.pass(15 * time.Second)
			lostNothing(t, phase, c.viewers[1:])
		}
	}
}

func TestAViewerAtAFullRelayLosesNothingByAShortSilence(t *testing.T) {
	c := newCrowd(1, 1, 100)
	first := c.seat(2)[0]
	c.pass(15 * time.Second)
	download := first.download
	first.download = 0
	c.pass(2500 * time.Millisecond)
	first.download = download
	c.pass(15 * time.Second)
	lostNothing(t, "at the end", c.viewers[:1])
}

// silence fills a relay at a stroke, and after a while lets nothing leave it for 2.5 s. It returns how many segments that cost.
// The relay has no children in the mesh, which would leave its sockets still less.
func silence(after time.Duration) (lost int) {
	c := newCrowd(1, 5, 0)
	c.link = c.places.upload
	for range c.places.plan.places {
		c.join()
	}
	c.pass(after)
	c.link = 0
	c.pass(2500 * time.Millisecond)
	c.link = c.places.upload
	c.pass(10 * time.Second)
	for _, g := range c.viewers {
		for _, layers := range g.layers {
			if layers == 0 {
				lost++
			}
		}
	}
	return lost
}

func TestNewcomersToAFullRelayLoseNothingByAShortSilence(t *testing.T) {
	if lost := silence(15 * time.Second); lost > 0 {
		t.Fatal("even viewers who had settled lost", lost)
	}
	for after := 4 * time.Second; after <= 6*time.Second; after += 500 * time.Millisecond {
		if lost := silence(after); lost > 0 {
			t.Errorf("a silence %v after they came cost them %d segments", after, lost)
		}
	}
}

// However slowly it is fed, it does not wait long for that.
func TestAViewersFirstPictureFromARelayComesWithEnoughInHandForAShortSilence(t *testing.T) {
	for phase := time.Duration(0); phase < format.Segment; phase += 200 * time.Millisecond {
		for _, download := range []float64{1.05, 1.3, 2.5, 5} {
			c := newCrowd(uint64(phase), 5, 100)
			c.pass(phase)
			g, came := c.join(), c.now
			for g.download = download * format.Rate(1); len(g.layers) == 0 && c.now-came < 7*time.Second; {
				c.pass(crowdStep)
			}
			if len(g.layers) == 0 {
				t.Fatal("it has no picture, with a download of", download)
			}
			g.download = 0
			c.pass(2500 * time.Millisecond)
			g.download = download * format.Rate(1)
			c.pass(15 * time.Second)
			lostNothing(t, download, c.viewers)
		}
	}
}

// outlast has the origin go away from a full relay with a queue, and come back with the encoder's backlog.
func outlast(t *testing.T, c *crowd, outage time.Duration) {
	first := c.seat(c.places.plan.places + 3)[:c.places.plan.places]
	c.pass(10 * time.Second)
	c.outage = true
	c.pass(outage)
	c.outage = false
	for range 15 * time.Second / reviewEvery {
		c.pass(reviewEvery)
		if i := slices.IndexFunc(first, func(g *watcher) bool { return !g.placed() }); i >= 0 {
			t.Errorf("after %v, viewer %d lost its place", outage, i)
			return
		}
	}
}

func TestAnOutageOfTheOriginCostsAFullRelaysViewersNoPlaces(t *testing.T) {
	for outage := 3 * time.Second; outage < 13*time.Second; outage += 700 * time.Millisecond {
		c := newCrowd(uint64(outage), 10, 12.5)
		c.way = 120 * time.Millisecond
		outlast(t, c, outage)
	}
	for _, outage := range []time.Duration{3030 * time.Millisecond, 3200 * time.Millisecond} {
		c := newCrowd(uint64(outage), 30, 40)
		c.way = 30 * time.Millisecond
		outlast(t, c, outage)
	}
}

// The first's line has only just narrowed, so the last base to fall due is from before that. Any sooner, and both sag at once.
func TestAViewerIsNotPutOutForAnotherWhoseOwnDownloadHasJustBecomeTooSlow(t *testing.T) {
	for seed, share := range []float64{0.6, 0.7, 0.8, 0.85, 0.9} {
		for wait := 4 * time.Second; wait < 10*time.Second; wait += time.Second {
			c := newCrowd(uint64(seed), 10, 100)
			first := c.join()
			c.pass(time.Second)
			g := c.join()
			c.pass(20 * time.Second)
			first.download = share * format.Rate(1)
			c.pass(wait)
			g.download = 0.5 * format.Rate(1)
			keepsPlaces(t, c, []any{share, wait}, 5*time.Second)
		}
	}
}

// They all catch up at once, each at a small part of the rate that it has been used to.
func TestAfterAnOutageAFullRelaysViewersLoseOnlyWhatWasNearlyDue(t *testing.T) {
	if (known.Rate{Of: 40, Few: 2}).Holds(t) {
		return
	}
	for outage := 8 * time.Second; outage < 14*time.Second; outage += 350 * time.Millisecond {
		c := newCrowd(uint64(outage), 7, 8.5)
		c.seat(7)
		c.pass(15 * time.Second)
		c.outage = true
		c.pass(outage)
		c.outage = false
		c.pass(20 * time.Second)
		gone := int((outage - format.Delay + crowdLag) / format.Segment)
		for i, g := range c.viewers {
			if skipped := g.peer.Stats().Skipped; skipped > gone+3 {
				t.Errorf("after %v, viewer %d skipped %d, of which %d were past due", outage, i, skipped, gone)
			}
		}
	}
}
