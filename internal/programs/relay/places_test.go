package relay

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/known"
)

var baseLen = int(format.Rate(1))

// scene is a relay's places, whose viewers are played by a test. A viewer's source is its number's hundreds, and all from a million up share one.
type scene struct {
	*places
	now     mesh.Time
	offAir  bool
	askers  []int                    // who ask for the base each second
	rate    func(viewer int) float64 // at which each takes it, in bases; nil for at once
	drawing map[int]*draw
}

// draw implements [transfer].
type draw struct {
	left int
	rate func() float64
}

func (d *draw) Abort() { d.left = 0 }

func (d *draw) Progress() (bytes int, ended bool) {
	bytes = min(d.left, int(d.rate()*float64(baseLen)/round))
	d.left -= bytes
	return bytes, d.left == 0
}

func uploadFor(places float64) float64 {
	return (places + 0.5) * headroom * format.Rate(1) / mostShare
}

func newScene(places float64) *scene {
	s := &scene{places: newPlaces(uploadFor(places), 1), now: time.Hour, drawing: map[int]*draw{}}
	s.pass(time.Second)
	return s
}

func (s *scene) fetch(viewer, layer, bytes int) bool {
	d := &draw{bytes, func() float64 {
		if s.rate == nil {
			return 1000
		}
		return s.rate(viewer)
	}}
	ok := s.ask(s.now, strconv.Itoa(viewer), mesh.Source(min(viewer, 1e6)/100), layer, bytes, d)
	if ok {
		s.drawing[viewer] = d
	}
	return ok
}

// come has viewers ask now, and from now on.
func (s *scene) come(viewers ...int) {
	for _, v := range viewers {
		s.askers = append(s.askers, v)
		s.fetch(v, 1, baseLen)
	}
}

func (s *scene) leave(viewers ...int) {
	s.askers = slices.DeleteFunc(s.askers, func(v int) bool { return slices.Contains(viewers, v) })
}

func (s *scene) pass(d time.Duration) {
	for range d / reviewEvery {
		latest := baseLen
		if s.now += reviewEvery; s.offAir {
			latest = 0
		}
		s.review(s.now, demand{format: format, layers: 3}, latest)
		for _, v := range s.askers {
			if d := s.drawing[v]; s.now%time.Second != 0 || s.offAir {
			} else if d != nil && d.left > 0 {
				d.left += baseLen
			} else {
				s.fetch(v, 1, baseLen)
			}
		}
	}
}

func (s *scene) seated() (viewers []int) {
	for g := range s.placed {
		viewers = append(viewers, must(strconv.Atoi(g.id)))
	}
	slices.Sort(viewers)
	return viewers
}

func (s *scene) want(t *testing.T, after time.Duration, viewers ...int) {
	t.Helper()
	if s.pass(after); !slices.Equal(s.seated(), viewers) {
		t.Fatalf("%v have the places, want %v", s.seated(), viewers)
	}
}

// numbers returns so many, a step apart.
func numbers(first, step, n int) (all []int) {
	for i := range n {
		all = append(all, first+i*step)
	}
	return all
}

const lapse = placeKept + time.Second

func TestOneSourceCannotHoldEveryPlace(t *testing.T) {
	s := newScene(4)
	s.come(101, 102, 103, 104, 105, 201, 202, 203)
	s.want(t, reviewEvery, 101, 102, 201, 202)
	s.leave(201)
	s.want(t, lapse, 101, 102, 202, 203)
	s.leave(101)
	s.want(t, lapse, 102, 103, 202, 203)
}

func TestViewersWhoShareAnAddressKeepTheirPlacesWhenACrowdComes(t *testing.T) {
	for places, sharing := range map[int]int{4: 2, 10: 4, 160: 10} {
		s := newScene(float64(places))
		home := numbers(100, 1, sharing)
		s.come(home...)
		s.come(numbers(200, 100, 2*places)...)
		s.want(t, lapse, append(home, numbers(200, 100, places-sharing)...)...)
	}
}

// Known issue lim-34 (relays): At a full relay, an address keeps four places, or a sixteenth of them if that is more, and never
// over half. Its other viewers may lose theirs to viewers at other addresses.

// They ask just as the one stranger does in the test before last, so both cannot pass.
func TestAnOfficeThatHasFilledARelayKeepsItsPlaces(t *testing.T) {
	if known.Bug(t, "lim-34", `have the places`) {
		return
	}
	s := newScene(4)
	s.come(101, 102, 103, 104, 105, 201, 202, 203)
	s.want(t, reviewEvery, 101, 102, 103, 104)
}

