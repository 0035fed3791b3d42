package intake

import (
	"fmt"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
)

// submitFile passes on one of a CDN's files, in slices. Its encoder has locked it.
func (in *Intake) submitFile(h ledger.Handover) (ledger.Receipt, error) {
	h.Keeps, h.Skipped = false, 0 // the CDN has whatever is lost
	if h.Feed == "" {
		return in.Ledger.Submit(h)
	} else if len(h.Layers) != 1 || len(h.Ladder) != 1 || stream.FileName(h.Extras) == "" || stream.FileTail(h.Extras) == 0 {
		return ledger.Receipt{}, fmt.Errorf("%w: a track takes one locked file at a time, with its name, its tail and one rate", ledger.ErrInvalid)
	} else if why := in.Withheld(); why != "" {
		return ledger.Receipt{}, fmt.Errorf("%w: %s", ledger.ErrLeftOut, why)
	}
	h.Ladder = stream.SlicedLadder(h.Ladder[0])
	format := in.Status().Format
	format.Ladder = h.Ladder
	h.Layers = format.Slice(h.Layers[0], stream.FileTail(h.Extras))
	return in.Ledger.Submit(h)
}
