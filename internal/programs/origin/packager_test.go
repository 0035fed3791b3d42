package origin

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/tracks"
	"layermesh/internal/network/viewer"
	"layermesh/internal/programs/asis"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/video/playlist"
	"layermesh/internal/video/ts"
)

// packager is a broadcaster's live stream and its CDN. File n is listed once its time has come, and a window of six are.
type packager struct {
	url   string
	began time.Time

	mu sync.Mutex
	packaging
	sessions int
	home     string // the encoder's folder
}

// packaging says what the stream is like. Its zero value has files of 2 s, which are MPEG-TS whatever their names.
type packaging struct {
	heights    []int
	length     func(n int) time.Duration
	name       func(height, n, session int) string
	tags       func(n int) string // before a file's
	head       string             // of each list
	personal   func(n int) bool   // the file is made for each session
	padded     func(n int) int    // so many of its last packets are null
	marked     func(n int) bool   // one byte amid the file goes by the token
	etag       func(body []byte, session int) string
	opaque     bool   // its files are in no container that can be read
	ranged     bool   // each rendition is one file
	dash       string // "timeline" or "template"
	token      string // with which every request's must begin
	refused    string // a token that has lapsed
	cors       http.Header
	noRanges   bool
	slow       time.Duration                          // for which each file is held up
	backup     bool                                   // another packager makes each rendition too
	down       bool                                   // and the first has stopped
	lumpy      func(made int) int                     // how many files are listed
	edge       func(origin http.Handler) http.Handler // stands before it
	folder     string                                 // that has the master playlist, and in which its files are looked for
	sameForAll bool                                   // the encoder is told so
}

const fileLen = 160 * ts.PacketLen

func newPackager(t *testing.T, how packaging) *packager {
	p := &packager{began: time.Now().Add(-20 * time.Second).Truncate(time.Second), packaging: how}
	if p.heights == nil {
		p.heights = []int{360, 720}
	}
	if p.length == nil {
		p.length = func(int) time.Duration { return 2 * time.Second }
	}
	if p.etag == nil {
		p.etag = func(body []byte, _ int) string { return fmt.Sprintf(`"%x"`, sha256.Sum256(body)) }
	}
	if p.name == nil {
		p.name = func(height, n, _ int) string { return fmt.Sprintf("v%d/seg%d.m4s", height, n) }
	}
	var cdn http.Handler = p
	if p.edge != nil {
		cdn = p.edge(p)
	}
	p.url, p.home = memnet.NewServer(t, cdn).URL+"/live/"+p.folder+"master?t="+p.token, t.TempDir()
	return p
}

func (p *packager) change(edit func(*packaging)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	edit(&p.packaging)
}

// made returns how many files there are.
func (p *packager) made() (n int) {
	for at := p.length(0); at <= time.Since(p.began); at += p.length(n) {
		n++
	}
	return n
}

func (p *packager) next() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.made()
}

func (p *packager) bytes(height, n, session int) []byte {
	if p.personal == nil || !p.personal(n) {
		session = 0
	}
	file := make([]byte, fileLen)
	rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, height, n, session))).Read(file)
	for i, packet := range slices.Collect(slices.Chunk(file, ts.PacketLen)) {
		if p.padded != nil && i >= fileLen/ts.PacketLen-p.padded(n) {
			clear(packet[copy(packet, "\x47\x1f\xff\x10"):])
		} else if !p.opaque {
			copy(packet, "\x47\x41\x00\x10\x00\x00\x01\xe0")
		}
	}
	return file
}

func (p *packager) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	p.mu.Lock()
	body, plain, slow := p.answer(w, r), p.noRanges, p.slow
	lapsed := p.refused != "" && r.FormValue("t") == p.refused
	maps.Copy(w.Header(), p.cors)
	p.mu.Unlock()
	if len(body) == fileLen {
		time.Sleep(slow)
	}
	if plain {
		r.Header.Del("Range")
	}
	if lapsed || !strings.HasPrefix(r.FormValue("t"), p.token) {
		http.Error(w, "no", http.StatusForbidden)
	} else if body == nil {
		http.NotFound(w, r)
	} else {
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(body))
	}
}

