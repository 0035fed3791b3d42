package source

import (
	"bytes"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/message"

	"layermesh/internal/video/feed/demux"
)

func settings(line string) Config {
	rest, listen := strings.CutPrefix(line, "listen ")
	return Config{Input: strings.Fields(rest)[0], Options: strings.Fields(rest)[1:], Listen: listen}
}

func TestAListenerBeyondThisMachineNeedsASecretOrTheOperatorsWord(t *testing.T) {
	for line, safe := range map[string]bool{
		"listen srt://0.0.0.0:9000":                                                 false,
		"listen srt://:9000":                                                        false,
		"listen srt://[::]:9000?passphrase=":                                        false,
		"listen srt://0.0.0.0:9000?passphrase=&passphrase=A-LONG-SECRET":            false,
		"listen srt://0.0.0.0:9000&passphrase=A-LONG-SECRET":                        false,
		"listen srt://0.0.0.0:9000?passphrase=A-LONG-SECRET&enforced_encryption=0":  true,
		"listen srt://0.0.0.0:9000?passphrase=A-LONG-SECRET -enforced_encryption 0": true,
		"listen srt://127.0.0.1.example.org:9000":                                   false,
		"listen rtmp://0.0.0.0:1935/live/A-LONG-AND-SECRET-KEY":                     true,
		"listen rtmp://0.0.0.0:1935/live":                                           false,
		"listen rtmp://0.0.0.0:1935/live/A-SHORT-SECRET":                            false,
		"srt://0.0.0.0:9000?mode=listener":                                          false,
		"srt://0.0.0.0:9000 -mode listener":                                         false,
		"async:srt://0.0.0.0:9000?mode=listener":                                    false,
		"rtmp://0.0.0.0/live -listen 1":                                             false,
		"rtsp://0.0.0.0:8554/live -rtsp_flags listen":                               false,
		"tcp://0.0.0.0:9000?listen":                                                 false,
		"udp://239.0.0.1:9000":                                                      false,
		"udp:0.0.0.0:9000":                                                          false,
		"udp://127.0.0.1:9000?localaddr=0.0.0.0":                                    false,
		"rtp://127.0.0.1:9000":                                                      false,
		"camera.SDP":                                                                false,
		"camera.txt -protocol_whitelist file,udp,rtp":                               false,
		"tls:0.0.0.0:9000?listen=1":                                                 false,
		"sctp:0.0.0.0:9000?listen=1":                                                false,
		"sap:":                                                                      false,
		"async:udp:0.0.0.0:9000":                                                    false,
		"cache:async:srt:0.0.0.0:9000?mode=listener":                                false,
		"concat:slate.ts|udp://0.0.0.0:9000":                                        false,
		"concat:udp://127.0.0.1:9000|tcp://0.0.0.0:9001?listen":                     false,
		"camera.sdp": false,

		"test -i udp://0.0.0.0:9000":                          false,
		"srt://127.0.0.1:9000 -i tcp://0.0.0.0:9001?listen":   false,
		`movie='udp\://0.0.0.0\:9000' -f lavfi`:               false,
		`movie='tcp\://0.0.0.0\:9000?listen' -f lavfi`:        false,
		`match.mp4 -filter_complex movie='udp\://[\:\:]\:90'`: false,
		"movie=listen.mp4 -f lavfi":                           true,

		`movie@in='udp\://0.0.0.0\:9000' -f lavfi`:                          false,
		`movie=udp'\:'//0.0.0.0'\:'9000 -f lavfi`:                           false,
		`movie='tcp\://0.0.0.0\:9000':format_opts='listen=1' -f lavfi`:      false,
		`movie='srt\://0.0.0.0\:9000':format_opts='mode=listener' -f lavfi`: false,

		"listen srt://0.0.0.0:9000?passphrase=A-LONG-SECRET":  true,
		"listen srt://0.0.0.0:9000 -passphrase A-LONG-SECRET": true,
		"listen srt://127.0.0.1:9000":                         true,
		"listen srt://[::1]:9000":                             true,
		"listen rtmp://localhost/live":                        true,
		"udp://127.0.0.1:9000":                                true,
		"srt://studio.example.org:9000":                       true,
		"rtmp://studio.example.org/live":                      true,
		"https://studio.example.org/live?listen=1":            true,
		"rtsp://camera.example.org/live.sdp":                  true,
		"concat:first.ts|second.ts":                           true,
		"match.mp4":                                           true,
	} {
		c := settings(line)
		if _, err := New(c); (err == nil) != safe || err != nil && strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%s: got %v", line, err)
		}
		// Even so, what is opened here takes only the options that it knows.
		c.AnySender = true
		if _, err := New(c); err != nil && err != errAddress && !strings.Contains(err.Error(), "cannot be used with") {
			t.Errorf("%s: in spite of the operator's word, %v", line, err)
		}
	}
}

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
		if _, err := New(settings(line)); (err == nil) != safe {
			t.Errorf("%s: got %v", line, err)
		}
	}
}

