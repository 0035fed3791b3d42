package feed

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"testing"

	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

// clapperFilm returns a transport stream in which the picture turns white, and a tone
// starts, at the same moment. It covers the seconds from..to of a longer feed.
func clapperFilm(t *testing.T, rate, from, to, clap int, soundFilter string, options ...string) []byte {
	graph := fmt.Sprintf("color=black:s=128x72:r=25:d=%[2]d,negate=enable='gte(t,%[3]d)'[out0];"+
		"sine=r=%[1]d:d=%[2]d,volume=enable='lt(t,%[3]d)':volume=0%[4]s[out1]", rate, to-from, clap-from, soundFilter)
	return mediatest.FFmpeg(t, nil, slices.Concat(
		[]string{"-f", "lavfi", "-i", graph, "-c:v", "libx264", "-preset", "ultrafast", "-c:a", "aac", "-output_ts_offset", fmt.Sprint(10 + from)},
		options, []string{"-f", "mpegts", "-"})...)
}

// clapperInStep fails unless the feed's frames have the tone with the light, and counts them.
func clapperInStep(t *testing.T, film []byte) (frames int) {
	t.Helper()
	return inStepAt(t, written(t, "film", film))
}

func inStepAt(t *testing.T, input string) (frames int) {
	t.Helper()
	c := config(input)
	c.Hurry = true
	n, light, tone := 0, -1, -1
	err := Run(t.Context(), c, slog.New(slog.DiscardHandler), each(func(f media.Frame) {
		if light < 0 && f.Picture[0] > 128 {
			light = n
		}
		if tone < 0 && len(bytes.Trim(f.Sound, "\x00\x01\xff")) > 0 {
			tone = n
		}
		n++
	}))
	if err != nil {
		t.Fatalf("the feed was cut off after %.1f s: %v", float64(n)/25, err)
	}
	if tone < 0 {
		t.Fatalf("the light is at %.2f s, and there is no tone in all %.0f s", float64(light)/25, float64(n)/25)
	}
	if math.Abs(float64(tone-light)) > 1 {
		t.Fatalf("the light is at %.2f s, and the tone at %.2f s", float64(light)/25, float64(tone)/25)
	}
	return n
}

// lostPacket has ffmpeg leave out the packet of sound at about a time.
func lostPacket(rate, second int) []string {
	return []string{"-bsf:a", fmt.Sprintf(`noise=amount=0:drop=eq(n\,%d)`, second*rate/media.PacketSamples)}
}

// Sound at 48 kHz needs no resampling, which once made the first correction, at time T, leave it T late.
func TestSoundAt48kHzStaysInStep(t *testing.T) {
	t.Parallel()
	t.Run("control: one packet lost at 44.1 kHz", func(t *testing.T) {
		clapperInStep(t, clapperFilm(t, 44100, 0, 15, 8, "", lostPacket(44100, 5)...))
	})
	t.Run("one packet lost", func(t *testing.T) {
		clapperInStep(t, clapperFilm(t, 48000, 0, 15, 8, "", lostPacket(48000, 5)...))
	})
	t.Run("a sound clock that is 50 ppm slow", func(t *testing.T) {
		clapperInStep(t, clapperFilm(t, 48000, 0, 55, 30, ",asetpts=PTS*1.00005"))
	})
	t.Run("one packet lost after 100 s", func(t *testing.T) {
		clapperInStep(t, clapperFilm(t, 48000, 0, 110, 105, "", lostPacket(48000, 100)...))
	})
}

// Sound may change its channels or its rate at a break, and ffmpeg then starts its filters afresh.
func TestSoundThatChangesFormatStaysInStep(t *testing.T) {
	t.Parallel()
	first := clapperFilm(t, 44100, 0, 5, 8, "", "-ac", "2")
	t.Run("control: stereo throughout", func(t *testing.T) {
		clapperInStep(t, slices.Concat(first, clapperFilm(t, 44100, 5, 15, 8, "", "-ac", "2")))
	})
	t.Run("stereo, then mono", func(t *testing.T) {
		clapperInStep(t, slices.Concat(first, clapperFilm(t, 44100, 5, 15, 8, "", "-ac", "1")))
	})
	t.Run("44.1 kHz, then 48", func(t *testing.T) {
		clapperInStep(t, slices.Concat(first, clapperFilm(t, 48000, 5, 15, 8, "", "-ac", "2")))
	})
}

// In a transport stream, as SRT carries, ffmpeg takes a gap of over 10 s for a jump of the clock.
func TestSoundThatReturnsIsHeard(t *testing.T) {
	t.Parallel()
	for _, seconds := range []int{8, 20, 60} {
		t.Run(fmt.Sprint("after ", seconds, " s"), func(t *testing.T) {
			gap := fmt.Sprintf(`noise=amount=0:drop=between(n\,200\,%d)`, 200+seconds*44100/media.PacketSamples)
			clapperInStep(t, clapperFilm(t, 44100, 0, seconds+20, seconds+15, "", "-bsf:a", gap))
		})
	}
}

