package playlist_test

import (
	"cmp"
	"compress/gzip"
	"context"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
	"layermesh/internal/lab/known"
	"layermesh/internal/video/feed/source"
)

// stream is a ladder as some packager or CDN sends it, and what must come of it. Unless it says otherwise, that is every
// segment of the track v from where a player would join it, once and in order, with its sound and with no word in the log.
type stream struct {
	input, master string
	listing
	serve   func(request) any // a body, a status, a reply, hang, or nil for the usual
	decrypt bool
	sound   string

	seen, heard string // patterns for [site.runs]
	said        string // a pattern for the log
	refused     string // and for the error
}

var modes = map[string]func(*site, context.Context, *source.Source) error{"encoding": (*site).encode, "passthrough": (*site).pass}

// Encoding and passthrough must make the same of each.
func TestStreams(t *testing.T) {
	all := map[string]stream{}
	for _, some := range []map[string]stream{writing, variables, variants, keys, servers, faults, moves, backups, uncarried} {
		maps.Copy(all, some)
	}
	for name, c := range all {
		for mode, read := range modes {
			t.Run(name+"/"+mode, func(t *testing.T) {
				t.Parallel()
				bubble.Test(t, func(t *testing.T) {
					s := &site{stream: c}
					s.judge(t, s.play(t, read))
				})
			})
		}
	}
}

func (s *site) judge(t *testing.T, err error) {
	log, seen := s.log.String(), cmp.Or(s.seen, "v 3-35")
	if s.refused != "" {
		seen = ""
	}
	if (err == nil) != (s.refused == "") || err != nil && !regexp.MustCompile(s.refused).MatchString(err.Error()) {
		t.Errorf("it ended with %v, want %q", err, s.refused)
	}
	for kind, want := range map[string]string{"seen": seen, "heard": cmp.Or(s.heard, seen)} {
		if got := s.runs(kind); !regexp.MustCompile("^" + want + "$").MatchString(got) {
			t.Errorf("%s: %q, want %q", kind, got, want)
		}
	}
	if s.said == "" && log != "" || !regexp.MustCompile("(?s)"+s.said).MatchString(log) {
		t.Errorf("the log does not say %q", s.said)
	}
	if strings.Contains(fmt.Sprint(log, err), "SECRET") {
		t.Error("a secret is told:", err)
	}
	if t.Failed() {
		t.Log(log)
	}
}

// when returns an answer on a condition, and else the usual.
func when(condition bool, answer any) any {
	if condition {
		return answer
	}
	return nil
}

// named returns the lines of a listing from a format, in which each # stands for the segment's number unless it begins a tag.
func named(format string) func(int) string {
	return func(n int) string {
		return strings.NewReplacer("#EXT", "#EXT", "#", fmt.Sprint(n)).Replace(format)
	}
}

// before puts some tags before one segment.
func before(number int, tags string) func(int) string {
	return func(n int) string {
		if n == number {
			return fmt.Sprint(tags, "\n", n, ".ts")
		}
		return fmt.Sprint(n, ".ts")
	}
}

// rewritten changes the text of every playlist.
func rewritten(pairs ...string) func(request) any {
	return func(r request) any {
		text := r.list(listing{})
		if r.isMaster() {
			text = master(`BANDWIDTH=300000,CODECS="avc1.42c00a,mp4a.40.2" v/list.m3u8`)
		}
		return when(r.isMaster() || r.isList(), strings.NewReplacer(pairs...).Replace(text))
	}
}

const room = 2000

// oneFile has a header and every segment, each padded to the same room.
var oneFile = sync.OnceValue(func() (file string) {
	for n := -1; n < total; n++ {
		part := header(1)
		if n >= 0 {
			part = fragment("v", n, 1)
		}
		file += part + string([]byte{0, 0, byte((room - len(part)) >> 8), byte(room - len(part))}) + "free" + strings.Repeat(" ", room-len(part)-8)
	}
	return file
})

// inRanges serves it, from some bytes before each range that is asked for, or else whole.
func inRanges(early int) func(request) any {
	return func(r request) any {
		var from, to int
		fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &from, &to)
		switch from = max(from-early, 0); {
		case r.isList():
			list := r.list(listing{tags: fmt.Sprintf(`#EXT-X-MAP:URI="all",BYTERANGE="%d@0"`, room), lines: named(fmt.Sprint("#EXT-X-BYTERANGE:", room, "\nall"))})
			return strings.Replace(list, "\nall", fmt.Sprint("@", room*(1+r.made()-window), "\nall"), 1)
		case r.file == "all" && early < 0:
			return oneFile()
		case r.file == "all":
			return reply{status: 206, body: oneFile()[from : to+1], headers: []string{"Content-Range", fmt.Sprintf("bytes %d-%d/*", from, to)}}
		}
		return nil
	}
}

// neverRenumbered is as ffmpeg writes ranges: the list slides, but always begins at number 0. Its server has no dates, and may fail or lag.
func neverRenumbered(fails, lags func(request) bool) func(request) any {
	return func(r request) any {
		if !r.isList() {
			return inRanges(0)(r)
		}
		if lags != nil && lags(r) {
			r.second -= 2
		}
		list := regexp.MustCompile(`SEQUENCE:\d+`).ReplaceAllString(inRanges(0)(r).(string), "SEQUENCE:0")
		if fails != nil && fails(r) {
			return 503
		}
		return reply{body: list, headers: []string{"Last-Modified", ""}}
	}
}