// The name is logged each time that the feed is opened, which is every second while it is down.
func TestAPasswordWithPunctuationIsNotLogged(t *testing.T) {
	for _, input := range []string{
		"rtsp://admin:SECRET^1@camera.example.org/main",
		"rtsp://admin:SECRET%@camera.example.org/main",
		"rtsp://admin:a@SECRET@camera.example.org/main",
		"rtsp://SECRET:1/2@camera.example.org/main",
		"https://SECRET:a/2@camera.example.org/main",
		"srt://127.0.0.1:9000&passphrase=A-LONG-SECRET",
		"srt://127.0.0.1:9000?passphrase=A-LONG@SECRET",
	} {
		said := ""
		if s, err := New(Config{Input: input}); err != nil {
			said = err.Error()
		} else {
			said = s.Name
		}
		if strings.Contains(said, "SECRET") {
			t.Errorf("the log says %s", said)
		}
	}
}

func TestASecretThatWouldReachFFmpegIsRefused(t *testing.T) {
	for line, refused := range map[string]bool{
		"srt://127.0.0.1:1 -rtmp_conn SECRET":              true,
		"rtmp://127.0.0.1:1/live -rtmp_conn:v SECRET":      true,
		"https://example.org/live -headers:v SECRET":       true,
		"srtp://127.0.0.1:0 -srtp_in_params SECRET":        true,
		"rist://127.0.0.1:0?secret=SECRET":                 true,
		"ftp://ann:SECRET@example.org/a.ts":                true,
		"async:srt://127.0.0.1:1?passphrase=A-LONG-SECRET": true,
		"rtp://@:5004": false,
		"udp://239.0.0.1:1 -localaddr 127.0.0.1 -reuse 1 -f h264 -r 25": false,
	} {
		c := settings(line)
		c.AnySender = true
		if _, err := New(c); (err != nil) != refused || err != nil && strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%s: got %v", line, err)
		}
	}
}

func TestOnlyAnInputThatMayReturnIsWaitedFor(t *testing.T) {
	for line, want := range map[string]bool{"/dev/zero": true, ":0 -f x11grab": true, ":0 -f x11grab -t 5": false, "testsrc=d=1 -f lavfi": false, "source.go": false} {
		if s, err := New(settings(line)); err != nil || s.Returns != want {
			t.Errorf("%s: want %v (%v)", line, want, err)
		}
	}
}

func FuzzNew(f *testing.F) {
	f.Add("srt://a:b@[::1]:9000/x?mode=listener&latency=1&passphrase=A-LONG-SECRET", "-re -headers a:b")
	f.Add("rtmp:localhost/a/b/c", "-listen 1")
	f.Fuzz(func(t *testing.T, input, options string) {
		if strings.Contains(options, "_file") { // which would be read
			return
		}
		if s, err := New(Config{Input: input, Options: strings.Fields(options)}); err == nil && s.Open == nil {
			t.Error("it was accepted, and cannot be opened")
		}
	})
}

// said is a connection on which the other end has already said all that it will.
type said struct {
	net.Conn
	r io.Reader
}

func (s said) Read(b []byte) (int, error)  { return s.r.Read(b) }
func (s said) Write(b []byte) (int, error) { return len(b), nil }

func FuzzRTMP(f *testing.F) {
	var greeting bytes.Buffer
	greeting.Write(append([]byte{3}, make([]byte, handshakeLen-1)...))
	w := message.NewWriter(&greeting, bytecounter.NewWriter(io.Discard), false)
	w.Write(&message.CommandAMF0{ChunkStreamID: 3, Name: "connect", Arguments: []any{amf0.Object{{Key: "app", Value: "live"}, {Key: "tcUrl", Value: "rtmp://a/live"}}}})
	w.Write(&message.CommandAMF0{ChunkStreamID: 3, Name: "publish", Arguments: []any{nil, "key"}})
	w.Write(&message.SetChunkSize{Value: 4096})
	w.Write(&message.Video{ChunkStreamID: 6, Codec: message.CodecH264, Type: message.VideoTypeAU, AU: make([]byte, 5000)})
	f.Add(greeting.Bytes()[handshakeLen:])
	f.Fuzz(func(t *testing.T, data []byte) {
		pictures := 0
		o, err := new(Source).admitRTMP(&recorder{Conn: said{r: io.MultiReader(bytes.NewReader(greeting.Bytes()[:handshakeLen]), bytes.NewReader(data))}}, "key")
		if err == nil {
			o.Read(demux.Sink{Choose: noTrack, Put: func(demux.Kind, *demux.Coding, []byte) { pictures++ }})
		}
		if bytes.Equal(data, greeting.Bytes()[handshakeLen:]) && pictures != 1 {
			t.Errorf("a good sender gave %d pictures: %v", pictures, err)
		}
	})
}
