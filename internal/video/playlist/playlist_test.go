package playlist

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
	"layermesh/internal/video/media/mediatest"
)

func listOf(from, to int, end string) string {
	list := fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:0\n#EXT-X-MEDIA-SEQUENCE:%d\n", from)
	for n := from; n < to; n++ {
		list += fmt.Sprintf("#EXTINF:1,\n%d?token=%d\n", n, time.Now().UnixNano())
	}
	return list + end
}

const ended = "#EXT-X-ENDLIST\n"

// served is a network with one server on it.
type served http.HandlerFunc

func (s served) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	s(w, r)
	answer := w.Result()
	answer.Request = r
	return answer, nil
}

// followAt returns a follower of a lone list, which has not been read.
func followAt(input string, network http.RoundTripper) *Follower {
	address, _ := Address(input)
	l := NewLadder(&Client{HTTP: &http.Client{Transport: network}}, address, Options{Decrypt: true, Film: true})
	l.offer.variants = []Variant{{routes: []route{{address: address}}}}
	return l.Follow(BestTrack())
}

// inBubble runs a subtest in time of its own.
func inBubble(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { bubble.Test(t, test) })
}

// follow serves these lists in turn, and then the last for ever. Each segment holds its own name, unless fail gives a status for it.
func follow(fail func(name string) int, lists ...string) *Follower {
	readings := 0
	return followAt("http://packager/list", served(func(w http.ResponseWriter, r *http.Request) {
		name, status := r.URL.Path[1:], 0
		if fail != nil {
			status = fail(name)
		}
		if status != 0 {
			w.WriteHeader(status)
		} else if name == "list" {
			readings++
			text, date, isDated := strings.Cut(lists[min(readings, len(lists))-1], "#Last-Modified: ")
			if isDated {
				w.Header().Set("Last-Modified", date)
			} else if readings == 1 {
				mediatest.JustWritten(w.Header())
			}
			io.WriteString(w, text)
		} else {
			io.WriteString(w, name)
		}
	}))
}

// rest returns the segments up to the list's end, with a bar at each break.
func rest(t *testing.T, f *Follower) string {
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	for got := ""; ; {
		s, err := f.Next(ctx)
		if err == io.EOF {
			return strings.TrimSpace(got)
		} else if err != nil {
			t.Fatalf("after %s: %v", got, err)
		}
		if s.Break {
			got += "| "
		}
		got += fmt.Sprintf("%s%s ", s.Header, s.Data)
	}
}

