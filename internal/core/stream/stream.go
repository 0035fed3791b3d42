// Package stream describes what the mesh carries: a broadcast is a sequence of
// segments, a segment is a ladder of layers, a layer is cut into blocks, and a
// signed manifest vouches for every block of a segment.
package stream

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

// Limits of the manifest format.
const (
	MaxLayers       = 8
	MaxSegmentBytes = 32 << 20
	// MaxWindow bounds the segments in flight, and so every node's memory.
	MaxWindow = 120
	// MaxSeq is the last segment's number: years away, and far from wrapping.
	MaxSeq = 1<<31 - 1
	// MaxAge is the longest ago that a broadcast can be said to have begun: 34 years.
	MaxAge = (1<<40 - 1) * time.Millisecond
)

// Identity says which broadcast a viewer wants. One key may sign many
// broadcasts; each has its own name, so that one cannot be replayed as another.
type Identity struct {
	Key  ed25519.PublicKey
	Name string
}

// Tag is a short digest of the identity, which names the stream in messages.
func (id Identity) Tag() uint64 {
	sum := sha256.Sum256(append(append([]byte("layermesh stream\x00"), id.Key...), id.Name...))
	return binary.BigEndian.Uint64(sum[:])
}

// Format is what stays the same for a whole broadcast, but for its ladder and its clock's name.
type Format struct {
	Segment time.Duration // the length of a segment, in whole milliseconds
	Delay   time.Duration // from the origin being handed a segment to its being due
	Ladder  []int         // each layer's own nominal rate in kbit/s, base first
	// Began is when the first segment was due, or 0 before there is one. It bounds the numbers
	// that can have been used by any time, for an origin that has lost count.
	Began mesh.Time
	// Clock names the clock that the origin signs by. An origin that comes back on another
	// gives another name, and whatever anyone knew of the time is then in doubt.
	Clock uint32
	// Sliced says that each segment is one of a CDN's files, and its layers are that file's slices. See [Format.Slice].
	Sliced bool `json:",omitzero"`
}

// Validate says what, if anything, makes the format unusable.
func (f Format) Validate() error {
	switch {
	case len(f.Ladder) < 1 || len(f.Ladder) > MaxLayers:
		return fmt.Errorf("the ladder has %d layers; use 1 to %d", len(f.Ladder), MaxLayers)
	case f.Sliced && len(f.Ladder) != Slices:
		return fmt.Errorf("the ladder has %d layers; a stream of files has %d", len(f.Ladder), Slices)
	case f.Segment < 100*time.Millisecond || f.Segment > time.Minute || f.Segment%time.Millisecond != 0:
		return fmt.Errorf("a segment lasts %v; use whole milliseconds from 100ms to 1m", f.Segment)
	case f.Delay < f.Segment || f.Delay > MaxWindow*f.Segment || f.Delay%time.Millisecond != 0:
		return fmt.Errorf("the delay is %v; use whole milliseconds from 1 to %d segments", f.Delay, MaxWindow)
	}
	for j, kbps := range f.Ladder {
		if kbps < 1 || kbps > 1_000_000 {
			return fmt.Errorf("layer %d has a rate of %d kbit/s; use 1 to 1000000", j+1, kbps)
		}
	}
	return nil
}

// Fits says what, if anything, keeps some layers from being a segment of the format.
func (f Format) Fits(layers [][]byte) error {
	if len(layers) != len(f.Ladder) {
		return fmt.Errorf("the segment has %d layers, but the ladder has %d", len(layers), len(f.Ladder))
	}
	total := 0
	for _, l := range layers {
		total += len(l)
	}
	if total > MaxSegmentBytes {
		return fmt.Errorf("the segment has %d bytes; the most is %d", total, MaxSegmentBytes)
	}
	return nil
}

// Window returns how many segments are announced but not yet due, at most.
func (f Format) Window() int { return int((f.Delay + f.Segment - 1) / f.Segment) }

// hurriedDelay is the longest delay at which the first hops from the origin limit the quality.
const hurriedDelay = 4 * time.Second

// Hurried reports whether the delay is so short that blocks should take the same first hops in every segment.
// At 8 s that gains nothing, and lets liars among the origin's children hold blocks up for longer (journal/pull-versus-push.md).
// A long file has blocks to match, so for those the delay counts in segments too.
func (f Format) Hurried() bool { return f.Delay <= hurriedDelay || f.Sliced && f.Delay < 2*f.Segment }

// Rate returns the nominal bytes a second of the lowest layers together.
func (f Format) Rate(layers int) float64 {
	kbps := 0
	for _, r := range f.Ladder[:min(layers, len(f.Ladder))] {
		kbps += r
	}
	return float64(kbps) * mesh.Kbps
}

// Within returns how many layers a cap in kbit/s allows. The base is within any, and 0 is no cap.
func (f Format) Within(kbps int) int {
	layers := MaxLayers
	for layers > 1 && kbps > 0 && f.Rate(layers) > float64(kbps)*mesh.Kbps {
		layers--
	}
	return layers
}

// Segment is a manifest with the pieces that it vouches for.
type Segment struct {
	*Manifest
	// Pieces is indexed by piece number: the signed manifest, then the blocks.
	Pieces [][]byte
	// Annex is what the extras vouch for, and the mesh does not carry. A part that is not held is empty, or beyond the end.
	Annex [][]byte
}

// Layer returns the blocks of one layer in order. The base is layer 0.
func (s Segment) Layer(j int) [][]byte { return s.Pieces[s.first[j]:s.first[j+1]] }

// Verifier decides which bytes a viewer may believe. [Identity] is the real
// one; a driver may wrap it to hash faster, or to remember verdicts.
type Verifier interface {
	// Open checks a signed manifest and decodes it, keeping raw.
	Open(raw []byte) (*Manifest, error)
	// Check reports whether data is the given block of m's segment.
	Check(m *Manifest, piece int, data []byte) bool
	// Join returns the slices of what may be that block as one, to be checked.
	Join(m *Manifest, piece int, parts [][]byte) []byte
}

// Join implements [Verifier].
func (Identity) Join(_ *Manifest, _ int, parts [][]byte) []byte { return slices.Concat(parts...) }

// Omits reports whether the ladder only keeps a layer's place, for a rendition that may come later in the match. Such a layer is empty.
func (f Format) Omits(layer int) bool { return layer > 0 && f.Ladder[layer] == 1 }

// MayBecome reports whether a match of this format can go on with a ladder. It must have as many
// layers, so that their numbers keep their meaning, and the same base, by which viewers have been given their places.
func (f Format) MayBecome(ladder []int) bool {
	return len(ladder) > 0 && len(ladder) == len(f.Ladder) && ladder[0] == f.Ladder[0]
}

// Equal reports whether two formats have the same settings, whenever they began.
func (f Format) Equal(g Format) bool {
	return f.Segment == g.Segment && f.Delay == g.Delay && f.Sliced == g.Sliced && slices.Equal(f.Ladder, g.Ladder)
}