func TestAQueuedViewerGetsAPlaceFromASourceThatHoldsThemAll(t *testing.T) {
	s := newScene(4)
	s.come(100, 200, 300, 400)
	s.come(numbers(900, 1, 10)...)
	s.come(500)
	s.want(t, time.Second, 100, 200, 300, 400)
	s.leave(100, 200, 300, 400)
	s.want(t, lapse, 500, 900, 901, 902)
}

func TestAPlaceThatIsNotUsedGoesToOneWhoWaitsAndNotToTheSameSource(t *testing.T) {
	s := newScene(1)
	s.rate = func(v int) float64 { return float64(v / 200 * 10) } // the first source reads nothing
	s.come(100, 101, 200)
	s.want(t, lapse, 200)
}

func TestOnlyItsOwnSourceGivesUpAPlace(t *testing.T) {
	s := newScene(1)
	s.come(100, 200)
	s.release("100", 2)
	s.want(t, reviewEvery, 100)
	s.release("100", 1)
	s.want(t, reviewEvery, 200)
}

func TestAPlaceIsKeptBrieflyButForAllOfAnOutage(t *testing.T) {
	s := newScene(1)
	s.come(100, 200)
	s.offAir = true
	s.pass(time.Hour)
	s.offAir = false
	s.leave(100)
	s.want(t, placeKept-time.Second, 100)
	s.want(t, 2*time.Second, 200)
}

func TestAQueuedViewerThatTriesOtherRelaysKeepsItsTurnButNoPlaceWaitsForIt(t *testing.T) {
	for away, want := range map[time.Duration]int{10 * time.Second: 200, 50 * time.Second: 200, 70 * time.Second: 400} {
		s := newScene(1)
		s.come(100, 200, 300, 400)
		s.leave(100, 200)
		s.want(t, away, 300)
		s.come(200)
		s.leave(300)
		s.want(t, lapse, want)
	}
}

func TestOneSourceCannotUseUpTheTurnsThatAreKept(t *testing.T) {
	s := newScene(1)
	s.come(100, 200)
	for _, v := range numbers(1e6, 1, 2*mostTurns) {
		s.fetch(v, 1, baseLen)
	}
	if s.come(300); len(s.guests) > 1+mostTurns {
		t.Error(len(s.guests), "are kept")
	}
	s.leave(100)
	s.want(t, lapse, 200)
}

func TestAViewerGetsOnlyThePlannedLayersAndNoMoreThanTwiceItsShare(t *testing.T) {
	s := newScene(4)
	s.come(100)
	s.pass(reviewEvery)
	if s.leave(100); !s.fetch(100, 2, 1) || s.fetch(100, 3, 1) {
		t.Error("it should have two layers, by", s.plan)
	}
	bases, preferred := 0, 0
	for range 1000 {
		s.fetch(100, 2, 3*baseLen) // which must not cost it a base
		if s.pass(reviewEvery); s.fetch(100, 1, baseLen) {
			bases++
		}
		for s.prefers(s.now, "100") {
			preferred++
		}
	}
	if bases < 200 || bases > 220 || preferred > 2200 || s.prefers(s.now, "200") {
		t.Errorf("in 100 s it had %d bases, and %d small objects went first", bases, preferred)
	}
	s.come(200)
	if s.pass(reviewEvery); s.fetch(200, 2, 1) {
		t.Error("with no room for both to have the second layer, one was given it")
	}
}

// TCP may give a near viewer all that it wants of a link that is too small for the rest.
func TestARelayThatCannotServeItsPlacesQueuesTheLatest(t *testing.T) {
	for _, near := range []int{0, 100} {
		s := newScene(40)
		s.come(numbers(100, 100, 30)...)
		s.rate = func(v int) float64 {
			if v == near {
				return 10
			}
			return 12 / float64(len(s.placed))
		}
		s.pass(12 * time.Second)
		for range 45 {
			if s.pass(time.Second); len(s.placed) < 10 || len(s.placed) > 12 || s.seated()[9] != 1000 {
				t.Fatal("a link of 12 bases has", s.seated())
			}
		}
		s.rate = nil
		s.want(t, 2*time.Minute, s.askers...)
	}
}

