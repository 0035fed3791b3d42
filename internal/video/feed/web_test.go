package feed

import (
	"bytes"
	"context"
	"encoding/pem"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

// brightening writes a film of 8 s, whose pictures go from 30 to 229, with sound.
func brightening(t *testing.T, path string, options ...string) {
	mediatest.FFmpeg(t, nil, slices.Concat([]string{"-f", "lavfi", "-i", "color=s=128x72:r=25:d=8,geq=30+N:128:128", "-f", "lavfi", "-i", "anoisesrc=d=8,tremolo=f=3:d=1",
		"-c:v", "libx264", "-qp", "0", "-g", "25", "-bf", "0", "-c:a", "aac"}, options, []string{path})...)
}

// onceEach wants every picture between two, in order.
func onceEach(t *testing.T, seen []byte, from, to int) {
	t.Helper()
	var want []byte
	for n := from; n <= to; n++ {
		want = append(want, byte(n))
	}
	if !bytes.HasPrefix(seen, want) || !slices.IsSorted(seen) {
		t.Errorf("its pictures were %v", seen)
	}
}

func listOf(from, to int, end string) string {
	list := fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:%d\n", from)
	for n := from; n < to; n++ {
		list += fmt.Sprintf("#EXTINF:1,\na%d.ts\n", n)
	}
	return list + end
}

func serve(t *testing.T, h http.HandlerFunc) string {
	site := httptest.NewServer(h)
	t.Cleanup(site.Close)
	return site.URL
}

// serveLive is serve for a packager that is running.
func serveLive(t *testing.T, h http.HandlerFunc) string {
	return serve(t, func(w http.ResponseWriter, r *http.Request) {
		mediatest.JustWritten(w.Header())
		h(w, r)
	})
}

// livePlaylist serves the segments of a brightening film, and whatever list is returned.
func livePlaylist(t *testing.T, list func(r *http.Request) string) Config {
	dir := t.TempDir()
	brightening(t, filepath.Join(dir, "a.m3u8"), "-hls_time", "1")
	return config(serveLive(t, func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, ".ts") {
			http.ServeFile(w, r, filepath.Join(dir, r.URL.Path))
		} else {
			fmt.Fprint(w, list(r))
		}
	}) + "/no-ending")
}

func bright(level byte) func([]media.Frame) bool {
	return func(frames []media.Frame) bool { return frames[len(frames)-1].Picture[0] >= level }
}

func TestAPlaylistThatIsOpenedAgainRepeatsNothing(t *testing.T) {
	t.Parallel()
	var openings atomic.Int32
	c := livePlaylist(t, func(r *http.Request) string {
		if r.Header.Get("Range") != "" {
			openings.Add(1)
		}
		return listOf(0, 3*int(min(openings.Load(), 2)), "")
	})
	c.openLimit = 6 * time.Second
	frames, _ := until(t, c, bright(160))
	onceEach(t, brightness(frames), 30, 160)
}

func TestALivePlaylistThatEndsIsNotPlayedAgainUntilItGoesOn(t *testing.T) {
	t.Parallel()
	var readings atomic.Int32
	c := livePlaylist(t, func(r *http.Request) string {
		switch {
		case r.Header.Get("Key") != "SECRET":
			return ""
		case r.URL.Path != "/best":
			return "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nworst\n#EXT-X-STREAM-INF:BANDWIDTH=2\nbest\n"
		case readings.Add(1) < 3:
			return listOf(0, 5, "")
		case readings.Load() < 6:
			return listOf(0, 5, "#EXT-X-ENDLIST\n")
		}
		return listOf(0, 8, "")
	})
	c.Options = []string{"-headers", "Key: SECRET"}
	frames, log := until(t, c, bright(190))
	if onceEach(t, brightness(frames), 80, 190); !strings.Contains(log, "the input is over") {
		t.Error(log)
	}
}

