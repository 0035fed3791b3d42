package feed

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"
	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/gortsplib/v5/pkg/liberrors"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

// reference is three seconds of BT.709's green, which turns white as a tone starts, one second in. Each second has a caption.
func reference(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "reference.mp4")
	mediatest.FFmpeg(t, nil, "-i", mediatest.Captioned(t, "25", "ON", "UP", "GO"), "-f", "lavfi", "-i", "sine=r=48000:d=2,adelay=1000", "-map", "0:v", "-map", "1",
		"-vf", "setpts=PTS-STARTPTS,geq='if(lt(N,25),133,235)':'if(lt(N,25),63,128)':'if(lt(N,25),52,128)'", "-c:v", "libx264", "-g", "25", "-c:a", "aac", path)
	return path
}

// wantReference checks the first two and a half seconds.
func wantReference(t *testing.T, c Config) {
	t.Helper()
	frames, log := until(t, c, count(63))
	picture := frames[10].Picture
	for plane, at := range []int{0, 128 * 72, 128 * 72 * 5 / 4} {
		if off := int(picture[at]) - []int{133, 63, 52}[plane]; max(off, -off) > 2 {
			t.Errorf("plane %d is out by %d", plane, off)
		}
	}
	light := slices.IndexFunc(frames, func(f media.Frame) bool { return f.Picture[0] > 200 })
	tone := slices.IndexFunc(frames, func(f media.Frame) bool { return len(bytes.Trim(f.Sound, "\x00\x01\xfe\xff")) > len(f.Sound)/2 })
	if light != 25 || tone < 24 || tone > 26 || !loud(frames[62]) || !strings.Contains(log, "fps=25\n") || strings.Count(log, "is up") != 1 {
		t.Errorf("the light is in frame %d, and the tone in %d; the log:\n%s", light, tone, log)
	}
	if got, want := fmt.Sprint(captioned(frames)), "[2 3 4 5 6 27 28 29 30 31 52 53 54 55 56]"; got != want {
		t.Errorf("captions are in frames %s", got)
	}
}

// keepRunning has ffmpeg run again and again, until the test ends.
func keepRunning(t *testing.T, args ...string) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			exec.CommandContext(t.Context(), "ffmpeg", append([]string{"-nostdin"}, args...)...).Run()
		}
	})
}

func TestColoursSoundAndCaptionsComeOutRightFromASender(t *testing.T) {
	t.Parallel()
	path := reference(t)
	for name, c := range map[string]struct{ ours, theirs string }{
		"srt calls":    {"?mode=listener&latency=1000000&passphrase=" + passphrase, "?passphrase=" + passphrase + " -f mpegts"},
		"srt waits":    {"?streamid=#!::r=match,m=request&latency=1000000&passphrase=" + passphrase, "?mode=listener&pbkeylen=32&passphrase=" + passphrase + " -f mpegts"},
		"rtmp calls":   {"?listen=1", " -f flv"},
		"rtmp waits":   {"", " -listen 1 -f flv"},
		"tcp calls":    {"?listen", " -f mpegts"},
		"tcp waits":    {"", "?listen -f flv"},
		"tcp Matroska": {"?listen", " -f matroska -cluster_time_limit 100"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scheme, _, _ := strings.Cut(name, " ")
			address := mediatest.FreeAddress(t, scheme)
			theirs := strings.Fields(address + c.theirs)
			keepRunning(t, slices.Concat([]string{"-re", "-stream_loop", "3", "-i", path, "-c", "copy"}, theirs[1:], theirs[:1])...)
			wantReference(t, config(address+c.ours))
		})
	}
}

