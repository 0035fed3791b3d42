//go:build browser && tickets

package e2e

import (
	"net/http"
	"strings"
	"testing"
)

func TestTicketsAreNeededToRewind(t *testing.T) {
	p := startPaywall(t)
	p.awaitMade(14)
	b := p.visit(replayProbe)
	b.until("window.seen?.Layers.length && player.rewindable > seen.Layers.length + 5")
	eval[any](b, "player.behind = Infinity, 0")
	if got := b.awaitReplayed(3); !strings.HasPrefix(got[0], "1:") || !strings.HasPrefix(got[2], "3:") {
		t.Errorf("it replayed %v", got)
	}
	for _, name := range []string{"1.manifest", "1/1.layer", "passes/1/nothing"} {
		reply := must(http.Get(p.link.Relays[0] + "/objects/" + p.link.TagText() + "/past/" + name))
		if reply.Body.Close(); reply.StatusCode != http.StatusForbidden {
			t.Errorf("with no ticket, %s gave %s", name, reply.Status)
		}
	}
}