// Whether ffmpeg fetches a segment twice depends on the clock, so here the manifest makes it do so.
func TestASegmentOfLiveDASHThatComesTwiceIsPlayedOnce(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	brightening(t, filepath.Join(dir, "a.mpd"), "-seg_duration", "1", "-use_template", "0")
	manifest, _ := os.ReadFile(filepath.Join(dir, "a.mpd"))
	manifest = bytes.Replace(manifest, []byte(`"static"`), []byte(`"dynamic"`), 1)
	for _, again := range []string{"stream0-00004", "stream1-00003"} {
		line := fmt.Appendf(nil, `<SegmentURL media="chunk-%s.m4s" />`, again)
		if !bytes.Contains(manifest, line) {
			t.Fatalf("%s is not in %s", line, manifest)
		}
		manifest = bytes.Replace(manifest, line, bytes.Repeat(line, 2), 1)
	}
	var joined atomic.Bool
	frames, _ := until(t, config(serveLive(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path != "/a.mpd":
			joined.CompareAndSwap(false, strings.Contains(r.URL.Path, "stream1"))
			http.ServeFile(w, r, filepath.Join(dir, r.URL.Path))
		case joined.Load():
			w.Write(manifest)
		default:
			w.Write(regexp.MustCompile(`<SegmentURL[^>]*-000(0[3-9]|1.).m4s" />`).ReplaceAll(manifest, nil))
		}
	})+"/a.mpd"), bright(160))
	onceEach(t, brightness(frames), min(int(frames[0].Picture[0]), 55), 160)
	if i := slices.IndexFunc(frames[5:], func(f media.Frame) bool { return !loud(f) }); i >= 0 {
		t.Errorf("frame %d has no sound", 5+i)
	}
}

func TestLiveDASHThatIsOpenedAgainRepeatsNothing(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	brightening(t, filepath.Join(dir, "a.mpd"), "-seg_duration", "1", "-use_template", "0")
	whole, _ := os.ReadFile(filepath.Join(dir, "a.mpd"))
	whole = bytes.Replace(whole, []byte(`"static"`), []byte(`"dynamic"`), 1)
	var down atomic.Bool
	c := config(serveLive(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path != "/a.mpd":
			http.ServeFile(w, r, filepath.Join(dir, r.URL.Path))
		case down.Load():
			w.Write(whole)
		default:
			w.Write(regexp.MustCompile(`<SegmentURL[^>]*-0000[7-9].m4s" />`).ReplaceAll(whole, nil))
		}
	}) + "/a.mpd")
	c.openLimit = 6 * time.Second
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	var frames []media.Frame
	log := &logbook{words: "the feed is down", found: func() { down.Store(true) }}
	err := Run(ctx, c, log.logger(), func(_ context.Context, _ media.Cadence, more <-chan media.Frame) error {
		for f := range more {
			if frames = append(frames, f); bright(200)(frames) {
				stop()
			}
		}
		return nil
	})
	if err != nil || len(frames) == 0 {
		t.Fatalf("it gave %d frames: %v", len(frames), err)
	}
	if seen := brightness(frames); !slices.IsSorted(seen) || !bright(200)(frames) || !slices.Contains(seen, 180) {
		t.Errorf("its pictures were %v", seen)
	}
}

func TestLiveDASHThatHasEndedIsNotPlayedAgainAsAFilm(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	brightening(t, filepath.Join(dir, "a.mpd"))
	film, _ := os.ReadFile(filepath.Join(dir, "a.mpd"))
	var ended atomic.Bool
	s, err := config(serveLive(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/" {
			http.ServeFile(w, r, filepath.Join(dir, r.URL.Path))
		} else if ended.Load() {
			w.Write(film)
		} else {
			w.Write(bytes.Replace(film, []byte(`"static"`), []byte(`"dynamic"`), 1))
		}
	})).Source()
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	s.Log = (&logbook{words: "the input is over", found: stop}).logger()
	o, err := s.Open(ctx)
	if err != nil || o.Finite {
		t.Fatalf("while it was live: %+v, %v", o, err)
	}
	s.Played()
	ended.Store(true)
	o.Read(demux.Sink{Put: func(demux.Kind, *demux.Coding, []byte) {}, Choose: func([]demux.Track) int { return -1 }})
	if o, err := s.Open(ctx); err == nil || ctx.Err() != context.Canceled {
		t.Errorf("once it had ended: %+v, %v", o, err)
	}
}