func TestColoursSoundAndCaptionsComeOutRightFromFilesAndPlaylists(t *testing.T) {
	t.Parallel()
	path := reference(t)
	const apart = "-map 0:v -map 0:a -master_pl_name a.m3u8 -var_stream_map"
	for name, options := range map[string]string{
		"a.ts": "", "a.mp4": "", "a.mkv": "", "a.flv": "", "a.mpg": "-fps_mode passthrough -c:v mpeg2video -q:v 1 -c:a mp2", "a.mpd": "",
		"TS a.m3u8": "", "MP4 a.m3u8": "-hls_segment_type fmp4", "ranges a.m3u8": "-hls_segment_type fmp4 -hls_flags single_file", "AES a.m3u8": "-hls_enc 1 -hls_enc_key_url key",
		"TS %v.m3u8": apart, "MP4 %v.m3u8": "-hls_segment_type fmp4 " + apart, "bare %v.m3u8": apart,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, file, args := t.TempDir(), name[strings.Index(name, " ")+1:], strings.Fields("-i "+path+" -c copy "+options)
			if name == "AES a.m3u8" {
				os.WriteFile(filepath.Join(dir, "key"), []byte("sixteen bytes..."), 0o600)
				args = append(args[:4], "-hls_key_info_file", written(t, "info", []byte("key\n"+filepath.Join(dir, "key"))))
			} else if file[0] == '%' {
				args = append(args, "v:0,agroup:x a:0,agroup:x")
			}
			if strings.HasSuffix(name, "m3u8") {
				args = append(args, "-hls_time", "1")
			}
			mediatest.FFmpeg(t, nil, append(args, filepath.Join(dir, file))...)
			if name == "bare %v.m3u8" {
				bareSound(t, dir)
			}
			file = strings.Replace(file, "%v", "a", 1)
			for _, input := range []string{filepath.Join(dir, file), serve(t, http.FileServer(http.Dir(dir)).ServeHTTP) + "/" + file} {
				c := config(input)
				c.Hurry, c.Decrypt = true, name == "AES a.m3u8"
				wantReference(t, c)
			}
		})
	}
}

// bareSound turns a playlist's segments of sound into what Apple's tools make: frames of AAC, behind a tag that says when they begin.
func bareSound(t *testing.T, dir string) {
	names, _ := filepath.Glob(filepath.Join(dir, "1*.ts"))
	for _, name := range names {
		segment, _ := os.ReadFile(name)
		frame := binary.BigEndian.AppendUint64([]byte("com.apple.streaming.transportStreamTimestamp\x00"), uint64(90_000*mediatest.Times(t, bytes.Repeat(segment, 9), "a")[0]))
		tag := append([]byte{'I', 'D', '3', 4, 0, 0, 0, 0, 0, byte(10 + len(frame)), 'P', 'R', 'I', 'V', 0, 0, 0, byte(len(frame)), 0, 0}, frame...)
		os.WriteFile(name, append(tag, mediatest.FFmpeg(t, segment, "-f", "mpegts", "-i", "-", "-c", "copy", "-f", "adts", "-")...), 0o600)
	}
}

// publish sends an FLV file's tags over RTMP in real time, whatever they hold, and then stays on the line.
func publish(t *testing.T, c Config, film []byte) Config {
	c.Input, c.Listen = mediatest.FreeAddress(t, "rtmp"), true
	address, _ := url.Parse(c.Input)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		client := gortmplib.Client{URL: address, Publish: true}
		for client.Initialize(t.Context()) != nil {
			if time.Sleep(100 * time.Millisecond); t.Context().Err() != nil {
				return
			}
		}
		defer client.Close()
		counted := bytecounter.NewWriter(client.NetConn())
		w := rawmessage.NewWriter(counted, counted, false)
		w.SetChunkSize(1 << 16)
		for began, tag := time.Now(), film[13:]; len(tag) > 0 && t.Context().Err() == nil; {
			size, at := binary.BigEndian.Uint32(tag)&0xffffff, time.Duration(binary.BigEndian.Uint32(tag[3:])&0xffffff)*time.Millisecond
			time.Sleep(time.Until(began.Add(at)))
			w.Write(&rawmessage.Message{ChunkStreamID: 20 + tag[0], Timestamp: at, Type: tag[0], MessageStreamID: 1 << 24, Body: tag[11 : 11+size]})
			tag = tag[11+size+4:]
		}
		<-t.Context().Done()
	})
	return c
}

