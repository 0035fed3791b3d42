package feed

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/lab/known"
	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

// inTwoCodecs returns two seconds of black, and then two of white in H.264.
func inTwoCodecs(t *testing.T, format, first string) (black, white []byte) {
	half := func(options string) []byte {
		return mediatest.FFmpeg(t, nil, strings.Fields("-f lavfi -i color=s=128x72:r=25:d=2:c="+options+" -g 10 -bf 0 -f "+format+" -")...)
	}
	return half("black -c:v " + first), half("white -c:v libx264 -output_ts_offset 2")
}

func wantWhite(t *testing.T, c Config) {
	t.Helper()
	if white := slices.DeleteFunc(brightness(allFrames(t, c)), func(level byte) bool { return level < 230 }); len(white) < 48 {
		t.Errorf("only %d pictures of the second codec were shown", len(white))
	}
}

func TestAChangeOfCodecIsFollowedInFLV(t *testing.T) {
	t.Parallel()
	const headLen = 13
	black, white := inTwoCodecs(t, "flv", "flv")
	wantWhite(t, config(written(t, "film.flv", slices.Concat(black, white[headLen:]))))
}

func TestAChangeOfCodecIsFollowedAfterASeek(t *testing.T) {
	t.Parallel()
	black, white := inTwoCodecs(t, "mpegts", "mpeg2video")
	c := config(written(t, "film.ts", slices.Concat(black, white)))
	c.Options = []string{"-ss", "1"}
	wantWhite(t, c)
}

func TestOnlyThePartThatIsAskedForIsPlayed(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"a.ts", "a.flv", "a.m3u8", "a.mpd"} {
		c := config(filepath.Join(t.TempDir(), name))
		mediatest.FFmpeg(t, nil, append(strings.Fields("-f lavfi -i color=s=128x72:r=5:d=40,geq=30+N:128:128[out0];sine=d=40[out1] -c:v libx264 -qp 0 -g 50 -c:a aac -hls_list_size 0"), c.Input)...)
		for options, want := range map[string][2]int{"-ss 0:33": {195, 229}, "-ss 22 -t 4": {140, 159}, "-ss 2000ms -to 5": {40, 54}} {
			c.Options = strings.Fields(options)
			frames := allFrames(t, c)
			if onceEach(t, brightness(frames), want[0], want[1]); int(frames[len(frames)-1].Picture[0]) != want[1] || !loud(frames[0]) {
				t.Errorf("%s with %s ends wrongly, or begins in silence: %v", name, options, brightness(frames))
			}
		}
	}
}

func TestSoundIsFoundInADiscsStreamAndBesideARadioService(t *testing.T) {
	t.Parallel()
	for track, options := range map[string]string{
		"":    "-map 0 -mpegts_m2ts_mode 1",
		"cym": "-map 0 -map 0:a -metadata:s:1 language=cym -program st=2 -program st=0:st=1",
	} {
		film := mediatest.FFmpeg(t, nil, strings.Fields("-f lavfi -i color=s=128x72:d=2[out0];sine=d=2[out1] -c:v libx264 -c:a aac "+options+" -f mpegts -")...)
		c := config(written(t, "film.ts", film))
		if c.SoundTrack = track; !loud(allFrames(t, c)[25]) {
			t.Error("it is silent with", options)
		}
	}
}

func TestAPlaylistOnDiskMayHaveAnyName(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"Match #1", "19:45", "Who won?"} {
		c := config(filepath.Join(t.TempDir(), name+".m3u8"))
		mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "color=s=128x72:d=2:c=white", c.Input)
		wantWhite(t, c)
	}
}

func TestColoursThatOnlyTheContainerDeclaresAreBelieved(t *testing.T) {
	t.Parallel()
	c := config(filepath.Join(t.TempDir(), "a.mp4"))
	mediatest.FFmpeg(t, nil, append(strings.Fields(`-f lavfi -i color=0x00ff00:s=128x72:d=1,format=rgb24 -pix_fmt yuv420p
		-colorspace smpte170m -color_primaries smpte170m -color_trc smpte170m -movflags write_colr -c:v mpeg4`), c.Input)...)
	if luma := allFrames(t, c)[0].Picture[0]; luma < 170 || luma > 176 {
		t.Errorf("green has a luma of %d, and in BT.709 has 173", luma)
	}
}

// The stream is joined just after the first service's table.
func TestTheFirstListedOfTwoServicesIsTaken(t *testing.T) {
	t.Parallel()
	film := mediatest.FFmpeg(t, nil, strings.Fields("-f lavfi -i color=s=128x72:d=3:c=white[out0];color=s=128x72:d=3[out1] -map 0 -g 10 -program st=0 -program st=1 -f mpegts -")...)
	table := bytes.Index(film, []byte{0x47, 0x50, 0})
	wantWhite(t, config(written(t, "film.ts", slices.Delete(film, table, table+188))))
}