func (p *packager) answer(w http.ResponseWriter, r *http.Request) []byte {
	session, name := 0, strings.TrimPrefix(r.URL.Path, "/live/"+p.folder)
	if c, err := r.Cookie("session"); err == nil {
		fmt.Sscan(c.Value, &session)
	} else {
		p.sessions++
		http.SetCookie(w, &http.Cookie{Name: "session", Value: fmt.Sprint(p.sessions), Path: "/"})
	}
	token := []byte("?t=" + r.FormValue("t"))
	if name == "master" {
		return bytes.ReplaceAll(p.master(), []byte("?t="+p.token), token)
	}
	name, second := strings.CutPrefix(name, "backup/")
	if p.down && !second {
		return nil
	}
	made := p.made()
	for _, height := range append([]int{0}, p.heights...) { // the first is the sound
		var all []byte
		for n := range made {
			if p.ranged && name == fmt.Sprint("all", height, ".mp4") {
				all = append(all, p.bytes(height, n, session)...)
			} else if name == p.name(height, n, session) && n >= made-10 {
				if all = p.bytes(height, n, session); p.marked != nil && p.marked(n) {
					all[fileLen/2+100] = token[len(token)-1]
				}
			}
		}
		if name == fmt.Sprint(height, ".m3u8") {
			return bytes.ReplaceAll(p.list(height, session), []byte("?t="+p.token), token)
		} else if all != nil {
			all[10] += map[bool]byte{true: 1}[second != p.down] // it has other bytes than the one in use
			w.Header().Set("ETag", p.etag(all, session))
			return all
		}
	}
	return nil
}

func (p *packager) master() []byte {
	if p.dash != "" {
		return p.manifest()
	}
	text := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"en\",URI=\"0.m3u8?t=%s\"\n", p.token)
	for _, height := range p.heights {
		text = fmt.Appendf(text, "#EXT-X-STREAM-INF:BANDWIDTH=%d000,RESOLUTION=1x%[1]d,AUDIO=\"a\"\n%[1]d.m3u8?t=%s\n", height, p.token)
		if p.backup {
			text = fmt.Appendf(text, "#EXT-X-STREAM-INF:BANDWIDTH=%d000,RESOLUTION=1x%[1]d,AUDIO=\"a\"\nbackup/%[1]d.m3u8?t=%s\n", height, p.token)
		}
	}
	return text
}

func (p *packager) list(height, session int) []byte {
	made := p.made()
	if p.lumpy != nil {
		made = p.lumpy(made)
	}
	first := max(made-6, 0)
	text := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-TARGETDURATION:6\n#EXT-X-MEDIA-SEQUENCE:%d\n%s\n", first, p.head)
	for n := first; n < made; n++ {
		name := p.name(height, n, session)
		if p.tags != nil {
			text = fmt.Appendln(text, p.tags(n))
		}
		if p.ranged {
			text, name = fmt.Appendf(text, "#EXT-X-BYTERANGE:%d@%d\n", fileLen, n*fileLen), fmt.Sprint("all", height, ".mp4")
		}
		text = fmt.Appendf(text, "#EXTINF:%.3f,\n%s?t=%s&at=%d\n", p.length(n).Seconds(), name, p.token, time.Now().Unix())
	}
	return text
}

func (p *packager) manifest() []byte {
	template := `<SegmentTemplate timescale="1000" startNumber="0" media="v$RepresentationID$/seg$Number$.m4s?t=` + p.token
	if p.dash == "template" {
		template += `" duration="2000"/>`
	} else {
		template += fmt.Sprintf(`"><SegmentTimeline><S t="0" d="2000" r="%d"/></SegmentTimeline></SegmentTemplate>`, p.made()-1)
	}
	text := fmt.Appendf(nil, `<MPD type="dynamic" availabilityStartTime="%s" timeShiftBufferDepth="PT12S"><Period start="PT0S">%s`, p.began.Format(time.RFC3339), p.head)
	text = fmt.Appendf(text, `<AdaptationSet contentType="audio">%s<Representation id="0"/></AdaptationSet><AdaptationSet contentType="video"><ContentProtection/>%[1]s`, template)
	for _, height := range p.heights {
		text = fmt.Appendf(text, `<Representation id="%d" height="%[1]d" bandwidth="%[1]d000"/>`, height)
	}
	return append(text, "</AdaptationSet></Period></MPD>"...)
}

// follow runs `encode --as-is` until the function that it returns is called, which gives why that had ended, if it had.
func (p *packager) follow(t *testing.T, channel string, admins []string, home settings.Config) (stop func() error) {
	cfg := asis.Config{SameForAll: p.sameForAll, VerdictFile: path.Join(p.home, "verdict"), Log: quiet}
	for i := range cfg.Sessions {
		cfg.Sessions[i] = playlist.NewSession(&playlist.Client{HTTP: &http.Client{Jar: must(cookiejar.New(nil))}}, must(url.Parse(fmt.Sprint(p.url, i))))
	}
	token := must(ingest.ReadToken(path.Join(home.Home(), folder.IngestTokenFile)))
	cfg.Dial = func(track string) (*ingest.Client, error) {
		var addresses []string
		for _, admin := range admins {
			if admin = lineup.Address("http://"+admin, channel); track != "" {
				admin = lineup.Address(admin, track)
			}
			addresses = append(addresses, admin)
		}
		return ingest.NewClient(strings.Join(addresses, ","), token)
	}
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- asis.Run(ctx, cfg) }()
	stop = sync.OnceValue(func() error { cancel(); return <-ended })
	t.Cleanup(func() { stop() })
	return stop
}

