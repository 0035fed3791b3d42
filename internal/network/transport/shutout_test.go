package transport

import (
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
)

func TestOnlyAMemberCanTellAViewerWithNeighboursThatItsLinkIsOld(t *testing.T) {
	for role, want := range map[servers.Role]Diagnosis{servers.Member: WrongLink, servers.Tracker: NoProblem} {
		e := &Endpoint{site: &Site{servers: []server{{Server: servers.Server{Role: role}}}}, conns: map[mesh.Addr]*conn{1: nil}}
		for range sureRefusals {
			(&line{e: e}).shutOut(WrongLink)
		}
		if got := e.Diagnosis(); got != want {
			t.Errorf("after refusals by role %v, it says %q", role, got)
		}
	}
}
