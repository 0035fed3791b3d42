package sctp

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

const (
	whole = firstPart | lastPart
	slice = 4 * stream.PacketLen
)

func TestMessagesArriveWholeAndInOrderOnAnyPath(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w, r := newWorld(t), rand.New(rand.NewPCG(seed, 0))
			loss, jitter := []float64{0, 0.02, 0.2, 0.5}[seed%4], []time.Duration{1, oneWay, 20 * oneWay}[seed%3]
			w.fate = func(int, []byte) (delays []time.Duration) {
				for more := r.Float64() >= loss; more; more = r.Float64() < loss/4 {
					delays = append(delays, oneWay+time.Duration(r.Int64N(int64(jitter))))
				}
				return delays
			}
			for range 100 {
				w.send(r.IntN(2), r.IntN(Streams), 1+r.IntN([]int{50, slice, slice, MaxMessage}[r.IntN(4)]))
				w.pass(time.Duration(r.IntN(3)) * 20 * time.Millisecond)
			}
			w.settle()
		})
	}
}

func TestAStreamOutlastsNumbersOf16Bits(t *testing.T) {
	w := connected(t)
	for range 70_000 {
		w.send(0, 1, 2)
	}
	w.settle()
}

// lose has the path lose the first end's packets of these numbers, counted from 1.
func (w *world) lose(numbers ...int) {
	w.packets = [2]int{}
	w.fate = func(from int, packet []byte) []time.Duration {
		if from == 0 && slices.Contains(numbers, w.packets[0]) {
			return nil
		}
		return safely(from, packet)
	}
}

func TestALossInABlockIsRepairedSoonAndWithOnePacket(t *testing.T) {
	const packets = 14
	for lost, limit := range map[int]time.Duration{0: oneWay, 1: 4 * oneWay, packets - 1: 4 * oneWay, packets: 14 * oneWay} {
		w := connected(t)
		w.lose(lost)
		w.send(0, 1, packets*stream.PacketLen)
		took := w.await(1, 1)
		if w.settle(); took > limit || w.packets[0] != packets+min(lost, 1) {
			t.Errorf("without packet %d it took %v and %d packets", lost, took, w.packets[0])
		}
	}
}

func TestTheFirstStreamDoesNotWaitForTheSecond(t *testing.T) {
	w := connected(t)
	w.lose(2)
	w.send(0, 1, slice)
	w.poll()
	w.send(0, 1, slice)
	w.send(0, 0, 2000)
	if took := w.await(1, 0); took > oneWay || len(w.owed[1][1]) != 2 {
		t.Errorf("it took %v, and overtook %d messages", took, len(w.owed[1][1]))
	}
	w.settle()
}

func TestAcknowledgementsAreFewAndRideWithData(t *testing.T) {
	w := connected(t)
	w.send(0, 1, 14*stream.PacketLen)
	if w.settle(); w.packets[1] != 2 {
		t.Errorf("a block drew %d", w.packets[1])
	}
	w.packets = [2]int{}
	for range 100 {
		w.send(1, 0, 20)
		w.await(0, 0)
		w.send(0, 1, slice)
		w.await(1, 1)
	}
	if w.packets != [2]int{400, 100} {
		t.Errorf("100 slices and their requests took %v packets", w.packets)
	}
}

// throttle gives the first end an uplink of this rate, with a buffer of this depth.
func (w *world) throttle(rate float64, depth time.Duration) {
	var free mesh.Time
	w.fate = func(from int, packet []byte) []time.Duration {
		if from == 1 {
			return safely(from, packet)
		} else if free-w.now > depth {
			return nil
		}
		free = max(free, w.now) + time.Duration(float64(len(packet))/rate*float64(time.Second))
		return []time.Duration{free - w.now + oneWay}
	}
}

func TestItFillsALinkWithoutFloodingIt(t *testing.T) {
	for _, rate := range []float64{2 * mesh.Mbps, 20 * mesh.Mbps} {
		w, slices := connected(t), int(30*rate/slice)
		w.throttle(rate, 2*oneWay)
		for range slices {
			w.send(0, 1, slice)
		}
		if took := w.await(1, 1); took > 34*time.Second || w.packets[0] > 4*slices*103/100 {
			t.Errorf("at %v Mbps, 30 s of data took %v, and %d packets for %d", rate/mesh.Mbps, took, w.packets[0], 4*slices)
		}
	}
}

func TestAQueueThatGrowsSuddenlyIsNotFilledWithCopies(t *testing.T) {
	w := connected(t)
	w.fate = func(int, []byte) []time.Duration { return []time.Duration{time.Second} }
	w.send(0, 1, 14*stream.PacketLen)
	if w.settle(); w.packets[0] > 14+3 {
		t.Errorf("14 packets took %d", w.packets[0])
	}
}

func TestItGoesOnSoonAfterACut(t *testing.T) {
	for _, delay := range []time.Duration{oneWay, oneWay / 10} { // the path that comes back may be a quicker one
		w := connected(t)
		w.fate = func(int, []byte) []time.Duration { return nil }
		for range 3 {
			w.send(0, 1, slice)
		}
		w.pass(14 * time.Second)
		w.fate = func(int, []byte) []time.Duration { return []time.Duration{delay} }
		if took := w.await(1, 1); took > mostTimeout+10*oneWay {
			t.Errorf("with a delay of %v, it took %v", delay, took)
		}
	}
}