// listOf returns the tracks that a page with a link is given, by any of its servers.
func listOf(link streamlink.Link) tracks.List {
	for _, address := range tracks.Addresses(link) {
		if reply, err := http.Get(address); err == nil {
			var text bytes.Buffer
			text.ReadFrom(reply.Body)
			reply.Body.Close()
			if l, err := tracks.Open(link.Stream, text.Bytes()); err == nil {
				return l
			}
		}
	}
	return tracks.List{}
}

func awaitList(t *testing.T, link streamlink.Link, is func(tracks.List) bool) (l tracks.List) {
	t.Helper()
	await(t, "the list is as it should be", func() bool {
		time.Sleep(100 * time.Millisecond)
		l = listOf(link)
		return is(l)
	})
	return l
}

func hasTracks(n int) func(tracks.List) bool {
	return func(l tracks.List) bool { return len(l.Tracks) == n }
}

// stranger is in a track's swarm, and keeps all that it is sent.
type stranger struct {
	track tracks.Track
	mu    sync.Mutex
	files map[string]stream.Segment
	head  tracks.Head
	twice []string
	leave func()
}

func joinSwarm(t *testing.T, track tracks.Track) *stranger {
	s := &stranger{track: track, files: map[string]stream.Segment{}}
	stack := must(rtc.Listen(rtc.Config{Listen: "127.0.0.1:0"}))
	v := viewer.Join(stack, track.Link, peer.Config{Posted: s.posted}, s)
	s.leave = sync.OnceFunc(func() { v.Leave(); stack.Close() })
	t.Cleanup(s.leave)
	return s
}

func (s *stranger) posted(b stream.Bulletin) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if b.Topic == stream.Tracks {
		s.head = tracks.DecodeHead(b.Body)
	}
}

func (*stranger) Status(mesh.Time, status.Reason) {}

func (s *stranger) Play(_ mesh.Time, p peer.Play) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.Held == stream.Slices && s.files[p.Segment.File()].Manifest != nil {
		s.twice = append(s.twice, p.Segment.File())
	} else if p.Held == stream.Slices {
		s.files[p.Segment.File()] = stream.Segment{Manifest: p.Segment.Manifest, Pieces: slices.Clone(p.Segment.Pieces)}
	}
}

func (s *stranger) rollout() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.head.Rollout
}

// missed waits until some files are long past, and returns those that did not come. It checks that the rest were locked, and open to the CDN's bytes.
func (s *stranger) missed(t *testing.T, p *packager, height, from, to int) (missed []int) {
	t.Helper()
	for p.next() < to+3 {
		time.Sleep(time.Second)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	for n := from; n < to; n++ {
		name, _ := s.track.Pattern.Name(p.name(height, n, 1), tracks.Whole)
		if p.ranged {
			name, _ = s.track.Pattern.Name(fmt.Sprint("all", height, ".mp4"), int64(n*fileLen))
		}
		if s.files[name].Manifest == nil {
			missed = append(missed, n)
			continue
		}
		got, want := s.files[name].Joined(), p.bytes(height, n, 1)
		tail := want[tracks.PlainOffset(len(got)-stream.FileTail(s.files[name].Extras)):]
		if bytes.Contains(got, want[:16]) || bytes.Contains(got, tail[:16]) {
			t.Errorf("%s came in the clear", name)
		} else if got, _ = (tracks.File{Name: name, ETag: p.etag(want, 1), Size: fileLen}).Key(tail).Open(got); !bytes.Equal(got, want) {
			t.Errorf("%s is not the CDN's", name)
		}
	}
	if len(s.twice) > 0 {
		t.Errorf("%v were signed twice", s.twice)
	}
	return missed
}

// wantAll checks the next few files, from a moment on.
func (s *stranger) wantAll(t *testing.T, p *packager, height int) {
	t.Helper()
	from := p.next() + 2
	if missed := s.missed(t, p, height, from, from+5); missed != nil {
		t.Errorf("of files %d to %d of %dp, %v did not come", from, from+4, height, missed)
	}
}
