package script

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// Start is when every scene begins, and when a broadcast's first segment is handed over.
const Start mesh.Time = 1_800_000_000 * time.Second

// Broadcast makes the signed segments of a stream on demand.
type Broadcast struct {
	stream.Identity
	Format stream.Format
	First  uint32 // the number of the segment handed over at Start
	Broke  uint32 // the number of the last segment before the latest break, such as a pause
	Jumped bool   // that break was a jump in the numbers
	// Grouped has key frames above the base only in segments with even numbers.
	Grouped bool

	key    ed25519.PrivateKey
	made   map[uint32]stream.Segment
	notice stream.Notice // the last to be signed
}

// NewBroadcast returns a broadcast of three layers, each of a few blocks. Those of
// one broadcaster share a key.
func NewBroadcast(broadcaster, name string) *Broadcast {
	seed := sha256.Sum256([]byte(broadcaster))
	key := ed25519.NewKeyFromSeed(seed[:])
	return &Broadcast{
		Identity: stream.Identity{Key: key.Public().(ed25519.PublicKey), Name: name},
		Format:   stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{100, 100, 100}},
		First:    100, key: key, made: map[uint32]stream.Segment{},
	}
}

// Final returns the broadcast that most tests watch.
func Final() *Broadcast { return NewBroadcast("the club", "final") }

// PrivateKey returns the broadcaster's.
func (b *Broadcast) PrivateKey() ed25519.PrivateKey { return b.key }

// Live returns the number of the newest segment at a time on the origin's clock.
func (b *Broadcast) Live(now mesh.Time) uint32 { return b.First + uint32((now-Start)/b.Format.Segment) }

// Segment returns a segment, whose layers are noise at their nominal rates.
func (b *Broadcast) Segment(seq uint32) stream.Segment {
	seg, ok := b.made[seq]
	if ok {
		return seg
	}
	noise := rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, b.Tag(), seq)))
	layers := make([][]byte, len(b.Format.Ladder))
	for j, kbps := range b.Format.Ladder {
		layers[j] = make([]byte, kbps*int(b.Format.Segment.Milliseconds())/8)
		noise.Read(layers[j])
	}
	due := Start + time.Duration(int32(seq-b.First))*b.Format.Segment + b.Format.Delay
	h := stream.Heading{Seq: seq, Due: due, Format: b.Format, Run: stream.Run{Count: seq, Due: cmp.Or(b.Format.Began, due)}}
	if seq > b.Broke {
		h.Run.Count -= b.Broke
		if b.Jumped {
			h.Breaks = b.Broke + 1
		}
	}
	if b.Grouped {
		h.Run.Coding = stream.Grouped(b.Format, int64(seq), 0)
	}
	seg, err := h.Sign(b.key, b.Name, layers)
	if err != nil {
		panic(err)
	}
	b.made[seq] = seg
	return seg
}

// Promise returns the latest notice of an origin that has been handed nothing since its newest segment, if there has been one.
func (b *Broadcast) Promise(now mesh.Time, newest stream.Mark) (n wire.Notice, given bool) {
	f := b.Format
	first := newest.Due - f.Delay + f.NoticeAfter()
	if now < first {
		return n, false
	}
	at := first + (now - first).Truncate(f.NoticeEvery())
	if b.notice.At != at.Truncate(time.Millisecond) || b.notice.Newest != newest || b.notice.Clock != f.Clock {
		b.notice = stream.Notice{At: at, Until: at + f.NoticeHolds(), Clock: f.Clock, Newest: newest}.Sign(b.key, b.Name)
	}
	return wire.Notice(b.notice), true
}

// Subscribe returns the subscription of a newcomer that wants every layer.
func (b *Broadcast) Subscribe(upload float64) *wire.Subscribe {
	return &wire.Subscribe{Stream: b.Tag(), Aim: len(b.Format.Ladder), Upload: upload}
}
