package origin

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"layermesh/internal/core/servers"
	"layermesh/internal/lab/known"
	"layermesh/internal/network/objects"
	"layermesh/internal/programs/dashboard"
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
	r.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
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
	r.tag.Store(o.roster.template.TagText())
	h, w := r.health(), httptest.NewRecorder()
	h.TimeMS = o.keeper.Status().Time.Milliseconds()
	o.public.routes.ServeHTTP(w, httptest.NewRequest(http.MethodPost, dashboard.ReportPath, bytes.NewReader(h.Sign(r.key))))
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
	_, body := get(http.DefaultClient, r.public.url+pull+r.manifestPath(1<<30, secret))
	return bytes.HasPrefix([]byte(body), []byte("that object is not here"))
}

func (r running) changeRelays(t *testing.T, retire, add string) {
	t.Helper()
	await(t, "the relays are changed", func() bool {
		_ = orders{r.Server}.change(t.Context(), Change{Role: RoleRelay, Retire: retire, Add: add}) // one that times out may have been done
		listed := r.access().Relays
		return !slices.Contains(listed, retire) && (add == "" || slices.Contains(listed, add))
	})
}

func paidConfig(t *testing.T) Config {
	cfg := testConfig(t)
	issuer, _, _ := ed25519.GenerateKey(nil)
	cfg.TicketIssuer = dashboard.KeyText(issuer)
	return cfg
}

func TestARetiredRelaysSecretsOpenNothing(t *testing.T) {
	cfg, listed, named, staying := paidConfig(t), newTenant(t), newTenant(t), newTenant(t)
	cfg.Relays, cfg.RelayKeys = []string{listed.URL}, []string{staying.health().Key, named.health().Key}
	o := start(t, cfg, true)
	wantShutOut := func(r *tenant, had dashboard.Access) {
		t.Helper()
		await(t, "the secrets change", func() bool { return staying.gain(t, o).Pull != had.Pull })
		if o.opens(cdnPath(o.broadcast.Key), had.Secret) || o.opens(had.Pull, o.access().Secret) || r.report(o).Pull != "" {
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

// relaysAfterARestore replaces one relay with another, and then gives the origin the disk that it had before, or a blank one.
func relaysAfterARestore(t *testing.T, blank, witness bool) (listed []string, added string) {
	cfg, old, backup := testConfig(t), newTenant(t), t.TempDir()
	cfg.Relays, added = []string{old.URL}, newTenant(t).URL
	ledgers := filepath.Join(cfg.Data, broadcastsDir)
	o := start(t, cfg, true)
	await(t, "the settings are noted", o.hasNotedSettings)
	if o.stop(); !blank {
		must(0, os.CopyFS(backup, os.DirFS(ledgers)))
	}
	o = start(t, cfg, false)
	if o.changeRelays(t, old.URL, added); witness {
		await(t, "the relay hears of it", func() bool {
			code, body := get(http.DefaultClient, o.public.url+o.objects.Folder()+objects.NowName)
			old.now.Store(body)
			return code == http.StatusOK
		})
	}
	o.stop()
	must(0, errors.Join(os.RemoveAll(ledgers), os.RemoveAll(filepath.Join(cfg.Data, commandedFile))))
	must(0, os.CopyFS(ledgers, os.DirFS(backup)))
	o = start(t, cfg, false)
	if witness {
		await(t, "the relay has been asked", func() bool { return o.roster.forgotten.Load() != nil })
	}
	return o.roster.wanted(o.keeper.Status()).Addresses(servers.Relay), added
}

func TestARestoreUndoesNoRetireThatAServerRemembers(t *testing.T) {
	for name, blank := range map[string]bool{"backup": false, "blank": true} {
		t.Run(name, func(t *testing.T) {
			if listed, added := relaysAfterARestore(t, blank, true); !slices.Equal(listed, []string{added}) {
				t.Errorf("it lists %v, want only %s", listed, added)
			}
		})
	}
}

func TestAGroupThatLosesEveryDiskUndoesNoRetireThatAServerRemembers(t *testing.T) {
	g, cfg, old, added := &team{T: t}, testConfig(t), newTenant(t), newTenant(t).URL
	cfg.Relays = []string{old.URL}
	g.begin(cfg, 3, nil)
	o := g.members[0]
	o.changeRelays(t, old.URL, added)
	await(t, "the relay hears of it", func() bool {
		code, body := get(http.DefaultClient, o.public.url+o.objects.Folder()+objects.NowName)
		old.now.Store(body)
		return code == http.StatusOK
	})
	for i, cfg := range g.cfgs {
		g.crash(i)
		must(0, errors.Join(os.RemoveAll(filepath.Join(cfg.Data, broadcastsDir)), os.RemoveAll(filepath.Join(cfg.Data, commandedFile))))
	}
	for i := range g.cfgs {
		g.start(i)
	}
	for _, m := range g.members {
		await(t, "each member would list only the new relay", func() bool {
			return slices.Equal(m.roster.wanted(m.keeper.Status()).Addresses(servers.Relay), []string{added})
		})
	}
}

func TestARestoreUndoesNoRetireThatNoServerRemembers(t *testing.T) {
	if known.Bug(t, "sec-202", `it lists`) {
		return
	}
	if listed, added := relaysAfterARestore(t, false, false); len(listed) > 0 && listed[0] != added {
		t.Errorf("it lists %v, which was retired", listed)
	}
}

func TestARetiredMemberCanSignNothing(t *testing.T) {
	if known.Bug(t, "new-16", `still has the link's key`) {
		return
	}
	g := newTeam(t, 3)
	await(t, "it is retired", func() bool {
		_, _ = g.client(0).Change(t.Context(), Change{Role: RoleMember, Retire: g.cfgs[2].Member})
		return len(g.members[0].keeper.Status().Members) == 2
	})
	<-g.members[0].Linked()
	if g.members[0].Link().Stream.Key.Equal(g.members[2].broadcast.Key.Public()) {
		t.Error("it still has the link's key")
	}
}
