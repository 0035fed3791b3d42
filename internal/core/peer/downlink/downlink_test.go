package downlink_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/downlink"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/script"
)

const (
	ms    = time.Millisecond
	start = 1000 * time.Hour
	block = 4000
)

var (
	format = stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{400, 500, 700, 1000, 1400}}
	piece  = mesh.Frame{Body: make([]byte, block)}
)

// link is a real queue in front of a viewer that asks for all the layers that it is told will fit.
type link struct {
	*downlink.Downlink
	rng       *rand.Rand
	rate      float64
	now, free mesh.Time
	wanted    float64 // bytes
	coming    []arrival
	excuse    func(late time.Duration) time.Duration // adds delay that is not the link's
}

type arrival struct{ at, late time.Duration }

func newLink(seed uint64, rate, limit float64) *link {
	l := &link{Downlink: downlink.New(start, limit), rng: script.Rand(seed, 1), rate: rate, now: start}
	l.Open(format)
	return l
}

// run returns the bytes a second that came, and the longest queue that any met.
func (l *link) run(d time.Duration) (got float64, queue time.Duration) {
	const step = 10 * ms
	for end := l.now + d; l.now < end; l.now += step {
		rate := format.Rate(l.Layers(format))
		l.wanted = min(l.wanted+2*l.rng.Float64()*rate*step.Seconds(), rate/2)
		for ; l.wanted >= block && l.Allowance(l.now) > 0; l.wanted -= block {
			l.Reserve(block)
			late := max(l.free-l.now, 0)
			l.free = l.now + late + time.Duration(float64(mesh.Cost(block))/l.rate*float64(time.Second))
			l.coming = append(l.coming, arrival{l.free, late})
		}
		for ; len(l.coming) > 0 && l.coming[0].at <= l.now; l.coming = l.coming[1:] {
			late := l.coming[0].late
			if got, queue = got+block/d.Seconds(), max(queue, late); l.excuse != nil {
				late = l.excuse(late)
			}
			l.Arrived(l.now, piece)
			l.Delayed(late)
		}
	}
	return got, queue
}

func TestAnUnknownLinkIsFoundAndNotFlooded(t *testing.T) {
	for seed := range uint64(50) {
		for layers, rate := range map[int]float64{1: 80e3, 2: 160e3, 3: 260e3, 4: 420e3} {
			l := newLink(seed, rate, 0)
			l.run(30 * time.Second)
			if got, queue := l.run(time.Minute); got < 0.95*format.Rate(layers) || queue > time.Second {
				t.Errorf("seed %d: %.0f of %.0f bytes a second came, behind up to %v", seed, got, rate, queue)
			}
		}
	}
}

// Here a jam begins just after an epoch has.
func TestAnUnluckyLinkIsNotFlooded(t *testing.T) {
	l := newLink(0, 80e3, 0)
	l.rng = rand.New(rand.NewPCG(38, 1+51<<32))
	l.run(30 * time.Second)
	if _, queue := l.run(time.Minute); queue > time.Second {
		t.Errorf("it met a queue of %v", queue)
	}
}

func TestALinkThatHasGotBetterIsNoticed(t *testing.T) {
	for seed := range uint64(50) {
		l := newLink(seed, 80e3, 0)
		l.run(time.Minute)
		l.rate = 1e7
		if l.run(time.Minute); l.Layers(format) != len(format.Ladder) {
			t.Errorf("seed %d: a minute later it takes %d layers", seed, l.Layers(format))
		}
	}
}

func TestAStatedLimitIsKeptTo(t *testing.T) {
	for seed := range uint64(50) {
		l := newLink(seed, 1e7, 250e3)
		if got, _ := l.run(time.Minute); l.Layers(format) != 3 || got > 250e3 || got < 0.95*format.Rate(3) || l.Rate() != 250e3 {
			t.Errorf("seed %d: it takes %d layers, and %.0f bytes a second", seed, l.Layers(format), got)
		}
	}
}

