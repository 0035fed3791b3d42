package feed

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

// hurried returns the brightness of each frame of a file, and how many have sound.
func hurried(t *testing.T, path string) (seen []byte, heard int) {
	return hurriedWith(t, config(path))
}

func hurriedWith(t *testing.T, c Config) (seen []byte, heard int) {
	t.Helper()
	for _, f := range allFrames(t, c) {
		if seen = append(seen, f.Picture[0]); loud(f) {
			heard++
		}
	}
	return seen, heard
}

// slides makes a film at 25 frames a second, with a tone throughout, but only those of its pictures that are chosen.
func slides(t *testing.T, seconds, chosen string) string {
	path := filepath.Join(t.TempDir(), "slides.mkv")
	mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "color=s=128x72:r=25:d="+seconds, "-f", "lavfi", "-i", "sine=r=8000:d="+seconds,
		"-vf", "geq='30+mod(N,199)':128:128,select='"+chosen+"'", "-fps_mode", "vfr", "-c:v", "ffv1", "-c:a", "pcm_s16le", path)
	return path
}

func TestAFileIsPlayedWholeHoweverLongItsStills(t *testing.T) {
	t.Parallel()
	for name, chosen := range map[string]string{
		"in the middle": "not(between(t,2,105))", "at the start": "not(between(t,0.01,105))", "at the end": "lt(t,2)", "throughout": "not(mod(n,750))",
	} {
		t.Run(name, func(t *testing.T) {
			c := config(slides(t, "110", chosen))
			if seen, heard := hurriedWith(t, c); len(seen) != 110*25 || heard != len(seen) || seen[0] != 30 {
				t.Errorf("%d frames, %d of them with sound", len(seen), heard)
			}
		})
	}
}

// showsInTurn checks a show of eight slides of 30 s, coded as usual, so that ffmpeg holds several back.
func showsInTurn(t *testing.T, claimed string) {
	c := config(filepath.Join(t.TempDir(), "slides.mkv"))
	c.FPS = 1
	mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "color=s=128x72:r=1/30:d=240,geq=30+20*N:128:128", "-f", "lavfi", "-i", "sine=r=8000:d=240",
		"-r", claimed, "-fps_mode", "vfr", "-c:v", "libx264", "-c:a", "pcm_s16le", c.Input)
	seen, _ := hurriedWith(t, c)
	for i := range 8 {
		if at := 30*i + 15; at >= len(seen) || (int(seen[at])-20)/20 != i {
			t.Fatalf("slide %d was not shown in its turn: %v", i, seen)
		}
	}
}

func TestSlidesAreShownInTheirTurn(t *testing.T) {
	t.Parallel()
	for _, claimed := range []string{"1/30", "1"} {
		t.Run(claimed, func(t *testing.T) { showsInTurn(t, claimed) })
	}
}

func TestAFileThatBeginsSlowlyLosesNoPictureLater(t *testing.T) {
	t.Parallel()
	if seen, _ := hurried(t, slides(t, "16", "gte(t,12)+not(mod(n,25))")); len(slices.Compact(seen)) != 12+4*25 {
		t.Errorf("its pictures were %v", seen)
	}
}

// changes returns a silent transport stream and one with a tone that follows on, for each way in which sound may change.
func changes(t *testing.T) map[string][2][]byte {
	first := clapperFilm(t, 48000, 0, 3, 9, "")
	then := func(options ...string) [2][]byte {
		return [2][]byte{first, clapperFilm(t, 48000, 3, 60, 3, "", append(options, "-g", "25")...)}
	}
	return map[string][2][]byte{"none at first": {clapperFilm(t, 48000, 0, 3, 9, "", "-an"), then()[1]}, "codec": then("-c:a", "mp2"), "track": then("-streamid", "1:400"), "both": then("-c:a", "ac3", "-streamid", "1:400", "-mpegts_flags", "system_b")}
}

func TestAFileKeepsItsSoundThroughAChangeOfCodec(t *testing.T) {
	t.Parallel()
	for name, films := range changes(t) {
		one, two := written(t, "1.ts", films[0]), written(t, "2.ts", films[1])
		whole := written(t, "film.ts", slices.Concat(films[0], films[1], films[0], films[1]))
		for _, input := range []string{whole, "concat:" + strings.Join([]string{one, two, one, two}, "|")} {
			if seen, heard := hurried(t, input); len(seen) != 2*60*25 || heard < 2*57*25 || heard > 2*57*25+4 {
				t.Errorf("%s: of %d frames, %d have sound", name, len(seen), heard)
			}
		}
	}
}

