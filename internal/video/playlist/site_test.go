package playlist_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	tscodecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"

	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/feed/source"
	"layermesh/internal/video/passthrough"
)

// The packager makes a segment each second. It has made head when it is first asked, and ends its lists at total.
const head, total, window = 6, 36, 6

// A segment has 5 pictures, and about 47 packets of sound. Its first of each holds words that say what it is, so nothing need be decoded.
const fps, rate = 5, 48000

var (
	sps   = []byte("\x67\x42\xc0\x0a\xd9\x04\x7f\x9f\x01\x10\x00\x00\x03\x00\x10\x00\x00\x03\x00\xa0\xf1\x22\x64\x80")
	pps   = []byte("\x68\xcb\x83\xcb\x20")
	aac   = mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: rate, ChannelConfig: 2}
	words = regexp.MustCompile(`<(seen|heard) (\w+) (\d+)>`)
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A track whose name has two letters is only sound, and one whose name begins with "mute" has none.
func hasPictures(track string) bool { return len(track) != 2 }
func hasSound(track string) bool    { return !strings.HasPrefix(track, "mute") }

func picture(track string, n, i int) []byte {
	if i > 0 {
		return []byte("\x41\x9a\x38\x08\x78\xd8")
	}
	return fmt.Appendf(nil, "\x65\x88\x84\x04<seen %s %d>", track, n)
}

// packets returns a segment's sound, and the sample at which that begins.
func packets(track string, n int) (all [][]byte, at int64) {
	first, next := ((n+1)*rate+1023)/1024, ((n+2)*rate+1023)/1024
	for range next - first {
		all = append(all, []byte("hush"))
	}
	all[len(all)/2] = fmt.Appendf(nil, "<heard %s %d>", track, n)
	return all, int64(first) * 1024
}

// made has each segment of MPEG-TS that any test has asked for.
var made sync.Map

func transportStream(track string, n int) string {
	name := fmt.Sprint(track, "/", n)
	once, _ := made.LoadOrStore(name, sync.OnceValue(func() string { return mux(track, n) }))
	return once.(func() string)()
}

func mux(track string, n int) string {
	var out strings.Builder
	video, sound := &mpegts.Track{Codec: &tscodecs.H264{}}, &mpegts.Track{Codec: &tscodecs.MPEG4Audio{Config: aac}}
	w := mpegts.Writer{W: &out}
	if hasPictures(track) {
		w.Tracks = append(w.Tracks, video)
	}
	if hasSound(track) {
		w.Tracks = append(w.Tracks, sound)
	}
	must(0, w.Initialize())
	all, at := packets(track, n)
	for i := range fps {
		if ticks := int64((n+1)*fps+i) * 90000 / fps; hasPictures(track) {
			must(0, w.WriteH264(video, ticks, ticks, [][]byte{sps, pps, picture(track, n, i)}))
		}
		for j := len(all) * i / fps; j < len(all)*(i+1)/fps && hasSound(track); j++ {
			must(0, w.WriteMPEG4Audio(sound, (at+int64(j)*1024)*90000/rate, all[j:j+1]))
		}
	}
	return out.String()
}

// packed returns sound with no container (RFC 8216, 3.4).
func packed(track string, n int) string {
	all, at := packets(track, n)
	out := []byte("ID3\x04\x00\x00\x00\x00\x00\x3fPRIV\x00\x00\x00\x35\x00\x00com.apple.streaming.transportStreamTimestamp\x00")
	out = binary.BigEndian.AppendUint64(out, uint64(at*90000/rate))
	for _, data := range all {
		size := 7 + len(data)
		out = append(append(out, 0xff, 0xf1, 0x4c, 0x80, byte(size>>3), byte(size<<5|0x1f), 0xfc), data...)
	}
	return string(out)
}

func marshal(boxes interface{ Marshal(io.WriteSeeker) error }) string {
	var out seekablebuffer.Buffer
	must(0, boxes.Marshal(&out))
	return out.String()
}

// header and fragment are of MP4 with both tracks, which are numbered from an ID. So one cannot be read with another's header.
func header(id int) string {
	return marshal(&fmp4.Init{Tracks: []*fmp4.InitTrack{
		{ID: id, TimeScale: fps, Codec: &codecs.H264{SPS: sps, PPS: pps}}, {ID: id + 1, TimeScale: rate, Codec: &codecs.MPEG4Audio{Config: aac}},
	}})
}

