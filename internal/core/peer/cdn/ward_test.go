package cdn_test

import (
	"testing"

	"layermesh/internal/core/servers"
)

func TestAViewerKeepsToTheShareOfTheWardThatItsTrackerNames(t *testing.T) {
	o := newOffice(t).join(paid)
	o.allow(servers.Allowance{Crowded: 1, CrowdedShut: 1})
	o.run(10 * s)
	o.steady(20, "1")
	o.allow(servers.Allowance{Crowded: 1 << 9, CrowdedShut: 1})
	o.run(20 * s)
	requests := len(o.requests)
	if o.run(10 * s); len(o.requests) > requests {
		t.Errorf("shut out, it made %d requests", len(o.requests)-requests)
	}
}
