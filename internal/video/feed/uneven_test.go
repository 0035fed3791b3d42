package feed

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/lab/known"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

// hurried returns the brightness of each frame of a file, and how many have sound.
func hurried(t *testing.T, path string) (seen []byte, heard int) {
	return hurriedWith(t, config(path))
}

func hurriedWith(t *testing.T, c Config) (seen []byte, heard int) {
	c.Hurry = true
	err := Run(t.Context(), c, quiet, each(func(f media.Frame) {
		if seen = append(seen, f.Picture[0]); loud(f) {
			heard++
		}
	}))
	if err != nil {
		t.Fatalf("after %d frames: %v", len(seen), err)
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
			c.mostSound = 16 << 20 // or the film would have to be far longer
			if seen, heard := hurriedWith(t, c); len(seen) != 110*25 || heard != len(seen) || seen[0] != 30 {
				t.Errorf("%d frames, %d of them with sound", len(seen), heard)
			}
		})
	}
}

// showsInTurn checks a show of eight slides of 30 s, coded as usual, so that ffmpeg holds several back.
func showsInTurn(t *testing.T, claimed string, mostSound int) {
	c := config(filepath.Join(t.TempDir(), "slides.mkv"))
	c.mostSound, c.FPS = mostSound, 1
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
		t.Run(claimed, func(t *testing.T) { showsInTurn(t, claimed, 0) })
	}
}

func TestSlidesAreShownInTheirTurnHoweverSlow(t *testing.T) {
	t.Parallel()
	showsInTurn(t, "1", 16<<20)
	showsInTurn(t, "1", 2<<20) // less than the sound of one
}

func TestAFileThatBeginsSlowlyLosesNoPictureLater(t *testing.T) {
	t.Parallel()
	if seen, _ := hurried(t, slides(t, "16", "gte(t,12)+not(mod(n,25))")); len(slices.Compact(seen)) != 12+4*25 {
		t.Errorf("its pictures were %v", seen)
	}
}

// changeOfCodec returns a silent transport stream, and one with a tone in another codec that follows on.
func changeOfCodec(t *testing.T, from, to string) (first, second []byte) {
	return clapperFilm(t, 48000, 0, 3, 9, "", "-c:a", from), clapperFilm(t, 48000, 3, 60, 3, "", "-c:a", to)
}

func TestAFeedIsCalledAgainOnlyIfItsSoundChangesCodec(t *testing.T) {
	t.Parallel()
	gap := `noise=amount=0:drop=between(n\,100\,1500)`
	for name, films := range map[string]func() (first, second []byte){
		"to mp2": func() ([]byte, []byte) { return changeOfCodec(t, "aac", "mp2") },
		"to aac": func() ([]byte, []byte) { return changeOfCodec(t, "mp2", "aac") },
		"to ac3": func() ([]byte, []byte) { return changeOfCodec(t, "aac", "ac3") },
		"a gap":  func() ([]byte, []byte) { return clapperFilm(t, 48000, 0, 60, 40, "", "-bsf:a", gap), nil },
		"damage": func() ([]byte, []byte) {
			return clapperFilm(t, 48000, 0, 60, 0, "", "-bsf:a", "noise=amount=1000"), nil
		},
	} {
		first, second := films()
		site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(slices.Concat(first, second)) }))
		c := config(site.URL)
		err := c.decode(t.Context(), &pacer{segment: time.Second, mostFPS: MostFPS, emit: func(media.Cadence, media.Frame) { time.Sleep(time.Millisecond) }}, nil)
		if site.Close(); (err != nil) != (second != nil) {
			t.Errorf("%s: it ended with %v", name, err)
		}
	}
}