func TestEachSegmentComesOnceAndInOrder(t *testing.T) {
	for name, c := range map[string]struct {
		lists []string
		want  string
	}{
		"finished":              {[]string{listOf(0, 5, ended)}, "0 1 2 3 4"},
		"live":                  {[]string{listOf(0, 5, ""), listOf(0, 5, ""), listOf(2, 7, ""), listOf(0, 8, ended)}, "2 3 4 5 6 7"},
		"empty at first":        {[]string{listOf(0, 0, ""), listOf(0, 2, ended)}, "0 1"},
		"an old copy":           {[]string{listOf(3, 6, ""), listOf(1, 4, ""), listOf(4, 7, ended)}, "3 4 5 6"},
		"a far older copy":      {[]string{listOf(0, 3, ""), listOf(3, 9, ""), listOf(0, 3, ""), listOf(4, 10, ended)}, "0 1 2 3 4 5 6 7 8 9"},
		"one from before":       {[]string{listOf(20, 23, ""), listOf(10, 13, ""), listOf(10, 13, ""), listOf(21, 24, ended)}, "20 21 22 23"},
		"a mirror that lags":    {[]string{listOf(0, 3, ""), listOf(3, 8, ""), listOf(0, 2, ""), listOf(0, 3, ""), listOf(1, 4, ""), listOf(6, 9, ended)}, "0 1 2 3 4 5 6 7 8"},
		"empty for a moment":    {[]string{listOf(5, 8, ""), listOf(0, 0, ""), listOf(5, 9, ended)}, "5 6 7 8"},
		"half written":          {[]string{listOf(10, 13, ""), listOf(10, 12, "#EXTINF:1,\n1"), listOf(10, 14, ended)}, "10 11 12 13"},
		"a length is revised":   {[]string{listOf(0, 2, ""), listOf(0, 1, "#EXTINF:1.1,\n1\n2\n"+ended)}, "0 1 2"},
		"a new list grows":      {[]string{listOf(50, 52, ""), listOf(0, 3, ""), listOf(0, 5, ""), listOf(0, 5, ended)}, "50 51 | 0 1 2 3 4"},
		"the last list's copy":  {[]string{listOf(50, 52, ""), listOf(0, 1, ""), listOf(0, 2, ""), listOf(50, 52, ""), listOf(0, 3, ended)}, "50 51 | 0 1 2"},
		"away, and begun again": {[]string{listOf(50, 52, ""), "<html>", "<html>", listOf(0, 1, ""), listOf(0, 2, ended)}, "50 51 | 0 1"},
		"begun again with gaps": {[]string{listOf(50, 52, ""), "#EXTM3U\n#EXT-X-GAP\ngap\na\n", "#EXTM3U\n#EXT-X-GAP\ngap\na\nb\n" + ended}, "50 51 | a b"},
		"a page of error":       {[]string{listOf(0, 2, ""), "<html>", listOf(0, 3, ended)}, "0 1 2"},
		"some expire":           {[]string{listOf(0, 2, ""), listOf(5, 10, ""), listOf(5, 10, ended)}, "0 1 | 7 8 9"},
		"the packager begins":   {[]string{listOf(50, 52, ""), listOf(0, 2, ended)}, "50 51 | 0 1"},
		"with other names":      {[]string{listOf(0, 2, ""), "#EXTM3U\nx\ny\nz\n" + ended}, "0 1 | x y z"},
		"a gap":                 {[]string{"#EXTM3U\na\n#EXT-X-GAP\nb\nc\n" + ended}, "a | c"},
		"as Windows saves it":   {[]string{"\ufeff#EXTM3U\r\n#EXTINF:1\r\na\r\n\r\n#EXT-X-ENDLIST"}, "a"},
		"a change of header":    {[]string{"#EXTM3U\n#EXT-X-MAP:URI=\"A\"\na\nb\n#EXT-X-DISCONTINUITY\n#EXT-X-MAP:URI=\"B\"\nc\n" + ended}, "Aa Ab | Bc"},
		"ranges, unheeded":      {[]string{"#EXTM3U\n#EXT-X-MAP:URI=\"abcdef\",BYTERANGE=\"1@0\"\n#EXT-X-BYTERANGE:2@1\nabcdef\n#EXT-X-BYTERANGE:3\nabcdef\n" + ended}, "abc adef"},
	} {
		inBubble(t, name, func(t *testing.T) {
			if got := rest(t, follow(nil, c.lists...)); got != c.want {
				t.Errorf("got %q, want %q", got, c.want)
			}
		})
	}
}

func TestAPackagerThatBeginsAgainWithTheSameNamesIsKnownByItsBytes(t *testing.T) {
	dir := t.TempDir()
	f, got := followAt(filepath.Join(dir, "list"), nil), ""
	for _, run := range [][]string{{"a", "b", "c"}, {"x", "y"}} {
		for n, data := range run {
			os.WriteFile(filepath.Join(dir, fmt.Sprint(n)), []byte(data), 0o600)
		}
		os.WriteFile(filepath.Join(dir, "list"), []byte(listOf(0, len(run), ended)), 0o600)
		got += rest(t, f)
	}
	if got != "a b c| x y" {
		t.Errorf("got %q", got)
	}
}

func TestAFinishedListOutlivesAFaultOfItsServer(t *testing.T) {
	for status, want := range map[int]string{503: "0 1 2", 429: "0 1 2", 403: "0 1 2", 404: "0 | 2"} {
		inBubble(t, fmt.Sprint(status), func(t *testing.T) {
			var asked atomic.Int32
			f := follow(func(name string) int {
				if name == "1" && asked.Add(1) < 3*tries {
					return status
				}
				return 0
			}, listOf(0, 3, ended))
			if got := rest(t, f); got != want {
				t.Errorf("got %q", got)
			}
		})
	}
}

