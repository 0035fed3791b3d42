package origin

import (
	"io"
	"net/http"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/programs/web"
)

// Only a healthy newcomer can show that they are wrong, and it needs the page.
func TestChildrenWhoFindTheLineFullCannotKeepNewcomersFromThePage(t *testing.T) {
	if !web.Built() {
		t.Skip(web.ErrNotBuilt)
	}
	cfg := testConfig(t)
	cfg.LayersKbps, cfg.UploadMbps = nil, 60
	s := start(t, cfg, false)
	c := s.encoder()
	s.seeding.loop.Do(func(mesh.Time) { s.seeding.upload = func() float64 { return paced * 0.4 * mesh.Mbps } })
	must(c.Put(t.Context(), segment(0, 5), ""))
	for _, path := range []string{"/", "/built/mesh.bin"} {
		reply := must(http.Get(s.public.url + path))
		_, err := io.Copy(io.Discard, reply.Body)
		if reply.Body.Close(); reply.StatusCode != http.StatusOK || err != nil {
			t.Fatalf("%s: %s, %v", path, reply.Status, err)
		}
	}
}