var writing = map[string]stream{
	"plain":       {},
	"a lone list": {input: "http://cdn.example/v/list.m3u8"},
	"a film":      {listing: listing{made: total, whole: true}, seen: "v 0-35"},
	"an event":    {listing: listing{tags: "#EXT-X-PLAYLIST-TYPE:EVENT", whole: true}},
	"a film with no end": {serve: func(r request) any {
		return when(r.isList(), r.list(listing{tags: "#EXT-X-PLAYLIST-TYPE:VOD", made: 20, whole: true}))
	}, seen: "v 0-19"},
	"CRLF and a BOM":        {serve: rewritten("\n", "\r\n", "#EXTM3U", "\ufeff#EXTM3U")},
	"blank lines, spaces":   {serve: rewritten("\n", " \t\n\n ", ":", ": ", ",C", " , C", "#EXTM3U", "\n#EXTM3U")},
	"lengths written oddly": {serve: rewritten("1.000,", "1 a title, with {$no} variable", "DURATION:1", "DURATION:1.0")},
	"no target duration":    {serve: rewritten("#EXT-X-TARGETDURATION:1\n", "")},
	"unknown tags and attributes": {serve: rewritten("#EXTINF", "#EXT-X-BITRATE:300\n#EXT-X-NEW:A=\"{$b}\",,C\n# a comment\n#EXTINF",
		"BANDWIDTH", `PROGRAM-ID=1,ODD,NAME="a,BANDWIDTH=1",BANDWIDTH`, "#EXTM3U", "#EXTM3U\n#EXT-X-VERSION:99\n#EXT-X-ALLOW-CACHE:NO")},
	"numbers of 64 bits": {listing: listing{offset: 1<<63 + 5}},
	"names not escaped":  {listing: listing{lines: named("100% 12:00/../#.ts?title=a b")}, serve: func(r request) any { return when(strings.Contains(r.URL.RawQuery, " "), 400) }},
	"parts and hints": {listing: listing{
		tags:  "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=1.5,CAN-SKIP-UNTIL=6\n#EXT-X-PART-INF:PART-TARGET=0.5",
		lines: named("#EXT-X-PART:DURATION=0.5,URI=\"#.a\",INDEPENDENT=YES\n#.ts\n#EXT-X-PART:DURATION=0.5,URI=\"b\"\n#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"c\"\n#EXT-X-RENDITION-REPORT:URI=\"d\",LAST-MSN=#"),
	}},
	"an address with directives": {input: "http://cdn.example/v/list.m3u8?_HLS_msn=2&a=b&_HLS_skip=YES", serve: func(r request) any {
		return when(r.isList() && r.nth > 2 && r.URL.RawQuery != "a=b", 400)
	}},
	"a cache has delta updates": {serve: func(r request) any {
		list := r.list(listing{tags: `#EXT-X-MAP:URI="1.mp4"`, lines: named("#.m4s")})
		if r.second > 4 {
			list = regexp.MustCompile(`#EXT-X-MAP.*\n(#EXTINF.*\n.*\n){3}`).ReplaceAllString(list, "#EXT-X-SKIP:SKIPPED-SEGMENTS=3\n")
		}
		return when(r.isList(), list)
	}},
	"ranges of one file":               {serve: inRanges(0)},
	"ranges that are never renumbered": {serve: neverRenumbered(nil, nil), seen: "v 4-35"},
	"the same, with old copies":        {serve: neverRenumbered(nil, func(r request) bool { return r.second > 5 && r.nth%3 == 0 }), seen: "v 4-35"},
	"the same, with an outage":         {serve: neverRenumbered(func(r request) bool { return r.during(5, 15) }, nil), seen: "v 4-9, v 18-35", said: "8 segments expired"},
	"a server that ignores ranges":     {serve: inRanges(-1)},
	"a cache that widens ranges":       {serve: inRanges(100)},
	"a header that changes": {
		listing: listing{lines: func(n int) string { return fmt.Sprintf("#EXT-X-MAP:URI=\"%d.mp4\"\n%d.m4s", 1+n/10*2, n) }},
		serve: func(r request) any {
			return when(strings.HasSuffix(r.file, "m4s"), fragment("v", max(r.number, 0), 1+r.number/10*2))
		},
	},
	"discontinuities that are counted": {serve: func(r request) any {
		tags := fmt.Sprint("#EXT-X-DISCONTINUITY-SEQUENCE:", 7+min(max(r.made()-window-10, 0), 1))
		return when(r.isList(), r.list(listing{tags: tags, lines: before(10, "#EXT-X-DISCONTINUITY")}))
	}},
	"discontinuities that are not": {listing: listing{lines: before(10, "#EXT-X-DISCONTINUITY")}},
}

