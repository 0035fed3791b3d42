package relay

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"net/url"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/ticket"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/video/hls"
)

func standing() mesh.Time { return 0 }

func TestATelevisionOnceAdmittedPlaysToTheEndAtAnyRelay(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	site, hour := ticket.Issuer{Key: key, Audience: "final"}, func(n int64) time.Time { return time.Unix(3600*n, 0) }
	at := func(hours mesh.Time, broadcast, secret, query string) (string, error) {
		g := hlsGate{rule: ticket.Rule{Issuer: public, Audience: broadcast}, secret: []byte(secret), originTime: func() (mesh.Time, bool) { return hours * time.Hour, hours > 0 }, ownTime: standing}
		return g.admit(must(url.ParseQuery(query)))
	}
	token := "token=" + site.Bearer(hour(2), time.Time{})
	session, limited := must(at(1, "final", "s", token)), must(at(1, "final", "s", "token="+site.Bearer(hour(2), hour(5))))
	for name, c := range map[string]struct {
		hours                    mesh.Time
		broadcast, secret, query string
		want                     error
	}{
		"long after its token expired":  {99, "final", "s", session, nil},
		"within the time allowed":       {4, "final", "s", limited, nil},
		"after it":                      {5, "final", "s", limited, errEnded},
		"with the time altered":         {5, "final", "s", session[:19] + limited[19:], errBadSession},
		"at another broadcast":          {1, "semi", "s", session, errBadSession},
		"at someone else's relay":       {1, "final", "t", session, errBadSession},
		"with a line for the playlist":  {1, "final", "s", session + "%0A", errBadSession},
		"with nothing":                  {1, "final", "s", "", ticket.ErrMissing},
		"coming late":                   {2, "final", "s", token, ticket.ErrExpired},
		"with another's token":          {1, "semi", "s", token, ticket.ErrOtherBroadcast},
		"with a neighbour's ticket":     {1, "final", "s", "token=" + site.Ticket(public, hour(2)), ticket.ErrNotForHLS},
		"before the time is known":      {0, "final", "s", token, errNoTime},
		"at a relay that has no secret": {1, "final", "", token, errNoSecret},
	} {
		if _, err := at(c.hours, c.broadcast, c.secret, c.query); !errors.Is(err, c.want) {
			t.Errorf("%s: %v, want %v", name, err, c.want)
		}
	}
}

func TestOnlyRelaysWithTheSameSecretAndBroadcastNameSegmentsAlike(t *testing.T) {
	key := func(broadcast, secret string) string {
		link := streamlink.Link{Stream: stream.Identity{Name: broadcast}, Issuer: make([]byte, ed25519.PublicKeySize)}
		return namesOf(link, []byte(secret)).Name(objects.Object{Kind: objects.HLS, Seq: 1, Layer: 1})
	}
	ours, open := key("final", "s"), key("final", "")
	if ours != key("final", "s") || ours == key("final", "t") || ours == key("semi", "s") || open == "" || open == key("final", "") {
		t.Error("a stranger can work out the names, or another relay cannot")
	}
}

func TestOneTokenDoesNotAdmitAnyNumberOfTelevisions(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	g := hlsGate{rule: ticket.Rule{Issuer: public, Audience: "final"}, secret: []byte("s"), originTime: func() (mesh.Time, bool) { return time.Hour, true }, ownTime: standing}
	token, admitted := ticket.Issuer{Key: key, Audience: "final"}.Bearer(time.Unix(7200, 0), time.Time{}), 0
	for range 1000 {
		if _, err := g.admit(url.Values{"token": {token}}); err == nil {
			admitted++
		}
	}
	if admitted > 100 {
		t.Errorf("one token admitted %d at once", admitted)
	}
}

