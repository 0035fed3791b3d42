package sctp

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	safeMTU, testMTU = 1136, 1196 // as under the usual cipher
	oneWay           = 30 * time.Millisecond
)

// world is two associations, and a simulated path between them. It checks that messages arrive whole, once and in order.
type world struct {
	t    testing.TB
	now  mesh.Time
	ends [2]*Association
	// fate returns the delay of each copy of a packet that arrives.
	fate func(from int, packet []byte) []time.Duration

	underWay []transit
	packets  [2]int
	owed     [2][Streams][][]byte // by the end that is to get them
	serial   byte

	passedOver int // messages that were given up, and have been followed by another
}

type transit struct {
	at     mesh.Time
	to     int
	packet []byte
}

func safely(int, []byte) []time.Duration { return []time.Duration{oneWay} }

// newWorld has TSNs that are about to wrap.
func newWorld(t testing.TB) *world {
	return &world{t: t, now: time.Hour, fate: safely, ends: [2]*Association{New(safeMTU, testMTU, 0xffff_fff0_0000_0002), New(safeMTU, testMTU, 0x7fff_fff0_0000_0004)}}
}

// connected returns a world in which both ends have sent, know the path's size, and have fallen quiet.
func connected(t testing.TB) *world {
	w := newWorld(t)
	w.send(0, 0, 1)
	w.send(1, 0, 1)
	w.settle()
	for _, a := range w.ends {
		a.out.size.proven = testMTU
	}
	w.packets = [2]int{}
	return w
}

func (w *world) send(from, stream, size int) {
	m := make([]byte, size)
	for i := range m {
		w.serial++
		m[i] = w.serial + byte(i>>8)
	}
	w.owed[1-from][stream] = append(w.owed[1-from][stream], m)
	w.ends[from].Send(stream, m[:size/3], m[size/3:])
}

func (w *world) poll() {
	for from, a := range w.ends {
		for _, packet := range drain(w.t, a, w.now) {
			w.packets[from]++
			for _, delay := range w.fate(from, packet) {
				i := len(w.underWay)
				for i > 0 && w.underWay[i-1].at > w.now+delay {
					i--
				}
				w.underWay = slices.Insert(w.underWay, i, transit{w.now + delay, 1 - from, packet})
			}
		}
	}
}

// drain returns all that an association has to send.
func drain(t testing.TB, a *Association, now mesh.Time) (packets [][]byte) {
	for packet, _ := a.Poll(now, nil); packet != nil; packet, _ = a.Poll(now, nil) {
		if packets = append(packets, packet); len(packet) > testMTU || len(packets) > 2*mostChunks {
			t.Fatalf("packet %d has %d bytes", len(packets), len(packet))
		}
	}
	if a.NextWake() <= now {
		t.Fatal("it has nothing to send, but asks to be woken at once")
	}
	return packets
}

// step goes to the next event, and reports whether there was one before a limit.
func (w *world) step(limit mesh.Time) bool {
	w.poll()
	next := min(w.ends[0].NextWake(), w.ends[1].NextWake())
	if len(w.underWay) > 0 {
		next = min(next, w.underWay[0].at)
	}
	if next >= limit {
		return false
	}
	if w.now = next; len(w.underWay) > 0 && w.underWay[0].at == next {
		p := w.underWay[0]
		w.underWay = w.underWay[1:]
		messages, err := w.ends[p.to].Receive(w.now, p.packet, nil)
		if err != nil {
			w.t.Fatal(err)
		}
		for _, m := range messages {
			owed := &w.owed[p.to][m.Stream]
			for w.mayPerish(p.to, m.Stream) && len(*owed) > 1 && !bytes.Equal((*owed)[0], m.Data) {
				*owed = (*owed)[1:]
				w.passedOver++
			}
			if len(*owed) == 0 || !bytes.Equal((*owed)[0], m.Data) {
				w.t.Fatalf("a wrong message of %d bytes came on stream %d", len(m.Data), m.Stream)
			}
			*owed = (*owed)[1:]
		}
	}
	return true
}

// mayPerish reports whether an end's messages on a stream may be given up.
func (w *world) mayPerish(to, stream int) bool {
	return stream == perishable && w.ends[1-to].Lifetime > 0
}

func (w *world) pass(d time.Duration) {
	limit := w.now + d
	for w.step(limit) {
	}
	w.now = limit
}

// await returns how long it takes for all that an end is owed on a stream to come.
func (w *world) await(to, stream int) time.Duration {
	began := w.now
	for len(w.owed[to][stream]) > 0 {
		if !w.step(began + time.Hour) {
			w.t.Fatalf("%d messages never came", len(w.owed[to][stream]))
		}
	}
	return w.now - began
}

// settle waits for every message, and checks that both ends then fall quiet and hold nothing.
func (w *world) settle() {
	for i := range 2 * Streams {
		if !w.mayPerish(i/Streams, i%Streams) {
			w.await(i/Streams, i%Streams)
		}
	}
	w.pass(time.Hour)
	for _, a := range w.ends {
		if a.NextWake() != mesh.Never || a.Buffered(0)+a.Buffered(1) > 0 || a.Held() > usualRing*(chunkCost+Streams*messageCost) {
			w.t.Fatalf("after an hour it is still busy, or holds %d bytes", a.Held())
		}
	}
}

// forge returns a packet for an end, as if from the other.
func forge(a *Association, chunks ...[]byte) []byte {
	return append(appendHeader(nil, a.own.tag), slices.Concat(chunks...)...)
}

// data returns a chunk for an end, whose TSN and number are so far beyond the next that it expects.
func data(a *Association, ahead uint32, stream, number uint16, flags byte, size int) []byte {
	head := be.AppendUint16(be.AppendUint16(be.AppendUint32(nil, a.in.through+1+ahead), stream), a.in.next[stream%Streams]+number)
	return appendField(nil, chunkData<<8|uint16(flags), append(be.AppendUint32(head, binaryMessage), make([]byte, size)...))
}

// ack returns a chunk that acknowledges so many of an end's flight, and then runs of it.
func ack(a *Association, through uint32, runs ...uint16) []byte {
	b := be.AppendUint32(be.AppendUint32(be.AppendUint32(nil, a.out.first-1+through), window), uint32(len(runs)/2)<<16)
	for _, n := range runs {
		b = be.AppendUint16(b, n)
	}
	return appendField(nil, chunkAck<<8, b)
}

// skip returns a chunk that tells an end to skip to a TSN and a number, which are as for [data].
func skip(a *Association, ahead uint32, stream, number uint16) []byte {
	return appendField(nil, chunkSkip<<8, data(a, ahead, stream, number, 0, 0)[chunkHeader:][:skipLen-chunkHeader])
}