var variables = map[string]stream{
	"variables": {listing: listing{tags: "#EXT-X-DEFINE:NAME=\"a\",VALUE=\"..\"\n#EXT-X-DEFINE:NAME=\"b-c\",VALUE=\"{$a}/w\"", lines: named("{$b-c}/#.ts")}, seen: "w 3-35"},
	"a variable from the address": {
		input: "http://cdn.example/master.m3u8?x=y&token=SECRET+%2F", master: master(`#EXT-X-DEFINE:QUERYPARAM="token"`, "BANDWIDTH=1 v/list.m3u8?t={$token}"),
		listing: listing{tags: "#EXT-X-DEFINE:IMPORT=\"token\"\n#EXT-X-DEFINE:QUERYPARAM=\"t\"\n#EXT-X-MAP:URI=\"1.mp4?t={$t}\"", lines: named("#.m4s?t={$token}")},
		serve:   func(r request) any { return when(!r.isMaster() && r.URL.RawQuery != "t=SECRET+/", 403) },
	},
	"a variable from a redirection": {listing: listing{tags: `#EXT-X-DEFINE:QUERYPARAM="t"`, lines: named("#.ts?t={$t}")}, serve: func(r request) any {
		return when(!r.isMaster() && r.URL.RawQuery != "t=1", reply{status: 302, headers: []string{"Location", map[bool]string{true: "?t=1", false: "/nowhere"}[r.isList()]}})
	}},
	"an imported token is renewed": {listing: listing{tags: `#EXT-X-DEFINE:IMPORT="t"`, lines: named("#.ts?{$t}")}, serve: func(r request) any {
		if r.isMaster() {
			return master(fmt.Sprintf(`#EXT-X-DEFINE:NAME="t",VALUE="%d"`, r.second/10), "BANDWIDTH=1 v/list.m3u8")
		}
		return when(!r.isList() && r.URL.RawQuery != fmt.Sprint(r.second/10), 403)
	}},
	"a variable with no value": {input: "http://cdn.example/v/list.m3u8?SECRET", listing: listing{tags: `#EXT-X-DEFINE:IMPORT="t"`, lines: named("#.ts?{$t}")}, refused: `variable \{\$t\}`},
}

// sound is a rendition's tag, for a track of two letters.
func sound(group, language, more string) string {
	return fmt.Sprintf(`#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="%s",NAME="%s",LANGUAGE="%[2]s",URI="%[1]s/%[2]s/list.m3u8"%s`, group, language, more)
}

const mute = `BANDWIDTH=300000,AUDIO="a" mute/list.m3u8`

var variants = map[string]stream{
	"the best is not last": {master: master("BANDWIDTH=900000 v/list.m3u8", "BANDWIDTH=300000 low/list.m3u8"), heard: "(v|low) 3-35"},
	"SDR before HDR": {master: master("BANDWIDTH=300000,VIDEO-RANGE=SDR v/list.m3u8", "BANDWIDTH=600000,VIDEO-RANGE=PQ pq1/list.m3u8",
		`BANDWIDTH=900000,VIDEO-RANGE=HLG,CODECS="avc1.6e001f" hlg/list.m3u8`)},
	"HDR that only its codecs show": {master: master("BANDWIDTH=300000 v/list.m3u8", `BANDWIDTH=600000,CODECS="mp4a.40.2,dvh1.05.06" dolby/list.m3u8`,
		`BANDWIDTH=900000,CODECS="hvc1.2.4.L153.b0",SUPPLEMENTAL-CODECS="dvh1.08.07/db4h" hlg/list.m3u8`)},
	"SDR with a supplement": {master: master("BANDWIDTH=100000 low/list.m3u8", `BANDWIDTH=300000,CODECS="avc1.42c00a",SUPPLEMENTAL-CODECS="dvav.09.05/db2g" v/list.m3u8`), heard: "(v|low) 3-35"},
	"key frames, and sound alone": {master: master(`#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=900000,URI="keys/list.m3u8"`,
		`BANDWIDTH=640000,CODECS="ec-3" en/list.m3u8`, `BANDWIDTH=300000,CODECS="mp4a.40.2, avc1.42c00a" v/list.m3u8`, `BANDWIDTH=64000,CODECS="mp4a.40.5" cy/list.m3u8`)},
	"sound alone, with no codecs": {master: master("BANDWIDTH=64000 en/list.m3u8", "BANDWIDTH=300000 v/list.m3u8")},
	"a list of key frames":        {listing: listing{tags: "#EXT-X-I-FRAMES-ONLY"}, refused: "only key frames"},
	"the default sound":           {master: master(mute, sound("b", "fr", ",DEFAULT=YES"), sound("a", "en", ",DEFAULT=NO"), sound("a", "cy", ",DEFAULT=YES")), seen: "mute 3-35", heard: "cy 3-35"},
	"no default sound": {master: master(sound("a", "ad", `,AUTOSELECT=YES,CHARACTERISTICS="public.accessibility.describes-video"`), sound("a", "en", ""), mute),
		seen: "mute 3-35", heard: "en 3-35"},
	"the default is with the pictures": {master: master(sound("a", "cy", ""), `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="en",DEFAULT=YES`, `BANDWIDTH=1,AUDIO="a" v/list.m3u8`)},
	"a group for each language": {master: master(sound("a", "en", ",DEFAULT=YES"), sound("b", "cy", ",DEFAULT=YES"), mute, `BANDWIDTH=300000,AUDIO="b" mute/list.m3u8`),
		sound: "cy", seen: "mute 3-35", heard: "cy 3-35"},
	"packed sound": {master: master(sound("a", "en", ""), mute), seen: "mute 3-35", heard: "en 3-35", serve: func(r request) any {
		return when(r.isList() && r.track == "en", r.list(listing{lines: named("#.aac")}))
	}},
}

