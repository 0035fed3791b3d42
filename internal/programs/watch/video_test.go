package watch

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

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
	dir := t.TempDir()
	file, err := output.Create(filepath.Join(dir, "match.mp4"))
	if err = errors.Join(err, os.WriteFile(filepath.Join(dir, "match-3.mp4"), []byte("another's"), 0o600)); err != nil {
		t.Fatal(err)
	}
	defer func() { file.Close() }()
	v := Video{Pipe: output.NewPipe(file)}
	first, second := withTone(t, 48000, 2), withTone(t, 44100, 2)
	for _, layers := range [][][]byte{first, second, second, first} {
		f, timeline, err := v.next(layers)
		if v.piped = timeline; err != nil || v.Pipe.Write(t.Context(), f) != nil {
			t.Fatal(err)
		}
	}
	for name, want := range map[string][]byte{
		"match.mp4": mediatest.MP4(t, first), "match-2.mp4": mediatest.MP4(t, second, second), "match-3.mp4": []byte("another's"), "match-4.mp4": mediatest.MP4(t, first),
	} {
		if got, err := os.ReadFile(filepath.Join(dir, name)); !bytes.Equal(got, want) {
			t.Errorf("%s has %d bytes, and not the %d of its own segments: %v", name, len(got), len(want), err)
		}
	}
}