// A source that restarts, or is switched for another, begins its timestamps anywhere.
func TestAJumpOfTheFeedsClockCostsNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ first, second int }{"forward": {0, 3600}, "back a little": {35, 5}, "back a lot": {3600, 0}, "round": {1<<33/90_000 - 18, 1<<33/90_000 - 13}} {
		t.Run(name, func(t *testing.T) {
			film := slices.Concat(clapperFilm(t, 48000, c.first, c.first+5, c.first+9, ""), clapperFilm(t, 48000, c.second, c.second+5, c.second+3, ""))
			if frames := clapperInStep(t, film); frames < 245 || frames > 255 {
				t.Errorf("ten seconds came out as %d frames", frames)
			}
		})
	}
}

// RTMP's timestamps are of 32 bits, in milliseconds, so a feed of 25 days passes their sign.
func TestSoundStaysInStepPastTheSignOfRTMPsClock(t *testing.T) {
	t.Parallel()
	film := mediatest.FFmpeg(t, clapperFilm(t, 48000, 0, 10, 7, ""), "-i", "-", "-c", "copy", "-f", "flv", "-")
	for _, start := range []uint32{1<<31 - 3000, 1<<32 - 3000} {
		film := restamp(film, func(_ bool, ms uint32) uint32 { return start + ms })
		if frames := clapperInStep(t, film); frames < 245 || frames > 255 {
			t.Errorf("from %d ms, ten seconds came out as %d frames", start, frames)
		}
	}
}

// ffmpeg puts right no timestamp of RTMP's, as it does those of a transport stream.
func TestOnePacketOfSoundFromTheFutureCostsNoMore(t *testing.T) {
	t.Parallel()
	stray(t, 1, true)
}

func TestTwoPacketsOfSoundFromTheFutureCostNoMore(t *testing.T) {
	t.Parallel()
	stray(t, 2, true)
}

func TestOnePictureFromTheFutureCostsNoMore(t *testing.T) {
	t.Parallel()
	stray(t, 1, false)
}

func TestAnyFewStraysCostOnlyThemselves(t *testing.T) {
	t.Parallel()
	heard := mediatest.FFmpeg(t, clapperFilm(t, 48000, 0, 10, 7, ""), "-i", "-", "-c", "copy", "-f", "flv", "-")
	for _, by := range []int32{3600_000, 5000, 700, -2500} {
		for _, packets := range []int{1, 5} {
			for _, of := range []string{"pictures", "sound", "both"} {
				t.Run(fmt.Sprint(packets, " of ", of, " by ", by, " ms"), func(t *testing.T) {
					left := map[bool]int{false: packets, true: packets}
					frames := clapperInStep(t, restamp(heard, func(sound bool, ms uint32) uint32 {
						if (of == "both" || sound == (of == "sound")) && ms > 3000 && left[sound] > 0 {
							left[sound], ms = left[sound]-1, ms+uint32(by)
						}
						return ms
					}))
					if frames < 245 || frames > 255 {
						t.Errorf("ten seconds came out as %d frames", frames)
					}
				})
			}
		}
	}
}

func TestAJumpOfRTMPsClockCostsNothing(t *testing.T) {
	t.Parallel()
	film := mediatest.FFmpeg(t, clapperFilm(t, 48000, 0, 10, 7, ""), "-i", "-", "-c", "copy", "-f", "flv", "-")
	for _, by := range []int32{3600_000, -3000, -3600_000} {
		frames := clapperInStep(t, restamp(film, func(_ bool, ms uint32) uint32 {
			if ms > 4000 {
				ms += uint32(by)
			}
			return 7200_000 + ms
		}))
		if frames < 245 || frames > 255 {
			t.Errorf("with a jump of %d ms, ten seconds came out as %d frames", by, frames)
		}
	}
}

// stray stamps so many packets of sound in a row, or else pictures, an hour ahead.
func stray(t *testing.T, packets int, ofSound bool) {
	film := mediatest.FFmpeg(t, clapperFilm(t, 48000, 0, 10, 7, ""), "-i", "-", "-c", "copy", "-f", "flv", "-")
	clapperInStep(t, restamp(film, func(sound bool, ms uint32) uint32 {
		if sound == ofSound && ms > 3000 && packets > 0 {
			packets, ms = packets-1, ms+3600_000
		}
		return ms
	}))
}

// restamp returns an FLV file with other timestamps.
func restamp(film []byte, change func(sound bool, ms uint32) uint32) []byte {
	film = bytes.Clone(film)
	unsigned := func(b []byte) uint32 { return uint32(b[0])<<16 | uint32(b[1])<<8 | uint32(b[2]) }
	const head, tagHead, tail, soundTag = 13, 11, 4, 8
	for tag := film[head:]; len(tag) > 0; tag = tag[tagHead+unsigned(tag[1:4])+tail:] {
		ms := change(tag[0] == soundTag, uint32(tag[7])<<24+unsigned(tag[4:7]))
		tag[4], tag[5], tag[6], tag[7] = byte(ms>>16), byte(ms>>8), byte(ms), byte(ms>>24)
	}
	return film
}