const (
	oneKey     = `#EXT-X-KEY:METHOD=AES-128,URI="0.key"`
	decrypting = "being decrypted"
)

// sealed encrypts each segment with a key and an IV that follow from its number.
func sealed(how func(n int) (key int, iv uint64)) func(request) any {
	return func(r request) any {
		if !strings.HasSuffix(r.file, ".ts") {
			return nil
		}
		key, iv := how(r.number)
		return encrypted(transportStream(r.track, r.number), keyOf(key), iv)
	}
}

var byNumber = sealed(func(n int) (int, uint64) { return 0, uint64(n) })

var keys = map[string]stream{
	"encrypted":                 {listing: listing{tags: oneKey}, serve: byNumber, refused: "add --decrypt"},
	"encrypted, as a session":   {master: master(`#EXT-X-SESSION-KEY:METHOD=AES-128,URI="0.key"`, "BANDWIDTH=1 v/list.m3u8"), refused: "add --decrypt"},
	"encrypted, as a lone list": {input: "http://cdn.example/v/list.m3u8", listing: listing{tags: oneKey}, serve: byNumber, refused: "add --decrypt"},
	"only the sound is encrypted": {master: master(sound("a", "en", ""), mute), refused: "add --decrypt", serve: func(r request) any {
		return when(r.isList() && r.track == "en", r.list(listing{tags: oneKey}))
	}},
	"encrypted from half way": {seen: "v 3-19", said: "add --decrypt", serve: func(r request) any {
		if r.isList() {
			return r.list(listing{lines: func(n int) string { return before(max(n, 20), oneKey)(n) }})
		}
		return when(r.number >= 20, byNumber(r))
	}},
	"encrypted for a while": {seen: "v 3-19, v 23-35", said: "add --decrypt", listing: listing{lines: func(n int) string {
		return map[int]string{20: oneKey + "\n", 23: "#EXT-X-KEY:METHOD=NONE\n"}[n] + named("#.ts")(n)
	}}},
	"only the backup is encrypted": {master: twice, seen: "v 3-14", said: "add --decrypt", serve: func(r request) any {
		if r.isUnder("b") {
			return cmp.Or(when(r.isList(), r.list(listing{tags: oneKey})), byNumber(r))
		}
		return when(r.isUnder("a") && r.second >= 10 || r.number >= 15, 404)
	}},
	"decrypted":                       {listing: listing{tags: oneKey}, serve: byNumber, decrypt: true, said: decrypting},
	"a session's key is not a list's": {master: master(`#EXT-X-SESSION-KEY:METHOD=AES-128,URI="0.key"`, "BANDWIDTH=1 v/list.m3u8"), decrypt: true, said: decrypting},
	"keys that rotate": {decrypt: true, said: decrypting, serve: sealed(func(n int) (int, uint64) { return n / 2, uint64(n) + 0xab00 }), listing: listing{lines: func(n int) string {
		return fmt.Sprintf("#EXT-X-KEY:METHOD=AES-128,URI=\"%d.key\",IV=0X%032X,KEYFORMAT=\"identity\"\n%d.ts", n/2, n+0xab00, n)
	}}},
	"keys that rotate at one address": {listing: listing{tags: oneKey}, decrypt: true, said: decrypting, serve: func(r request) any {
		return cmp.Or(when(r.file == "0.key", keyOf((r.made()-1)/10)), sealed(func(n int) (int, uint64) { return n / 10, uint64(n) })(r))
	}},
	"an IV of 64 bits": {listing: listing{tags: oneKey, offset: 1 << 63}, decrypt: true, said: decrypting, serve: sealed(func(n int) (int, uint64) { return 0, uint64(n) + 1<<63 })},
	"a key in the list": {serve: byNumber, decrypt: true, said: decrypting,
		listing: listing{tags: `#EXT-X-KEY:METHOD=AES-128,URI="data:text/plain;base64,` + base64.StdEncoding.EncodeToString([]byte(keyOf(0))) + `"`}},
	"a key in each of two formats": {listing: listing{tags: oneKey + "\n" + `#EXT-X-KEY:METHOD=AES-128,URI="skd://x",KEYFORMAT="com.example"`}, serve: byNumber, decrypt: true, said: decrypting},
	"a key's server is away": {listing: listing{lines: named(`#EXT-X-KEY:METHOD=AES-128,URI="#.key"` + "\n#.ts")}, decrypt: true, said: decrypting, serve: func(r request) any {
		return cmp.Or(when(strings.HasSuffix(r.file, ".key") && r.during(10, 13), "<html>Sign in"), sealed(func(n int) (int, uint64) { return n, uint64(n) })(r))
	}},
	"a header is encrypted too": {listing: listing{tags: oneKey + ",IV=0x7\n" + `#EXT-X-MAP:URI="1.mp4"`, lines: named("#.m4s")}, decrypt: true, said: decrypting, serve: func(r request) any {
		plain, _ := r.usual().(string)
		return when(r.file == "1.mp4" || strings.HasSuffix(r.file, ".m4s"), encrypted(plain, keyOf(0), 7))
	}},
	"DRM": {listing: listing{tags: `#EXT-X-KEY:METHOD=SAMPLE-AES,URI="skd://SECRET",KEYFORMAT="com.apple.streamingkeydelivery"`}, decrypt: true, refused: "without DRM"},
}

