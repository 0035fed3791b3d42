package publish

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/store"
)

// reuseOnline is a broadcast whose whole audience stays online, and shows a restarted
// origin its newest manifest a second and a half after the start, as real viewers do.
type reuseOnline struct {
	t      *testing.T
	cfg    Config
	now    mesh.Time
	signed map[uint32]string
	newest *stream.Manifest
}

func newReuseOnline(t *testing.T) *reuseOnline {
	f := stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{400}}
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	return &reuseOnline{t: t, cfg: Config{Key: key, Name: "final", Format: f, Keep: 120}, now: time.Hour, signed: map[uint32]string{}}
}

func (b *reuseOnline) open(disk store.FS, begin bool) *Publisher {
	cfg := b.cfg
	cfg.New = begin
	p, err := Open(b.now, cfg, disk)
	if err != nil {
		b.t.Fatal(err)
	}
	return p
}

// feed hands over a segment a second, by the rules of docs/ingest.md, and returns the last receipt.
func (b *reuseOnline) feed(p *Publisher, name string, segments int, acked Receipt) Receipt {
	began, shown := b.now, b.newest
	for i := range segments {
		id, ready := fmt.Sprint(name, "/", i), began+time.Duration(i+1)*time.Second
		for b.now = max(b.now, ready); ; b.now += 100 * time.Millisecond {
			if b.now >= began+1500*time.Millisecond && shown != nil {
				p.Witness(b.now, shown)
			}
			r, err := p.Publish(b.now, Handover{ID: id, Handed: ready, Layers: [][]byte{[]byte(id)}, Acked: acked})
			if errors.Is(err, ErrListening) || errors.Is(err, ErrEarly) {
				continue
			}
			if acked = r.Receipt; errors.Is(err, ErrStale) {
				break
			} else if err != nil {
				b.t.Fatal(err)
			}
			if was, used := b.signed[r.Seq]; used {
				b.t.Errorf("number %d was signed for %s, and again for %s", r.Seq, was, id)
			}
			b.signed[r.Seq], b.newest = id, r.Segment.Manifest
			break
		}
	}
	return acked
}

func TestAReplicaThreeSecondsBehindReusesNoNumber(t *testing.T) {
	b, disk := newReuseOnline(t), &store.Mem{}
	p := b.open(disk, true)
	acked := b.feed(p, "first", 20, Receipt{})
	replica := disk.Snapshot()
	b.feed(p, "first, later", 3, acked)
	b.feed(b.open(replica, false), "second", 10, Receipt{})
}

func TestAnEncoderThatSatOutAStandbysTurnReusesNoNumber(t *testing.T) {
	b := newReuseOnline(t)
	p := b.open(&store.Mem{}, true)
	acked := b.feed(p, "main", 20, Receipt{})
	b.now += 3 * time.Second
	b.feed(p, "standby", 20, Receipt{})
	b.feed(b.open(&store.Mem{}, false), "main, later", 10, acked)
}
