//go:build browser

package e2e

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// The stream has segments of a second, and lasts longer than any test is patient.
const (
	programmeSegments = 300
	advertSegments    = 4
	listedSegments    = 30
	holdBack          = 8 // seconds behind live, which leaves a busy computer some to lose
	keyID, contentKey = "11111111111111111111111111111111", "22222222222222222222222222222222"
)

var ownRenditions = []struct {
	name                string
	width, height, kbps int
}{{"low", 128, 72, 400}, {"high", 192, 108, 900}}

// packaging is how a broadcaster's files are made.
type packaging string

const (
	cmaf   packaging = "m4s" // with ClearKey, and the sound apart
	mpegts packaging = "ts"  // with AES-128
)

// ownCDN takes a token in each request's query, and has files of their own for some tokens.
const ownCDN = `log_format sent '$arg_token $uri $status $body_bytes_sent';
map $arg_token $exposed { ~untagged ""; default ETag; }
server {
	listen %s; root .; access_log sent.log sent;
	add_header Access-Control-Allow-Origin * always; add_header Access-Control-Allow-Headers * always; add_header Cache-Control no-store always;
	add_header Access-Control-Expose-Headers $exposed always;
	if ($request_method = OPTIONS) { return 204; }
	if ($arg_token = "") { return 403; }
	if (-f $document_root/refused/$arg_token$uri) { return 403; }
	location ~ \.(m3u8|mpd)$|/licence { proxy_pass %s; }
	location /rangeless/ { max_ranges 0; alias ./; }
	location / { try_files /own/$arg_token$uri $uri =404; }
}`

// ownStream is a broadcaster's own live stream, behind nginx. Its files are all made first, so that a busy computer cannot make them late.
type ownStream struct {
	t         testing.TB
	packaging packaging
	dir, url  string
	nginx     *exec.Cmd
	began     time.Time
	behind    atomic.Int64 // the seconds by which viewers are told to stay so
	listing   sync.RWMutex // while it is held, the packager lists nothing
	breakAt   atomic.Int64 // the number of the first advert, or 0
}

func startOwnStream(t testing.TB, p packaging) *ownStream {
	s := &ownStream{t: t, packaging: p, dir: t.TempDir()}
	s.behind.Store(holdBack)
	s.film("live", "testsrc2", programmeSegments)
	s.film("ads", "smptebars", advertSegments)
	os.WriteFile(filepath.Join(s.dir, "key"), must(hex.DecodeString(contentKey)), 0o600)

	s.began = time.Now().Add(-2 * holdBack * time.Second)
	packager := httptest.NewServer(s)
	t.Cleanup(packager.Close)
	address := publicAddress()
	os.WriteFile(filepath.Join(s.dir, "nginx.conf"), fmt.Appendf(nil, nginxConfig, fmt.Sprintf(ownCDN, address, packager.URL)), 0o600)
	s.nginx = exec.Command("nginx", "-e", "stderr", "-p", s.dir, "-c", "nginx.conf")
	start(t, s.nginx)
	eventually(t, "nginx", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	s.url = "http://" + address
	return s
}

// publicAddress is one that a [home] can reach too.
func publicAddress() string { return strings.Replace(newAddress(), "127.0.0.1", serverIP, 1) }

func (s *ownStream) run(dir string, command ...string) {
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		s.t.Fatalf("%v: %v\n%s", command, err, out)
	}
}