func gzipped(r request) any {
	text, _ := r.usual().(string)
	if r.isMaster() {
		text = master("BANDWIDTH=1 v/list.m3u8")
	}
	var out strings.Builder
	w := gzip.NewWriter(&out)
	w.Write([]byte(text))
	w.Close()
	return reply{body: out.String(), headers: []string{"Content-Encoding", "gzip"}}
}

// limited refuses from the tenth second to the twelfth, and for good if it is asked before then.
func limited(status int, wait func() string, applies func(request) bool) func(request) any {
	return func(r request) any {
		switch {
		case !applies(r):
			return nil
		case r.during(10, 12) && r.site.count("refusals", 1) == 1:
			return reply{status: status, headers: []string{"Retry-After", wait()}}
		}
		return when(r.site.count("refusals", 0) > 1, status)
	}
}

var servers = map[string]stream{
	"redirections": {serve: func(r request) any {
		to := "http://edge.example/x/" + r.file
		if r.isList() {
			to = "/y/w/" + r.file
		}
		return cmp.Or(when(r.URL.Path == "/master.m3u8" || r.URL.Path == "/x/v/list.m3u8", reply{status: 307, headers: []string{"Location", to}}), when(r.URL.Host != "edge.example", 404))
	}, seen: "w 3-35"},
	"addresses of every form": {master: master("BANDWIDTH=1 //edge.example/x/list.m3u8"), listing: listing{lines: func(n int) string {
		return fmt.Sprint([]string{"/v/", "../v/", "https://other.example/v/", "./../../v/"}[n%4], n, ".ts")
	}}},
	"a cookie that expires": {serve: func(r request) any {
		if r.isMaster() {
			return reply{body: master("BANDWIDTH=1 v/list.m3u8"), headers: []string{"Set-Cookie", fmt.Sprint("key=", r.second/10)}}
		}
		return when(r.Header.Get("Cookie") != fmt.Sprint("key=", r.second/10), 403)
	}},
	"a master that may be read once": {input: "http://cdn.example/master.m3u8?SECRET", serve: func(r request) any { return when(r.isMaster() && r.nth > 1, 403) }},
	"a server that refuses ranges":   {serve: func(r request) any { return when(r.Header.Get("Range") != "", 416) }},
	"gzip, unasked":                  {serve: gzipped},
	"not modified":                   {serve: func(r request) any { return when(r.isList() && r.nth > 3 && r.nth%4 > 0, 304) }},
	"too many requests":              {serve: limited(429, func() string { return "2" }, func(request) bool { return true }), said: "429"},
	"unavailable until a date":       {said: "503", serve: limited(503, func() string { return time.Now().Add(2 * time.Second).UTC().Format(http.TimeFormat) }, request.isList)},
	"a cache with old copies": {serve: func(r request) any {
		return when(r.isList() && r.second > 5 && r.nth%3 > 0, r.list(listing{made: r.made() - r.nth%3*4}))
	}},
	"a cache that must be told": {serve: func(r request) any {
		return when(r.isList() && r.during(10, 30) && r.Header.Get("Cache-Control") != "no-cache", r.list(listing{made: head + 9}))
	}, said: ".*"},
	"a slow server": {listing: listing{made: total, whole: true}, seen: "v 0-35", said: ".*", serve: func(r request) any {
		if r.during(0, 30) && r.number >= 0 {
			source.Pause(r.Context(), 4*time.Second)
		}
		return when(r.Context().Err() != nil, hang{})
	}},
	"the packager starts later": {seen: "v [67]-35", said: "404", serve: func(r request) any { return when(r.second < 3, 404) }},
	"its lists come later":      {seen: "v [67]-35", said: "404", serve: func(r request) any { return when(r.second < 3 && !r.isMaster(), 404) }},
	"its master is a stump":     {seen: "v [45]-35", said: "lists nothing|in its place", serve: func(r request) any { return when(r.second < 1, "#EXTM3U\n") }},
	"its master is a few words": {seen: "v [45]-35", said: "not an HLS|in its place", serve: func(r request) any { return when(r.second < 1, "Service Unavailable\n") }},
	"its master is an excuse":   {seen: "v [45]-35", said: "not an HLS|in its place", serve: func(r request) any { return when(r.second < 1, `{"error":"busy"}`) }},
}

// twelfth answers otherwise for segment 12, some times.
func twelfth(times int, answer func(whole string) any) func(request) any {
	return func(r request) any {
		if r.number != 12 || r.nth > times {
			return nil
		}
		return answer(r.usual().(string))
	}
}

func just(answer any) func(string) any { return func(string) any { return answer } }

func half(whole string) any { return whole[:len(whole)/2+1] }

const (
	always    = 1000
	without12 = "v 3-11, v 13-35"
)

