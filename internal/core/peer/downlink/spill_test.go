package downlink_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/known"
)

// hear has 25 adverts come each second, late by each of the delays in turn, with so many bases' worth of video.
func (l *link) hear(d time.Duration, bases float64, delays ...time.Duration) {
	const step = 40 * ms
	l.SetParents(5, 50*ms)
	for i := range int(d / step) {
		l.now += step
		l.Arrived(l.now, mesh.Frame{Body: make([]byte, int(bases*format.Rate(1)*step.Seconds()))})
		l.AdvertDelayed(delays[i%len(delays)])
	}
}

func TestOnlyALinkWithAQueueAndALowCeilingIsFoundToBeShallow(t *testing.T) {
	for name, c := range map[string]struct {
		before, bases float64
		delays        []time.Duration
		want          bool
	}{
		"a short buffer that overflows":     {1, 1.2, []time.Duration{80 * ms, 200 * ms, 900 * ms}, true},
		"so swamped that little is of use":  {0, 0.3, []time.Duration{80 * ms, 200 * ms, 900 * ms}, true},
		"a newcomer's, full but not narrow": {0, 3, []time.Duration{80 * ms, 200 * ms, 900 * ms}, false},
		"somebody else's long queue":        {1, 1, []time.Duration{500 * ms, 700 * ms}, false},
		"a queue that drops nothing":        {1, 1.2, []time.Duration{80 * ms, 100 * ms}, false},
		"a newcomer's, wide but lossy":      {0, 1, []time.Duration{0, 200 * ms, 400 * ms, 900 * ms}, false},
		"and uneven too":                    {0, 1, []time.Duration{50 * ms, 100 * ms, 400 * ms, 900 * ms}, false},
		"one that has lately carried more ": {4, 1.2, []time.Duration{80 * ms, 200 * ms, 900 * ms}, false},
	} {
		l := newLink(0, 0, 0)
		l.hear(10*time.Second, c.before, 0)
		if l.hear(3*time.Second, c.bases, c.delays...); l.Shallow() != c.want {
			t.Errorf("%s: it is shallow: %v", name, !c.want)
		}
	}
}

func TestOneBadSecondDoesNotMakeALinkShallow(t *testing.T) {
	l := newLink(0, 0, 0)
	if l.hear(1500*ms, 1, 80*ms, 200*ms, 900*ms); l.Shallow() {
		t.Error("it did")
	}
}

func TestOneParentsFloodOfLateAdvertsDoesNotMakeALinkShallow(t *testing.T) {
	l := newLink(0, 0, 0)
	for range 50 {
		l.hear(200*ms, 1, 0, time.Second, time.Second, time.Second, time.Second)
		for range 50 {
			l.AdvertDelayed(time.Second)
		}
	}
	if l.Shallow() {
		t.Error("it did")
	}
}

func TestALinkWhoseQueueGrowsLongIsNoLongerShallow(t *testing.T) {
	l := newLink(0, 0, 0)
	l.hear(5*time.Second, 1, 200*ms)
	was := l.Shallow()
	if l.hear(3*time.Second, 1, 700*ms); !was || l.Shallow() {
		t.Errorf("it was shallow: %v, and is: %v", was, l.Shallow())
	}
}

func TestAShallowLinkThatClearsIsUsedInFullAgain(t *testing.T) {
	l := newLink(0, 0, 0)
	l.hear(10*time.Second, 1, 80*ms, 200*ms, 900*ms)
	if got := l.BaseAllowance(l.now); got > block {
		t.Errorf("it may ask for %.0f bytes at once", got)
	}
	if l.hear(45*time.Second, 1, 0); l.Shallow() || l.Layers(format) == 1 {
		t.Error("it is still held to the base")
	}
}

func TestALossyLinkWhosePathGrowsLongerIsNotShallow(t *testing.T) {
	if known.Bug(t, "base-86", `it is shallow`) {
		return
	}
	l := newLink(0, 0, 0)
	l.hear(10*time.Second, 1, 0, 0, 300*ms)
	if l.hear(5*time.Second, 1, 150*ms, 150*ms, 450*ms); l.Shallow() {
		t.Error("it is shallow")
	}
}
