package source

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestAnotherUserCannotFetchWhatIsLentToFFmpeg(t *testing.T) {
	files := map[string]string{
		"/film.mp4": "\x00\x00\x00\x18ftypisom the film", "/dash/1.m4s": "a segment",
		"/dash/match.mpd": `<MPD><!-- <BaseURL>http://old/ --><Period><BaseURL>x`, "/based.mpd": `<MPD><BaseURL> dash/</BaseURL><Period>`,
	}
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(files[r.URL.Path]))
	}))
	defer site.Close()
	for _, c := range []struct{ input, asked, file string }{{"/film.mp4", "", "/film.mp4"}, {"/dash/match.mpd", "1.m4s", "/dash/1.m4s"}, {"/based.mpd", "1.m4s", "/dash/1.m4s"}} {
		s, _ := New(Config{Input: site.URL + c.input})
		o, err := s.Open(t.Context())
		told := regexp.MustCompile(`http://(feed:(\w+)@)([^<]+)`).FindStringSubmatch(string(o.Input))
		if err != nil || told == nil || strings.Contains(fmt.Sprint(o.Args), told[2]) { // anyone can read those
			t.Fatalf("%s is lent with %q and %q: %v", c.input, o.Args, o.Input, err)
		}
		for user, want := range map[string]bool{told[1]: true, "": false, "feed:guess@": false} {
			answer, err := http.Get("http://" + user + told[3] + c.asked)
			if err != nil {
				t.Fatal(err)
			}
			body, _ := io.ReadAll(answer.Body)
			if answer.Body.Close(); (string(body) == files[c.file]) != want {
				t.Errorf("%q was given %q for %s", user, body, c.file)
			}
		}
	}
}
