package sctp

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

func TestARequestDoesNotWaitForTheBlocksThatAFallenUplinkWasHanded(t *testing.T) {
	w := connected(t)
	w.ends[0].Lifetime = mesh.BulkLifetime
	w.throttle(1000, time.Second) // one connection's part of 100 kbit/s
	for range 50 {
		w.send(0, perishable, slice)
	}
	w.pass(mesh.BulkLifetime)
	w.send(0, 0, 30)
	if took := w.await(1, 0); took > 4*time.Second {
		t.Errorf("the request took %v", took)
	}
	w.pass(5 * time.Second)
	if left := w.ends[0].Buffered(perishable); left > 0 {
		t.Errorf("it still means to send %d bytes of blocks", left)
	}
}

func TestOnlyOldMessagesOfTheLastStreamAreEverMissing(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w, r := newWorld(t), rand.New(rand.NewPCG(seed, 0))
			w.ends[0].Lifetime, w.ends[1].Lifetime = time.Second, 200*time.Millisecond
			loss, jitter := []float64{0, 0.02, 0.2, 0.5}[seed%4], []time.Duration{1, oneWay, 20 * oneWay}[seed%3]
			w.fate = func(int, []byte) (delays []time.Duration) {
				for more := r.Float64() >= loss; more; more = r.Float64() < loss/4 {
					delays = append(delays, oneWay+time.Duration(r.Int64N(int64(jitter))))
				}
				return delays
			}
			for range 100 {
				w.send(r.IntN(2), r.IntN(Streams), 1+r.IntN([]int{50, slice, slice, MaxMessage}[r.IntN(4)]))
				w.pass(time.Duration(r.IntN(3)) * 50 * time.Millisecond)
			}
			w.settle()

			w.fate = safely
			for end := range w.ends {
				w.owed[1-end][perishable] = nil
				w.send(end, perishable, slice)
				w.await(1-end, perishable)
			}
		})
	}
}

func TestTheRestOfAMessageThatWasSkippedIsDropped(t *testing.T) {
	a := connected(t).ends[0]
	packet := forge(a, skip(a, 0, perishable, 0), data(a, 1, perishable, 0, lastPart, 5), data(a, 2, perishable, 1, whole, 7))
	if messages, err := a.Receive(time.Hour, packet, nil); err != nil || len(messages) != 1 || len(messages[0].Data) != 7 {
		t.Errorf("it took %v, with the error %v", messages, err)
	}
}

// Nothing may be given up before its time, so here every slice must come, in order.
func TestLossAndAShortCutAreRepairedWithinALifetime(t *testing.T) {
	for name, lost := range map[string]func(packet int, since time.Duration) bool{
		"one packet in seven": func(packet int, _ time.Duration) bool { return packet%7 == 3 },
		"a cut":               func(_ int, since time.Duration) bool { return since < mesh.BulkLifetime/3 },
	} {
		t.Run(name, func(t *testing.T) {
			w := connected(t)
			w.ends[0].Lifetime = mesh.BulkLifetime
			for range 20 {
				began := w.now
				w.fate = func(from int, packet []byte) []time.Duration {
					if lost(w.packets[from], w.now-began) {
						return nil
					}
					return safely(from, packet)
				}
				w.send(0, perishable, slice)
				w.send(0, perishable, slice)
				w.pass(2 * mesh.BulkLifetime)
			}
			if missing := w.passedOver + len(w.owed[1][perishable]); missing > 0 {
				t.Errorf("%d of 40 slices never came", missing)
			}
		})
	}
}

// It is given up before it is acknowledged, but word of that must not undo it.
func TestASliceThatTakesLongerThanItsLifetimeOnASlowLinkStillArrives(t *testing.T) {
	w := connected(t)
	w.ends[0].Lifetime = mesh.BulkLifetime
	w.throttle(500, time.Minute)
	for range 10 {
		w.send(0, perishable, 1000)
		if took := w.await(1, perishable); took < mesh.BulkLifetime {
			t.Fatalf("it took only %v", took)
		}
		w.pass(20 * time.Second)
	}
}