// film makes each rendition of some pictures, in a folder. They are grainy, so that every byte is real, and repeat, so that they are soon made.
func (s *ownStream) film(folder, pictures string, segments int) {
	dir := filepath.Join(s.dir, folder)
	ffmpeg := func(format string, args ...any) {
		s.run(dir, strings.Fields("ffmpeg -nostdin -v error "+fmt.Sprintf(format, args...))...)
	}
	packager := strings.Fields(`--segment_duration 1 --clear_lead 0 --enable_raw_key_encryption --protection_systems CommonSystem --keys key_id=` + keyID + ":key=" + contentKey)
	const packaged = "in=%[1]s.mp4,stream=0,init_segment=%[1]s/init.mp4,segment_template=%[1]s/$Number$.m4s"
	os.MkdirAll(dir, 0o700)
	ffmpeg("-f lavfi -t %d -i sine=r=16000 -c:a aac -aac_coder fast -b:a 24k sound.mp4", segments)
	for _, r := range ownRenditions {
		os.Mkdir(filepath.Join(dir, r.name), 0o700)
		ffmpeg("-y -f lavfi -t %d -i %s=s=%dx%d:r=10,noise=c0s=60:c0f=t -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 10 -b:v %[5]dk -maxrate %[5]dk -bufsize %[5]dk loop.mp4",
			advertSegments, pictures, r.width, r.height, r.kbps)
		if s.packaging == mpegts {
			ffmpeg("-stream_loop -1 -i loop.mp4 -i sound.mp4 -t %d -c copy -f hls -hls_time 1 -start_number 1 -hls_segment_filename %s/%%d.ts unused", segments, r.name)
		} else {
			ffmpeg("-stream_loop -1 -i loop.mp4 -t %d -c copy %s.mp4", segments, r.name)
			packager = append(packager, fmt.Sprintf(packaged, r.name))
		}
	}
	if s.packaging == cmaf {
		program := must(filepath.Abs("testdata/players/node_modules/shaka-packager/bin/packager-linux-" + strings.Replace(runtime.GOARCH, "amd64", "x64", 1)))
		s.run(dir, append([]string{program, fmt.Sprintf(packaged, "sound")}, packager...)...)
	}
	for _, name := range must(filepath.Glob(dir + "/*/*.ts")) {
		data := must(os.ReadFile(name))
		padding := aes.BlockSize - len(data)%aes.BlockSize
		data = append(data, bytes.Repeat([]byte{byte(padding)}, padding)...)
		cipher.NewCBCEncrypter(must(aes.NewCipher(must(hex.DecodeString(contentKey)))), must(hex.DecodeString(keyID))).CryptBlocks(data, data)
		os.WriteFile(name, data, 0o600)
	}
}

func (s *ownStream) newest() int {
	return min(int(time.Since(s.began)/time.Second), programmeSegments-1)
}

// startBreak has the next segments be adverts, and returns the number of the first after them.
func (s *ownStream) startBreak() int {
	s.breakAt.Store(int64(s.newest() + 2))
	return int(s.breakAt.Load()) + advertSegments
}

// ServeHTTP is the packager, which puts a viewer's token in each address that it gives.
func (s *ownStream) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.listing.RLock()
	defer s.listing.RUnlock()
	text := func(h string) string { return base64.RawURLEncoding.EncodeToString(must(hex.DecodeString(h))) }
	query, name := "?"+r.URL.RawQuery, strings.TrimSuffix(path.Base(r.URL.Path), ".m3u8")
	switch name {
	case "licence":
		fmt.Fprintf(w, `{"keys": [{"kty": "oct", "kid": %q, "k": %q}]}`, text(keyID), text(contentKey))
	case "live.mpd":
		w.Write(s.dash(query))
	case "master":
		fmt.Fprint(w, "#EXTM3U\n#EXT-X-INDEPENDENT-SEGMENTS\n")
		sound := ""
		if s.packaging == cmaf {
			sound = `,AUDIO="sound"`
			fmt.Fprintf(w, "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"sound\",NAME=\"English\",DEFAULT=YES,URI=\"sound.m3u8%s\"\n", query)
		}
		for _, r := range ownRenditions {
			fmt.Fprintf(w, "#EXT-X-STREAM-INF:BANDWIDTH=%d,RESOLUTION=%dx%d,CODECS=\"avc1.42c00d,mp4a.40.2\"%s\n%s.m3u8%s\n", 1100*r.kbps, r.width, r.height, sound, r.name, query)
		}
	default:
		w.Write(s.playlist(name, query))
	}
}