func TestAListThatHasEndedIsNotRepeatedButMayGoOn(t *testing.T) {
	f := follow(nil, listOf(0, 2, ended), listOf(0, 2, ended), listOf(0, 2, ended), listOf(0, 4, ended))
	if got := []string{rest(t, f), rest(t, f), rest(t, f)}; fmt.Sprint(got) != "[0 1  2 3]" {
		t.Errorf("got %q", got)
	}
}

func TestRangesAndKeysWorkOnDiskAndOnTheWeb(t *testing.T) {
	const other = "#EXT-X-KEY:METHOD=AES-128,URI=\"x\",IV=0x5,KEYFORMAT=\"org.example\"\n"
	dir, key := t.TempDir(), []byte("sixteen bytes...")
	seal := func(text string, iv byte) []byte {
		data := append([]byte(text), bytes.Repeat([]byte{byte(16 - len(text))}, 16-len(text))...)
		block, _ := aes.NewCipher(key)
		cipher.NewCBCEncrypter(block, append(make([]byte, 15), iv)).CryptBlocks(data, data)
		return data
	}
	for name, data := range map[string][]byte{"k": key, "all of it": append(seal("one", 7), seal("two", 0x21)...), "list": []byte(
		"#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:7\n#EXT-X-KEY:METHOD=AES-128,URI=\"k\"\n" + other + "#EXT-X-BYTERANGE:16@0\nall of it\n" + other +
			"#EXT-X-KEY:METHOD=AES-128,URI=\"k\",IV=0X00000000000000000000000000000021\n#EXT-X-BYTERANGE:16\nall of it\n#EXT-X-KEY:METHOD=NONE\nk\n" + ended)} {
		os.WriteFile(filepath.Join(dir, name), data, 0o600)
	}
	site := httptest.NewServer(http.FileServer(http.Dir(dir)))
	defer site.Close()
	for _, input := range []string{site.URL + "/list", filepath.Join(dir, "list")} {
		if got := rest(t, followAt(input, nil)); got != "one two "+string(key) {
			t.Errorf("%s: got %q", input, got)
		}
	}
}

func TestVariantsComeWithTheirSound(t *testing.T) {
	f := follow(nil, "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=900,CODECS=\"avc1,mp4a\",RESOLUTION=64x36,AUDIO=\"x\"\nv/low\n#EXT-X-STREAM-INF:BANDWIDTH=5\nhigh\n"+
		"#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"x\",NAME=\"Home\",LANGUAGE=\"cy\",DEFAULT=YES,URI=\"cy\"\n#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID=\"x\",URI=\"words\"\n")
	err := f.ladder.Read(t.Context())
	got := ranked(f.ladder.Variants())
	if err != nil || len(got) != 2 || len(got[0].Sound) != 1 || len(got[1].Sound) != 0 {
		t.Fatal(got, err)
	}
	v, s := got[0], got[0].Sound[0]
	if said := fmt.Sprintln(v.routes[0].address.Path, v.Bandwidth, v.Codecs, v.Resolution, s.routes[0].address.Path, s.Name, s.Language, s.Default); said != "/v/low 900 avc1,mp4a 64x36 /cy Home cy true\n" {
		t.Error(said)
	}
}