func flvTag(kind byte, ms int, body ...[]byte) []byte {
	all := slices.Concat(body...)
	return slices.Concat([]byte{kind, byte(len(all) >> 16), byte(len(all) >> 8), byte(len(all)), byte(ms >> 16), byte(ms >> 8), byte(ms), 0, 0, 0, 0}, all, make([]byte, 4))
}

// Enhanced RTMP is what OBS sends from 29.1. ffmpeg neither writes nor reads it before 6.1, so the test wraps it.
func TestHEVCIsTakenOverRTMP(t *testing.T) {
	t.Parallel()
	movie := mediatest.FFmpeg(t, nil, strings.Fields("-f lavfi -i color=s=128x72:r=25:d=4,format=yuv420p,geq=30+2*N:128:128 -c:v libx265 -x265-params log-level=none:lossless=1:pools=1 "+
		"-f mp4 -movflags empty_moov+default_base_moof+frag_custom+skip_trailer -")...)
	track, err := media.NewReader(bytes.NewReader(movie)).Next()
	if err != nil {
		t.Fatal(err)
	}
	at := bytes.Index(movie, []byte("hvcC"))
	film := append(make([]byte, 13), flvTag(9, 0, []byte("\x90hvc1"), movie[at+4:at-4+int(binary.BigEndian.Uint32(movie[at-4:]))])...)
	for n, s := range track.Samples {
		delay := binary.BigEndian.AppendUint32(nil, uint32(1000*s.PTSOffset/int32(track.Scale)))
		film = append(film, flvTag(9, 40*n, []byte("\xa1hvc1"), delay[1:], s.Payload)...)
	}
	frames, _ := until(t, publish(t, config(""), film), count(50))
	for n, f := range frames {
		if f.Picture[0] != frames[0].Picture[0]+byte(2*n) {
			t.Fatalf("its pictures were %v", brightness(frames))
		}
	}
}

func TestACodecThatRTMPCannotCarryIsNamed(t *testing.T) {
	t.Parallel()
	untilSaid(t, publish(t, config(""), append(make([]byte, 13), flvTag(9, 0, []byte("\x90vvc1..."))...)), "vvc1")
}

// FLV, which RTMP carries, has no list of its tracks, and this old codec no header. The sender calls only once.
func TestATrackThatIsNotListedMayBeginLate(t *testing.T) {
	t.Parallel()
	for late, seconds := range map[string]string{"pictures": "2", "sound": "6"} {
		t.Run(late, func(t *testing.T) {
			t.Parallel()
			inputs := map[string][]string{"pictures": {"-f", "lavfi", "-i", "color=s=128x72:r=25:d=20"}, "sound": {"-f", "lavfi", "-i", "sine=d=20"}}
			inputs[late] = append([]string{"-itsoffset", seconds}, inputs[late]...)
			film := mediatest.FFmpeg(t, nil, slices.Concat(inputs["pictures"], inputs["sound"], []string{"-fps_mode", "passthrough", "-c:v", "flv1", "-f", "flv", "-"})...)
			c := publish(t, config(""), film)
			c.Meter = new(Meter)
			_, log := until(t, c, func(frames []media.Frame) bool { return loud(frames[len(frames)-1]) })
			if silent := c.Meter.Health().Silent.Time; late == "sound" && (silent < 5*time.Second || !strings.Contains(log, "no sound")) {
				t.Errorf("it was silent for %v; the log:\n%s", silent, log)
			}
		})
	}
}

