package origin

import (
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/objects"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/origin/shelf"
)

// pullURL returns the address that the operator gives a CDN.
func (r running) pullURL() string {
	<-r.Linked()
	return strings.TrimSpace(string(must(os.ReadFile(filepath.Join(r.cfg.Data, folder.PullFile)))))
}

func (r running) manifestPath(seq uint32, secret []byte) string {
	names := objects.Names{Tag: r.broadcast.Identity().Tag(), Secret: secret}
	return names.Folder(objects.Manifest) + names.Name(objects.Object{Kind: objects.Manifest, Seq: seq})
}

func TestObjectsAreServedOnlyAtTheSecretAddress(t *testing.T) {
	memnet.Test(t, testObjectsAreServedOnlyAtTheSecretAddress)
}

func testObjectsAreServedOnlyAtTheSecretAddress(t *testing.T) {
	r := start(t, testConfig(t), true)
	path := r.manifestPath(r.insist(t, 0).Seq, nil)
	await(t, "the manifest is served", func() bool {
		_, body := get(http.DefaultClient, r.pullURL()+path)
		_, err := r.broadcast.Identity().Open([]byte(body))
		return err == nil
	})
	for _, prefix := range []string{"", "/pull", "/pull/" + strings.Repeat("0", 32)} {
		if code, _ := get(http.DefaultClient, r.public.URL+prefix+path); code != http.StatusNotFound {
			t.Errorf("a stranger who asked under %q got %d", prefix, code)
		}
	}
	if code, _ := get(http.DefaultClient, r.public.URL+r.shelf.Folder()+objects.NowName); code != http.StatusOK {
		t.Errorf("a stranger who asked the time got %d", code)
	}
	if mode := must(os.Stat(filepath.Join(r.cfg.Data, folder.PullFile))).Mode().Perm(); mode != 0o600 {
		t.Errorf("the secret address can be read by others: %v", mode)
	}
}

func TestWithTicketsTheCDNsAddressAloneOpensNothing(t *testing.T) {
	memnet.Test(t, testWithTicketsTheCDNsAddressAloneOpensNothing)
}

func testWithTicketsTheCDNsAddressAloneOpensNothing(t *testing.T) {
	cfg := testConfig(t)
	issuer, _, _ := ed25519.GenerateKey(nil)
	cfg.TicketIssuer = dashboard.KeyText(issuer)
	r := start(t, cfg, true)
	seq := r.insist(t, 0).Seq
	await(t, "the manifest is served with its code", func() bool {
		code, _ := get(http.DefaultClient, r.pullURL()+r.manifestPath(seq, r.shelf.Access().Secret))
		return code == http.StatusOK
	})
	if code, _ := get(http.DefaultClient, r.pullURL()+r.manifestPath(seq, nil)); code != http.StatusForbidden {
		t.Errorf("with no code, it got %d", code)
	}
}

func TestEveryMemberServesObjectsUntilItIsCutOff(t *testing.T) {
	memnet.Test(t, testEveryMemberServesObjectsUntilItIsCutOff)
}

func testEveryMemberServesObjectsUntilItIsCutOff(t *testing.T) {
	g := newTeam(t, 3)
	e := g.encoder()
	e.more(t, 3)
	last := g.members[0]
	path := func() string {
		acks := e.acked()
		return shelf.CDNPath(last.broadcast.Key) + last.manifestPath(acks[len(acks)-1].Seq, nil)
	}
	for _, m := range g.members {
		await(t, "each member serves it", func() bool { code, _ := get(http.DefaultClient, m.public.URL+path()); return code == http.StatusOK })
	}
	g.crash(1)
	g.crash(2)
	await(t, "the last sends a cache elsewhere", func() bool {
		code, _ := get(http.DefaultClient, last.public.URL+path())
		return code == http.StatusServiceUnavailable
	})
}

func TestTheAllowanceFollowsTheSettingsOverARestart(t *testing.T) {
	memnet.Test(t, testTheAllowanceFollowsTheSettingsOverARestart)
}

func testTheAllowanceFollowsTheSettingsOverARestart(t *testing.T) {
	cfg := testConfig(t)
	for i, want := range []float64{servers.Unlimited, 0} {
		cfg.CDNFill = []string{settings.FillAll, settings.FillBase}[i]
		r := start(t, cfg, i == 0)
		await(t, "the allowance for "+cfg.CDNFill+" is signed", func() bool {
			b := r.seat.Bulletin(stream.Allowance)
			return b.Version > 0 && servers.DecodeAllowance(b.Body).Upper == want
		})
		r.stop()
	}
}

func TestTheOperatorIsToldWhileTheCDNFails(t *testing.T) {
	memnet.Test(t, testTheOperatorIsToldWhileTheCDNFails)
}

func testTheOperatorIsToldWhileTheCDNFails(t *testing.T) {
	cfg := testConfig(t)
	var behaviour atomic.Pointer[http.HandlerFunc]
	behave := func(h http.HandlerFunc) { behaviour.Store(&h) }
	behave(http.NotFound)
	cdn := memnet.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { (*behaviour.Load())(w, r) }))
	t.Cleanup(cdn.Close)
	cfg.CDN, cfg.Synthetic = cdn.URL, true
	r := start(t, cfg, true)
	state := func() string {
		w := httptest.NewRecorder()
		r.dashboard.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/state", nil))
		return w.Body.String()
	}
	await(t, "it is told of the refusals", func() bool { return strings.Contains(state(), "is not serving the stream: it answers 404") })
	behave(func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte("<html>")) })
	await(t, "it is told of the wrong bytes", func() bool { return strings.Contains(state(), "did not sign") })
	behave(httputil.NewSingleHostReverseProxy(must(url.Parse(r.pullURL()))).ServeHTTP)
	await(t, "the warning ends", func() bool { return !strings.Contains(state(), string(dashboard.CDNDown)) })
}
