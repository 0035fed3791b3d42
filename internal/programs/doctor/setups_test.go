package doctor

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/fstest"

	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/origin"
	"layermesh/internal/programs/web"
)

func TestACertificateWithAByteOrderMarkPasses(t *testing.T) {
	text, roots := issue(p256, 60)
	file := filepath.Join(t.TempDir(), "cert.pem")
	os.WriteFile(file, append([]byte("\ufeff"), text...), 0o600)
	want(t, checkSaved(t.Context(), origin.Config{URL: "https://live.example.org", TLSCert: file, TLSKey: file}, roots, nil), OK, "good until")
}

func TestAnArchiveOnRootsDiskIsFound(t *testing.T) {
	cfg := settings(t)
	broadcast(t, cfg)
	os.MkdirAll(filepath.Join(cfg.Data, "archive"), 0o755)
	f, _ := checkOwners(cfg, func(path string) (uint32, bool) {
		return map[bool]uint32{false: 65534}[filepath.Base(path) == "archive"], true
	}, anyGroup)
	want(t, f, Fail, "archive")
}

func TestACDNThatCannotReachTheOriginIsFound(t *testing.T) {
	for status, fails := range map[int]bool{http.StatusNotFound: false, http.StatusBadGateway: true} {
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
