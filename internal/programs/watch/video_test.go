package watch

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"layermesh/internal/lab/known"
	"layermesh/internal/video/clip"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/output"
)

// withTone returns a base of the clip whose sound is a second of 1 kHz.
func withTone(t *testing.T, rate, channels int) [][]byte {
	var packets mpeg4audio.ADTSPackets
	if err := packets.Unmarshal(mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", fmt.Sprint("sine=f=1000:d=1:r=", rate), "-ac", fmt.Sprint(channels), "-f", "adts", "-")); err != nil {
		t.Fatal(err)
	}
	sound := media.Track{Scale: uint32(rate), Codec: &codecs.MPEG4Audio{Config: mpeg4audio.AudioSpecificConfig{Type: packets[0].Type, SampleRate: rate, ChannelConfig: uint8(channels)}}}
	for _, p := range packets[1:] {
		sound.Samples = append(sound.Samples, &fmp4.Sample{Duration: media.PacketSamples, Payload: p.AU})
	}
	pictures, err1 := media.NewReader(bytes.NewReader(clip.Segment(0, clip.Ladder()[:1])[0])).Next()
	base, err2 := pictures.Append(nil, 1)
	base, err3 := sound.Append(base, 1)
	if err := errors.Join(err1, err2, err3); err != nil {
		t.Fatal(err)
	}
	return [][]byte{base}
}

func TestARecordingKeepsItsPitchThroughChangesOfFormat(t *testing.T) {
	var file bytes.Buffer
	v := Video{Pipe: output.NewPipe(&file)}
	for _, layers := range [][][]byte{withTone(t, 48000, 2), withTone(t, 44100, 2), withTone(t, 44100, 1), withTone(t, 48000, 2)} {
		f, timeline, err := v.next(layers)
		if v.piped = timeline; err != nil || v.Pipe.Write(t.Context(), f) != nil {
			t.Fatal(err)
		}
	}
	sound := mediatest.Sound(t, file.Bytes())
	for second := range 4 {
		half, hz := sound[(4*second+1)*media.SampleRate/4*media.SampleLen:][:media.SampleRate/2*media.SampleLen], 0
		for i := 1 + media.SampleLen; i < len(half); i += media.SampleLen {
			hz += int(half[i]^half[i-media.SampleLen]) >> 7
		}
		if hz < 995 || hz > 1005 {
			t.Errorf("in second %d, the tone is at %d Hz", second, hz)
		}
	}
}

// Chromium stops at a packet whose sample rate is not the header's.
func TestARecordingHoldsOnlySoundThatItsHeaderDescribes(t *testing.T) {
	if known.Bug(t, "feed-222", `one file has`) {
		return
	}
	v := Video{Pipe: output.NewPipe(new(bytes.Buffer))}
	for _, rate := range []int{48000, 44100} {
		f, timeline, err := v.next(withTone(t, rate, 2))
		if v.piped = timeline; err != nil || v.Pipe.Write(t.Context(), f) != nil {
			t.Fatal(err)
		} else if f.Sound.Rate != 48000 {
			t.Errorf("one file has a header of 48000 Hz, and sound of %d", f.Sound.Rate)
		}
	}
}
