package origin

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"sync/atomic"
	"testing"

	"layermesh/internal/lab/known"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/objects"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/origin/shelf"
)

// tenant stands in for a relay.
type tenant struct {
	*httptest.Server
	key ed25519.PrivateKey
	tag atomic.Value // a string
	now atomic.Value // its answer at [objects.NowName]
}

func newTenant(t *testing.T) *tenant {
	r := new(tenant)
	_, r.key, _ = ed25519.GenerateKey(nil)
	r.tag.Store("")
	r.now.Store("")
	r.Server = memnet.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if path.Base(req.URL.Path) == objects.NowName {
			w.Write([]byte(r.now.Load().(string)))
		} else {
			public := r.health()
			public.Tag = dashboard.Veil(public.Tag)
			json.NewEncoder(w).Encode(public)
		}
	}))
	t.Cleanup(r.Close)
	return r
}

func (r *tenant) health() dashboard.Relay {
	return dashboard.Relay{Tag: r.tag.Load().(string), Key: dashboard.KeyText(r.key.Public().(ed25519.PublicKey))}
}

func (r *tenant) report(o running) (a dashboard.Access) {
	r.tag.Store(o.roster.Bare().TagText())
	h, w := r.health(), httptest.NewRecorder()
	h.TimeMS = o.seat.Status().Time.Milliseconds()
	o.forViewers.ServeHTTP(w, httptest.NewRequest(http.MethodPost, dashboard.ReportPath, bytes.NewReader(h.Sign(r.key))))
	json.Unmarshal(w.Body.Bytes(), &a)
	return a
}

// gain reports until it is given what opens the objects.
func (r *tenant) gain(t *testing.T, o running) (a dashboard.Access) {
	t.Helper()
	await(t, "the relay has the secrets", func() bool {
		a = r.report(o)
		return a.Secret != nil && o.opens(a.Pull, a.Secret)
	})
	return a
}

// opens reports whether an address is accepted. Its segment is far ahead, so the answer does not depend on the time.
func (r running) opens(pull string, secret []byte) bool {
	_, body := get(http.DefaultClient, r.public.URL+pull+r.manifestPath(1<<30, secret))
	return bytes.HasPrefix([]byte(body), []byte("that object is not here"))
}

func (r running) changeRelays(t *testing.T, retire, add string) {
	t.Helper()
	await(t, "the relays are changed", func() bool {
		_ = r.desk.Change(t.Context(), control.Change{Role: control.RoleRelay, Retire: retire, Add: add}) // one that times out may have been done
		listed := r.shelf.Access().Relays
		return !slices.Contains(listed, retire) && (add == "" || slices.Contains(listed, add))
	})
}

func paidConfig(t *testing.T) settings.Config {
	cfg := testConfig(t)
	issuer, _, _ := ed25519.GenerateKey(nil)
	cfg.TicketIssuer = dashboard.KeyText(issuer)
	return cfg
}

func TestARetiredRelaysSecretsOpenNothing(t *testing.T) {
	memnet.Test(t, testARetiredRelaysSecretsOpenNothing)
}

func testARetiredRelaysSecretsOpenNothing(t *testing.T) {
	cfg, listed, named, staying := paidConfig(t), newTenant(t), newTenant(t), newTenant(t)
	cfg.Relays, cfg.RelayKeys = []string{listed.URL}, []string{staying.health().Key, named.health().Key}
	o := start(t, cfg, true)
	wantShutOut := func(r *tenant, had dashboard.Access) {
		t.Helper()
		await(t, "the secrets change", func() bool { return staying.gain(t, o).Pull != had.Pull })
		if o.opens(shelf.CDNPath(o.broadcast.Key), had.Secret) || o.opens(had.Pull, o.shelf.Access().Secret) || r.report(o).Pull != "" {
			t.Error("it still has a way in")
		}
	}
	had := listed.gain(t, o)
	o.changeRelays(t, "", staying.URL)
	await(t, "they outlast a relay being added", func() bool { return o.opens(had.Pull, had.Secret) })
	o.changeRelays(t, listed.URL, "")
	wantShutOut(listed, had)

	had = named.gain(t, o)
	o.stop()
	cfg.RelayKeys = cfg.RelayKeys[:1]
	o = start(t, cfg, false)
	wantShutOut(named, had)
}

// Known issue new-16 (strangers): A retired member keeps the signing key and the tokens, until you change the key and the link.

func TestARetiredMemberCanSignNothing(t *testing.T) {
	if known.Bug(t, "new-16", `still has the link's key`) {
		return
	}
	memnet.Test(t, testARetiredMemberCanSignNothing)
}

func testARetiredMemberCanSignNothing(t *testing.T) {
	g := newTeam(t, 3)
	await(t, "it is retired", func() bool {
		_, _ = g.client(0).Change(t.Context(), control.Change{Role: control.RoleMember, Retire: g.cfgs[2].Member})
		return len(g.members[0].seat.Status().Members) == 2
	})
	<-g.members[0].Linked()
	if g.members[0].Link().Stream.Key.Equal(g.members[2].broadcast.Key.Public()) {
		t.Error("it still has the link's key")
	}
}
