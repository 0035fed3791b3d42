package encode

import (
	"encoding/binary"
	"math"
	"testing"

	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

// level returns the decibels of the left channel of a file's sound, after a filter.
func level(t *testing.T, file []byte, filter string) float64 {
	sound := mediatest.FFmpeg(t, file, "-i", "-", "-af", "pan=stereo|FL<FL+FC|FR<FR+FC,"+filter, "-f", "s16le", "-")
	power := 1.0
	for i := 0; i < len(sound); i += media.SampleLen {
		power += math.Pow(float64(int16(binary.LittleEndian.Uint16(sound[i:]))), 2)
	}
	return 10 * math.Log10(power/float64(len(sound)))
}

func TestSoundReachesFifteenKilohertzAtItsOwnLevel(t *testing.T) {
	t.Parallel()
	const top = "firequalizer=gain='if(between(f,14700,15100),0,-120)'"
	const noise = "anoisesrc=d=3:a=0.2:seed=1,pan=stereo|c0=c0|c1=c0"
	path := film(t, "noise.mkv", "color=s=320x180:d=3[out0];"+noise+"[out1]", "-c:v", "libx264", "-c:a", "pcm_s16le")
	want := level(t, mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", noise, "-f", "wav", "-"), top)
	for _, kbps := range []int{40, 48, 64, 80, 96, 128} {
		c := config(400)
		c.SoundKbps = kbps
		if got := level(t, encodeFile(t, c, path).seen(t, 1), top); math.Abs(got-want) > 2 {
			t.Errorf("at %d kbit/s, 15 kHz went in at %.1f dB and came out at %.1f", kbps, want, got)
		}
	}
}

func TestSoundIsInStereoIfItHasTheBits(t *testing.T) {
	t.Parallel()
	path := film(t, "right.mkv", "color=s=320x180:d=1[out0];sine=d=1,pan=stereo|c1=c0[out1]", "-c:v", "libx264", "-c:a", "pcm_s16le")
	for kbps, stereo := range map[int]bool{48: false, 80: true} {
		c := config(400)
		c.SoundKbps = kbps
		if left := level(t, encodeFile(t, c, path).seen(t, 1), "anull"); left < 20 != stereo {
			t.Errorf("at %d kbit/s, a tone on the right has %.0f dB on the left", kbps, left)
		}
	}
}
