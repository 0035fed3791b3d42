package ingest

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	mathrand "math/rand/v2"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/publish"
	"layermesh/internal/network/node"
)

// Synthetic returns noise at the ladder's rates. It depends only on the
// segment's number, so anyone can check what a viewer played.
func Synthetic(f stream.Format, seq uint32) [][]byte {
	var seed [32]byte
	binary.BigEndian.PutUint32(seed[:], seq)
	noise := mathrand.NewChaCha8(seed)
	layers := make([][]byte, len(f.Ladder))
	for j, kbps := range f.Ladder {
		layers[j] = make([]byte, int64(kbps)*f.Segment.Milliseconds()/8)
		noise.Read(layers[j])
	}
	return layers
}

// Synthesize stands in for an encoder until the context ends, carrying on from
// the last segment on the origin's disk.
func Synthesize(ctx context.Context, f stream.Format, last publish.Receipt, put func(publish.Handover) (publish.Receipt, error)) {
	id, handed := rand.Text(), last.Due-f.Delay+f.Segment
	for wait := time.Duration(0); ; {
		select {
		case <-time.After(max(wait, handed-node.Now())):
		case <-ctx.Done():
			return
		}
		// Make up for a short outage, as an encoder would, but not for a long one.
		if now := node.Now(); handed+f.Delay/2 < now {
			handed = now
		}
		got, err := put(publish.Handover{ID: id, Handed: handed, Layers: Synthetic(f, last.Seq+1), Acked: last})
		if wait = retryEvery; err == nil {
			last, id, handed, wait = got, rand.Text(), handed+f.Segment, 0
		} else if errors.Is(err, publish.ErrStale) {
			handed += f.Segment
		}
	}
}
