package origin

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"layermesh/internal/network/streamlink"
)

func TestAnUpgradeThatBeginsAnotherBroadcastKeepsItsLinkSecret(t *testing.T) {
	cfg := testConfig(t)
	must(0, os.CopyFS(cfg.Data, os.DirFS("../../ledger/upgrade/testdata/0.2")))
	must(0, os.RemoveAll(filepath.Join(cfg.Data, currentFile)))
	if status, body := get(http.DefaultClient, start(t, cfg, false).public.url+streamlink.LinkPath); status != http.StatusNotFound {
		t.Errorf("a stranger got %d %s", status, body)
	}
}
