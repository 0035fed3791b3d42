package stream

// A sliced stream carries a CDN's files as they are. Each is cut into slices, which take the place of layers.
// The lowest layers are then the front of the file: the mesh carries as many as it can, and one range fetches the rest.

import (
	"bytes"
	"slices"
	"strconv"
)

// Slices is how many layers a sliced stream has. The mesh follows its supply in steps of one.
const Slices = MaxLayers

// A file's tail is its last bytes, which every viewer buys from the CDN. They show that the file is its own, and make the file's key.
// It has at least LeastTail.
const LeastTail = 4096

// SlicedLadder returns the ladder of files that average so many kbit/s.
func SlicedLadder(kbps int) []int {
	return slices.Repeat([]int{max(ceilDiv(kbps, Slices), 2)}, Slices) // see [Format.Omits]
}

// Slice cuts a file into the layers of a segment, which alias it. Each has its nominal size until only the tail is left, and the last
// has all the rest. So however files vary, the lower layers put a steady load on the mesh. [Format.Fits] refuses one of over [MaxSegmentBytes].
//
// Viewers buy whole blocks. So that they need buy no more than the tail, a block ends just where that begins.
func (f Format) Slice(file []byte, tail int) [][]byte {
	const last = Slices - 1
	if tail = max(tail, LeastTail); tail >= len(file) {
		tail = 0 // all of it is bought, however it is cut
	}
	sizes, rest := make([]int, Slices), len(file)-tail
	for j := range last {
		sizes[j] = min(int((f.Rate(j+1)-f.Rate(j))*f.Segment.Seconds()), rest)
		rest -= sizes[j]
	}
	sizes[last] = rest + tail
	// The slice before takes what would share a block with the tail. That may shorten the blocks, and leave more over.
	for len(file) <= MaxSegmentBytes {
		over := (sizes[last] - tail) % blockLen(cut(f, sizes)[last])
		if over == 0 {
			break
		}
		sizes[last-1] += over
		sizes[last] -= over
	}
	layers := make([][]byte, Slices)
	for j, n := range sizes {
		layers[j], file = file[:n:n], file[n:]
	}
	return layers
}

// Joined returns all of a whole segment's blocks as one. It undoes [Format.Slice].
func (s Segment) Joined() []byte { return slices.Concat(s.Pieces[1:s.Manifest.Pieces()]...) }

// File returns the name of a sliced segment's file. It is "" in any other, and in a place without video.
func (h Heading) File() string {
	if !h.Format.Sliced {
		return ""
	}
	return FileName(h.Extras)
}

// FileExtras returns a sliced segment's: its file's name and the length of its tail, each ended by a zero byte. Whatever follows is a later version's.
func FileExtras(name string, tail int) string { return name + "\x00" + strconv.Itoa(tail) + "\x00" }

// FileTail returns the length that a sliced segment's extras give, or 0.
func FileTail(extras []byte) int {
	_, rest, _ := bytes.Cut(extras, []byte{0})
	rest, _, _ = bytes.Cut(rest, []byte{0})
	tail, _ := strconv.ParseUint(string(rest), 10, 30)
	return int(tail)
}

// FileName returns the one in a sliced segment's extras.
func FileName(extras []byte) string {
	name, _, _ := bytes.Cut(extras, []byte{0})
	return string(name)
}

// Offset returns where a block begins, among all of the segment's joined. For [Manifest.Pieces], that is their whole length.
func (m *Manifest) Offset(piece int) (bytes int) {
	for _, n := range m.length[1:piece] {
		bytes += int(n)
	}
	return bytes
}

// Cover returns one run of blocks that covers some, as back. Or it returns two, if that leaves out a run of over so many bytes: the longest.
func (m *Manifest) Cover(blocks Set, worth int) (front, back Set) {
	gap := 0
	for piece := range blocks.Hull().All() {
		if !blocks.Has(piece) {
			gap += m.Len(piece)
			continue
		} else if gap > worth {
			worth, front = gap, blocks&(Only(piece)-1)
		}
		gap = 0
	}
	return front.Hull(), (blocks &^ front).Hull()
}