func TestAFileKeepsItsPicturesThroughAChangeOfTheirTrack(t *testing.T) {
	t.Parallel()
	for name, change := range map[string][]string{"track": {"-streamid", "0:400"}, "codec": {"-c:v", "mpeg2video"}} {
		for sound, want := range map[string]int{"-an": 0, "-sn": 75} {
			// The second part is white, and the third has the tone.
			dark := func(from, clap int) []byte {
				return clapperFilm(t, 48000, from, from+3, clap, "", sound, "-vf", "geq=16:128:128")
			}
			light := clapperFilm(t, 48000, 3, 6, 9, "", slices.Concat(change, []string{sound, "-vf", "geq=200:128:128"})...)
			path := filepath.Join(t.TempDir(), "film.ts")
			os.WriteFile(path, slices.Concat(dark(0, 9), light, dark(6, 6)), 0o600)
			seen, heard := hurried(t, path)
			if lit := len(slices.DeleteFunc(slices.Clone(seen), func(y byte) bool { return y < 128 })); len(seen) != 225 || lit != 75 || heard != want {
				t.Errorf("%s %s: of %d frames, %d are of the second part, and %d have sound", name, sound, len(seen), lit, heard)
			}
		}
	}
}

// advert is a playlist of MP4 segments. Its second is white, and of another size, with a header of its own.
func advert(t *testing.T, options ...string) Config {
	dir, list := t.TempDir(), "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:2\n"
	for n, source := range []string{"black:s=128x72", "white:s=320x180"} {
		name := fmt.Sprint("part", n)
		mediatest.FFmpeg(t, nil, slices.Concat([]string{"-f", "lavfi", "-i", "color=" + source + ":r=25:d=4", "-c:v", "libx264", "-g", "50", "-bf", "0"}, options,
			[]string{"-hls_segment_type", "fmp4", "-hls_fmp4_init_filename", name + ".mp4", filepath.Join(dir, name+".m3u8")})...)
		list += fmt.Sprintf("#EXT-X-DISCONTINUITY\n#EXT-X-MAP:URI=\"%s.mp4\"\n#EXTINF:2,\n%[1]s%d.m4s\n", name, n)
	}
	os.WriteFile(filepath.Join(dir, "a.m3u8"), []byte(list+"#EXT-X-ENDLIST\n"), 0o600)
	return config(filepath.Join(dir, "a.m3u8"))
}

func showsAdvert(t *testing.T, c Config) {
	var white int
	c.Hurry = true
	err := Run(t.Context(), c, quiet, each(func(f media.Frame) {
		if slices.Min(f.Picture[:128*72]) > 200 {
			white++
		}
	}))
	if white != 50 {
		t.Errorf("%d of the advert's 50 pictures were right: %v", white, err)
	}
}

func TestAPlaylistOfMP4SegmentsMayChangeItsHeader(t *testing.T) {
	t.Parallel()
	showsAdvert(t, advert(t))
}

func TestAPlaylistOfMP4SegmentsMayChangeSizeIfItsKeyPicturesSaySo(t *testing.T) {
	t.Parallel()
	showsAdvert(t, advert(t, "-x264-params", "repeat-headers=1"))
}

// ffmpeg gives up its only picture at the very end.
func TestOneCodedPictureMayHaveAnyAmountOfSound(t *testing.T) {
	t.Parallel()
	c := config(filepath.Join(t.TempDir(), "slate.mkv"))
	c.FPS = 1
	mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "color=s=128x72:r=25:d=0.04", "-f", "lavfi", "-i", "sine=r=8000:d=1500", "-c:v", "libx264", "-c:a", "pcm_s16le", c.Input)
	if seen, heard := hurriedWith(t, c); len(seen) != 1500 || heard != len(seen) {
		t.Errorf("%d frames, %d of them with sound", len(seen), heard)
	}
}

