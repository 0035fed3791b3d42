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
		case st.Come(c.at, c.source):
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

// turnAway has one that is refused at its turn try a socket, and then ask for another turn, as a viewer does.
func (st *street) turnAway(c *caller) {
	st.misled++
	c.refused++
	if st.Call(c.at, c.source) == Enter {
		c.inside, c.came, c.at = true, c.at, st.free
		st.free += socketBytes * s / upload
		st.Spent(socketBytes - directBytes)
		return
	}
	st.Spent(refusalBytes)
	st.free += refusalBytes * s / upload
	wait, _ := st.Ask(c.at, c.source)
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
	if turn := d.sources[9999].turns[0]; turn < d.Wait(0)-mostStale-s {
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
		if kept && !d.Come(turn, viewer) {
			t.Fatal("it was refused at its turn")
		}
		back := turn + 8*s
		d.busy = back + 2*s
		if wait := d.Quote(back, viewer); wait > 0 || !d.Come(back, viewer) {
			t.Errorf("one that stalled %s was quoted %v", name, wait)
		}
		if d.Quote(back, viewer) == 0 || d.Quote(back, stranger) == 0 {
			t.Errorf("after one that stalled %s, another passed the queue", name)
		}
	}
}
