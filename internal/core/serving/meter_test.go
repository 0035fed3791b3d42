package serving_test

import (
	"bytes"
	"math"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// kernel is a network that counts more than the frames that it is given, and may be slow to.
type kernel struct {
	mesh.Network
	now    mesh.Time
	lag    time.Duration
	frames []mesh.Frame
	due    []count
	total  int64 // what it has counted, or will
	shown  int64
}

type count struct {
	at    mesh.Time
	bytes int64
}

func (k *kernel) Send(_ mesh.Addr, f mesh.Frame) {
	k.frames = append(k.frames, mesh.Frame{Head: bytes.Clone(f.Head), Body: f.Body})
	k.count(int64(f.Len() + 97*(f.Len()/stream.PacketLen+1)))
}

func (k *kernel) count(bytes int64) {
	k.due, k.total = append(k.due, count{k.now + k.lag, bytes}), k.total+bytes
}

func (k *kernel) read() int64 {
	for ; len(k.due) > 0 && k.due[0].at <= k.now; k.due = k.due[1:] {
		k.shown += k.due[0].bytes
	}
	return k.shown
}

var firstBlock = wire.Piece{Ref: wire.Ref{Seq: 1, Piece: 1}}

func TestALimitIsOfWhatTheMeterCountsHoweverLateItShows(t *testing.T) {
	const limit, seconds = 125_000, 30
	for seed := range uint64(10) {
		for _, lag := range []time.Duration{0, 20 * time.Millisecond, 200 * time.Millisecond} {
			rng := script.Rand(seed, 1)
			k := &kernel{now: script.Start, lag: lag, shown: 1 << 30} // it counted before there was an uplink
			up, video := serving.NewUplink(k.now, k, k.read, limit), 0
			for ; k.now < script.Start+seconds*time.Second; k.now += time.Millisecond {
				if rng.IntN(5) == 0 {
					k.count(93) // an acknowledgement
				}
				for up.Ready(k.now) {
					video += up.SendPiece(k.now, ann, firstBlock, make([]byte, 1+rng.IntN(9000)))
				}
				if k.now%(time.Second/2) == 0 {
					up.Excuse(ann) // there are no receipts in this story
					up.Review(k.now)
				}
			}
			use, goodput := float64(k.total)/seconds/limit, up.Goodput()/float64(video/seconds)
			if math.Abs(use-1) > 0.01 || math.Abs(goodput-1) > 0.05 || up.Idle() > 0.05 {
				t.Errorf("seed %d, lag %v: %.3f of the limit was sent, it claims %.3f of the video that it carried, and %.2f idle", seed, lag, use, goodput, up.Idle())
			}
		}
	}
}

func TestFramesThatTheMeterNeverShowsHideLittleLater(t *testing.T) {
	const limit = 100_000
	k, reading := &kernel{now: script.Start}, int64(0)
	up := serving.NewUplink(k.now, k, func() int64 { return reading }, limit)
	for range 1000 {
		up.Send(k.now, ann, make([]byte, 1000)) // on a connection that has gone
	}
	before := up.Sent()
	reading += limit
	if up.Ready(k.now); before != int64(1000*mesh.Cost(1000)) || up.Sent()-before < limit*7/10 {
		t.Errorf("it spent %d on the frames, and %d of the %d that followed", before, up.Sent()-before, limit)
	}
}

func TestABlockLeavesInSlicesAndAPiggybackCostsTheFirstNoExtraPacket(t *testing.T) {
	advert := (&wire.Advert{Holdings: make([]wire.Holding, 10)}).Append(nil)
	for limit, packets := range map[float64]int{10e3: 1, 20e3: 2, 125e3: 4, 1e7: 4} {
		for size := 1; size < 20_000; size += 97 {
			k, block := &kernel{}, script.Noise(1, size)
			up := serving.NewUplink(script.Start, k, nil, limit)
			up.Piggyback(script.Start, ann, append(up.Buffer(), advert...))
			for m := firstBlock; m.Offset < size; {
				m.Offset += up.SendPiece(script.Start, ann, m, block)
			}
			var got []byte
			for i, f := range k.frames {
				var m wire.Piece
				piggyback, rest := wire.SplitPiggyback(f)
				last := i == len(k.frames)-1
				if m.Decode(rest) != nil || m.Offset != len(got) || bytes.Equal(piggyback.Head, advert) != (i == 0) ||
					!last && f.Len() != up.SliceLen() || f.Len() > up.SliceLen()+wire.MaxPiggyback || up.SliceLen() != packets*stream.PacketLen {
					t.Fatalf("of %d bytes at %.0f a second, frame %d has %d, a piggyback of %d, and %+v", size, limit, i, f.Len(), piggyback.Len(), m)
				}
				got = append(got, rest.Body...)
			}
			if !bytes.Equal(got, block) {
				t.Fatalf("the slices of %d bytes make another block", size)
			}
		}
	}
}

func TestAMessageTooLongToRideGoesAlone(t *testing.T) {
	for length, frames := range map[int]int{wire.MaxPiggyback: 1, wire.MaxPiggyback + 1: 2} {
		k := &kernel{}
		up := serving.NewUplink(script.Start, k, nil, 0)
		up.Piggyback(script.Start, ann, make([]byte, length))
		if up.Send(script.Start, ann, wire.KindDismiss.Append(up.Buffer())); len(k.frames) != frames {
			t.Errorf("%d bytes and a carrier left in %d frames", length, len(k.frames))
		}
	}
}