func (s *ownStream) playlist(track, query string) (b []byte) {
	last, advert := s.newest(), cmp.Or(int(s.breakAt.Load()), programmeSegments)
	first, passed := max(last-listedSegments+1, 1), 0
	for _, seam := range []int{advert, advert + advertSegments} {
		if seam < first {
			passed++
		}
	}
	line := func(format string, args ...any) { b = fmt.Appendf(b, format+"\n", args...) }
	line("#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d", first, passed)
	prompt := strings.Contains(query, "parts")
	if prompt {
		line("#EXT-X-SERVER-CONTROL:PART-HOLD-BACK=%d\n#EXT-X-PART-INF:PART-TARGET=1", holdBack/2)
	} else {
		line("#EXT-X-SERVER-CONTROL:HOLD-BACK=%d", s.behind.Load())
	}
	// Each player has its own word for ClearKey in HLS, and video.js goes by the header alone.
	const clearKey = `#EXT-X-KEY:METHOD=SAMPLE-AES-CTR,URI="data:text/plain;base64,%s",KEYID=0x%s,KEYFORMAT=%q`
	switch {
	case s.packaging == mpegts:
		line(`#EXT-X-KEY:METHOD=AES-128,URI="key%s",IV=0x%s`, query, keyID)
	case strings.Contains(query, "shaka"):
		line(clearKey, base64.StdEncoding.EncodeToString(must(hex.DecodeString(contentKey))), keyID, "identity")
	case !strings.Contains(query, "video.js"):
		line(clearKey, base64.StdEncoding.EncodeToString(must(hex.DecodeString(keyID))), keyID, "org.w3.clearkey")
	}
	for n := first; n <= last; n++ {
		folder, number := "live/"+track, n
		if advert <= n && n < advert+advertSegments {
			folder, number = "ads/"+track, 1+n-advert
		}
		cue := map[int]string{advert: fmt.Sprint("OUT:", advertSegments), advert + advertSegments: "IN"}[n]
		if cue != "" {
			line("#EXT-X-CUE-%s\n#EXT-X-DISCONTINUITY", cue)
		}
		if s.packaging == cmaf && (n == first || cue != "") {
			line(`#EXT-X-MAP:URI="%s/init.mp4%s"`, folder, query)
		}
		line("#EXT-X-PROGRAM-DATE-TIME:%s", s.began.Add(time.Duration(n-1)*time.Second).UTC().Format("2006-01-02T15:04:05.000Z"))
		address := fmt.Sprintf("%s/%d.%s%s", folder, number, s.packaging, query)
		if strings.Contains(query, "rangeless") {
			address = "rangeless/" + address
		}
		if prompt {
			line(`#EXT-X-PART:DURATION=1,INDEPENDENT=YES,URI="%s&part"`, address)
		}
		if !prompt || n < last { // hls.js finds fault with a list of parts whose last segment is whole
			line("#EXTINF:1.000,\n%s", address)
		}
	}
	return b
}

func (s *ownStream) dash(query string) (b []byte) {
	const set = `<AdaptationSet mimeType="%s/mp4"><ContentProtection schemeIdUri="urn:mpeg:dash:mp4protection:2011" value="cenc" cenc:default_KID="%s"/>
		<ContentProtection schemeIdUri="urn:uuid:e2719d58-a985-b3c9-781a-b030af78d30e" value="ClearKey1.0"/>
		<SegmentTemplate duration="1" startNumber="1" initialization="live/$RepresentationID$/init.mp4%[3]s" media="live/$RepresentationID$/$Number$.m4s%[3]s"/>`
	b = fmt.Appendf(b, `<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" xmlns:cenc="urn:mpeg:cenc:2013" profiles="urn:mpeg:dash:profile:isoff-live:2011" type="dynamic" minBufferTime="PT1S"
		availabilityStartTime=%q minimumUpdatePeriod="PT5S" timeShiftBufferDepth="PT%dS" suggestedPresentationDelay="PT%dS"><Period id="1" start="PT0S">`,
		s.began.UTC().Format(time.RFC3339Nano), listedSegments, holdBack)
	b = fmt.Appendf(b, set, "video", keyID, query)
	for _, r := range ownRenditions {
		b = fmt.Appendf(b, `<Representation id=%q bandwidth="%d" width="%d" height="%d" codecs="avc1.42c00d"/>`, r.name, 1100*r.kbps, r.width, r.height)
	}
	b = fmt.Appendf(b, "</AdaptationSet>"+set, "audio", keyID, query)
	return append(b, `<Representation id="sound" bandwidth="32000" codecs="mp4a.40.2"/></AdaptationSet></Period></MPD>`...)
}

// watermark gives a token its own copy of each file of the programme's video. The copy plays as well, but is longer.
func (s *ownStream) watermark(token string) {
	s.put(s.copies(func(_ string, file []byte) []byte { return append(file, "\x00\x00\x00\x0cfreemark"...) }), 1, "own/"+token)
}

