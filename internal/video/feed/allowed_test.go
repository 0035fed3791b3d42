package feed

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/textproto"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

func TestOnlyWhatIsKnownNotToListenIsAllowed(t *testing.T) {
	for line, safe := range map[string]bool{
		"concatf:list.txt":             false,
		"zmq:tcp://0.0.0.0:5555":       false,
		"unix:/tmp/feed -listen 1":     false,
		"new://0.0.0.0:9000":           false,
		"hls+http://example.org/a":     false,
		"list.txt -f concat -safe 0":   false,
		"testsrc,zmq -f lavfi":         false,
		"testsrc,zmq -f:0 lavfi":       false,
		"x -f lavfi -graph_file graph": false,
		"match.mp4 -vf zmq":            false,
		"match.mp4 -lavfi zmq":         false,
		"match.mp4 -new_option 1":      false,
		"match.mp4 -re out.mp4":        false,
		"0.0.0.0:9000 -f rtp":          false,
		"tcp://0.0.0.0:9000 -f rtsp":   false,

		"testsrc,zmq -f lavfi -user_agent -f -r v4l2":        false,
		"rtsp://camera.example.org/main -rtsp_transport udp": false,

		"/dev/video0 -f v4l2 -framerate 30 -video_size 1280x720": true,
		":0.0 -f x11grab":                                   true,
		"video=Camera:audio=Mic -f dshow":                   true,
		"smptebars=s=640x360[out0];sine[out1] -f lavfi -re": true,
		"./at-12:30.mp4 -ss 10 -c:v h264":                   true,
		`C:\films\match.mp4`:                                true,
		"rtsps://camera.example.org/main -timeout 5000000":  true,
	} {
		c := Config{Input: strings.Fields(line)[0], Options: strings.Fields(line)[1:]}
		if err := c.Check(); (err == nil) != safe {
			t.Errorf("%s: got %v", line, err)
		}
	}
}

// The check cannot see what an address will answer, but ffmpeg may not use UDP for it.
func TestADescriptionOfPortsUnderAnotherNameOpensNone(t *testing.T) {
	t.Parallel()
	_, port, _ := net.SplitHostPort(config(mediatest.FreeAddress(t, "srt")).authority())
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, "v=0\nc=IN IP4 127.0.0.1\nm=video %s RTP/AVP 32\n", port)
	}))
	defer site.Close()
	for _, input := range []string{site.URL, site.URL + "/camera"} {
		c, _ := config(input).resolve()
		if c.mayHoldSecret() {
			c, _ = c.hide(t.Context())
		}
		if _, why := c.read(t.Context(), quiet, nil); !strings.Contains(why.Error(), "not on whitelist") {
			t.Errorf("%s: %v", input, why)
		}
	}
}

// On RTSP's UDP ports ffmpeg takes anyone's packets.
func TestACameraIsAskedToSendOnItsConnection(t *testing.T) {
	t.Parallel()
	camera, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer camera.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	asked := make(chan string, 1)
	go func() {
		defer cancel()
		call, err := camera.Accept()
		if err != nil {
			return
		}
		defer call.Close()
		for r := textproto.NewReader(bufio.NewReader(call)); ; {
			request, _ := r.ReadLine()
			header, err := r.ReadMIMEHeader()
			if err != nil || strings.HasPrefix(request, "SETUP") {
				asked <- header.Get("Transport")
				return
			}
			const ports = "v=0\r\nm=video 0 RTP/AVP 32\r\n"
			fmt.Fprintf(call, "RTSP/1.0 200 OK\r\nCSeq: %s\r\nContent-Length: %d\r\n\r\n%s", header.Get("CSeq"), len(ports), ports)
		}
	}()
	if err := Run(ctx, config("rtsp://admin:it's@"+camera.Addr().String()+"/main"), quiet, nil); err != nil || len(asked) == 0 {
		t.Fatalf("it was not asked for its video: %v", err)
	}
	if transport := <-asked; !strings.HasPrefix(transport, "RTP/AVP/TCP") {
		t.Errorf("it was asked for %q", transport)
	}
}

func TestAHiddenSourceGetsItsPasswordAndOptions(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	film := mediatest.FFmpeg(t, clapperFilm(t, 48000, 0, 2, 1, ""), "-i", "-", "-c:v", "copy", "-c:a", "mp2", "-f", "matroska", "-")
	os.WriteFile(filepath.Join(dir, "live.mkv"), film, 0o600)
	mediatest.FFmpeg(t, film, "-i", "-", "-c", "copy", filepath.Join(dir, "live.m3u8"))
	mediatest.FFmpeg(t, film, "-i", "-", "-c:v", "copy", "-c:a", "alac", "-af", "aeval=val(0)+random(0)/99", "-ac", "2", filepath.Join(dir, "live.mp4")) // too long to read without seeking
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, password, _ := r.BasicAuth(); password != "SECRET" && r.Header.Get("Key") != "it's SECRET" {
			w.Header().Set("WWW-Authenticate", `Basic realm="camera"`)
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		http.FileServer(http.Dir(dir)).ServeHTTP(w, r)
	}))
	defer site.Close()
	named := strings.Replace(site.URL, "//", "//admin:SECRET@", 1)
	for _, line := range [][]string{
		{named + "/live.mkv"},
		{named + "/live.mkv", "-f", "matroska"},
		{named + "/live.mp4", "-f", "mp4"},
		{named + "/live.m3u8"},
		{site.URL + "/live.m3u8", "-headers", "Key: it's SECRET\r\n", "-threads", "1", "-f", "hls", "-re"},
	} {
		c := config(line[0])
		c.Options = line[1:]
		c, _ = c.resolve()
		c, err := c.hide(t.Context())
		frames, heard := 0, 0
		if err == nil {
			err = c.decode(t.Context(), &pacer{segment: time.Second, mostFPS: MostFPS, emit: func(_ media.Cadence, f media.Frame) {
				if frames++; loud(f) {
					heard++
				}
			}}, nil)
		}
		if shown := strings.Join(c.arguments(), " "); err != nil || frames != 50 || heard < 24 || strings.Contains(shown, "SECRET") {
			t.Errorf("%q: %d frames, %d with sound, %v; ps shows %s", line, frames, heard, err, shown)
		}
	}
}

