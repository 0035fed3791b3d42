package encode

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/extras"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

// beep returns a frame's sound, which is a tone in the tenth frame of each segment.
func beep(cadence media.Cadence, n int64) (sound []byte) {
	for i := cadence.Ticks(n, media.SampleRate); i < cadence.Ticks(n+1, media.SampleRate); i++ {
		level := uint16(0)
		if n%int64(cadence.Frames) == 10 {
			level = uint16(int16(12000 * math.Sin(float64(i)/8)))
		}
		sound = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(sound, level), level)
	}
	return sound
}

func onset(sound []byte) int {
	return slices.IndexFunc(slices.Collect(slices.Chunk(sound, media.SampleLen)), func(sample []byte) bool { return int16(binary.LittleEndian.Uint16(sample)) > 6000 })
}

// The commentary is first listed in the second segment, which begins within a packet of sound, and the feed lacks it in the fourth.
func TestACommentaryThatBeginsLateOrStopsStaysInStepWithTheMainSound(t *testing.T) {
	t.Parallel()
	cadence, labels := media.NewCadence(29.97, time.Second), []extras.Label{{Language: "en", Name: "English"}, {Language: "es", Name: "Español"}}
	frames := make(chan media.Frame, 5*cadence.Frames)
	for n := range int64(cap(frames)) {
		f := media.Frame{Picture: make([]byte, small.PictureLen()), Sound: beep(cadence, n), Subtitles: []media.Line{{Label: labels[1]}}}
		if segment := int(n) / cadence.Frames; segment > 0 {
			f.Labels, f.Commentaries = labels, [][]byte{map[bool][]byte{true: f.Sound}[segment != 3]}
		}
		if n >= 15 && n < 45 {
			f.Subtitles[0].Text = "¡Gol!"
		}
		frames <- f
	}
	close(frames)
	var sizes []bool
	var cues []media.Cue
	err := Run(t.Context(), config(200), cadence, frames, quiet, func(layers [][]byte) error {
		base, sounds, tracks, err := media.SplitSounds(layers[0])
		cues = append(cues, media.ReadSubtitles(base)[0].Cues...)
		if len(sounds) == 0 {
			return err
		} else if sizes = append(sizes, sounds[1].Size > 0); sounds[1].Size == 0 {
			return nil
		}
		seg, err := stream.Sign(make([]byte, 64), "", stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{400}}, 1, time.Hour, [][]byte{base})
		seg.Annex = tracks
		dubbed := media.Dubbed(seg, 1, 1)
		main, other := onset(mediatest.Sound(t, mediatest.MP4(t, [][]byte{base}))), onset(mediatest.Sound(t, mediatest.MP4(t, dubbed)))
		if main < 0 || max(main-other, other-main) > 60 || bytes.Equal(dubbed[0], base) {
			t.Errorf("the main sound's tone begins at sample %d, and the commentary's at %d", main, other)
		}
		return err
	})
	if got := fmt.Sprint(sizes, cues); err != nil || got != "[true true false true] [{500ms 1.001s ¡Gol!} {0s 500ms ¡Gol!}]" {
		t.Errorf("got %s, and %v", got, err)
	}
}
