package stream

// A sliced stream carries a CDN's files as they are. Each is cut into equal slices, which take the place of layers.
// The lowest layers are then the front of the file: the mesh carries as many as it can, and one range fetches the rest.

import "slices"

// Slices is how many layers a sliced stream has. The mesh follows its supply in steps of one.
const Slices = MaxLayers

// SlicedLadder returns the ladder of files that average so many kbit/s.
func SlicedLadder(kbps int) []int {
	return slices.Repeat([]int{max(ceilDiv(kbps, Slices), 2)}, Slices) // see [Format.Omits]
}

// Slice cuts a file into the layers of a segment, which alias it. The last are empty if it has only a few bytes.
// [Format.Fits] refuses one of over [MaxSegmentBytes].
func Slice(file []byte) [][]byte {
	layers, each := make([][]byte, Slices), ceilDiv(len(file), Slices)
	for j := range layers {
		n := min(each, len(file))
		layers[j], file = file[:n:n], file[n:]
	}
	return layers
}

// Joined returns all of a whole segment's blocks as one. It undoes [Slice].
func (s Segment) Joined() []byte { return slices.Concat(s.Pieces[1:s.Manifest.Pieces()]...) }

// File returns the name of a sliced segment's file, which is all of its extras. It is "" in any other, and in a place without video.
func (h Heading) File() string {
	if !h.Format.Sliced {
		return ""
	}
	return string(h.Extras)
}

// Offset returns where a block begins, among all of the segment's joined. For [Manifest.Pieces], that is their whole length.
func (m *Manifest) Offset(piece int) (bytes int) {
	for _, n := range m.length[1:piece] {
		bytes += int(n)
	}
	return bytes
}

func (f Format) Slice(file []byte) [][]byte {
	layers := make([][]byte, Slices)
	for j := range layers {
		n := len(file)
		if j < Slices-1 {
			n = min(n, int((f.Rate(j+1)-f.Rate(j))*f.Segment.Seconds()))
		}
		layers[j], file = file[:n:n], file[n:]
	}
	return layers
}