func TestALiveFeedsSoundReturnsAfterAChangeOfCodec(t *testing.T) {
	t.Parallel()
	first, second := changeOfCodec(t, "aac", "mp2")
	var calls atomic.Int32
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1) == 1 {
			w.Write(first)
		}
		for piece := range slices.Chunk(second, len(second)/570) { // at ten times its pace
			if _, err := w.Write(piece); err != nil {
				return
			}
			w.(http.Flusher).Flush()
			time.Sleep(10 * time.Millisecond)
		}
		if calls.Load() == 1 { // a live feed does not end or stall
			for r.Context().Err() == nil {
				w.Write(second)
				time.Sleep(time.Second)
			}
		}
	}))
	defer site.Close()
	ctx, stop := context.WithTimeout(t.Context(), 30*time.Second)
	defer stop()
	heard := 0
	Run(ctx, config(site.URL), quiet, each(func(f media.Frame) {
		if heard++; !loud(f) {
			heard = 0
		} else if heard == 25 {
			stop()
		}
	}))
	if ctx.Err() != context.Canceled {
		t.Error("the sound never came back")
	}
}

// changes returns the same for each way in which sound may change.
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
		one, two, whole := filepath.Join(t.TempDir(), "1.ts"), filepath.Join(t.TempDir(), "2.ts"), filepath.Join(t.TempDir(), "film.ts")
		os.WriteFile(one, films[0], 0o600)
		os.WriteFile(two, films[1], 0o600)
		os.WriteFile(whole, slices.Concat(films[0], films[1], films[0], films[1]), 0o600)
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
	if known.Bug(t, "feed-85", `of the advert's 50 pictures`) {
		return
	}
	showsAdvert(t, advert(t))
}

func TestAPlaylistOfMP4SegmentsMayChangeSizeIfItsKeyPicturesSaySo(t *testing.T) {
	t.Parallel()
	showsAdvert(t, advert(t, "-x264-params", "repeat-headers=1"))
}

func TestALoopedFileKeepsEveryPart(t *testing.T) {
	t.Parallel()
	c := config(filepath.Join(t.TempDir(), "film.ts"))
	os.WriteFile(c.Input, slices.Concat(clapperFilm(t, 48000, 0, 1, 9, ""), clapperFilm(t, 48000, 1, 2, 1, "", "-c:a", "mp2")), 0o600)
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	c.Loop = true
	frames, heard := 0, 0
	c.decode(ctx, &pacer{segment: time.Second, mostFPS: MostFPS, emit: func(_ media.Cadence, f media.Frame) {
		if frames++; frames > 150 {
			stop()
		} else if loud(f) {
			heard++
		}
	}}, nil)
	if heard != 75 {
		t.Errorf("%d of 150 frames have the tone", heard)
	}
}

func FuzzParts(f *testing.F) {
	f.Add([]byte("\x47\x40\x00\x10\x00\x00\xb0\x0d\x00\x01\xc1\x00\x00\x00\x01\xf0\x00\x2a\xb1\x04\xb2"))
	f.Add([]byte("\xe1\x00\xf0\x00\x06\xe1\x01\xf0\x06\x05\x04AC-3"))
	f.Fuzz(func(t *testing.T, data []byte) {
		data = append(data, make([]byte, packetLen)...)
		tracksIn(data)
		var got bytes.Buffer
		s := parts{r: bufio.NewReader(bytes.NewReader(data))}
		if s.copy(&got); !s.more && !bytes.Equal(got.Bytes(), data) {
			t.Error("it was changed")
		}
	})
}

// hears reports whether a source's tone is heard for a second.
func hears(t *testing.T, c Config, within time.Duration) bool {
	ctx, stop := context.WithTimeout(t.Context(), within)
	defer stop()
	return hearsDuring(ctx, c)
}

func hearsDuring(ctx context.Context, c Config) (enough bool) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	heard := 0
	Run(ctx, c, quiet, each(func(f media.Frame) {
		if heard++; !loud(f) {
			heard = 0
		} else if heard == 25 {
			enough = true
			stop()
		}
	}))
	return enough
}

func TestALiveFeedIsCalledAgainIfItsSoundMovesToAnotherTrack(t *testing.T) {
	t.Parallel()
	films := changes(t)["track"]
	added := mediatest.FFmpeg(t, films[1], "-copyts", "-i", "-", "-map", "0", "-map", "0:a", "-c", "copy", "-f", "mpegts", "-")
	for moved, second := range map[bool][]byte{true: films[1], false: added} {
		site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(slices.Concat(films[0], second)) }))
		err := config(site.URL).decode(t.Context(), &pacer{segment: time.Second, mostFPS: MostFPS, emit: func(media.Cadence, media.Frame) { time.Sleep(time.Millisecond) }}, nil)
		if site.Close(); (err != nil) != moved {
			t.Errorf("moved: %v; it ended with %v", moved, err)
		}
	}
}