func TestLatenessThatIsNotTheLinksIsNoJam(t *testing.T) {
	for seed := range uint64(50) {
		for name, excuse := range map[string]func(*link, time.Duration) time.Duration{
			"half of the parents are slow": func(l *link, late time.Duration) time.Duration {
				return late + time.Duration(l.rng.IntN(2))*time.Second
			},
			"the viewer is busy": func(l *link, late time.Duration) time.Duration {
				l.CheckTimer(l.now, l.now-time.Second)
				return late + time.Second
			},
		} {
			l := newLink(seed, 1e7, 0)
			l.excuse = func(late time.Duration) time.Duration { return excuse(l, late) }
			if l.run(30 * time.Second); l.Rate() != 0 {
				t.Errorf("seed %d: when %s, it finds a limit of %.0f", seed, name, l.Rate())
			}
		}
	}
}

func TestTheLinkIsNeverBelievedTooSlowForTheBase(t *testing.T) {
	l := newLink(1, 1e7, 0)
	l.excuse = func(time.Duration) time.Duration { return 200 * ms }
	if l.run(time.Minute); l.Rate() < format.Rate(1) || l.Layers(format) != 1 {
		t.Errorf("it believes in %.0f bytes a second, and %d layers", l.Rate(), l.Layers(format))
	}
}

func TestWhatWillNotComeMayBeAskedForAgain(t *testing.T) {
	d, now := downlink.New(start, 100e3), start+time.Minute
	idle := d.Allowance(now)
	d.Reserve(block)
	reserved := d.Allowance(now)
	if d.Release(block); idle > 50e3 || reserved > idle-block || d.Allowance(now) != idle {
		t.Errorf("it allows %.0f, then %.0f, then %.0f", idle, reserved, d.Allowance(now))
	}
}

func TestItTakesTwoLateAdvertsInARowToShowAQueue(t *testing.T) {
	d := downlink.New(start, 0)
	for i, c := range []struct{ late, lag time.Duration }{{time.Second, 0}, {0, 0}, {500 * ms, 0}, {time.Second, 500 * ms}, {0, 0}} {
		if d.AdvertDelayed(c.late); d.Lag() != c.lag || d.Cramped(1) != (c.lag > 0) {
			t.Errorf("after advert %d, the lag is %v", i, d.Lag())
		}
	}
}

// Each try costs a queue, and a change of quality.
func TestALimitThatIsMetAgainAndAgainIsSeldomTried(t *testing.T) {
	for seed := range uint64(10) {
		l, tries := newLink(seed, 160e3, 0), 0
		l.run(2 * time.Minute)
		for range 5 * time.Minute / (500 * ms) {
			was := l.Layers(format)
			if l.run(500 * ms); was == 2 && l.Layers(format) > 2 {
				tries++
			}
		}
		if tries > 20 {
			t.Errorf("seed %d: it tried a third layer %d times in five minutes", seed, tries)
		}
	}
}

func TestTheQueueLeftByAFallInTheLinkIsDrained(t *testing.T) {
	for seed := range uint64(50) {
		for rate, least := range map[float64]time.Duration{130e3: time.Second, 100e3: 2 * time.Second} {
			l := newLink(seed, 1e7, 0)
			l.run(10 * time.Second)
			l.rate = rate
			_, before := l.run(8 * time.Second)
			if _, after := l.run(2 * time.Second); before < least || after > time.Second {
				t.Errorf("seed %d: at %.0f, a queue of %v became one of %v", seed, rate, before, after)
			}
		}
	}
}

func TestANarrowLinkIsAskedForNoMoreAtOnceThanARoutersBufferHolds(t *testing.T) {
	const buffer = 200 * ms
	rate := 1.4 * format.Rate(1)
	l := newLink(0, rate, rate)
	l.now += time.Second
	if got := max(l.Allowance(l.now), l.BaseAllowance(l.now)); got+block > rate*buffer.Seconds() {
		t.Errorf("it may ask for %.0f bytes at once, at %.0f a second", got, rate)
	}
	l.SetRound(500 * ms)
	if got := l.BaseAllowance(l.now + time.Second); got < format.Rate(1)/2 {
		t.Errorf("with two rounds a second it may ask for only %.0f bytes in each", got)
	}
}

func TestALinkIsNotThoughtToHaveGrownWhileTheStreamWasAway(t *testing.T) {
	l := newLink(0, 80e3, 0)
	l.run(30 * time.Second)
	before := l.Rate()
	for range 100 {
		l.now += 300 * ms
		l.Arrived(l.now, mesh.Frame{Head: make([]byte, 20)})
		l.AdvertDelayed(0)
	}
	if l.Rate() > 1.5*before {
		t.Errorf("on adverts alone the estimate grew from %.0f to %.0f", before, l.Rate())
	}
}