func fragment(track string, n, id int) string {
	all, at := packets(track, n)
	video, sound := &fmp4.PartTrack{ID: id, BaseTime: uint64((n + 1) * fps)}, &fmp4.PartTrack{ID: id + 1, BaseTime: uint64(at)}
	for i := range fps {
		unit := picture(track, n, i)
		video.Samples = append(video.Samples, &fmp4.Sample{Duration: 1, IsNonSyncSample: i > 0, Payload: append([]byte{0, 0, 0, byte(len(unit))}, unit...)})
	}
	for _, data := range all {
		sound.Samples = append(sound.Samples, &fmp4.Sample{Duration: 1024, Payload: data})
	}
	return marshal(&fmp4.Part{Tracks: []*fmp4.PartTrack{video, sound}})
}

func keyOf(n int) string { return fmt.Sprintf("the key of %05d", n) }

func encrypted(text, key string, iv uint64) string {
	padding := aes.BlockSize - len(text)%aes.BlockSize
	data := append([]byte(text), bytes.Repeat([]byte{byte(padding)}, padding)...)
	cipher.NewCBCEncrypter(must(aes.NewCipher([]byte(key))), binary.BigEndian.AppendUint64(make([]byte, 8), iv)).CryptBlocks(data, data)
	return string(data)
}

// request is one to the site.
type request struct {
	*http.Request
	site        *site
	file, track string // the last two names in its path
	number      int    // with which the file's name ends, or -1
	second      int    // since the first request
	nth         int    // for this path, from 1
}

func (r request) made() int { return min(head+r.second, total) }

func (r request) isMaster() bool { return r.file == "master.m3u8" }

func (r request) isList() bool { return strings.HasSuffix(r.file, ".m3u8") && !r.isMaster() }

func (r request) isUnder(folder string) bool { return strings.HasPrefix(r.URL.Path, "/"+folder+"/") }

func (r request) during(from, to int) bool { return r.second >= from && r.second < to }

// listing is how a list is written. Its zero value is the plainest.
type listing struct {
	tags   string             // before the first segment
	lines  func(n int) string // for a segment, in place of its name
	offset uint64             // from a segment's number to its sequence number
	made   int                // in place of the request's
	dated  bool
	whole  bool // it drops no segment
}

func (r request) list(l listing) string {
	made := cmp.Or(l.made, r.made())
	first := max(made-window, 0)
	if l.whole {
		first = 0
	}
	text := fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:%d\n%s\n", uint64(first)+l.offset, l.tags)
	if l.dated {
		text += fmt.Sprintf("#EXT-X-PROGRAM-DATE-TIME:2030-05-18T14:00:%02dZ\n", first)
	}
	for n := first; n < made; n++ {
		lines := fmt.Sprint(n, ".ts")
		if l.lines != nil {
			lines = l.lines(n)
		}
		text += "#EXTINF:1.000,\n" + lines + "\n"
	}
	if made == total {
		text += "#EXT-X-ENDLIST\n"
	}
	return text
}

// master has a variant for each line of attributes that is followed by a space and an address. Other lines stand as they are.
func master(lines ...string) string {
	text := "#EXTM3U\n"
	for _, line := range lines {
		if i := strings.LastIndex(line, " "); line[0] != '#' {
			line = "#EXT-X-STREAM-INF:" + line[:i] + "\n" + line[i+1:]
		}
		text += line + "\n"
	}
	return text
}

// usual is the answer unless a stream has another.
func (r request) usual() any {
	switch {
	case r.isList():
		return r.list(listing{})
	case r.number < 0 || r.number >= total:
		return http.StatusNotFound
	case path.Ext(r.file) == ".m4s":
		return fragment(r.track, r.number, 1)
	case path.Ext(r.file) == ".mp4":
		return header(r.number)
	case path.Ext(r.file) == ".aac":
		return packed(r.track, r.number)
	case path.Ext(r.file) == ".key":
		return keyOf(r.number)
	}
	return transportStream(r.track, r.number)
}

// reply is an answer with more to it than a status or a body.
type reply struct {
	status  int
	headers []string // names and values in turn
	body    string
	broken  bool // the connection is lost after the body
}

// hang is the answer of a server that gives none.
type hang struct{}

// site is a packager behind a CDN, in a bubble.
type site struct {
	stream
	began time.Time

	mu    sync.Mutex
	asked map[string]int
	log   bytes.Buffer
	out   map[string][]string // the words that came out, by their kind
}

var lastNumber = regexp.MustCompile(`(\d+)\.\w+$`)