func TestASenderMayChangeItsHeader(t *testing.T) {
	t.Parallel()
	part := func(source, from string) []byte {
		return mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "color="+source+":r=25:d=2", "-c:v", "libx264", "-bf", "0", "-output_ts_offset", from, "-f", "flv", "-")
	}
	c := publish(t, config(""), slices.Concat(part("black:s=128x72", "0"), part("white:s=320x180", "2")[13:]))
	if frames, log := until(t, c, bright(200)); len(frames) != 51 || slices.Min(frames[50].Picture[:128*72]) < 200 || strings.Contains(log, "is down") {
		t.Errorf("its pictures were %v; the log:\n%s", brightness(frames), log)
	}
}

func TestAFeedOnUDPIsJoinedBetweenKeyPictures(t *testing.T) {
	t.Parallel()
	address := mediatest.FreeAddress(t, "udp")
	film := clapperFilm(t, 48000, 0, 30, 0, "", "-g", "75", "-vf", "noise=alls=20:allf=t")
	keepRunning(t, "-re", "-i", written(t, "a.ts", film), "-c", "copy", "-f", "mpegts", address+"?pkt_size=1316")
	time.Sleep(time.Second)
	if frames, log := until(t, config(address), count(25)); !loud(frames[24]) || strings.Contains(log, "is down") {
		t.Errorf("it was silent, or went down:\n%s", log)
	}
}

// camera is an RTSP server with a password, which takes anyone's stream and passes it on.
type camera struct {
	server *gortsplib.Server
	stream atomic.Pointer[gortsplib.ServerStream]
	// habit, if set, is given each packet, and returns the one to be sent in its place, if any.
	habit     func(isSound bool, p *rtp.Packet) *rtp.Packet
	reporting bool
	reports   sync.Map // the sender's latest for each track
}

// filming has a camera send what ffmpeg makes, and returns its address.
func filming(t *testing.T, cam *camera, graph, codecs string) string {
	host := mediatest.FreeAddress(t, "tcp")[len("tcp://"):]
	cam.server = &gortsplib.Server{Handler: cam, RTSPAddress: host, DisableRTCPSenderReports: true}
	if err := cam.server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cam.server.Close)
	keepRunning(t, strings.Fields("-re -f lavfi -i "+graph+" -c:v "+codecs+" -pkt_size 1200 -rtsp_transport tcp -f rtsp rtsp://"+host+"/main")...)
	return "rtsp://admin:it's%20SECRET^1@" + host + "/main"
}

func (c *camera) OnAnnounce(ctx *gortsplib.ServerHandlerOnAnnounceCtx) (*base.Response, error) {
	s := &gortsplib.ServerStream{Server: c.server, Desc: ctx.Description}
	defer c.stream.Store(s)
	return &base.Response{StatusCode: base.StatusOK}, s.Initialize()
}

func (c *camera) OnDescribe(ctx *gortsplib.ServerHandlerOnDescribeCtx) (*base.Response, *gortsplib.ServerStream, error) {
	if !ctx.Conn.VerifyCredentials(ctx.Request, "admin", "it's SECRET^1") {
		return &base.Response{StatusCode: base.StatusUnauthorized}, nil, liberrors.ErrServerAuth{}
	} else if c.stream.Load() == nil {
		return &base.Response{StatusCode: base.StatusNotFound}, nil, nil
	}
	return &base.Response{StatusCode: base.StatusOK}, c.stream.Load(), nil
}

func (c *camera) OnSetup(ctx *gortsplib.ServerHandlerOnSetupCtx) (*base.Response, *gortsplib.ServerStream, error) {
	if ctx.Session.State() == gortsplib.ServerSessionStatePreRecord {
		return &base.Response{StatusCode: base.StatusOK}, nil, nil
	}
	return &base.Response{StatusCode: base.StatusOK}, c.stream.Load(), nil
}

func (c *camera) OnPlay(*gortsplib.ServerHandlerOnPlayCtx) (*base.Response, error) {
	return &base.Response{StatusCode: base.StatusOK}, nil
}

