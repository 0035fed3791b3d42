package door

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/known"
)

const office = 1

// queued returns a door with a queue of so long, by turns that are all reserved.
func queued(length time.Duration) *Door {
	d := New(0, Config{Upload: upload, Patience: UsualPatience})
	for from := mesh.Source(1000); d.Wait(0) < length; from++ {
		d.Reserve(0, from, d.Wait(0))
	}
	d.busy = s // so that nobody is asked to walk in
	return d
}

// bookBySocket returns the turn that a refused socket is told.
func bookBySocket(t *testing.T, d *Door, now mesh.Time, from mesh.Source) mesh.Time {
	d.busy = now + mostBehind
	verdict := d.Call(now, from)
	wait, ok := d.Ask(now, from)
	if verdict == Enter || !ok {
		t.Fatal("it was given no turn")
	}
	return now + wait
}

func TestANewcomerCannotTakeTheTurnOfAnotherAtItsAddress(t *testing.T) {
	d := queued(10 * s)
	var turns []mesh.Time
	for range 200 {
		turns = append(turns, d.Quote(0, office))
		d.Reserve(0, office, turns[len(turns)-1])
	}
	d.book.light.next, d.excusing = time.Hour, mesh.Never
	for i, at := range turns[:len(turns)-1] {
		d.busy = at + s
		d.Come(at, office, Pass{})
		if d.Call(at, office) == Enter {
			t.Fatalf("a socket took turn %d", i)
		}
		if !d.Come(at, office, Pass{Turn: at}) {
			t.Fatalf("turn %d was not kept", i)
		}
	}
}

func TestOneTurnIsNotToldToTwoAtAnAddress(t *testing.T) {
	d := queued(10 * s)
	for range 3 {
		bookBySocket(t, d, 0, office)
	}
	if wait, ok := d.Ask(0, office); ok {
		t.Errorf("a fourth was told %v, which is booked for the third", wait)
	}
}

func TestViewersAtOneAddressWhoAreQuotedTogetherGetTheTurnsThatTheyWereTold(t *testing.T) {
	d := queued(10 * s)
	for range 3000 { // another address has made the heavy lane long
		d.Reserve(0, office+1, d.Quote(0, office+1))
	}
	var turns []mesh.Time
	for range 12 {
		turns = append(turns, d.Quote(0, office))
	}
	for _, at := range turns {
		d.Reserve(0, office, at)
	}
	if held := d.sources[office].turns; !slices.EqualFunc(held, turns, func(t turn, at mesh.Time) bool { return t.at == at }) {
		t.Errorf("it was told %v, and has %v", turns, held)
	}
}

func TestASocketWhoseTurnAnotherAtItsAddressHasUsedStillComesIn(t *testing.T) {
	d := queued(10 * s)
	first := bookBySocket(t, d, 0, office)
	d.book.light.next += 20 * s
	bookBySocket(t, d, 0, office)
	bookBySocket(t, d, 0, office)
	d.busy = first + s
	if newcomer, holder := d.Call(first, office), d.Call(first, office); newcomer != Enter || holder != Enter {
		t.Errorf("they had %v and %v", newcomer, holder)
	}
}

func TestPassesThatWereNeverReservedHaveOnlyAShareOfTheDoor(t *testing.T) {
	const lasts = 20 * s
	d, in := queued(2*lasts), 0
	for now := s; now < s+lasts; now += time.Millisecond {
		d.busy = now + s
		if d.Began(now, 0, Direct); d.Come(now, office, Pass{0, now}) {
			in++
		}
	}
	if share := doubtShare * directCapacity * lasts.Seconds(); float64(in) < share/2 || float64(in) > 1.5*share {
		t.Errorf("%d came in, for a share of %.0f", in, share)
	}
}

func TestTurnsOutlastALongStall(t *testing.T) {
	d := queued(60 * s)
	turn := bookBySocket(t, d, 0, office)
	d.book.light.next = time.Hour
	for now := mesh.Time(0); now < turn-s; now += s {
		d.Quote(now, 2)
	}
	back := turn + 20*s
	if d.busy = back + s; d.Call(back, office) != Enter {
		t.Error("its turn has lapsed")
	}
}

func TestTheTurnOfASocketOutlastsARestart(t *testing.T) {
	old := queued(60 * s)
	turn := bookBySocket(t, old, 0, office)
	for _, opened := range []mesh.Time{turn - 2*s, turn + 10*s} {
		d, now := New(opened, Config{Upload: upload, Patience: UsualPatience}), max(turn, opened)
		d.Resume(opened, time.Minute, time.Millisecond)
		d.Restore(opened, old.Bookings(0))
		if d.busy = now + s; d.Call(now, office) != Enter || d.Call(now, 1000) == Enter {
			t.Errorf("at a door that opened at %v, its turn at %v is void, or anyone's", opened, turn)
		}
	}
}

func TestATurnIsPutOffNoMoreThanTwice(t *testing.T) {
	d := queued(10 * s)
	now := d.Quote(0, office)
	d.Reserve(0, office, now)
	for refused := 0; ; refused++ {
		if d.busy = now + mostInside + earliest; d.Come(now, office, Pass{Turn: now}) {
			return
		}
		wait, ok := d.Ask(now, office)
		if now += wait; !ok || refused == 2 {
			t.Fatalf("it has been refused %d times", refused+1)
		}
	}
}

// Known issue shared-sockets (arrivals): In a rush, if many viewers with no UDP share one address, a newcomer there can take the turn of one who has waited.
// Once that happens to over a tenth of the door's visits, some are sent back to the end of the queue.

func TestEveryViewerWithNoUDPAtALargeAddressComesInWhenItWasTold(t *testing.T) {
	if known.Bug(t, "shared-sockets", `were refused at their turn`) {
		return
	}
	st := newStreet(Config{})
	st.send(0, 20*s, 2*capacity, func(int) caller { return caller{source: office} })
	if st.run(); st.misled > 0 {
		t.Errorf("%d were refused at their turn", st.misled)
	}
}
