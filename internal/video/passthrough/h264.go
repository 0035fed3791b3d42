package passthrough

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"layermesh/internal/core/stream"
	"layermesh/internal/video/timed"
	"layermesh/internal/video/ts"
)

// videoTrack is H.264 in a transport stream. A segment's last picture is given out, but also kept, in case the next segment goes on with it.
type videoTrack struct {
	elementary
	sps   h264.SPS
	kept  []byte  // that picture, as it was given out
	past  []coded // the last few before it
	frame int64
}

// coded is the units of one frame, or of its two fields.
type coded struct {
	slice    // its first
	from     int
	units    [][]byte
	pictures int // 2 if it is both fields, and 0 until a slice comes
	stamp    *ts.Stamp
	damaged  bool
}

// slice is the start of a slice's header (H.264, 7.3.3).
type slice struct {
	first, field, key bool
	number            uint64
	order             uint64 // in which it is shown, in the top bits; 0 if pictures are not reordered
}

func isSlice(unit []byte) bool {
	return kindOf(unit) == h264.NALUTypeNonIDR || kindOf(unit) == h264.NALUTypeIDR
}

// mayBegin reports whether a unit that is no slice begins a new picture, if it follows one (H.264, 7.4.1.2.3).
func mayBegin(unit []byte) bool {
	return kindOf(unit) >= h264.NALUTypeSEI && kindOf(unit) <= h264.NALUTypeAccessUnitDelimiter
}

func (t *videoTrack) readSlice(unit []byte) (s slice) {
	const enough = 32
	head, at := h264.EmulationPreventionRemove(unit[1:min(len(unit), enough)]), 0
	golomb := func() uint32 {
		n, err := bits.ReadGolombUnsigned(head, &at)
		return map[bool]uint32{true: n, false: 1}[err == nil]
	}
	read := func(n uint32) uint64 { v, _ := bits.ReadBits(head, &at, int(min(n, 16))); return v } // one that is cut short is read again
	s.first, s.key = golomb() == 0, kindOf(unit) == h264.NALUTypeIDR
	golomb() // its type
	golomb() // its parameter set
	s.number = read(t.sps.Log2MaxFrameNumMinus4 + 4)
	if s.field = t.sps.ProfileIdc != 0 && !t.sps.FrameMbsOnlyFlag && read(1) == 1; s.field {
		read(1)
	}
	if s.key {
		golomb()
	}
	if n := t.sps.Log2MaxPicOrderCntLsbMinus4 + 4; t.sps.PicOrderCntType == 0 {
		s.order = read(n) << (64 - min(n, 16))
	}
	return s
}

// split finds the pictures in the data by what its units are.
func (t *videoTrack) split() (all []coded) {
	startCode := []byte{0, 0, 1}
	for at, end := bytes.Index(t.data, startCode), 0; at >= 0 && at < len(t.data); at = end {
		unit, _, _ := bytes.Cut(t.data[at+len(startCode):], startCode)
		if end, unit = at+len(startCode)+len(unit), bytes.TrimRight(unit, "\x00"); len(unit) == 0 {
			continue
		}
		var s slice
		if sps := new(h264.SPS); isSlice(unit) {
			s = t.readSlice(unit)
		} else if kindOf(unit) == h264.NALUTypeSPS && sps.Unmarshal(unit) == nil {
			t.sps = *sps
		}
		from := at
		if at > 0 && t.data[at-1] == 0 {
			from--
		}
		if n := len(all); n == 0 || all[n-1].pictures > 0 && (s.first || mayBegin(unit)) {
			all = append(all, coded{from: from, stamp: t.stamp(from)})
		}
		c := &all[len(all)-1]
		// Some encoders send a picture's first units at the end of the PES packet before its own.
		if c.stamp == nil && c.pictures == 0 && len(t.marks) > 0 && t.marks[0].at >= from {
			c.stamp = t.stamp(at)
		}
		if c.units, c.damaged = append(c.units, unit), c.damaged || t.lacks(end); isSlice(unit) && c.pictures == 0 {
			c.slice, c.pictures = s, 1
		}
	}
	return pairFields(all)
}