func TestAFilmIsKnownByItsBytesAndNotByAMirrorsDate(t *testing.T) {
	t.Parallel()
	for _, ranges := range []bool{true, false} {
		var calls, ending atomic.Int32
		s, _ := config(serve(t, func(w http.ResponseWriter, r *http.Request) {
			if !ranges {
				r.Header.Del("Range")
			}
			film := append(make([]byte, 1<<17), bytes.Repeat([]byte{byte(ending.Load())}, 1<<17)...)
			http.ServeContent(w, r, "", time.Unix(int64(1+calls.Add(1)%2+2*ending.Load()), 0), bytes.NewReader(film))
		})).Source()
		plays := func() bool {
			ctx, stop := context.WithTimeout(t.Context(), patience)
			defer stop()
			s.Log = (&logbook{words: "the input is over", found: stop}).logger()
			o, err := s.Open(ctx)
			if o.Read != nil {
				o.Read(demux.Sink{Put: func(demux.Kind, *demux.Coding, []byte) {}})
			}
			s.Played()
			return err == nil
		}
		first, again := plays(), plays()
		if ending.Store(1); !first || again || !plays() {
			t.Errorf("with ranges %t, it is played %t and again %t, or the next film is not played", ranges, first, again)
		}
	}
}

// whiteHEVC returns a second of it as fields, and as whole frames.
func whiteHEVC(t *testing.T) (fields, whole []byte) {
	hevc := func(filter, params string) []byte {
		return mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "color=white:s=128x72:r=25:d=1"+filter, "-c:v", "libx265",
			"-x265-params", "log-level=none:pools=1:keyint=10:open-gop=0"+params, "-f", "mpegts", "-")
	}
	return hevc(",setfield=tff,separatefields", ":interlace=tff"), hevc("", "")
}

func hasBars(f media.Frame) bool { return slices.Min(f.Picture[:128*72]) < 200 }

// One ffmpeg has all of a file that it loops, as it has of a device.
func TestInterlacedHEVCFillsTheFrameThoughOnlyFFmpegCanReadIt(t *testing.T) {
	t.Parallel()
	fields, _ := whiteHEVC(t)
	c := config(written(t, "a.ts", fields))
	c.Options = []string{"-stream_loop", "-1"}
	if frames, _ := until(t, c, count(20)); slices.ContainsFunc(frames, hasBars) {
		t.Error("it has bars")
	}
}

// Known issue feed-fields (feed): Interlaced HEVC fills only half of the frame's height if it follows progressive HEVC, unless it is in MPEG-TS.

func TestInterlacedHEVCFillsTheFrameAfterProgressiveInMatroska(t *testing.T) {
	if known.Bug(t, "feed-fields", `has bars`) {
		return
	}
	fields, whole := whiteHEVC(t)
	film := mediatest.FFmpeg(t, slices.Concat(whole, fields), "-i", "-", "-c", "copy", "-f", "matroska", "-")
	if slices.ContainsFunc(allFrames(t, config(written(t, "a.mkv", film))), hasBars) {
		t.Error("it has bars")
	}
}

func TestInterlacedHEVCFillsTheFrame(t *testing.T) {
	t.Parallel()
	fields, whole := whiteHEVC(t)
	inMatroska := mediatest.FFmpeg(t, fields, "-i", "-", "-c", "copy", "-f", "matroska", "-")
	inMP4 := filepath.Join(t.TempDir(), "a.mp4")
	mediatest.FFmpeg(t, fields, "-i", "-", "-c", "copy", inMP4)
	piped := config(serve(t, func(w http.ResponseWriter, _ *http.Request) { w.Write(inMatroska) }))
	piped.Film = true
	for name, c := range map[string]struct {
		Config
		least, most int
	}{
		"fields":                      {config(written(t, "a.ts", fields)), 50, 50},
		"fields, cut anywhere":        {config(written(t, "a.ts", mediatest.Repacket(fields, rand.New(rand.NewPCG(1, 0)), false))), 50, 50},
		"fields, joined late":         {config(written(t, "a.ts", slices.Concat(fields[:3*188], fields[4*188:]))), 40, 50},
		"fields, then whole frames":   {config(written(t, "a.ts", slices.Concat(fields, whole))), 98, 100},
		"whole frames, then fields":   {config(written(t, "a.ts", slices.Concat(whole, fields))), 50, 51},
		"whole frames":                {config(written(t, "a.ts", whole)), 25, 25},
		"fields in a Matroska file":   {config(written(t, "a.mkv", inMatroska)), 50, 50},
		"fields in an MP4 file":       {config(inMP4), 50, 50},
		"fields in Matroska, as sent": {piped, 50, 50},
	} {
		t.Run(name, func(t *testing.T) {
			frames := allFrames(t, c.Config)
			// What comes before the first key picture may be grey.
			barred := slices.IndexFunc(frames[max(len(frames)-c.least, 0):], hasBars)
			if barred >= 0 || len(frames) < c.least || len(frames) > c.most {
				t.Errorf("of %d frames, number %d has bars", len(frames), barred)
			}
		})
	}
}
