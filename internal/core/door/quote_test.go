package door

import (
	"container/heap"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	roundTrip = 100 * time.Millisecond
	// directCapacity is how many visits by UDP a second the upload could carry with nothing else to send.
	directCapacity = float64(upload) / directBytes
)

// runDirect is run for callers who knock first. One that is absent is a forgery, and never has its answer.
func (st *street) runDirect() {
	knocked, reserved := map[mesh.Source]bool{}, map[mesh.Source]bool{}
	for st.Len() > 0 {
		c := heap.Pop(&st.agenda).(caller)
		st.free = max(st.free, c.at)
		switch {
		case c.at >= st.frozen[0] && c.at < st.frozen[1]:
			c.at, c.came = st.frozen[1]+(c.at-st.frozen[0])/100, st.frozen[1]
		case c.inside:
			st.Began(c.at, c.at-c.came, Direct)
			st.Spent(directBytes - quoteBytes)
			st.entered[int(c.at/s)]++
			if st.admitted != nil {
				st.admitted(c)
			}
			st.late = max(st.late, c.at-c.told)
			continue
		case !knocked[c.source]:
			wait := st.Quote(c.at, c.source)
			st.Spent(quoteBytes)
			st.free += quoteBytes * s / upload
			st.longest[0] = max(st.longest[0], wait)
			knocked[c.source], reserved[c.source] = true, wait <= earliest
			c.told, c.at = c.at+wait, c.at+roundTrip
		case !reserved[c.source]:
			if st.streamOf != nil && st.Favour(c.at, c.source, c.told, st.streamOf(c.source)) {
				wait, _ := st.Ask(c.at+roundTrip, c.source)
				st.Spent(2 * quoteBytes)
				c.told = c.at + roundTrip + wait
			} else {
				st.Reserve(c.at, c.source, c.told)
			}
			reserved[c.source], c.at = true, c.told+roundTrip
		case st.Come(c.at, c.source, Pass{}):
			c.inside, c.came, c.at = true, c.at, st.free
			st.free += max((directBytes-quoteBytes)*s/upload, st.slow)
		default:
			st.turnAway(&c)
		}
		if !c.absent {
			heap.Push(&st.agenda, c)
		}
	}
}

// turnAway has one that is refused at its turn knock again, as a viewer does.
func (st *street) turnAway(c *caller) {
	st.misled++
	c.refused++
	st.Spent(quoteBytes)
	st.free += quoteBytes * s / upload
	wait, booked := st.Ask(c.at, c.source)
	if !booked {
		wait = st.Quote(c.at, c.source)
		st.Reserve(c.at, c.source, c.at+wait)
	}
	c.at += wait + roundTrip
}

func forged(i int) caller { return caller{source: mesh.Source(1<<40 + i), absent: true} }

func TestQuotedTurnsAreTrueAndKeepThePortFull(t *testing.T) {
	for _, times := range []float64{0.8, 1.2, 3} {
		st := newStreet(Config{})
		st.send(0, 60*s, times*directCapacity, apart)
		st.runDirect()
		if st.misled > 0 || st.late > 1500*time.Millisecond {
			t.Errorf("offered %v times its capacity, it refused %d at their turn, and one came in %v late", times, st.misled, st.late)
		}
		for second := 2; second < 58; second += 4 {
			entered := float64(st.entered[second]+st.entered[second+1]+st.entered[second+2]+st.entered[second+3]) / 4
			if entered < 0.78*directCapacity {
				t.Errorf("offered %v times its capacity, it admitted %.0f a second at %d s", times, entered, second)
			}
		}
	}
}

func TestAStampedeIsQuotedDifferentTurns(t *testing.T) {
	st := newStreet(Config{})
	st.send(0, 3*s, 7*directCapacity, apart)
	st.runDirect()
	if st.misled > 0 || st.late > 2*s {
		t.Errorf("it refused %d at their turn, and one came in %v late", st.misled, st.late)
	}
}

func TestForgedKnocksBookNothing(t *testing.T) {
	st := newStreet(Config{})
	st.send(0, 30*s, 2000, forged)
	st.send(0, 30*s, directCapacity/2, apart)
	st.runDirect()
	if st.longest[0] > 0 || st.misled > 0 || st.Counts().Booked > 0 {
		t.Errorf("one was quoted %v, and %d were refused: %+v", st.longest[0], st.misled, st.Counts())
	}
}

func TestAnOldQuoteJumpsLittleOfTheQueue(t *testing.T) {
	d := New(0, Config{Upload: upload, Patience: UsualPatience})
	for i := range 5000 {
		d.Reserve(0, mesh.Source(i), time.Hour)
	}
	d.Reserve(0, 9999, 0)
	if turn := d.sources[9999].turns[0].at; turn < d.Wait(0)-mostStale-s {
		t.Errorf("its turn is at %v, in a queue of %v", turn, d.Wait(0))
	}
}

