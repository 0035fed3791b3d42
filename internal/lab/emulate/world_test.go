package emulate

import (
	"slices"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/scenario"
)

func TestNATsDecideWhoCanConnect(t *testing.T) {
	s, err := scenario.Parse([]byte(`
viewers = 12
duration_s = 60
stream = { segment_ms = 1000, delay_ms = 8000, layers_kbps = [500] }
origin = { upload_mbps = 5 }
network = { rtt_ms = [20, 120] }
class = [
	{ name = "o", share = 0.5, upload_mbps = [1, 1], download_mbps = [9, 9] },
	{ name = "c", share = 0.25, upload_mbps = [1, 1], download_mbps = [9, 9], nat = "cone" },
	{ name = "s", share = 0.25, upload_mbps = [1, 1], download_mbps = [9, 9], nat = "symmetric" },
]`))
	if err != nil {
		t.Fatal(err)
	}
	plan := s.Plan()
	world := NewWorld(plan)
	for _, a := range plan.Audience {
		for _, b := range plan.Audience {
			pair := a.Class.Name + b.Class.Name
			if _, ok := world.Route(0, a.Addr(), b.Addr()); ok == slices.Contains([]string{"cs", "sc", "ss"}, pair) {
				t.Fatalf("whether %s can connect is %v", pair, ok)
			}
		}
		for _, host := range []mesh.Addr{mesh.Origin, mesh.Tracker(0)} {
			if _, ok := world.Route(0, host, a.Addr()); !ok {
				t.Fatalf("%d cannot reach %s", host, a.Class.Name)
			}
		}
	}
}