func pairFields(all []coded) (frames []coded) {
	for _, c := range all {
		if n := len(frames) - 1; n >= 0 && c.field && frames[n].field && frames[n].pictures == 1 && frames[n].number == c.number {
			frames[n].units, frames[n].pictures, frames[n].damaged = append(frames[n].units, c.units...), 2, frames[n].damaged || c.damaged
		} else {
			frames = append(frames, c)
		}
	}
	return frames
}

// stampAll gives times to the pictures that shared a PES packet with an earlier one. They come evenly, and are shown in the order that they name.
func (t *videoTrack) stampAll(all []coded) {
	const near = 32 // no picture is reordered further
	if fps := t.sps.FPS(); t.frame == 0 && fps >= 1 {
		t.frame = int64(second / fps)
	}
	last, step := -1, int64(0) // the least by which the order of two pictures differs
	for i, c := range all {
		for j := i - 1; j >= max(i-near, 0) && !all[j+1].key; j-- {
			if d := abs(int64(c.order - all[j].order)); d > 0 {
				step = min(d, cmp.Or(step, d))
			}
		}
		if c.stamp != nil && last >= 0 {
			if frame := timed.Since(all[last].stamp.Decoded, c.stamp.Decoded) / int64(i-last); frame > 0 && frame <= longestStep {
				t.frame = frame
			}
		}
		if c.stamp != nil {
			last = i
		}
	}
	for i := 1; i < len(all); i++ {
		c, before := &all[i], all[i-1]
		if c.stamp != nil || before.stamp == nil {
			continue
		}
		if c.stamp = (&ts.Stamp{Decoded: before.stamp.Decoded + t.frame, Shown: before.stamp.Shown}); !c.key && step > 0 {
			c.stamp.Shown += int64(c.order-before.order) / step * t.frame
			continue
		}
		for _, old := range all[max(i-near, 0):i] {
			if old.stamp != nil {
				if after := timed.Since(c.stamp.Shown, old.stamp.Shown); after > 0 && timed.Since(old.stamp.Decoded, c.stamp.Decoded) > 0 {
					c.stamp.Shown += after
				}
			}
		}
		c.stamp.Shown += t.frame
	}
	t.past = slices.Clone(all[max(len(all)-near, 0):])
}

// readPictures takes those of the segment that has just been added.
func (d *demuxer) readPictures(p *piece) error {
	t := &d.video
	all, kept := t.split(), t.kept
	if t.kept = nil; len(all) == 0 || len(t.data)-all[len(all)-1].from > stream.MaxSegmentBytes {
		t.elementary = elementary{}
		return nil
	}
	last, before := all[len(all)-1], len(t.past)
	all = slices.DeleteFunc(slices.Concat(t.past, all), func(c coded) bool { return c.pictures == 0 })
	t.stampAll(all)
	for i, c := range all[before:] {
		if c.damaged || c.stamp == nil {
			p.damaged++
			continue
		} else if err := d.addPicture(p, c.stamp.Decoded, c.stamp.Shown, c.units); err != nil {
			t.elementary = elementary{}
			return fmt.Errorf("a segment is damaged: %w", err)
		}
		data := p.pictures[len(p.pictures)-1].data
		if c.from == last.from {
			t.kept = data
		}
		if i == 0 && kept != nil {
			if p.pictures = nil; !bytes.Equal(data, kept) {
				p.mended = data
			}
		}
	}
	if t.marks = slices.Insert(t.marks, 0, mark{last.from, last.stamp}); last.pictures > 0 {
		t.past = t.past[:len(t.past)-1]
	}
	t.forget(last.from)
	return nil
}

func (t *videoTrack) begin(broken bool) {
	if t.elementary.begin(broken); broken {
		t.kept, t.past = nil, nil
	}
}