// Within a list, ffmpeg does not know a transport stream for one, and puts none of its times right.
func TestAHiddenSourcesClockMayJump(t *testing.T) {
	t.Parallel()
	const wrap = 1 << 33 / 90_000
	for _, at := range [][2]int{{0, 3600}, {35, 5}, {3600, 0}, {wrap - 18, wrap - 13}} {
		film := slices.Concat(clapperFilm(t, 48000, at[0], at[0]+5, at[0]+9, ""), clapperFilm(t, 48000, at[1], at[1]+5, at[1]+3, ""))
		site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(film) }))
		defer site.Close()
		c, _ := config(site.URL + "/key").hide(t.Context())
		var light, tone, frames int
		c.decode(t.Context(), &pacer{segment: time.Second, mostFPS: MostFPS, emit: func(_ media.Cadence, f media.Frame) {
			if frames++; f.Picture[0] < 128 {
				light = frames
			}
			if len(bytes.Trim(f.Sound, "\x00\x01\xff")) == 0 && frames < 240 {
				tone = frames
			}
		}}, nil)
		if frames < 245 || frames > 255 || light-tone > 1 || tone-light > 1 {
			t.Errorf("%v: of %d frames, the light is after %d, and the tone after %d", at, frames, light, tone)
		}
	}
}

func TestHeadersOfSeveralLinesAreHiddenOrRefused(t *testing.T) {
	for _, options := range [][]string{
		{"-headers", "User: ann\r\nKey: SECRET\r\n"},
		{"-cookies", "user=ann\nkey=SECRET"},
		{"-headers", "Key: SECRET", "-f", "matroska"},
		{"-headers", "Referer: http://example.org/SECRET", "-f", "matroska"},
		{"-user_agent", "SECRET", "-f", "matroska"},
		{"-headers:v", "Key: SECRET"},
		{"-cookies:a:0", "key=SECRET"},
		{"-passphrase:v", "A-LONG-SECRET"},
	} {
		c := config("https://camera.example.org/live")
		c.Options, c.AnySender = options, true
		if err := c.Check(); err == nil || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%q: got %v", options, err)
		}
	}

	two := config("https://camera.example.org/live")
	two.Options = []string{"-headers", "User-Agent: ann", "-headers", "Referer: http://example.org/\r\nKey: SECRET"}
	if err := two.Check(); err != nil {
		t.Error(err)
	}

	got := make(chan http.Header, 100)
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	site := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		got <- r.Header
		stop()
	}))
	defer site.Close()
	c := config(site.URL + "/live")
	c.Options = []string{"-headers", "User-Agent: ann\r\nKey: SECRET\r\nreferer: http://example.org/\r\n"}
	if err := Run(ctx, c, quiet, nil); err != nil || len(got) == 0 {
		t.Fatalf("it was not called: %v", err)
	}
	if h := <-got; h.Get("User-Agent") != "ann" || h.Get("Key") != "SECRET" || h.Get("Referer") != "http://example.org/" {
		t.Errorf("it was sent %v", h)
	}
	c, _ = c.resolve()
	if c, _ = c.hide(t.Context()); strings.Contains(strings.Join(c.arguments(), " "), "SECRET") {
		t.Error("ps shows the headers")
	}
}

func TestAnOptionThatCannotBeHiddenIsRefusedIfItMayHoldASecret(t *testing.T) {
	t.Parallel()
	for line, refused := range map[string]bool{
		"srt://127.0.0.1:1 -headers SECRET":                             true,
		"srt://127.0.0.1:1?passphrase=A-LONG-SECRET -rtmp_conn SECRET":  true,
		"rtmp://127.0.0.1:0/live -listen 1 -rtmp_playpath SECRET":       true,
		"rtmp://127.0.0.1:1/live -f live_flv -rtmp_conn SECRET":         true,
		"rtmp://127.0.0.1:1/live -rtmp_conn:v SECRET":                   true,
		"srtp://127.0.0.1:0 -srtp_in_params SECRET":                     true,
		"rtmp://127.0.0.1:1/live -rtmp_conn SECRET":                     false,
		"udp://127.0.0.1:0 -localaddr 127.0.0.1 -reuse 1 -f h264 -r 25": false,
	} {
		c := config(strings.Fields(line)[0])
		c.Options, c.AnySender = strings.Fields(line)[1:], true
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		// It logs first as it opens the input.
		err := Run(ctx, c, slog.New(slog.NewTextHandler(writerFunc(stop), nil)), nil)
		if stop(); (err != nil) != refused || err != nil && strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%s: got %v", line, err)
		}
	}
}

type writerFunc func()

func (f writerFunc) Write(p []byte) (int, error) { f(); return len(p), nil }