var (
	inMP4  = listing{tags: `#EXT-X-MAP:URI="1.mp4"`, lines: named("#.m4s")}
	faults = map[string]stream{
		"a segment is empty at first":   {serve: twelfth(2, just(""))},
		"a segment stays empty":         {serve: twelfth(always, just("")), seen: without12, said: "segment 12 is left out: it is empty"},
		"a segment is a page":           {serve: twelfth(2, just("<!DOCTYPE html><p>Sorry"))},
		"a segment is an excuse":        {serve: twelfth(2, just("upstream timed out"))},
		"a segment breaks off":          {serve: twelfth(2, func(whole string) any { return reply{body: whole[:188], broken: true} })},
		"a segment is cut short":        {serve: twelfth(2, half)},
		"a fragment is cut short":       {listing: inMP4, serve: twelfth(2, half)},
		"a header is cut short":         {listing: inMP4, serve: func(r request) any { return when(r.file == "1.mp4" && r.nth == 1, half(header(1))) }},
		"a segment stays cut short":     {serve: twelfth(always, func(whole string) any { return whole[:len(whole)-9] }), said: "segment 12 is cut short"},
		"a segment is late":             {serve: twelfth(8, just(404)), said: ".*"},
		"a segment is gone":             {serve: twelfth(always, just(410)), seen: without12, said: "segment 12 is left out: its server answered 410"},
		"a segment is forbidden":        {serve: twelfth(always, just(403)), seen: without12, said: "segment 12 is left out: its server answered 403"},
		"a segment is put off for ever": {listing: listing{whole: true}, seen: `v 3-11, v 13-.*35`, said: "segment 12 is left out", serve: twelfth(always, just(reply{status: 503, headers: []string{"Retry-After", "1"}}))},
		"a segment hangs":               {serve: twelfth(1, just(hang{})), said: ".*"},
		"the first segment is gone":     {serve: func(r request) any { return when(r.number == 3, 404) }, seen: "v 4-35", said: "segment 3 is left out"},
		"a gap":                         {listing: listing{lines: before(12, "#EXT-X-GAP")}, seen: without12, said: "segment 12 is left out: the playlist marks it as a gap"},
		"a gap at the start":            {listing: listing{lines: before(3, "#EXT-X-GAP")}, seen: "v 4-35", said: "segment 3 is left out"},
		"every segment fails a while":   {serve: func(r request) any { return when(r.number >= 0 && r.during(10, 14), 503) }, said: ".*"},
		"the whole server is away":      {serve: func(r request) any { return when(r.during(10, 14), 502) }, said: "cannot be read.*502"},
		"a list is empty, then a page":  {serve: func(r request) any { return when(r.isList() && r.during(10, 12), []string{"", "<html>"}[r.second%2]) }, said: "cannot be read"},
		"a list is cut short": {serve: func(r request) any {
			return when(r.isList() && r.nth > 3 && r.nth%2 == 0, r.list(listing{})[:r.nth*7%160])
		}},
		"a list hangs":    {serve: func(r request) any { return when(r.isList() && r.nth == 20, hang{}) }, said: ".*"},
		"segments expire": {serve: func(r request) any { return when(r.during(10, 20), 503) }, seen: "v 3-14, v 23-35", said: "8 segments expired"},
	}
)

// sessions has a master that opens one at each reading. Each lasts until the next tenth second, and is in the names of its segments.
func sessions(how func(opened int) listing) func(request) any {
	return func(r request) any {
		var opened int
		fmt.Sscanf(r.URL.Path, "/s%d/", &opened)
		switch {
		case r.isMaster():
			return master(fmt.Sprintf("BANDWIDTH=%d s%d/v/list.m3u8", 300000+5000*r.second, r.second))
		case opened/10 < r.second/10:
			return 403
		case r.isList():
			l := how(opened)
			l.lines = named(fmt.Sprintf("w%d_#.ts", opened))
			return r.list(l)
		}
		return nil
	}
}

var moves = map[string]stream{
	"a token expires": {serve: func(r request) any {
		token := fmt.Sprint("SECRET", r.second/10)
		return cmp.Or(when(r.isMaster(), master("BANDWIDTH=1 v/list.m3u8?"+token)), when(r.isList() && r.URL.RawQuery != token, 403))
	}},
	"a token expires only for segments": {serve: func(r request) any {
		token := fmt.Sprint(r.second / 10)
		return cmp.Or(when(r.isMaster(), master("BANDWIDTH=1 v/list.m3u8?"+token)),
			when(r.isList(), r.list(listing{lines: named("#.ts?" + r.URL.RawQuery)})), when(r.URL.RawQuery != token, 403))
	}},
	"a film's token expires": {seen: "v 0-35", serve: func(r request) any {
		token := fmt.Sprint(min(r.site.count("/v/20.ts", 0), 1))
		return cmp.Or(when(r.isMaster(), master("BANDWIDTH=1 v/list.m3u8?"+token)), when(r.URL.RawQuery != token, 403),
			when(r.isList(), r.list(listing{made: total, whole: true, lines: named("#.ts?" + token)})))
	}},
	"sessions":                   {serve: sessions(func(int) listing { return listing{} })},
	"sessions that number apart": {serve: sessions(func(opened int) listing { return listing{offset: uint64(1000 - 30*opened)} })},
	"names that are new each time": {serve: func(r request) any {
		return when(r.isList(), r.list(listing{lines: named(fmt.Sprint(r.nth, "_#.ts"))}))
	}},
	"an event's are, undated": {seen: "v [34]-35", serve: func(r request) any {
		return when(r.isList(), reply{body: r.list(listing{whole: true, lines: named(fmt.Sprint(r.nth, "_#.ts"))}), headers: []string{"Last-Modified", ""}})
	}},
	"an old address is left to stand": {said: ".*", serve: func(r request) any {
		return cmp.Or(when(r.isMaster() && r.second >= 10, master("BANDWIDTH=1 new/v/list.m3u8")), when(r.URL.Path == "/v/list.m3u8", r.list(listing{made: min(r.made(), head+10)})))
	}},
	"a ladder moves, with new rates": {seen: "mute 3-35", heard: "en 3-35", serve: func(r request) any {
		at := fmt.Sprint("p", r.second/10)
		moved := master(sound(at, "en", ""), fmt.Sprintf(`BANDWIDTH=%d,AUDIO="%s" %[2]s/mute/list.m3u8`, 900000-20000*r.second/3, at),
			fmt.Sprintf(`BANDWIDTH=%d,AUDIO="%s" %[2]s/mutelow/list.m3u8`, 100000+9000*r.second, at))
		return cmp.Or(when(r.isMaster(), moved), when(!r.isUnder(at), 410))
	}},
}

