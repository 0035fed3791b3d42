// Package mp4time finds the times of the samples in a source's segments of MP4, as a transport stream would have them.
package mp4time

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
)

// second is the unit of those times.
const second = 90_000

// ErrDRM refuses a header.
var ErrDRM = errors.New("it is encrypted for DRM")

// Timing is what a header says of a track's times, and package fmp4 leaves out.
type Timing struct {
	delay    int64  // by its edit list's empty edits, at 90 kHz
	skip     int64  // by its first other edit, in its own ticks
	duration uint32 // of a sample that gives none
}

// EachSample passes on a track's samples, with their times.
func EachSample(parts fmp4.Parts, track *fmp4.InitTrack, t Timing, add func(decoded, shown int64, sample []byte) error) error {
	for _, part := range parts {
		for _, run := range part.Tracks {
			if run.ID != track.ID {
				continue
			}
			at := int64(run.BaseTime) - t.skip
			for _, s := range run.Samples {
				if err := add(t.delay+Rescale(at, track.TimeScale), t.delay+Rescale(at+int64(s.PTSOffset), track.TimeScale), s.Payload); err != nil {
					return err
				}
				at += int64(cmp.Or(s.Duration, t.duration))
			}
		}
	}
	return nil
}

// Rescale returns a time in ticks of 90 kHz.
func Rescale(ticks int64, perSecond uint32) int64 {
	scale := max(int64(perSecond), 1)
	return ticks/scale*second + ticks%scale*second/scale
}

// survey returns each track's timing. Without the edit lists, reordered pictures would be a few frames behind the sound.
// It renames avc3 to avc1 in the header, since those differ only in where parameter sets may be.
func survey(header []byte) (map[int]Timing, error) {
	timings, scale, track := map[int]Timing{}, uint32(0), 0
	_, err := mp4.ReadBoxStructure(bytes.NewReader(header), func(h *mp4.ReadHandle) (any, error) {
		switch h.BoxInfo.Type.String() {
		case "moov", "trak", "edts", "mdia", "minf", "stbl", "stsd", "mvex":
			return h.Expand()
		case "encv", "enca":
			return nil, ErrDRM
		case "avc3":
			copy(header[h.BoxInfo.Offset+4:], "avc1")
		case "mvhd", "tkhd", "elst", "trex":
			box, _, err := h.ReadPayload()
			switch b := box.(type) {
			case *mp4.Mvhd:
				scale = b.Timescale
			case *mp4.Tkhd:
				track = int(b.TrackID)
			case *mp4.Trex:
				t := timings[int(b.TrackID)]
				timings[int(b.TrackID)] = Timing{t.delay, t.skip, b.DefaultSampleDuration}
			case *mp4.Elst:
				t := timings[track]
				for i := range b.Entries {
					if t.skip = max(b.GetMediaTime(i), 0); b.GetMediaTime(i) >= 0 {
						break
					}
					t.delay += Rescale(int64(b.GetSegmentDuration(i)), scale)
				}
				timings[track] = t
			}
			return nil, err
		}
		return nil, nil
	})
	return timings, err
}

// eachTime passes on those of a segment's first track of each kind, if it can be read.
func eachTime(header, data []byte, add func(isVideo bool, decoded, shown int64)) {
	h, err := ReadHeader(header)
	parts, damage := ReadParts(data)
	if err != nil || damage != nil {
		return
	}
	found := map[bool]bool{}
	for _, track := range h.Tracks {
		if isVideo := track.Codec.IsVideo(); !found[isVideo] {
			_ = EachSample(parts, track, h.Timings[track.ID], func(decoded, shown int64, _ []byte) error {
				add(isVideo, decoded, shown)
				found[isVideo] = true
				return nil
			})
		}
	}
}

// FirstShown returns the time of a segment's first picture.
func FirstShown(header, data []byte) (first int64, found bool) {
	eachTime(header, data, func(isVideo bool, _, shown int64) {
		if isVideo && (!found || shown < first) {
			first, found = shown, true
		}
	})
	return first, found
}

// Decoded returns when each of a segment's pictures and packets of sound is.
func Decoded(header, data []byte) (pictures, sound []int64) {
	times := map[bool][]int64{}
	eachTime(header, data, func(isVideo bool, decoded, _ int64) { times[isVideo] = append(times[isVideo], decoded) })
	return times[true], times[false]
}
