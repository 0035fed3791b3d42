package cdn_test

import (
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/cdn"
	"layermesh/internal/core/peer/status"
)

// The relay stands for a mesh that brings manifests and no video.
func TestAViewerThatIsSoldEveryBasePlaysThoughThatSourceOnceFailedOverAManifest(t *testing.T) {
	o := newOffice(t)
	o.tamper = func(r cdn.Request, a *answer) {
		if r.Source == relay.Address && r.IsVideo() {
			*a = answer{outcome: cdn.Full}
		} else if r.Source == paid.Address && !r.IsVideo() {
			*a = answer{outcome: cdn.Failed}
		}
	}
	o.join(paid, relay).run(10 * s)
	o.steady(20, "1")
	if stats := o.Stats(); stats.State == mesh.Queued || o.reason == status.NoRoom || stats.Mainstay != paid.Address {
		t.Errorf("it is told %v, with %+v", o.reason, stats.Stats)
	}
}