func TestWhatTheFarEndDropsAfterAcknowledgingIsSentAgain(t *testing.T) {
	w := connected(t)
	w.lose(2, 3, 4)
	w.send(0, 1, slice)
	w.poll()
	if _, err := w.ends[0].Receive(w.now, forge(w.ends[0], ack(w.ends[0], 0, 2, 4)), nil); err != nil {
		t.Fatal(err)
	}
	w.settle()
}

// A browser may answer an INIT before it has begun, with a tag that it then forgets.
func TestTheHandshakeSettlesOnTheFarEndsSecondTag(t *testing.T) {
	w := newWorld(t)
	forgotten := New(safeMTU, testMTU, 77)
	forgotten.Receive(w.now, drain(t, w.ends[0], w.now)[0], nil)
	w.ends[0].Receive(w.now, drain(t, forgotten, w.now)[0], nil)
	w.send(0, 0, 1)
	w.send(1, 0, 1)
	w.settle()
}

func TestTheRestOfSCTPIsRefused(t *testing.T) {
	a := connected(t).ends[0] // like each that follows
	const addStreams = 17
	heartbeat := appendField(nil, chunkHeartbeat<<8, []byte{0, 1, 0, 4})
	var tooLong [][]byte
	for i := range uint32(MaxMessage/1000 + 1) {
		tooLong = append(tooLong, data(a, i, 1, 0, map[uint32]byte{0: firstPart}[i], 1000))
	}
	for name, c := range map[string]struct {
		want   error
		chunks [][]byte
	}{
		"a message":                      {nil, [][]byte{data(a, 0, 1, 0, whole, 1)}},
		"a few heartbeats":               {nil, slices.Repeat([][]byte{heartbeat}, mostChores)},
		"a request for more streams":     {nil, [][]byte{appendField(nil, chunkReset<<8, []byte{0, addStreams, 0, 4})}},
		"closing a stream":               {io.EOF, [][]byte{appendField(nil, chunkReset<<8, []byte{0, closeStreams, 0, 4})}},
		"an abort":                       {io.EOF, [][]byte{a.Abort(nil)[commonHeader:]}},
		"many heartbeats":                {nil, slices.Repeat([][]byte{heartbeat}, mostChores+1)},
		"an abort after those":           {io.EOF, append(slices.Repeat([][]byte{heartbeat}, mostChores+1), a.Abort(nil)[commonHeader:])},
		"a late INIT ACK with a new tag": {nil, [][]byte{greeting{tag: 99}.chunk(chunkInitAck, []byte{1})}},
		"another stream":                 {ErrMisuse, [][]byte{data(a, 0, 2, 0, whole, 1)}},
		"an unordered message":           {ErrMisuse, [][]byte{data(a, 0, 1, 0, whole|unordered, 1)}},
		"a message out of turn":          {ErrMisuse, [][]byte{data(a, 0, 1, 1, whole, 1)}},
		"a message with no beginning":    {ErrMisuse, [][]byte{data(a, 0, 1, 0, lastPart, 1)}},
		"a message within another":       {ErrMisuse, [][]byte{data(a, 0, 1, 0, firstPart, 1), data(a, 1, 0, 0, whole, 1)}},
		"a message that is too long":     {ErrMisuse, tooLong},
		"a restart":                      {ErrRestarted, [][]byte{greeting{tag: 99}.chunk(chunkInit, nil)}},
		"a skip of no message":           {ErrMisuse, [][]byte{appendField(nil, chunkSkip<<8, make([]byte, 4))}},
		"a skip on the first stream":     {ErrMisuse, [][]byte{skip(a, 0, 0, 0)}},
		"acknowledging what never left":  {ErrMisuse, [][]byte{ack(a, 1)}},
		"the same, behind a gap":         {ErrMisuse, [][]byte{ack(a, 0, 2, 2)}},
	} {
		if _, err := connected(t).ends[0].Receive(0, forge(a, c.chunks...), nil); err != c.want {
			t.Errorf("%s: %v, want %v", name, err, c.want)
		}
	}
}

func TestAPacketDrawsOnlyAFewAnswers(t *testing.T) {
	w := connected(t)
	a := w.ends[0]
	_, err := a.Receive(w.now, forge(a, slices.Repeat([][]byte{appendHeartbeat(nil, 1)}, 70)...), nil)
	if answers := len(drain(t, a, w.now)); err != nil || answers != mostChores {
		t.Errorf("70 heartbeats drew %d, and %v", answers, err)
	}
}

func TestRunsThatOverlapAreAllTaken(t *testing.T) {
	w := connected(t)
	a := w.ends[0]
	w.lose(1)
	w.send(0, 1, 2*slice)
	w.poll()
	_, err := a.Receive(w.now, forge(a, ack(a, 0, 2, 4, 3, 5, 3, 3, 7, 7)), nil)
	var got []int
	for i := range a.out.flight.len {
		if a.out.flight.at(i).fate == arrived {
			got = append(got, i+1)
		}
	}
	if err != nil || !slices.Equal(got, []int{2, 3, 4, 5, 7}) {
		t.Fatalf("it took chunks %v to have arrived, and said %v", got, err)
	}
	w.settle()
}

