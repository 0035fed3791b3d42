package stream

import (
	"errors"
	"fmt"
	"time"
)

// groupTime is how long the layers above the base go between key frames. Twice as long would
// give a tenth more picture, but a viewer would wait as much longer to rise (journal/key-frames.md).
const groupTime = 2 * time.Second

// Layers is a set of a segment's layers. The base is layer 0.
type Layers uint8

// Has reports whether the layer is in the set.
func (l Layers) Has(layer int) bool { return l>>layer&1 != 0 }

// With returns the set with one more layer.
func (l Layers) With(layer int) Layers { return l | 1<<layer }

// Group is a segment's place among those that share their upper layers' key frames. Every layer
// has one at place 0. The zero Group is that of a segment which stands alone.
type Group struct {
	Length, Place uint8 // in segments
}

// GroupLength returns the most segments of a length that a group may have, which is also how many it should.
func GroupLength(segment time.Duration) uint8 {
	return uint8(max(groupTime/max(segment, time.Millisecond), 1))
}

// Next returns the place after this one.
func (g Group) Next() Group { return Group{g.Length, (g.Place + 1) % max(g.Length, 1)} }

// Coding says what each layer's pictures need, if they are to be decoded. With the zero
// Coding, each layer is a whole rendition that begins with a key frame. The base always is.
type Coding struct {
	Group Group `json:",omitzero"`
	// Continues is the renditions that begin with no key frame. Each needs itself to have been decoded in the segment before.
	Continues Layers `json:",omitzero"`
	// Adds is the layers that are no renditions. Each has more pictures for the layer below it, to which no other picture refers.
	Adds Layers `json:",omitzero"`
}

// Grouped returns the coding of a feed's segment, if all of its upper renditions have key frames only where they must.
func Grouped(f Format, index int64, adds Layers) Coding {
	length := GroupLength(f.Segment)
	c := Coding{Group: Group{length, uint8(index % int64(length))}, Adds: adds}
	if c.Group.Place > 0 {
		c.Continues = Layers(1<<len(f.Ladder)-2) &^ adds
	}
	return c
}

// Validate says what, if anything, makes the coding impossible for so many layers.
func (c Coding) Validate(layers int) error {
	switch upper := Layers(1<<layers - 2); {
	case c.Group.Place >= max(c.Group.Length, 1):
		return errors.New("its place is beyond the end of its group")
	case (c.Continues|c.Adds)&^upper != 0:
		return errors.New("its base does not begin with a key frame")
	case c.Continues != 0 && c.Group.Place == 0:
		return errors.New("it is the first of its group, and a layer does not begin with a key frame")
	case c.Adds&(c.Continues|c.Adds<<1) != 0:
		return errors.New("a layer of unreferenced frames is not directly above their rendition")
	}
	return nil
}

// Allows says what, if anything, keeps a segment of the format from having a coding.
func (f Format) Allows(c Coding) error {
	if most := GroupLength(f.Segment); c.Group.Length > most {
		return fmt.Errorf("its group has %d segments; use at most %d", c.Group.Length, most)
	}
	return c.Validate(len(f.Ladder))
}

// RenditionOf returns the layer that has the rendition which a layer shows: itself, or the one that it adds to.
func (m *Manifest) RenditionOf(layer int) int {
	if m.Run.Adds.Has(layer) {
		return layer - 1
	}
	return layer
}

// Playhead is where a decoder has got to. It says what can be shown next, with no damage to the picture.
// The zero Playhead has decoded nothing.
type Playhead struct {
	Seq uint32 // the last segment
	// Decoded is the rendition that was shown of it. In a plan, it is each of those that could be.
	Decoded Layers
}

// Could returns how many layers can be shown of a segment whose lowest layers are held, and
// the playhead of a plan that has yet to choose between those and fewer.
func (p Playhead) Could(m *Manifest, held int) (layers int, next Playhead) {
	open := ^m.Run.Continues
	if m.Seq == p.Seq+1 && m.Run.Count > 1 {
		open |= p.Decoded
	}
	next.Seq = m.Seq
	for j := range min(held, len(m.Sizes)) {
		if rendition := m.RenditionOf(j); j == 0 || m.Sizes[j] > 0 && open.Has(rendition) {
			layers, next.Decoded = j+1, next.Decoded.With(rendition)
		}
	}
	return layers, next
}

// Show is [Playhead.Could] for a decoder that is given those layers.
func (p Playhead) Show(m *Manifest, held int) (layers int, next Playhead) {
	layers, next = p.Could(m, held)
	if layers > 0 {
		next.Decoded = 1 << m.RenditionOf(layers-1)
	}
	return layers, next
}
