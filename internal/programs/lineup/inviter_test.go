package lineup

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/streamlink"
)

func TestAServerIsSentOneRenewalForAllChannelsAndHasThemAgainAfterARestart(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		var carrier atomic.Pointer[Carrier]
		var requests atomic.Int64
		restart := func() {
			c, _ := carry(t, linkOf(Main, "x"))
			carrier.Store(c)
		}
		restart()
		server := memnet.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			requests.Add(1)
			carrier.Load().ServeHTTP(w, r)
		}))
		var inviter Inviter
		var secret atomic.Bool
		const channels = Most - 1
		for i := range channels {
			name := fmt.Sprint("c", i)
			go inviter.Invite(t.Context(), http.DefaultClient, key, secret.Load, func() (streamlink.Link, []string) {
				return linkOf(name, name), []string{Address(server.URL, name)}
			})
		}
		wantAll := func(when string) {
			if got := len(carrier.Load().all()); got != Most {
				t.Errorf("%s, it carries %d channels", when, got)
			}
		}
		time.Sleep(time.Second)
		wantAll("at first")
		requests.Store(0)
		const rounds = 30
		time.Sleep(rounds * inviteEvery)
		if n := requests.Load(); n > rounds {
			t.Errorf("it had %d requests in %d rounds", n, rounds)
		}
		if got := ask(carrier.Load(), InvitationPath, sign(key, linkOf("c7", "another"), time.Now())); !strings.HasPrefix(got, "409") {
			t.Errorf("a channel that is being renewed gave way to another: %s", got)
		}
		restart()
		time.Sleep(inviteEvery)
		wantAll("after a restart")
		secret.Store(true)
		time.Sleep(2 * inviteEvery)
		if metrics := ask(carrier.Load(), "/metrics", nil); strings.Contains(metrics, `"c7"`) {
			t.Error("a channel that has become unlisted is still named")
		}
	})
}

func TestARenewalThatIsForgedOrPlayedAgainKeepsNoChannel(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, _ := carry(t, linkOf(Main, "x"))
		link := linkOf("b", "old")
		ask(c, InvitationPath, sign(key, link, time.Now()))
		time.Sleep(time.Second)
		body := signJSON(key, renewalContext, renewal{[]string{markOf(link, false)}, time.Now()})
		for range dropAfter/time.Minute + 2 {
			ask(c, RenewalPath, body)
			forged := signJSON(key, invitationContext, renewal{[]string{markOf(link, false)}, time.Now()})
			if got := ask(c, RenewalPath, forged); !strings.HasPrefix(got, "403") {
				t.Fatal(got)
			}
			time.Sleep(time.Minute)
		}
		if c.named("b") != nil {
			t.Error("it is still carried")
		}
	})
}