func TestAViewerThatStallsAtItsTurnDoesNotQueueAgain(t *testing.T) {
	for name, kept := range map[string]bool{"in its handshake": true, "before it": false} {
		d := New(0, Config{Upload: upload, Patience: UsualPatience})
		for i := range 5000 {
			d.Reserve(0, mesh.Source(i), d.Wait(0))
		}
		const viewer, stranger = 9998, 9999
		turn := d.Wait(0) - s
		d.Reserve(0, viewer, turn)
		for i := range 5000 {
			d.Reserve(0, mesh.Source(10_000+i), d.Wait(0))
		}
		if kept && !d.Come(turn, viewer, Pass{}) {
			t.Fatal("it was refused at its turn")
		}
		back := turn + 8*s
		d.busy = back + 2*s
		if wait := d.Quote(back, viewer); wait > 0 || !d.Come(back, viewer, Pass{}) {
			t.Errorf("one that stalled %s was quoted %v", name, wait)
		}
		if d.Quote(back, viewer) == 0 || d.Quote(back, stranger) == 0 {
			t.Errorf("after one that stalled %s, another passed the queue", name)
		}
	}
}

func TestAfterAStallNobodyWaitsLongInsideAndEachIsPutOffOnce(t *testing.T) {
	const stalled, thawed = 10 * s, 14 * s
	st, inside, late, refused := newStreet(Config{}), time.Duration(0), time.Duration(0), 0
	st.frozen = [2]mesh.Time{stalled, thawed}
	st.admitted = func(c caller) {
		if inside = max(inside, c.at-c.came); c.told < thawed {
			late, refused = max(late, c.at-c.told), max(refused, c.refused)
		}
	}
	st.send(0, 30*s, 2*directCapacity, apart)
	st.runDirect()
	if least, _ := st.rates(int(thawed/s), 50); least < 0.75*directCapacity || inside > mostInside+s/2 || refused > 1 {
		t.Errorf("it let in %.0f of %.0f a second, kept one inside for %v, and put one off %d times", least, directCapacity, inside, refused)
	}
	if late > 2*(thawed-stalled) {
		t.Errorf("one came in %v after its turn", late)
	}
}

func TestInACrowdTheFirstSocketOfAViewerWithUDPIsPutOff(t *testing.T) {
	d := New(0, Config{Upload: upload, Patience: UsualPatience})
	for i := range mesh.Source(5000) {
		d.Reserve(0, i, d.Wait(0))
	}
	if first, second := d.Call(0, 1), d.Call(0, 1); first != Refuse || second != Refuse {
		t.Fatal("it took the place of three")
	}
	wait, ok := d.Ask(0, 1)
	if !ok || wait > s || !d.Come(wait, 1, Pass{}) || d.Call(wait+3*s, 1) != Enter {
		t.Errorf("behind a firewall that passes only checks, it is not let in after %v", wait)
	}
}

func TestANewDoorKeepsTheTurnsOfTheOldAndPutsNewcomersBehindThem(t *testing.T) {
	const opened, growth = 100 * s, 2 // each was quoted a wait as long as the rush had lasted, which began at 40 s
	d := New(opened, Config{Upload: upload, Patience: UsualPatience})
	for now, from := opened, mesh.Source(0); now < opened+10*s; now, from = now+s/100, from+1 {
		d.busy = now + mostBehind // so that nobody could walk in
		if !d.Come(now, from, Pass{40*s + (now-40*s)/growth, now}) {
			t.Fatalf("a turn at %v is void", now)
		}
	}
	if end := opened + 10*s + d.Wait(opened+10*s); end < 150*s || end > 160*s {
		t.Errorf("the old queue ends at 160 s, and newcomers are told %v", end)
	}
	d.busy = opened + 10*s + mostBehind
	if d.Come(opened+10*s, 9999, Pass{opened, opened + 10*s}) {
		t.Error("a quote of its own, never reserved, goes before the queue")
	}
}

func TestManyBehindOneAddressInheritTheirTurnsButNotWithoutEnd(t *testing.T) {
	const opened, lasts = 100 * s, 20 * s
	for _, rate := range []float64{100, 2000} {
		d, came, in := New(opened, Config{Upload: upload, Patience: UsualPatience}), 0, 0
		for now := opened; now < opened+lasts; now += time.Duration(float64(s) / rate) {
			d.busy = now + mostBehind
			d.Began(now, 0, Direct)
			if came++; d.Come(now, 1, Pass{opened - 10*s, now}) {
				in++
			}
		}
		most := mostInherited + int(inheritedShare*directCapacity*(lasts+excuseBurst).Seconds()*1.1)
		if in > most || came < most && in < came {
			t.Errorf("of %d, %d came in, where %d may", came, in, most)
		}
	}
}

// Those who are told their new turns take the upload for a second or more, and a visit that waits 2.5 s is given up.
func TestStallsInARowLeaveLittleWaitingInside(t *testing.T) {
	st, inside := newStreet(Config{}), time.Duration(0)
	st.send(0, 40*s, 2*directCapacity, apart)
	st.frozen = [2]mesh.Time{10 * s, 15 * s}
	st.admitted = func(c caller) {
		if c.at > 17*s {
			st.frozen = [2]mesh.Time{18 * s, 21 * s}
		}
		if c.came > 23*s {
			inside = max(inside, c.at-c.came)
		}
	}
	st.runDirect()
	if least, _ := st.rates(22, 50); least < 0.75*directCapacity || inside > s {
		t.Errorf("it let in %.0f of %.0f a second, and kept one inside for %v", least, directCapacity, inside)
	}
}
