package lineup

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/bubble"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/metrics"
)

func TestAChannelsAddressIsTheServersWithItsName(t *testing.T) {
	for _, c := range [][3]string{
		{"https://a.example", Main, "https://a.example"},
		{"https://a.example/live/", Main, "https://a.example/live/"},
		{"https://a.example", "b", "https://a.example/channels/b/"},
		{"https://a.example/live/?x=1", "b", "https://a.example/live/channels/b/?x=1"},
		{"https://a.example/channels/b", "c", "https://a.example/channels/c/"},
		{"https://a.example/channels/b/", Main, "https://a.example"},
		{"http://channels/b", Main, "http://channels/b"},
	} {
		if got := Address(c[0], c[1]); got != c[2] || NameOf(streamlink.Link{Trackers: []string{got}}) != c[1] {
			t.Errorf("%q gives %s", c, got)
		}
	}
}

// echo answers with its broadcast's name, and the path.
type echo struct{ name string }

func (e echo) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	fmt.Fprint(w, e.name, " ", r.URL.Path)
}
func (echo) Figures() []metrics.Figure { return []metrics.Figure{metrics.Flag("ok", "", true)} }
func (echo) Close()                    {}

var key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func linkOf(channel, broadcast string) streamlink.Link {
	return streamlink.Link{Stream: stream.Identity{Key: key.Public().(ed25519.PublicKey), Name: broadcast}, Trackers: []string{Address("https://a.example", channel)}}
}

func sign(key ed25519.PrivateKey, link streamlink.Link, at time.Time) []byte {
	return invitation{Link: link.String(), At: at}.sign(key)
}

func carry(t testing.TB, links ...streamlink.Link) (*Carrier, error) {
	c, err := Carry("relay", links, func(_ string, link streamlink.Link) (Service, error) { return echo{link.Stream.Name}, nil }, slog.New(slog.DiscardHandler))
	if err == nil {
		t.Cleanup(c.Close)
	}
	return c, err
}

func ask(c *Carrier, path string, body []byte) string {
	w, method := httptest.NewRecorder(), http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	c.ServeHTTP(w, httptest.NewRequest(method, path, bytes.NewReader(body)))
	return fmt.Sprint(w.Code, " ", w.Body)
}

func TestACarrierTakesUpOnlyItsBroadcastersPresentChannels(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, _ := carry(t, linkOf(Main, "final"))
		want := func(path string, body []byte, answer string) {
			t.Helper()
			if got := ask(c, path, body); !strings.Contains(got, answer) {
				t.Errorf("%s: got %q, want %q", path, got, answer)
			}
		}
		want("/metrics", nil, "final /metrics")
		_, stranger, _ := ed25519.GenerateKey(nil)
		want(InvitationPath, sign(stranger, linkOf("b", "old"), time.Now()), "403")
		want("/channels/b/x", nil, "503")

		old := sign(key, linkOf("b", "old"), time.Now())
		want(InvitationPath, old, "200")
		want("/channels/b/x", nil, "old /x")
		want("/hls/"+linkOf("b", "old").TagText()+"/x", nil, "old /hls/")
		want("/x", nil, "final /x")
		want("/metrics", nil, `layermesh_relay_ok{channel="b"} 1`)

		time.Sleep(time.Second)
		want(InvitationPath, sign(key, linkOf("b", "new"), time.Now()), "409")
		time.Sleep(replaceAfter)
		want(InvitationPath, sign(key, linkOf("b", "new"), time.Now()), "200")
		time.Sleep(replaceAfter)
		want(InvitationPath, old, "200")
		want("/channels/b/x", nil, "new /x")

		time.Sleep(dropAfter + time.Minute)
		want("/channels/b/x", nil, "503")
		want("/x", nil, "final /x")
	})
}

// A television gives up at a 404, and a cache keeps it.
func TestACarrierThatHasJustStartedDeniesNoChannelsVideo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, _ := carry(t, linkOf(Main, "final"))
		own, other := linkOf(Main, "final").HLSPath(), linkOf("b", "x").HLSPath()
		if got := ask(c, own, nil) + ask(c, other, nil); !strings.HasPrefix(got, "200 final "+own+"503") {
			t.Errorf("before any invitation, it answers %q", got)
		}
		time.Sleep(replaceAfter)
		if got := ask(c, other, nil); !strings.HasPrefix(got, "200 final") {
			t.Errorf("when one would have come, it answers %q", got)
		}
	})
}

func TestACarrierFollowsAChannelThatIsRenamed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, _ := carry(t, linkOf("old", "x"))
		before := sign(key, linkOf("old", "x"), time.Now())
		time.Sleep(time.Second)
		for _, invitation := range [][]byte{sign(key, linkOf("new", "x"), time.Now()), before} {
			ask(c, InvitationPath, invitation)
			if all := c.all(); len(all) != 1 || all[0].name != "new" {
				t.Fatalf("it carries %d, and its HLS is that of %q", len(all), all[0].name)
			}
		}
	})
}

func TestACarrierRefusesLinksThatCannotGoTogether(t *testing.T) {
	other := linkOf("b", "x")
	other.Stream.Key = make([]byte, ed25519.PublicKeySize)
	for want, link := range map[string]streamlink.Link{"different keys": other, "two links": linkOf(Main, "x")} {
		if _, err := carry(t, linkOf(Main, "final"), link); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzInvitation(f *testing.F) {
	f.Add(sign(key, linkOf("b", "x"), time.Unix(0, 0)))
	f.Fuzz(func(t *testing.T, body []byte) {
		if link, _, err := open(key.Public().(ed25519.PublicKey), body); err == nil && link.Stream.Name != "x" {
			t.Errorf("%v was never signed", link)
		}
	})
}