var twice = master("BANDWIDTH=300000 a/v/list.m3u8", "BANDWIDTH=299000 b/v/list.m3u8")

// failing has the first server answer otherwise from the tenth second on.
func failing(how func(request) any) func(request) any {
	return func(r request) any { return when(r.isUnder("a") && r.second >= 10, how(r)) }
}

// another has the first server fail, and the backup come from another encoder.
func another(first, backup listing) stream {
	return stream{master: master("BANDWIDTH=1 a/v/list.m3u8", "BANDWIDTH=1 b/w/list.m3u8"), seen: "v 3-14, w 15-35", said: "its backup", serve: func(r request) any {
		return cmp.Or(failing(func(request) any { return 404 })(r), when(r.isList() && r.isUnder("a"), r.list(first)), when(r.isList(), r.list(backup)))
	}}
}

// Known issue feed-undated-backup (feed): A change to a second encoder's backup playlist, with no `EXT-X-PROGRAM-DATE-TIME`, can repeat or
// lose a segment or two.

func TestAnUndatedBackupThatNumbersOneOnLosesNothing(t *testing.T) {
	if known.Bug(t, "feed-undated-backup", `seen:`) {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		s := &site{stream: another(listing{offset: 700}, listing{offset: 701})}
		if s.play(t, (*site).pass); s.runs("seen") != s.seen {
			t.Errorf("seen: %q", s.runs("seen"))
		}
	})
}

