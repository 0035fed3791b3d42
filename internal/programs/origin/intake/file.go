package intake

import (
	"bytes"
	"compress/flate"
	"fmt"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/network/tracks"
)

// leastTail is the fewest bytes to which a file's tail may shrink, if its key is not to be guessed. Padding shrinks to a few dozen, and video not at all.
const leastTail = 512

// submitFile locks one of a CDN's files, and passes it on in slices.
func (in *Intake) submitFile(h ledger.Handover) (ledger.Receipt, error) {
	h.Keeps, h.Skipped = false, 0 // the CDN has whatever is lost
	if h.Feed == "" {
		return in.Ledger.Submit(h)
	} else if len(h.Extras) == 0 || len(h.Layers) != 1 || len(h.Ladder) != 1 {
		return ledger.Receipt{}, fmt.Errorf("%w: a track takes one file at a time, with its name and one rate", ledger.ErrInvalid)
	} else if why := in.Withheld(); why != "" {
		return ledger.Receipt{}, fmt.Errorf("%w: %s", ledger.ErrLeftOut, why)
	} else if isGuessable(h.Layers[0]) {
		in.padded.Do(func() {
			in.log.Warn("a file ends in padding, from which no key can be made, so it is left to the CDN; if many do, turn off the packager's padding", "file", string(h.Extras))
		})
		return ledger.Receipt{}, fmt.Errorf("%w: it ends in padding", ledger.ErrLeftOut)
	}
	file := bytes.Clone(h.Layers[0])
	tracks.NewKey(string(h.Extras), len(file), file).XOR(file, 0)
	h.Ladder = stream.SlicedLadder(h.Ladder[0])
	h.Layers = stream.Format{Segment: in.Status().Format.Segment, Ladder: h.Ladder}.Slice(file)
	return in.Ledger.Submit(h)
}

func isGuessable(file []byte) bool {
	var shrunk bytes.Buffer
	w, _ := flate.NewWriter(&shrunk, flate.DefaultCompression) // nothing here can fail
	w.Write(file[max(len(file)-tracks.TailLen, 0):])
	w.Close()
	return shrunk.Len() < leastTail
}