// Its sound's list stops growing at 3 s, as one does that ffmpeg writes during a gap.
func TestAPlaylistsPicturesDoNotWaitForASeparateListOfSound(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	brightening(t, filepath.Join(dir, "%v.m3u8"), "-map", "0", "-map", "1", "-hls_time", "1", "-hls_list_size", "0",
		"-var_stream_map", "v:0,agroup:x,name:a a:0,agroup:x,name:s", "-master_pl_name", "all.m3u8")
	os.WriteFile(filepath.Join(dir, "s.m3u8"), []byte(strings.ReplaceAll(listOf(0, 3, ""), "\na", "\ns")), 0o600)
	os.Chtimes(filepath.Join(dir, "s.m3u8"), time.Time{}, time.Now().Add(time.Hour))
	frames, _ := until(t, config(serve(t, http.FileServer(http.Dir(dir)).ServeHTTP)+"/all.m3u8"), bright(150))
	if onceEach(t, brightness(frames), 30, 150); !loud(frames[50]) {
		t.Error("it had no sound")
	}
}

func TestAFilmOnTheWebIsPlayedOnceThroughAnyBreak(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"ts ranges", "ts whole", "mkv ranges", "mkv whole", "mp4 ranges", "mp4 whole"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			ending, server, _ := strings.Cut(kind, " ")
			path := filepath.Join(t.TempDir(), "a."+ending)
			brightening(t, path, "-movflags", "faststart")
			var calls atomic.Int32
			c := config(serve(t, func(w http.ResponseWriter, r *http.Request) {
				if server == "whole" {
					r.Header.Del("Range")
				}
				answer := httptest.NewRecorder()
				http.ServeFile(answer, r, path)
				maps.Copy(w.Header(), answer.Header())
				w.WriteHeader(answer.Code)
				if body := answer.Body.Bytes(); strings.TrimPrefix(r.Header.Get("Range"), "bytes=0-") == "" && (server == "ranges" || calls.Add(1) == 1) {
					w.Write(body[:len(body)/2])
				} else {
					w.Write(body)
				}
			}))
			seen, _ := untilSaid(t, c, "the input is over")
			if onceEach(t, seen, 30, 229); len(seen) > 201 {
				t.Errorf("%d pictures", len(seen))
			}
		})
	}
}

func TestAFilmThatIsReplacedIsPlayed(t *testing.T) {
	t.Parallel()
	films := [][]byte{clapperFilm(t, 48000, 0, 1, 9, ""), clapperFilm(t, 48000, 0, 1, 0, "")}
	var calls atomic.Int32
	c := config(serve(t, func(w http.ResponseWriter, r *http.Request) {
		n := min(calls.Add(1)/3, 1)
		w.Header().Set("ETag", fmt.Sprintf(`"%d"`, n))
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(films[n]))
	}))
	if frames, _ := until(t, c, bright(128)); len(frames) != 26 {
		t.Errorf("the second began at frame %d", len(frames)-1)
	}
}

// Nothing that it sends tells it from a film that comes slowly.
func TestALiveStillWhoseServerMakesUpALengthIsNotPassedOver(t *testing.T) {
	t.Parallel()
	still := mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "color=s=128x72:r=25:d=2", "-c:v", "mjpeg", "-f", "matroska", "-")
	c := config(serve(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", fmt.Sprint(1<<31-1))
		w.Write(still)
	}) + "/a.mkv")
	if err := Run(t.Context(), c, quiet, nil); err == nil || !strings.Contains(err.Error(), "--film or --live") {
		t.Errorf("it was not told which it is, and ended with %v", err)
	}
	c.Live = true
	if _, log := until(t, c, count(60)); strings.Count(log, "is up") != 2 {
		t.Error(log)
	}
}