func TestALivePlaylistsSoundReturnsAfterAChange(t *testing.T) {
	t.Parallel()
	for name, options := range map[string][]string{"codec": {"-c:a", "mp2"}, "track": {"-streamid", "1:400"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var segments [][]byte
			for n := range 12 {
				options := slices.Concat([]string{"-vf", fmt.Sprintf("geq=30+15*%d+N/5:128:128", n)}, options)
				if n < 2 {
					segments = append(segments, clapperFilm(t, 48000, 2*n, 2*n+2, 99, "", options[:2]...))
				} else {
					segments = append(segments, clapperFilm(t, 48000, 2*n, 2*n+2, 2*n, "", options...))
				}
			}
			began := sync.OnceValue(time.Now)
			site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				var n int
				if _, err := fmt.Sscanf(r.URL.Path, "/a%d.ts", &n); err == nil {
					w.Write(segments[n])
				} else {
					fmt.Fprint(w, listOf(0, min(3+int(time.Since(began())/(2*time.Second)), len(segments)), ""))
				}
			}))
			defer site.Close()
			c := config(site.URL + "/a.m3u8")
			c.openLimit = time.Hour // or it would be opened again for its silence
			if !hears(t, c, time.Minute) {
				t.Error("the sound never came back")
			}
		})
	}
}

// changingFilm is on the web, and has a tone from its fourth second, in another codec.
func changingFilm(t *testing.T) Config {
	dir := t.TempDir()
	first, second := changeOfCodec(t, "aac", "mp2")
	os.WriteFile(filepath.Join(dir, "a.ts"), slices.Concat(first, second), 0o600)
	site := httptest.NewServer(http.FileServer(http.Dir(dir)))
	t.Cleanup(site.Close)
	return config(site.URL + "/a.ts")
}

// To open it again would only bring it to the same place.
func TestAFilmOnTheWebKeepsItsPicturesThroughAChangeOfCodec(t *testing.T) {
	t.Parallel()
	c := changingFilm(t).choosePace()
	if err := c.decode(t.Context(), &pacer{segment: time.Second, mostFPS: MostFPS, emit: func(media.Cadence, media.Frame) { time.Sleep(time.Millisecond) }}, nil); err != nil {
		t.Error(err)
	}
}

func TestAFilmOnTheWebKeepsItsSoundThroughAChangeOfCodec(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "feed-18", `never came back`) {
		return
	}
	if !hears(t, changingFilm(t), 15*time.Second) {
		t.Error("the sound never came back")
	}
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

// FLV, which RTMP carries, has no list of its tracks. A server sends sound at once, and pictures from the next key picture.
func TestATrackThatIsNotListedMayBeginLate(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"pictures 2 /key", "pictures 2 ", "sound 1 /key", "sound 6 "} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			words := strings.Split(kind, " ")
			inputs := map[string][]string{"pictures": {"-f", "lavfi", "-i", "color=s=128x72:r=25:d=20"}, "sound": {"-f", "lavfi", "-i", "sine=d=20"}}
			inputs[words[0]] = append([]string{"-itsoffset", words[1]}, inputs[words[0]]...)
			film := mediatest.FFmpeg(t, nil, slices.Concat(inputs["pictures"], inputs["sound"], []string{"-fps_mode", "passthrough", "-f", "flv", "-"})...)
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			var calls atomic.Int32
			site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if calls.Add(1) > mostCalls {
					stop()
				}
				for piece := range slices.Chunk(film, len(film)/200) { // at about five times its pace
					w.Write(piece)
					w.(http.Flusher).Flush()
					time.Sleep(20 * time.Millisecond)
				}
			}))
			defer site.Close()
			c := config(site.URL + words[2])
			if c.Size = (media.Size{Width: 1280, Height: 720}); !hearsDuring(ctx, c) {
				t.Error("it never had both")
			}
		})
	}
}
