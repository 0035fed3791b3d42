package keeper

import (
	"context"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/archive"
)

// History returns the segments that the ledger still has on disk. They are read and signed off its loop.
func (k *Keeper) History() archive.Source { return history{k} }

type history struct{ keeper *Keeper }

func (h history) current() (kept ledger.History) {
	h.keeper.loop.Do(func(mesh.Time) { kept = h.keeper.ledger.History() })
	return kept
}

func (h history) Held(_ context.Context, within archive.Span) (held archive.Spans, _ error) {
	for seq := range h.current().Numbers {
		held.Add(seq)
	}
	return held.Within(within), nil
}

func (h history) Read(_ context.Context, seq uint32) (stream.Segment, error) {
	return h.current().Read(h.keeper.fs, seq)
}