func TestOneSourceCannotFeignAStrain(t *testing.T) {
	s := newScene(40)
	s.come(100)
	s.come(numbers(200, 1, 30)...)
	s.rate = func(v int) float64 { return map[bool]float64{true: 10, false: 0.3}[v == 100] }
	for range 300 {
		if s.pass(reviewEvery); s.plan.places != 40 {
			t.Fatal("it has", s.plan.places, "places")
		}
	}
}

// feignAmong has twelve addresses draw at a rate of their choosing, beside so many viewers who take all.
// It returns how many of twenty who come next have a place after half a minute, of the relay's 40.
func feignAmong(t *testing.T, viewers int, feigned func(*scene) float64) (placed int) {
	s := newScene(40)
	s.rate = func(v int) float64 {
		if v > 1200 {
			return 10
		}
		return feigned(s)
	}
	s.come(numbers(100, 100, 12+viewers)...)
	if s.pass(30 * time.Second); s.link.cut == 0 {
		t.Fatal("it took no notice of them, so this shows nothing")
	}
	if viewers > 0 && !slices.Contains(s.seated(), 1300) {
		t.Error("a viewer lost its place")
	}
	s.come(numbers(5000, 100, 20)...)
	s.pass(30 * time.Second)
	return len(slices.DeleteFunc(s.seated(), func(v int) bool { return v < 5000 }))
}

func TestManyWhoTakeAThirdOfTheBaseCostNobodyElseAPlace(t *testing.T) {
	for viewers := range 2 {
		if placed := feignAmong(t, viewers, func(*scene) float64 { return 1.0 / 3 }); placed < 20 {
			t.Errorf("beside %d viewers, only %d newcomers have a place", viewers, placed)
		}
	}
}

// These behave just as viewers on a link of four bases would.
func TestManyCannotFeignAStrainAtARelayThatHasNoViewer(t *testing.T) {
	if known.Bug(t, "K42", `newcomers have a place`) {
		return
	}
	if placed := feignAmong(t, 0, func(s *scene) float64 { return 4 / float64(len(s.placed)) }); placed < 20 {
		t.Errorf("only %d newcomers have a place", placed)
	}
}

// Known issue K42 (relays): An attacker with 100 addresses can fill a small relay by fetching the base, so that later viewers
// stay queued. By fetching HLS, it can leave a television with few segments. If it has most of the addresses at a relay, it can
// also make the relay's uplink look slow, and the relay then offers few places.

// BenchmarkSiege has this on real sockets, where what a stranger never reads still leaves for the kernel's buffers.
func TestAHundredAddressesThatTakeEachBaseCannotKeepALatecomerQueued(t *testing.T) {
	if known.Bug(t, "K42", `still queued`) {
		return
	}
	s := newScene(40)
	s.come(slices.Concat(numbers(100, 100, 100), numbers(101, 100, 100))...)
	s.come(50_000)
	if s.pass(10 * time.Second); !slices.Contains(s.seated(), 50_000) {
		t.Error("after 10 s it is still queued")
	}
}

// On a link that is nearly full, TCP leaves one viewer or another short for a moment.
func TestAnEarlyViewerKeepsItsPlaceAtAStrainedRelayThroughAStumble(t *testing.T) {
	s := newScene(40)
	s.come(numbers(100, 100, 30)...)
	stumbling := false
	s.rate = func(v int) float64 {
		switch {
		case !stumbling:
			return 12 / float64(len(s.placed))
		case v == 100:
			return 0.4
		}
		return 5
	}
	s.pass(4 * time.Second)
	stumbling = true
	for range 30 {
		if s.pass(reviewEvery); s.seated()[0] != 100 {
			t.Fatal("it lost its place")
		}
	}
}

func TestAHouseholdGoesBeforeSourcesThatWasteTheirPlaces(t *testing.T) {
	s := newScene(36)
	s.rate = func(v int) float64 { return float64(v / 50_000 * 10) } // the strangers read nothing
	strangers := numbers(100, 100, 100)
	for second := range 30 {
		for _, v := range strangers {
			s.fetch(v, 1, 0)
		}
		if s.pass(time.Second); second == 8 {
			s.come(50_000, 50_001)
		}
	}
	if seated := s.seated(); !slices.Contains(seated, 50_000) || !slices.Contains(seated, 50_001) {
		t.Errorf("%v have the places", seated)
	}
}