func TestSoundThatChangesIsKeptFromEveryKindOfSource(t *testing.T) {
	t.Parallel()
	for name, films := range changes(t) {
		dir := filepath.Dir(written(t, "a.ts", slices.Concat(films[0], films[1])))
		for name, data := range map[string][]byte{"0.ts": films[0], "1.ts": films[1], "a.m3u8": []byte("#EXTM3U\n0.ts\n1.ts\n#EXT-X-ENDLIST\n")} {
			os.WriteFile(filepath.Join(dir, name), data, 0o600)
		}
		site := serve(t, http.FileServer(http.Dir(dir)).ServeHTTP)
		for _, line := range []string{site + "/a.ts", site + "/a.m3u8", filepath.Join(dir, "a.ts") + " -colorspace smpte170m"} {
			c := config(strings.Fields(line)[0])
			c.Options = strings.Fields(line)[1:]
			if seen, heard := hurriedWith(t, c); len(seen) != 60*25 || heard < 57*25 {
				t.Errorf("%s, from %s: of %d frames, %d have sound", name, line, len(seen), heard)
			}
		}
	}
}

func TestALiveFeedStaysUpThroughAChangeOfCodec(t *testing.T) {
	t.Parallel()
	films := changes(t)["both"]
	c := config(serve(t, func(w http.ResponseWriter, _ *http.Request) { w.Write(slices.Concat(films[0], films[1])) }))
	if frames, log := until(t, c, count(5*25)); !loud(frames[len(frames)-1]) || strings.Contains(log, "is down") {
		t.Errorf("its sound did not return, or it went down:\n%s", log)
	}
}

func TestATransportStreamIsReadAsPeopleHaveIt(t *testing.T) {
	t.Parallel()
	film := clapperFilm(t, 48000, 0, 4, 2, "", "-g", "25")
	remux := func(options string) []byte {
		return mediatest.FFmpeg(t, film, strings.Fields("-i - "+options+" -f mpegts -")...)
	}
	for name, film := range map[string][]byte{
		"from a Blu-ray":      remux("-c:v copy -c:a ac3 -mpegts_m2ts_mode 1"),
		"begun within packet": slices.Concat(film[188*5:][100:188], film),
		"with rubbish in it":  slices.Concat(film[:188*20], bytes.Repeat([]byte("Good grief "), 30), film[188*20:]),
		"radio first":         remux("-map 0:a -map 0:v -map 0:a -c copy -program st=0 -program st=1:st=2"),
		"in MPEG-2 and LATM":  remux("-c:v mpeg2video -c:a aac -mpegts_flags latm"),
		"in Opus":             remux("-c:v copy -c:a libopus"),
	} {
		t.Run(name, func(t *testing.T) {
			if frames := clapperInStep(t, film); frames < 99 || frames > 102 {
				t.Errorf("four seconds came out as %d frames", frames)
			}
		})
	}
}

func TestAFilmMayBeCut(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"a.ts", "a.mkv"} {
		for options, want := range map[string][2]int{"-t 2": {30, 50}, "-ss 4 -t 1": {130, 25}, "-an -to 0:03": {30, 75}} {
			c := config(filepath.Join(t.TempDir(), name))
			brightening(t, c.Input)
			c.Options = strings.Fields(options)
			// ffmpeg counts from the first sound, and in a transport stream may miss a key picture.
			if seen, heard := hurriedWith(t, c); max(int(seen[0])-want[0], want[0]-int(seen[0])) > 25 || len(seen) > want[1]+2 || len(seen) < want[1]-25 || (heard == 0) != (c.Options[0] == "-an") {
				t.Errorf("%s %s: %d frames had sound, and the pictures were %v", name, options, heard, seen)
			}
		}
	}
}

func TestNoPictureIsLostWhenTheSizeChanges(t *testing.T) {
	t.Parallel()
	var film []byte
	for n, size := range []string{"128x72", "320x180", "128x72"} {
		graph := fmt.Sprintf("color=s=%s:r=25:d=2,geq=30+%d+N:128:128", size, 50*n)
		film = append(film, mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", graph, "-c:v", "libx264", "-qp", "0",
			"-output_ts_offset", fmt.Sprint(10+2*n), "-f", "mpegts", "-")...)
	}
	if seen, _ := hurried(t, written(t, "a.ts", film)); len(seen) != 150 || len(slices.Compact(slices.Clone(seen))) != 150 {
		t.Errorf("its pictures were %v", seen)
	}
}