func TestWhatCannotBeUsedIsRefusedWithoutItsAddress(t *testing.T) {
	for want, list := range map[string]string{
		"not an HLS": "<html>", "DRM": "#EXTM3U\n#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"skd://x\"\na\n", "cannot be used": "#EXTM3U\nfile:///match.ts\n", "403": "",
	} {
		f := follow(func(string) int { return map[string]int{"403": 403}[want] }, list)
		f.ladder.address.RawQuery = "SECRET"
		if err := f.ladder.Read(t.Context()); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

var somewhere = &url.URL{Scheme: "http", Host: "example.org", RawQuery: "t=file:///"}

func parseText(text string) (list, error) {
	d, err := readDocument([]byte(text), somewhere, somewhere, nil)
	if err != nil {
		return list{}, err
	}
	return parseList(d, list{})
}

func FuzzMaster(f *testing.F) {
	f.Add("#EXTM3U\n#EXT-X-DEFINE:QUERYPARAM=\"t\"\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"x\",URI=\"{$t}a\"\n#EXT-X-STREAM-INF:AUDIO=\"x\",BANDWIDTH=9\nb\n")
	f.Add("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=9,CODECS=\"avc1,mp4a\",STABLE-VARIANT-ID=\"a\"\nb\n#EXT-X-STREAM-INF:BANDWIDTH=9,VIDEO-RANGE=PQ\nc\n")
	f.Fuzz(func(t *testing.T, text string) {
		o, err := parseOffer([]byte(text), somewhere, somewhere)
		if err != nil {
			return
		}
		tracks := []Track{BestTrack()}
		for _, v := range o.variants {
			tracks = append(tracks, v.Track())
			for _, r := range slices.DeleteFunc(slices.Clone(v.Sound), func(r Rendition) bool { return !r.IsApart() }) {
				tracks = append(tracks, r.Track())
			}
		}
		for _, track := range tracks {
			if routes := track.routes(o); len(routes) == 0 || slices.ContainsFunc(routes, func(r route) bool { return r.address.Scheme == "file" }) {
				t.Errorf("got %+v", routes)
			}
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add(listOf(3, 5, ended))
	f.Add("#EXTM3U\n#EXT-X-KEY:METHOD=AES-128,URI=\"k\",IV=0x1\n#EXT-X-MAP:URI=\"a\",BYTERANGE=\"1@0\"\n#EXT-X-BYTERANGE:2\nb\n#EXT-X-SKIP:SKIPPED-SEGMENTS=2\n{$a}\n")
	f.Fuzz(func(t *testing.T, text string) {
		l, err := parseText(text)
		for _, e := range l.entries {
			if err == nil && (strings.HasPrefix(e.data.address, "file:") || e.data.start < 0 || e.data.length < 0 || l.end() < l.first) {
				t.Errorf("got %+v", e)
			}
		}
	})
}

func TestSubtitlesHaveTheBackupsOfOtherGroups(t *testing.T) {
	text := "#EXTM3U\n"
	for _, group := range []string{"a", "b"} {
		for _, language := range []string{"en", "es"} {
			text += fmt.Sprintf("#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID=%q,NAME=%q,LANGUAGE=%[2]q,URI=\"%[1]s-%[2]s\"\n", group, language)
		}
		text += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=1,SUBTITLES=%q\n%[1]s\n", group)
	}
	address, _ := Address("http://packager/master")
	o, _ := parseOffer([]byte(text), address, address)
	if routes := o.variants[0].Subtitles[1].Track().routes(o); len(routes) != 2 || routes[1].address.Path != "/b-es" {
		t.Errorf("its routes are %v", routes)
	}
}

// With single_file and a key, ffmpeg lists each range at once, but writes its file 256 KB at a time.
func TestRangesThatAreListedLongBeforeTheyAreWrittenAreAllHad(t *testing.T) {
	for _, block := range []int{7, 64} {
		bubble.Test(t, func(t *testing.T) {
			var file []byte
			for n := range 100 {
				file = fmt.Appendf(file, "%04d", n)
			}
			began := time.Now()
			f := followAt("http://packager/list", served(func(w http.ResponseWriter, r *http.Request) {
				made := 5 + int(time.Since(began)/time.Second)
				if mediatest.JustWritten(w.Header()); r.URL.Path != "/list" {
					http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(file[:4*made/block*block]))
					return
				}
				io.WriteString(w, "#EXTM3U\n#EXT-X-TARGETDURATION:1\n")
				for n := made - 5; n < made; n++ {
					fmt.Fprintf(w, "#EXTINF:1,\n#EXT-X-BYTERANGE:4@%d\nall\n", 4*n)
				}
			}))
			ctx, stop := context.WithTimeout(t.Context(), 80*time.Second)
			defer stop()
			for n := 2; n < 60; n++ {
				if s, err := f.Next(ctx); err != nil || string(s.Data) != fmt.Sprintf("%04d", n) {
					t.Fatalf("with blocks of %d bytes, in place of segment %d it got %q, %v", block, n, s.Data, err)
				}
			}
		})
	}
}
