package ingest

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
)

// Synthetic returns noise at the ladder's rates. It depends only on the
// segment's number, so anyone can check what a viewer played.
func Synthetic(f stream.Format, seq uint32) [][]byte {
	var seed [32]byte
	binary.BigEndian.PutUint32(seed[:], seq)
	noise := rand.NewChaCha8(seed)
	layers := make([][]byte, len(f.Ladder))
	for j, kbps := range f.Ladder {
		layers[j] = make([]byte, int64(kbps)*f.Segment.Milliseconds()/8)
		noise.Read(layers[j])
	}
	return layers
}

// Synthesize stands in for an encoder until the context ends. In a group it feeds the ledger only while its member leads.
// A segment's name and bytes follow from its number, so every member, and every run, is the same feed.
func Synthesize(ctx context.Context, l Ledger) {
	var err error
	for wait := time.Duration(0); ; {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return
		}
		st := l.Status()
		f, seq := ledger.WithLadder(st.Format), st.Last.Seq+1
		age := st.Time - (st.Last.Due - f.Delay + f.Segment)
		_, open := st.Programme.Open()
		if wait = retryEvery; !st.Leads || st.Programme.Count > 0 && !open || age < 0 {
			wait = min(wait, max(age.Abs(), time.Nanosecond))
			continue
		}
		// Make up for a short outage, as an encoder would, but not for a long one.
		if age > f.Delay/2 || errors.Is(err, ledger.ErrOverdue) {
			age = 0
		}
		if _, err = l.Submit(ledger.Handover{Feed: "synthetic", Noise: true, Index: fmt.Sprint(seq), Age: age, Layers: Synthetic(f, seq)}); err == nil {
			wait = 0
		}
	}
}