func (s *site) RoundTrip(raw *http.Request) (*http.Response, error) {
	r := request{raw, s, path.Base(raw.URL.Path), path.Base(path.Dir(raw.URL.Path)), -1, int(time.Since(s.began).Seconds()), s.count(raw.URL.Path, 1)}
	if found := lastNumber.FindStringSubmatch(r.file); found != nil {
		r.number = must(strconv.Atoi(found[1]))
	}
	got := reply{status: http.StatusOK}
	switch a := s.answer(r).(type) {
	case int:
		got.status = a
	case string:
		got.body = a
	case reply:
		got = a
	case hang:
		<-raw.Context().Done()
		return nil, raw.Context().Err()
	}
	answer := &http.Response{StatusCode: cmp.Or(got.status, http.StatusOK), Request: raw, Header: http.Header{}, ContentLength: -1}
	answer.Header.Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	for i := 0; i < len(got.headers); i += 2 {
		answer.Header.Set(got.headers[i], got.headers[i+1])
	}
	answer.Body = io.NopCloser(strings.NewReader(got.body))
	if got.broken {
		answer.Body = io.NopCloser(io.MultiReader(answer.Body, iotest.ErrReader(io.ErrUnexpectedEOF)))
	}
	return answer, nil
}

// count adds to the tally of a path, or of anything else, and returns that.
func (s *site) count(name string, more int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.asked[name] += more
	return s.asked[name]
}

func (s *site) answer(r request) (a any) {
	if s.serve != nil {
		a = s.serve(r)
	}
	switch {
	case a != nil:
		return a
	case r.isMaster():
		return cmp.Or(s.master, master("BANDWIDTH=300000 v/list.m3u8"))
	case r.isList():
		return r.list(s.listing)
	}
	return r.usual()
}

// Write takes the log.
func (s *site) Write(line []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.log.Write(line)
}

func (s *site) note(kind string, data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, found := range words.FindAllSubmatch(data, -1) {
		if string(found[1]) == kind {
			s.out[kind] = append(s.out[kind], string(found[2])+" "+string(found[3]))
		}
	}
}

// runs returns the words of a kind in short, as "v 3-9, v 11-35".
func (s *site) runs(kind string) string {
	var runs []string
	var track string
	var first, last int
	for _, one := range s.out[kind] {
		name, digits, _ := strings.Cut(one, " ")
		n := must(strconv.Atoi(digits))
		if name != track || n != last+1 {
			runs, track, first = append(runs, ""), name, n
		}
		last = n
		runs[len(runs)-1] = fmt.Sprintf("%s %d-%d", track, first, last)
	}
	return strings.Join(runs, ", ")
}

// play has a mode read the site for longer than its packager runs.
func (s *site) play(t *testing.T, mode func(*site, context.Context, *source.Source) error) error {
	s.began, s.asked, s.out = time.Now(), map[string]int{}, map[string][]string{}
	input := must(source.New(source.Config{Input: cmp.Or(s.input, "http://cdn.example/master.m3u8"), Decrypt: s.decrypt}))
	input.Web.HTTP.Transport = s
	input.Log = slog.New(slog.NewTextHandler(s, &slog.HandlerOptions{Level: slog.LevelWarn}))
	ctx, stop := context.WithTimeout(t.Context(), 3*time.Minute)
	defer stop()
	err := mode(s, ctx, input)
	if ctx.Err() != nil {
		err = nil
	}
	stop()
	time.Sleep(time.Minute) // for what it has started to end
	return err
}

// encode reads as package feed does, but for its decoders.
func (s *site) encode(ctx context.Context, input *source.Source) error {
	sink := demux.Sink{Choose: func(tracks []demux.Track) (chosen int) {
		for i, t := range tracks {
			if t.Default && s.sound == "" || t.Language == s.sound && s.sound != "" {
				chosen = i
			}
		}
		return min(chosen, len(tracks)-1)
	}, Put: func(kind demux.Kind, _ *demux.Coding, data []byte) {
		s.note([]string{demux.Picture: "seen", demux.Sound: "heard"}[kind], data)
	}}
	for ; ctx.Err() == nil; source.Pause(ctx, time.Second) {
		o, err := input.Open(ctx)
		if err == nil {
			err = o.Read(sink)
		}
		if _, refused := err.(source.Refusal); refused {
			return err
		}
		if err != nil && ctx.Err() == nil {
			input.Log.Error("the feed is down", "why", err)
		}
	}
	return nil
}

// pass notes the pictures of the top layer.
func (s *site) pass(ctx context.Context, input *source.Source) error {
	l, err := passthrough.Open(ctx, passthrough.Config{Client: &input.Web, Input: input.Address(), Decrypt: s.decrypt, Sound: s.sound, Segment: time.Second}, input.Log)
	if err != nil {
		return err
	}
	defer l.Close()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	err = l.Run(ctx, func(layers [][]byte) error {
		s.note("seen", layers[len(layers)-1])
		s.note("heard", layers[0])
		if bytes.Contains(layers[0], fmt.Appendf(nil, " %d>", total-1)) { // after which it would say that the source has stopped
			stop()
		}
		return nil
	})
	if ctx.Err() != nil {
		return nil
	}
	return err
}