func TestAFilmWithNoLengthIsPlayedOnceIfItIsSaidToBeOne(t *testing.T) {
	t.Parallel()
	film := clapperFilm(t, 48000, 0, 2, 1, "")
	c := config(serve(t, func(w http.ResponseWriter, _ *http.Request) { w.Write(film) }))
	c.Options = []string{"-re"}
	if seen, _ := untilSaid(t, c, "the input is over"); len(seen) != 50 {
		t.Errorf("%d pictures", len(seen))
	}
}

func TestAWebSourceThatCannotBeUsedIsGivenItsTrueCause(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "a.mp4")
	brightening(t, path)
	site := serve(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.Header.Del("Range"); r.URL.Path {
		case "/watch":
			fmt.Fprint(w, "<!DOCTYPE html><video>")
		case "/a.mp4":
			http.ServeFile(w, r, path)
		default:
			w.WriteHeader(http.StatusForbidden)
		}
	})
	for name, want := range map[string]string{"/watch": "a web page", "/?key=SECRET": "403 Forbidden", "/a.mp4": "index is at its end"} {
		if _, log := untilSaid(t, config(site+name), want); strings.Contains(log, "SECRET") {
			t.Error(log)
		}
	}
}

func TestAWebSourceGetsItsSecretsAndFFmpegDoesNot(t *testing.T) {
	t.Parallel()
	dir, film := t.TempDir(), clapperFilm(t, 48000, 0, 2, 1, "")
	for _, name := range []string{"a.mkv", "a.m3u8", "a.mp4", "a.mpd"} {
		mediatest.FFmpeg(t, film, "-i", "-", "-c:v", "libx264", "-c:a", "aac", filepath.Join(dir, name))
	}
	site := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		cookie, _ := r.Cookie("key")
		_, password, _ := r.BasicAuth()
		if password != "SECRET^1" && r.Header.Get("Key")+r.Header.Get("User")+r.UserAgent()+r.Referer()+cookie.String() != "it's SECRETannSECRETSECRETkey=SECRET" {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		http.FileServer(http.Dir(dir)).ServeHTTP(w, r)
	}))
	defer site.Close()
	named := strings.Replace(site.URL, "//", "//admin:SECRET^1@", 1)
	authority := written(t, "ca.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: site.Certificate().Raw}))
	for _, line := range [][]string{
		{named + "/a.mkv", "-f", "matroska", "-tls_verify", "0"},
		{named + "/a.mp4?token=SECRET", "-ca_file", authority},
		{named + "/a.mpd", "-ca_file", authority, "-f", "dash"},
		{named + "/a.m3u8", "-ca_file", authority, "-f", "hls", "-re", "-reconnect", "1"},
		{site.URL + "/a.m3u8", "-ca_file", authority, "-headers", "Key: it's SECRET\r\nUser: ann\r\n", "-user_agent", "SECRET", "-referer", "SECRET", "-cookies", "key=SECRET; path=/"},
	} {
		c, watcher := watched(t, config(line[0]))
		c.Options = line[1:]
		if seen, heard := hurriedWith(t, c); len(seen) < 50 || heard < 24 || strings.Contains(watcher(), "SECRET") {
			t.Errorf("%q: %d frames, %d with sound; or ffmpeg was told the secret", line, len(seen), heard)
		}
	}
	untilSaid(t, config(named+"/a.mp4"), "certificate")
}

// The check cannot see what an address will answer, but ffmpeg may not use UDP for it.
func TestADescriptionOfPortsUnderAnotherNameOpensNone(t *testing.T) {
	t.Parallel()
	_, port, _ := net.SplitHostPort(mediatest.FreeAddress(t, "udp")[len("udp://"):])
	text := fmt.Sprintf("v=0\nc=IN IP4 127.0.0.1\nm=video %s RTP/AVP 32\n", port)
	site := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/live" {
			w.(http.Flusher).Flush()
			fmt.Fprint(w, text)
		} else {
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader(text))
		}
	})
	for _, name := range []string{"/live", "/film"} {
		untilSaid(t, config(site+name), "not on whitelist")
	}
}
