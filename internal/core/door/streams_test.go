package door

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

// lot is what became of one stream's callers.
type lot struct {
	came, entered int
	putOff        int // of those, the ones who were refused at their turn
	mostRefused   int // times, for one of them
	longest       time.Duration
	latest        time.Duration // by which one came in after its turn
}

// twoStreams has a rush on one, and from its tenth second, callers for another.
func twoStreams(shared bool, rate float64) (crowd, others lot) {
	const second = 1 << 30
	st, lots := newStreet(Config{}), [2]*lot{&crowd, &others}
	if shared {
		st.streamOf = func(from mesh.Source) uint64 { return uint64(from / second) }
	}
	st.send(0, 40*s, 3*directCapacity, apart)
	st.send(10*s, 40*s, rate, func(i int) caller { return caller{source: mesh.Source(second + i)} })
	came := map[mesh.Source]mesh.Time{}
	for _, c := range st.agenda {
		came[c.source] = c.at
		lots[c.source/second].came++
	}
	st.admitted = func(c caller) {
		l := lots[c.source/second]
		l.entered++
		l.putOff += min(c.refused, 1)
		l.mostRefused = max(l.mostRefused, c.refused)
		l.longest, l.latest = max(l.longest, c.at-came[c.source]), max(l.latest, c.at-c.told)
	}
	st.runDirect()
	return crowd, others
}

func TestARushOnOneStreamKeepsNoneOfAnothersViewersWaiting(t *testing.T) {
	for _, part := range []float64{0.02, 0.1, 0.3} {
		crowdBefore, othersBefore := twoStreams(false, part*directCapacity)
		crowd, others := twoStreams(true, part*directCapacity)
		t.Logf("at %v of the door's rate, the others wait up to %v and not %v, and the crowd %v and not %v, of whom %d are put off",
			part, others.longest, othersBefore.longest, crowd.longest, crowdBefore.longest, crowd.putOff)
		if othersBefore.longest < time.Minute || others.entered < others.came || others.putOff > 0 || others.longest > LeastGain {
			t.Errorf("at %v, the others fare %+v", part, others)
		}
		// The crowd's turns have been given out, so it loses the time that the others' visits take, and that of being told so.
		lost := 2 * time.Duration(float64(others.came)/directCapacity*float64(s))
		if crowd.entered < crowd.came || crowd.mostRefused > 1 || crowd.longest > crowdBefore.longest+lost || crowd.latest > crowdBefore.latest+lost {
			t.Errorf("at %v, the crowd fares %+v, and did %+v", part, crowd, crowdBefore)
		}
		if lost < mostBehind && crowd.putOff > 0 {
			t.Errorf("%d are put off for the sake of %v", crowd.putOff, lost)
		}
	}
}

func TestACrowdDoesNotJumpItsOwnQueue(t *testing.T) {
	without, _ := twoStreams(false, 0)
	if with, _ := twoStreams(true, 0); with != without {
		t.Errorf("it fares %+v, and did %+v", with, without)
	}
}

func TestAnOfficeOnAQuietStreamDoesNotWaitForAnothersCrowd(t *testing.T) {
	d := queued(time.Minute)
	for i := range 24 {
		now := time.Duration(i) * s / 10
		if !d.Favour(now, office, d.Wait(now), 2) {
			t.Fatalf("viewer %d waits", i)
		}
	}
}

func TestOneSourceCannotMakeAQuietStreamWait(t *testing.T) {
	d, favoured := queued(time.Minute), 0
	for now := mesh.Time(0); now < 10*s; now += 4 * time.Millisecond {
		if d.Favour(now, office, now+d.Wait(now), 2) {
			favoured++
		}
	}
	d.Favour(10*s, office+1, 10*s+d.Wait(10*s), 2)
	if wait, ok := d.Ask(10*s, office+1); !ok || wait > s || float64(favoured) > 2*doubtShare*directCapacity*10 {
		t.Errorf("it has had %d turns brought forward, and another viewer waits %v", favoured, wait)
	}
}