func (c *camera) OnRecord(ctx *gortsplib.ServerHandlerOnRecordCtx) (*base.Response, error) {
	ctx.Session.OnPacketRTCPAny(func(m *description.Media, p rtcp.Packet) {
		if report, ok := p.(*rtcp.SenderReport); ok && c.reporting {
			c.reports.Store(m, *report)
		}
	})
	ctx.Session.OnPacketRTPAny(func(m *description.Media, _ format.Format, p *rtp.Packet) {
		if c.habit != nil {
			p = c.habit(m.Type == description.MediaTypeAudio, p.Clone())
		}
		if p == nil {
			return
		}
		c.stream.Load().WritePacketRTP(m, p)
		if latest, ok := c.reports.Load(m); ok {
			report := latest.(rtcp.SenderReport)
			report.SSRC = p.SSRC
			c.stream.Load().WritePacketRTCP(m, &report)
		}
	})
	return &base.Response{StatusCode: base.StatusOK}, nil
}

// It has no UDP, on whose ports a stranger could send.
func TestACameraGetsItsPasswordAndFFmpegDoesNot(t *testing.T) {
	t.Parallel()
	for _, codecs := range []string{"libx264 -g 25 -c:a aac", "libx265 -x265-params keyint=25:pools=1 -c:a pcm_mulaw -ar 8000", "mjpeg -huffman default -force_duplicated_matrix 1 -c:a libopus"} {
		t.Run(strings.Fields(codecs)[0], func(t *testing.T) {
			t.Parallel()
			c, watcher := watched(t, config(filming(t, new(camera), "color=white:s=128x72:r=25[out0];sine[out1]", codecs)))
			frames, log := until(t, c, count(60))
			if last := frames[59]; last.Picture[0] < 200 || !loud(last) || !strings.Contains(log, "fps=25\n") || strings.Contains(log+watcher(), "SECRET") {
				t.Errorf("its picture was %d, and its tone %v; the log:\n%s", last.Picture[0], loud(last), log)
			}
		})
	}
}

func TestSoundByAnotherClockDoesNotHoldUpThePictures(t *testing.T) {
	t.Parallel()
	film := mediatest.FFmpeg(t, nil, strings.Fields("-f lavfi -i color=s=128x72:r=25:d=20 -f lavfi -i sine=d=20 -c:v libx264 -bf 0 -c:a aac -f mpegts -")...)
	late := mediatest.FFmpeg(t, film, "-i", "-", "-c", "copy", "-f", "flv", "-")
	late = restamp(late, func(sound bool, ms uint32) uint32 { return ms + map[bool]uint32{false: 60_000}[sound] })
	address := mediatest.FreeAddress(t, "tcp")
	l, err := net.Listen("tcp", address[len("tcp://"):])
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	go func() {
		conn, err := l.Accept()
		for piece := range slices.Chunk(late, len(late)/200) {
			if err == nil {
				_, err = conn.Write(piece)
				time.Sleep(100 * time.Millisecond)
			}
		}
	}()
	if _, log := until(t, config(address), count(5*25)); strings.Contains(log, "is down") || !strings.Contains(log, "no sound") {
		t.Error(log)
	}
}

func TestSRTRecoversWhatTheNetworkLoses(t *testing.T) {
	t.Parallel()
	address := mediatest.FreeAddress(t, "srt")
	line, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer line.Close()
	go func() { // which loses one in ten of the sender's packets of data
		encoder, _ := net.ResolveUDPAddr("udp", address[len("srt://"):])
		var sender net.Addr
		for b, count := make([]byte, 2000), 0; ; {
			n, from, err := line.ReadFrom(b)
			if err != nil {
				return
			} else if from.String() == encoder.String() {
				line.WriteTo(b[:n], sender)
				continue
			}
			if sender, count = from, count+1; b[0]&0x80 != 0 || count%10 != 0 {
				line.WriteTo(b[:n], encoder)
			}
		}
	}()
	keepRunning(t, "-re", "-stream_loop", "3", "-i", reference(t), "-c", "copy", "-f", "mpegts", "srt://"+line.LocalAddr().String())
	wantReference(t, config(address+"?mode=listener&latency=2000000"))
}