const mostArriving = window + mostChunks*partCost + 2*MaxMessage

func TestWhatComesBehindAGapIsBounded(t *testing.T) {
	for _, size := range []int{1, 1100} {
		w := connected(t)
		a := w.ends[0]
		for i := range uint16(3 * mostChunks) {
			if _, err := a.Receive(w.now, forge(a, data(a, uint32(1+i+i/4), 1, 1+i, whole, size)), nil); err != nil {
				t.Fatal(err)
			}
		}
		if drain(t, a, w.now); a.Held() > mostArriving || a.Held() < 1000*min(size, partCost) {
			t.Errorf("with chunks of %d bytes it holds %d", size, a.Held())
		}
	}
}

// exchange returns a function that passes a slice and a request between two ends, with nothing between them.
func exchange(t testing.TB) func() {
	w, body := connected(t), make([]byte, slice)
	buffer, messages := make([]byte, testMTU), make([]Message, 0, 1)
	return func() {
		for from, size := range []int{slice, 20} {
			w.ends[from].Send(1-from, nil, body[:size])
			for packet, _ := w.ends[from].Poll(w.now, buffer); packet != nil; packet, _ = w.ends[from].Poll(w.now, buffer) {
				messages, _ = w.ends[1-from].Receive(w.now, packet, messages[:0])
			}
			if len(messages) != 1 || len(messages[0].Data) != size {
				t.Fatal("a message did not arrive")
			}
		}
	}
}

func TestOnlyAMessageThatArrivesIsAllocated(t *testing.T) {
	if n := testing.AllocsPerRun(100, exchange(t)); n > 2 {
		t.Errorf("two took %v allocations", n)
	}
}

// FuzzPath has the input choose what honest ends send, and what becomes of each packet.
func FuzzPath(f *testing.F) {
	f.Add([]byte{0, 200, 3, 9, 66, 255}, []byte{0, 1, 0, 0, 255, 3, 0, 0, 0, 7, 2, 0, 90})
	f.Fuzz(func(t *testing.T, sends, fates []byte) {
		w := newWorld(t)
		w.ends[0].Lifetime = time.Duration(len(sends)%2) * time.Second
		w.fate = func(from int, packet []byte) []time.Duration {
			if len(fates) == 0 || w.packets[from] > 500 {
				return safely(from, packet)
			}
			copies, delay := fates[0]%3, time.Duration(fates[0])*time.Duration(fates[0])*50*time.Microsecond
			fates = fates[1:]
			return []time.Duration{delay, 2 * delay}[:copies]
		}
		for s := range slices.Chunk(sends[:min(len(sends), 100)&^1], 2) {
			w.send(int(s[0]&1), int(s[0]>>1&1), 1+int(s[1])*int(s[1]))
			w.pass(time.Duration(s[0]>>2) * 10 * time.Millisecond)
		}
		w.settle()
	})
}

// FuzzReceive gives any packets to an end that has much to send. Each is a byte for its length, one for a wait, and its chunks.
func FuzzReceive(f *testing.F) {
	a := connected(f).ends[0]
	var all []byte
	for _, c := range [][]byte{
		data(a, 2, 1, 0, lastPart, 5), data(a, 1, 1, 0, firstPart, 5), data(a, 0, 0, 0, whole, 1), ack(a, 1, 2, 3, 5, 5), ack(a, 7), skip(a, 2, perishable, 0),
		a.far.chunk(chunkInit, nil), a.far.chunk(chunkInitAck, []byte{1}), a.far.chunk(chunkCookie, nil), appendField(nil, chunkHeartbeat<<8, nil),
	} {
		packet := append([]byte{byte(len(c)), 9}, c...)
		all = append(all, packet...)
		f.Add(false, packet)
		f.Add(true, all)
	}
	f.Fuzz(func(t *testing.T, established bool, input []byte) {
		w := newWorld(t)
		if established {
			w = connected(t)
		}
		a := w.ends[0]
		a.Lifetime = mesh.BulkLifetime
		a.Send(1, []byte{1}, make([]byte, 40_000))
		for len(input) >= 2 {
			drain(t, a, w.now)
			n := min(2+int(input[0]), len(input))
			w.now += time.Duration(input[1]) * 4 * time.Millisecond
			messages, err := a.Receive(w.now, forge(a, input[2:n]), nil)
			if input = input[n:]; err != nil {
				return
			}
			for _, m := range messages {
				a.Send(m.Stream, nil, m.Data)
			}
			if a.in.held() > mostArriving || a.in.kept < 0 || a.Buffered(0) < 0 || a.Buffered(1) < 0 {
				t.Fatalf("it holds %d bytes, and has %d and %d to send", a.in.held(), a.Buffered(0), a.Buffered(1))
			}
		}
		drain(t, a, w.now+time.Minute)
	})
}
