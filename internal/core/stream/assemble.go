package stream

import "bytes"

// Assemble returns the segment that has a signed manifest, given its layers joined. It checks all of it, as a viewer would.
func (id Identity) Assemble(manifest, video []byte) (Segment, error) {
	m, err := id.Open(manifest)
	if err != nil {
		return Segment{}, err
	}
	seg, rest := Segment{Manifest: m, Pieces: [][]byte{m.Raw}}, bytes.NewBuffer(video)
	for piece := 1; piece < m.Pieces(); piece++ {
		if seg.Pieces = append(seg.Pieces, rest.Next(m.Len(piece))); !id.Check(m, piece, seg.Pieces[piece]) {
			return Segment{}, ErrForged
		}
	}
	return seg, nil
}
