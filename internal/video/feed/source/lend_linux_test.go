package source

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

// asNobody calls f so that the sockets which it opens are another user's. It reports false if the process may not do that.
func asNobody(f func()) bool {
	const nobody = 65534
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	own, _ := unix.SetfsuidRetUid(nobody)
	f()
	was, _ := unix.SetfsuidRetUid(own)
	return was == nobody && own != nobody
}

func TestAnotherUserCannotFetchWhatIsLentToFFmpeg(t *testing.T) {
	if !asNobody(func() {}) {
		t.Skip("only root can call as another user")
	}
	// The bubble's clock stands still while a listener waits, so no timeout can pass.
	synctest.Test(t, func(t *testing.T) {
		files := map[string]string{"/film.mp4": "\x00\x00\x00\x18ftypisom the film", "/dash/match.mpd": `<MPD type="static"/>`, "/dash/1.m4s": "a segment"}
		site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Connection", "close")
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader(files[r.URL.Path]))
		}))
		defer site.Close()
		other := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(_ context.Context, network, address string) (c net.Conn, err error) {
			asNobody(func() { c, err = net.Dial(network, address) })
			return c, err
		}}}
		for _, c := range []struct{ input, asked, file string }{{"/film.mp4", "/feed", "/film.mp4"}, {"/dash/match.mpd", "/1.m4s", "/dash/1.m4s"}} {
			s, err := New(Config{Input: site.URL + c.input})
			if err != nil {
				t.Fatal(err)
			}
			o, err := s.Open(t.Context())
			if err != nil || len(o.Args) == 0 {
				t.Fatalf("%s is not lent: %v", c.input, err)
			}
			gets := func(user http.Client) bool {
				answer, err := user.Get(strings.TrimSuffix(o.Args[len(o.Args)-1], "/feed") + c.asked) // anyone can read ffmpeg's arguments
				if err != nil {
					return false
				}
				defer answer.Body.Close()
				body, _ := io.ReadAll(answer.Body)
				return string(body) == files[c.file]
			}
			if gets(other) {
				t.Errorf("another user was given %s", c.file)
			}
			if !gets(http.Client{Transport: &http.Transport{DisableKeepAlives: true}}) {
				t.Errorf("the encoder's own user was refused %s", c.file)
			}
		}
	})
}