// markAmid changes one byte of each that has yet to be listed, far from its end. It returns the number of the first.
func (s *ownStream) markAmid(token string) int {
	return s.putNext(s.copies(func(_ string, file []byte) []byte {
		file[bytes.Index(file, []byte("mfhd"))+11] ^= 1 // in its sequence number, since a decoder may refuse a changed picture
		return file
	}), "own/"+token)
}

// shorten gives a token the low rendition's files in place of the high one's, as an advert under the same address might be.
func (s *ownStream) shorten(token string) {
	s.putNext(s.copies(func(name string, _ []byte) []byte {
		return must(os.ReadFile(filepath.Join(s.dir, strings.Replace(name, "high", "low", 1))))
	}), "own/"+token)
}

// refuse has the CDN refuse a token the programme's video, and returns the number from which it does.
func (s *ownStream) refuse(token string) int {
	return s.putNext(s.copies(func(string, []byte) []byte { return nil }), "refused/"+token)
}

// names returns those of the programme's video, with numbers from one up to another.
func (s *ownStream) names(from, to int) (names []string) {
	for n := from; n < to; n++ {
		for _, r := range ownRenditions {
			names = append(names, fmt.Sprintf("live/%s/%d.%s", r.name, n, s.packaging))
		}
	}
	return names
}

// copies writes a changed copy of each, in a folder that the CDN does not serve yet.
func (s *ownStream) copies(change func(name string, file []byte) []byte) (folder string) {
	folder = must(os.MkdirTemp(s.dir, "copies"))
	for _, name := range s.names(1, programmeSegments) {
		must(0, os.MkdirAll(filepath.Join(folder, path.Dir(name)), 0o700))
		must(0, os.WriteFile(filepath.Join(folder, name), change(name, must(os.ReadFile(filepath.Join(s.dir, name)))), 0o600))
	}
	return folder
}

// put has the CDN serve some copies, from a number on.
func (s *ownStream) put(copies string, from int, folder string) {
	for _, name := range s.names(1, from) {
		must(0, os.Remove(filepath.Join(copies, name)))
	}
	must(0, os.MkdirAll(filepath.Join(s.dir, folder), 0o700))
	must(0, os.Rename(filepath.Join(copies, "live"), filepath.Join(s.dir, folder, "live")))
}

// putNext does so from the first file that no player can know of, so that no address ever has two contents for one viewer.
func (s *ownStream) putNext(copies, folder string) (from int) {
	s.listing.Lock()
	defer s.listing.Unlock()
	from = s.newest() + 1
	s.put(copies, from, folder)
	return from
}

// sum returns the hash of what the CDN has at an address.
func (s *ownStream) sum(address string) string {
	u := must(url.Parse(address))
	name := strings.TrimPrefix(u.Path, "/rangeless")
	data, err := os.ReadFile(filepath.Join(s.dir, "own", u.Query().Get("token"), name))
	if err != nil {
		data = must(os.ReadFile(filepath.Join(s.dir, name)))
	}
	return fmt.Sprintf("%x", sha256.Sum256(data))
}

// drawn is what nginx has logged of a token's video, from some segment on.
type drawn struct{ files, requests, bytes, whole int }

func (s *ownStream) drawn(token string, from int) (d drawn) {
	asked := map[string]bool{}
	for line := range strings.Lines(string(must(os.ReadFile(filepath.Join(s.dir, "sent.log"))))) {
		f := strings.Fields(line)
		if len(f) < 4 || f[0] != token || !strings.Contains(f[1], "live/") || strings.Contains(f[1], "sound") || numberOf(f[1]) < from {
			continue
		}
		if d.requests, d.bytes = d.requests+1, d.bytes+must(strconv.Atoi(f[3])); !asked[f[1]] {
			asked[f[1]], d.files = true, d.files+1
			d.whole += int(must(os.Stat(filepath.Join(s.dir, strings.TrimPrefix(f[1], "/rangeless")))).Size())
		}
	}
	return d
}

// numberOf returns that of the segment at an address, or 0.
func numberOf(address string) int {
	name, _, _ := strings.Cut(path.Base(address), ".")
	n, _ := strconv.Atoi(name)
	return n
}
