package sctp

import (
	"math/rand/v2"
	"testing"
	"time"

	"layermesh/internal/core/stream"
)

// narrow has the path drop all packets over a length, and returns how many it has.
func (w *world) narrow(longest int) *int {
	dropped, rest := new(int), w.fate
	w.fate = func(from int, packet []byte) []time.Duration {
		if len(packet) > longest {
			*dropped++
			return nil
		}
		return rest(from, packet)
	}
	return dropped
}

func TestMessagesArriveOverALossyPathOfAnySize(t *testing.T) {
	for longest := safeMTU; longest <= testMTU; longest++ {
		w, r := newWorld(t), rand.New(rand.NewPCG(uint64(longest), 0))
		w.fate = func(int, []byte) []time.Duration {
			return []time.Duration{oneWay + time.Duration(r.Int64N(int64(oneWay)))}[:min(r.IntN(10), 1)]
		}
		w.narrow(longest)
		for range 100 {
			w.send(r.IntN(2), r.IntN(Streams), []int{1, 1050, slice}[r.IntN(3)]+r.IntN(150))
			w.pass(time.Duration(r.IntN(3)) * oneWay)
		}
		w.settle()
	}
}

// cost sends messages one at a time, and returns the bytes that leave, with IPv4's, UDP's and DTLS's, and the longest wait.
func (w *world) cost(messages, length int) (bytes int, worst time.Duration) {
	const headers = 20 + 8 + 29
	w.pass(time.Second)
	rest := w.fate
	w.fate = func(from int, packet []byte) []time.Duration {
		if from == 0 {
			bytes += headers + len(packet)
		}
		return rest(from, packet)
	}
	for range messages {
		w.send(0, 1, length)
		worst = max(worst, w.await(1, 1))
		w.pass(time.Second)
	}
	return bytes, worst
}

func TestWhatLearningThePathsSizeCosts(t *testing.T) {
	const messages = 1000
	for _, packets := range []int{1, 2, 4, 14} {
		length := packets * stream.PacketLen
		known, _ := connected(t).cost(messages, length)

		wide, wait := newWorld(t).cost(messages, length)
		if wide-known > 110 || wait > oneWay {
			t.Errorf("a wide path cost messages of %d packets %d bytes more in all, and one took %v", packets, wide-known, wait)
		}

		w := newWorld(t)
		dropped := w.narrow(safeMTU)
		narrow, wait := w.cost(messages, length)
		if *dropped > 6 || wait > 6*oneWay {
			t.Errorf("a narrow path lost %d probes in messages of %d packets, and one took %v", *dropped, packets, wait)
		}
		t.Logf("messages of %d packets: %d bytes more in all on a wide path, and %.1f%% more on a narrow one, which lost %d probes; the longest wait there was %v",
			packets, wide-known, 100*float64(narrow-known)/float64(known), *dropped, wait)
	}
}

func TestAProbeThatIsLostByChanceIsTriedAgain(t *testing.T) {
	w := newWorld(t)
	w.pass(time.Second)
	w.lose(1)
	w.cost(10, slice)
	if got := w.ends[0].out.size.proven; got != testMTU {
		t.Errorf("packets are still of %d bytes", got)
	}
}