func TestACrowdOnOneSessionIsHeldBackAndNoOtherHousehold(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	now, site := time.Hour, ticket.Issuer{Key: key, Audience: "final"}
	g := hlsGate{rule: ticket.Rule{Issuer: public, Audience: "final"}, secret: []byte("s"), originTime: func() (mesh.Time, bool) { return now, true }, ownTime: func() mesh.Time { return now }}
	begin := func() url.Values { // in the same second
		return must(url.ParseQuery(must(g.admit(url.Values{"token": {site.Bearer(time.Unix(7200, 0), time.Time{})}}))))
	}
	leaked, household, served := begin(), begin(), 0
	const seconds = 60
	for range 4 * seconds {
		now += time.Second / 4
		for range 250 {
			if _, err := g.admit(leaked); err == nil {
				served++
			}
		}
		for range 6 {
			if _, err := g.admit(household); err != nil {
				t.Fatalf("six televisions that each read four playlists a second: %v", err)
			}
		}
	}
	if served > 40*seconds {
		t.Errorf("of a thousand players on one session, %d were served each second", served/seconds)
	}
}

// The last letter of a signature has four bits to spare.
func TestATokenThatIsSpeltOtherwiseHasTheSameLimit(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	g := hlsGate{rule: ticket.Rule{Issuer: public, Audience: "final"}, secret: []byte("s"), originTime: func() (mesh.Time, bool) { return time.Hour, true }, ownTime: standing}
	token, admitted := ticket.Issuer{Key: key, Audience: "final"}.Bearer(time.Unix(7200, 0), time.Time{}), 0
	for letter := range byte(16) {
		spelt := token[:len(token)-1] + string(token[len(token)-1]+letter)
		for range readsAtOnce {
			if _, err := g.admit(url.Values{"token": {spelt}}); err == nil {
				admitted++
			}
		}
	}
	if admitted != readsAtOnce {
		t.Errorf("one token admitted %d at once", admitted)
	}
}

func TestATelevisionIsNotRefusedWhenTheOriginsTimeStepsBack(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	now := time.Hour
	g := hlsGate{rule: ticket.Rule{Issuer: public, Audience: "final"}, secret: []byte("s"), originTime: func() (mesh.Time, bool) { return now, true }, ownTime: standing}
	token := url.Values{"token": {ticket.Issuer{Key: key, Audience: "final"}.Bearer(time.Unix(7200, 0), time.Time{})}}
	for _, step := range []time.Duration{0, -3 * time.Second, -time.Minute} {
		now += step
		if _, err := g.admit(token); err != nil {
			t.Errorf("after a step of %v: %v", step, err)
		}
	}
}

func TestARelayWithNoSecretOfItsOwnAdmitsTelevisionsByTheOrigins(t *testing.T) {
	memnet.Test(t, testARelayWithNoSecretOfItsOwnAdmitsTelevisionsByTheOrigins)
}

func testARelayWithNoSecretOfItsOwnAdmitsTelevisionsByTheOrigins(t *testing.T) {
	link := streamlink.Link{Stream: archiveID, Trackers: []string{"http://" + ports.Loopback()}, Issuer: archiveID.Key}
	given := func(own, lent string) (key, segment string) {
		noTicket := func(ticket.Request) (string, error) { return "", errEnded }
		r := must(Start(Config{Link: link, Upload: mesh.Mbps, Network: rtc.Config{Listen: "127.0.0.1:0"}, Tickets: noTicket, HLSSecret: []byte(own)}, quiet))
		defer r.Close()
		if _, err := r.hls.Admit(nil); !errors.Is(err, hls.ErrUnsure) {
			t.Errorf("before it has joined, it says %v", err)
		}
		must(0, r.gainAccess(bytes.NewReader(must(json.Marshal(dashboard.Access{Secret: []byte(lent)})))))
		return string(r.hlsGate.key()), r.hls.Names().Name(objects.Object{Kind: objects.HLS, Seq: 1, Layer: 1})
	}
	for _, c := range []struct {
		own, lent string
		same      bool
	}{{"", "first", true}, {"", "after a retire", false}, {"its own", "after a retire", true}} {
		key, segment := given(c.own, "first")
		if k, s := given(c.own, c.lent); k == "" || k == c.lent || (k == key) != c.same || (s == segment) != c.same {
			t.Errorf("%+v gives the keys %q and %q, and the segments %s and %s", c, key, k, segment, s)
		}
	}
}
