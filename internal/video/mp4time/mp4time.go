// Package mp4time finds the times of the samples in a source's segments of MP4, as a transport stream would have them.
package mp4time

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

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
	scale    uint32

	handler, codec, language string
	enabled                  bool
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

// survey returns each track's timing, and their IDs in order. Without the edit lists, reordered pictures would be a few
// frames behind the sound.
// It renames avc3 to avc1 in the header, since those differ only in where parameter sets may be.
func survey(header []byte) (timings map[int]Timing, order []int, err error) {
	timings, scale, track := map[int]Timing{}, uint32(0), 0
	_, err = mp4.ReadBoxStructure(bytes.NewReader(header), func(h *mp4.ReadHandle) (any, error) {
		name, t := h.BoxInfo.Type.String(), timings[track]
		if n := len(h.Path); n > 1 && h.Path[n-2] == mp4.BoxTypeStsd() {
			t.codec = name
			timings[track] = t
		}
		switch name {
		case "moov", "trak", "edts", "mdia", "minf", "stbl", "stsd", "mvex":
			return h.Expand()
		case "encv", "enca":
			return nil, ErrDRM
		case "avc3":
			copy(header[h.BoxInfo.Offset+4:], "avc1")
		case "mvhd", "tkhd", "elst", "trex", "mdhd", "hdlr":
			box, _, err := h.ReadPayload()
			switch b := box.(type) {
			case *mp4.Mvhd:
				scale = b.Timescale
			case *mp4.Tkhd:
				track, order = int(b.TrackID), append(order, int(b.TrackID))
			case *mp4.Trex:
				track = int(b.TrackID)
			}
			timings[track] = timings[track].with(box, scale)
			return nil, err
		}
		return nil, nil
	})
	return timings, order, err
}

// with adds what one of a track's boxes says, given the scale of the whole film.
func (t Timing) with(box mp4.IBox, scale uint32) Timing {
	switch b := box.(type) {
	case *mp4.Tkhd:
		t.enabled = b.CheckFlag(1)
	case *mp4.Mdhd:
		t.scale, t.language = b.Timescale, string([]byte{0x60 | b.Language[0], 0x60 | b.Language[1], 0x60 | b.Language[2]})
	case *mp4.Hdlr:
		t.handler = cmp.Or(t.handler, string(b.HandlerType[:]))
	case *mp4.Trex:
		t.duration = b.DefaultSampleDuration
	case *mp4.Elst:
		for i := range b.Entries {
			if t.skip = max(b.GetMediaTime(i), 0); b.GetMediaTime(i) >= 0 {
				break
			}
			t.delay += Rescale(int64(b.GetSegmentDuration(i)), scale)
		}
	}
	return t
}

// Track is one of pictures or of sound, whatever its codec, with the times of a segment's samples.
type Track struct {
	ID               int
	IsVideo, Enabled bool
	Codec, Language  string
	Decoded, Shown   []int64
}

// Tracks returns those that a header lists, as far as it and a segment can be read.
func Tracks(header, data []byte) (tracks []Track) {
	if Check(header) != nil {
		return nil
	}
	timings, order, _ := survey(bytes.Clone(header))
	parts, _ := ReadParts(data)
	for _, id := range order {
		t := timings[id]
		if t.handler != "vide" && t.handler != "soun" {
			continue
		}
		track := Track{ID: id, IsVideo: t.handler == "vide", Enabled: t.enabled, Codec: t.codec, Language: t.language}
		_ = EachSample(parts, &fmp4.InitTrack{ID: id, TimeScale: t.scale}, t, func(decoded, shown int64, _ []byte) error {
			track.Decoded, track.Shown = append(track.Decoded, decoded), append(track.Shown, shown)
			return nil
		})
		tracks = append(tracks, track)
	}
	return tracks
}

// FirstShown returns the time of a segment's first picture or, if it has none, of its first sound.
func FirstShown(header, data []byte) (first int64, found bool) {
	for _, track := range Tracks(header, data) {
		if len(track.Shown) > 0 && track.IsVideo {
			return slices.Min(track.Shown), true
		} else if len(track.Shown) > 0 && !found {
			first, found = track.Shown[0], true
		}
	}
	return first, found
}
