//go:build browser

package e2e

import (
	"net/url"
	"path/filepath"
	"testing"

	"layermesh/internal/ledger/ingest"
)

func TestTheDashboardWorksWithTheTokenInItsAddress(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	address := must(url.Parse(o.admin))
	address.User = url.UserPassword("anyone", must(ingest.ReadToken(filepath.Join(filepath.Dir(o.token), "admin.token"))))
	open(t, address).until(`document.getElementById("facts").textContent.includes("No segments yet")`)
}
