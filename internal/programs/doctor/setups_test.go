package doctor

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/fstest"

	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/relay"
	"layermesh/internal/programs/web"
)

func TestACertificateWithAByteOrderMarkPasses(t *testing.T) {
	text, roots := issue(p256, 60)
	file := filepath.Join(t.TempDir(), "cert.pem")
	os.WriteFile(file, append([]byte("\ufeff"), text...), 0o600)
	want(t, checkSaved(t.Context(), settings.Config{URL: "https://live.example.org", TLSCert: file, TLSKey: file}, roots, nil), OK, "good until")
}

func TestAnArchiveOnRootsDiskIsFound(t *testing.T) {
	cfg := someSettings(t)
	broadcast(t, cfg)
	os.MkdirAll(filepath.Join(cfg.Data, "archive"), 0o755)
	f, _ := checkOwners(cfg, func(path string) (uint32, bool) {
		return map[bool]uint32{false: 65534}[filepath.Base(path) == "archive"], true
	}, anyGroup)
	want(t, f, Fail, "archive")
}

func TestACDNThatCannotReachTheOriginIsFound(t *testing.T) {
	for status, fails := range map[int]bool{http.StatusOK: false, http.StatusNotFound: true, http.StatusBadGateway: true} {
		link := streamlink.Link{CDN: serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))}
		if slices.ContainsFunc(ForLink(link, nil), func(c Check) bool { return c.Topic == "relay" && c.Run(t.Context()).Verdict == Fail }) != fails {
			t.Errorf("one that answers %d is misjudged", status)
		}
	}
}

func TestAnotherReleasesPageIsFound(t *testing.T) {
	name, ours := web.Core()
	hosting := func(core []byte) Finding {
		return checkPage(t.Context(), serve(t, http.FileServerFS(fstest.MapFS{"live/" + name: {Data: core}}))+"/live/")
	}
	want(t, hosting(ours), OK, "is there")
	if f := hosting([]byte("older")); (f.Verdict == Fail) != web.Built() {
		t.Errorf("got %+v", f)
	}
}

func TestAnExportThatLacksAFileOrIsOfAnotherReleaseIsFound(t *testing.T) {
	dir := t.TempDir()
	if err := web.Export(dir); err != nil {
		want(t, checkPage(t.Context(), serve(t, http.FileServerFS(os.DirFS("../web/static")))), OK, "is there") // with no page of its own, it cannot tell
		return
	}
	address, index := serve(t, http.FileServer(http.Dir(dir))), filepath.Join(dir, "index.html")
	want(t, checkPage(t.Context(), address), OK, "is there")
	html := must(os.ReadFile(index))
	needs, _ := web.Needs(html)
	if len(needs) != 3 {
		t.Errorf("it needs %v", needs)
	}
	for _, name := range needs {
		path := filepath.Join(dir, name)
		must(0, os.Rename(path, path+".gone"))
		want(t, checkPage(t.Context(), address), Fail, "lacks "+name)
		must(0, os.Rename(path+".gone", path))
	}
	for path, older := range map[string][]byte{index: must(os.ReadFile("../web/static/index.html")), filepath.Join(dir, web.Script): []byte("older")} {
		was := must(os.ReadFile(path))
		must(0, os.WriteFile(path, older, 0o644))
		want(t, checkPage(t.Context(), address), Fail, "another release")
		must(0, os.WriteFile(path, was, 0o644))
	}
}

func TestARelayThatIsNotInTheMeshIsFound(t *testing.T) {
	var link streamlink.Link
	h := relay.Health{Relay: dashboard.Relay{OK: true, Tag: dashboard.Veil(link.TagText())}, Places: 9, Diagnosis: transport.NoPath.String()}
	want(t, judgeRelay("it", link, h), Fail, "UDP port")
}

func TestVideoFromARelayIsNoSignThatTheOriginCanBeReached(t *testing.T) {
	want(t, joining{connected: true, fed: true}.judge("it"), Fail, "does not reach the origin")
}