var backups = map[string]stream{
	"the first server fails": {master: twice, said: "its backup", serve: failing(func(request) any { return 404 })},
	"it never worked":        {master: twice, said: "its backup", serve: func(r request) any { return when(r.isUnder("a"), 503) }},
	"it hangs":               {master: twice, said: "its backup", serve: failing(func(request) any { return hang{} })},
	"it has only its list":   {master: twice, said: "its backup", serve: failing(func(r request) any { return when(!r.isList(), 500) })},
	"its list stands still":  {master: twice, said: "its backup", serve: failing(func(r request) any { return when(r.isList(), r.list(listing{made: head + 9})) })},
	"its list ends":          {master: twice, said: "its backup", serve: failing(func(r request) any { return when(r.isList(), r.list(listing{made: head + 9})+"#EXT-X-ENDLIST") })},
	"it has a gap": {master: twice, said: "its backup", serve: func(r request) any {
		return when(r.isUnder("a") && r.isList(), r.list(listing{lines: before(12, "#EXT-X-GAP")}))
	}},
	"each fails in turn":          {master: twice, said: "its backup.*its backup", serve: func(r request) any { return when(r.isUnder([]string{"b", "a"}[r.second/10%2]), 502) }},
	"another encoder":             another(listing{}, listing{}),
	"another, that numbers apart": another(listing{}, listing{offset: 5000}),
	"another, known by its dates": another(listing{dated: true, offset: 700}, listing{dated: true, offset: 701}),
	"a backup that numbers one on": {master: twice, said: "its backup", serve: func(r request) any {
		return cmp.Or(failing(func(request) any { return 404 })(r), when(r.isUnder("b") && r.isList(), r.list(listing{offset: 1})))
	}},
	"a backup that lags": {master: twice, said: "its backup", serve: func(r request) any {
		return cmp.Or(failing(func(request) any { return 404 })(r), when(r.isUnder("b") && r.isList(), r.list(listing{made: min(head+r.second-3, total)})))
	}},
	"a backup left from a rehearsal": {master: master("BANDWIDTH=1 a/v/list.m3u8", "BANDWIDTH=1 b/old/list.m3u8"), said: "cannot be read", serve: func(r request) any {
		return cmp.Or(when(r.isUnder("a") && r.during(10, 14), 503), when(r.isUnder("b") && r.isList(), r.list(listing{made: 30})))
	}},
	"the first was left from one": {master: master("BANDWIDTH=1 a/old/list.m3u8", "BANDWIDTH=1 b/v/list.m3u8"), seen: "v [5-7]-35", said: "its backup", serve: func(r request) any {
		return when(r.isUnder("a") && r.isList(), reply{body: r.list(listing{made: 30}), headers: []string{"Last-Modified", "Fri, 31 Dec 1999 12:00:00 GMT"}})
	}},
	"a film has a backup": {master: twice, listing: listing{made: total, whole: true}, seen: "v 0-35", said: "its backup", serve: func(r request) any {
		return when(r.isUnder("a") && r.number >= 12, 404)
	}},
	"the sound has a backup too": {seen: "mute 3-35", heard: "cy 3-35", said: "its backup", serve: failing(func(request) any { return 404 }), master: master(
		sound("a", "en", ""), sound("a", "cy", ",DEFAULT=YES"), sound("b", "en", ""), sound("b", "cy", ",DEFAULT=YES"),
		`BANDWIDTH=1,AUDIO="a" a/mute/list.m3u8`, `BANDWIDTH=1,AUDIO="b" b/mute/list.m3u8`)},
	"the first hangs, and the backup is late": {master: twice, said: "its backup", serve: func(r request) any {
		late := r.isList() && r.during(20, 22)
		return cmp.Or(when(r.second >= 3 && !r.isUnder("b"), hang{}), when(late, r.list(listing{made: head + 19})))
	}},
	"the master drops its best for a while": {said: "stands in for it", seen: `v 3-1\d, low 1\d-2\d, v 2\d-35`, heard: `(low 3-35|v 3-14, low 15-2\d, v 2\d-35)`, serve: func(r request) any {
		lines := []string{"BANDWIDTH=300000 low/list.m3u8", "BANDWIDTH=900000 a/v/list.m3u8"}
		if r.during(10, 20) {
			return cmp.Or(when(r.isMaster(), master(lines[0])), when(r.isUnder("a"), 404))
		}
		return when(r.isMaster(), master(lines...))
	}},
	"pathways": {seen: "v 3-14, w 15-35", said: "steering server is not asked.*its backup", serve: failing(func(request) any { return 404 }), master: master(
		`#EXT-X-CONTENT-STEERING:SERVER-URI="steer?SECRET",PATHWAY-ID="A"`,
		`BANDWIDTH=400000,PATHWAY-ID="B",STABLE-VARIANT-ID="x" b/w/list.m3u8`, `BANDWIDTH=300000,PATHWAY-ID="A",STABLE-VARIANT-ID="x" a/v/list.m3u8`)},
	"the best variant is away": {master: master("BANDWIDTH=900000 a/v/list.m3u8", "BANDWIDTH=300000 low/list.m3u8"), said: "stands in for it",
		seen: `v 3-1\d, low 1\d-2\d, v 2\d-35`, heard: `(low 3-35|v 3-14, low 15-2\d, v 2\d-35)`, serve: func(r request) any { return when(r.isUnder("a") && r.during(10, 20), 404) }},
}

var uncarried = map[string]stream{
	"subtitles": {said: `subtitles \\"Cymraeg\\" are not carried`, master: master(`#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="s",NAME="Cymraeg",URI="{$odd}?SECRET"`,
		`#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="c",NAME="English",INSTREAM-ID="CC1"`, `BANDWIDTH=1,SUBTITLES="s",CLOSED-CAPTIONS="c" v/list.m3u8`)},
	"another view": {said: `view \\"Goal\\" is not carried`, master: master(`#EXT-X-MEDIA:TYPE=VIDEO,GROUP-ID="x",NAME="Main",DEFAULT=YES,URI="v/list.m3u8"`,
		`#EXT-X-MEDIA:TYPE=VIDEO,GROUP-ID="x",NAME="Goal",URI="goal/list.m3u8"`, `BANDWIDTH=1,VIDEO="x" v/list.m3u8`)},
	"a cue": {listing: listing{lines: before(12, "#EXT-X-CUE-OUT:30")}, said: `^[^\n]*EXT-X-CUE-OUT at segment 12 is not carried[^\n]*\n$`},
	"a break in other words": {said: `^[^\n]*EXT-OATCLS-SCTE35, EXT-X-SCTE35 at segment 12 [^\n]*\n$`, listing: listing{lines: func(n int) string {
		return cmp.Or(map[int]string{12: "#EXT-OATCLS-SCTE35:/DA0\n#EXT-X-SCTE35:CUE-OUT=YES\n12.ts"}[n], fmt.Sprint("#EXT-X-SCTE35:CUE-OUT=CONT\n", n, ".ts"))
	}}},
	"a place to start":    {listing: listing{tags: "#EXT-X-START:TIME-OFFSET=0", whole: true}, said: `^[^\n]*EXT-X-START is not followed[^\n]*\n$`},
	"ranges with no date": {listing: listing{tags: `#EXT-X-DATERANGE:ID="a",START-DATE="2030-05-18T14:00:12Z"`}, said: "date ranges are not carried"},
	"a range with a token": {input: "http://cdn.example/v/list.m3u8?t=SECRET", said: "attribute is not carried",
		listing: listing{dated: true, tags: "#EXT-X-DEFINE:QUERYPARAM=\"t\"\n" + `#EXT-X-DATERANGE:ID="a",START-DATE="2030-05-18T14:00:12Z",X-ASSET-URI="a?{$t}"`}},
}
