package objects

import "layermesh/internal/core/stream"

// Fill cuts the body of a layer, counting the base as 1, into a segment's blocks. It reports whether that is just what was signed.
func Fill(v stream.Verifier, seg stream.Segment, layer int, body []byte) bool {
	if layer > len(seg.Sizes) || len(body) != seg.Sizes[layer-1] {
		return false
	}
	for piece := range (seg.Upto(layer) &^ seg.Upto(layer-1)).All() {
		n := seg.Len(piece)
		if !v.Check(seg.Manifest, piece, body[:n]) {
			return false
		}
		seg.Pieces[piece], body = body[:n], body[n:]
	}
	return true
}
