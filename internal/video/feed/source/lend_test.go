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
	const film = "\x00\x00\x00\x18ftypisom the film"
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(film))
	}))
	defer site.Close()
	s, _ := New(Config{Input: site.URL})
	o, err := s.Open(t.Context())
	told := regexp.MustCompile(`http://(feed:(\w+)@)(.+)`).FindStringSubmatch(string(o.Input))
	if err != nil || told == nil || strings.Contains(fmt.Sprint(o.Args), told[2]) { // anyone can read those
		t.Fatalf("it is lent with %q and %q: %v", o.Args, o.Input, err)
	}
	for user, want := range map[string]bool{told[1]: true, "": false, "feed:guess@": false} {
		answer, err := http.Get("http://" + user + told[3])
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(answer.Body)
		if answer.Body.Close(); (string(body) == film) != want {
			t.Errorf("%q was given %q", user, body)
		}
	}
}
