package relay

// What the broadcaster has closed stays closed.

import (
	"fmt"
	"net/http"
	"testing"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/programme"
)

func TestARelayThatLosesTheOriginDoesNotReopenTheMatchBefore(t *testing.T) {
	memnet.Test(t, testARelayThatLosesTheOriginDoesNotReopenTheMatchBefore)
}

func testARelayThatLosesTheOriginDoesNotReopenTheMatchBefore(t *testing.T) {
	o := newOutpost(t)
	served := func(seq uint32) bool {
		return o.ask(http.MethodGet, fmt.Sprint(o.relay.source.objects.PastFolder(), seq, ".manifest")).Code == http.StatusOK
	}
	o.order(programme.Start)
	await(t, "the rehearsal", func() bool { return o.knows(6) })
	rehearsal := o.order(programme.End)
	await(t, "its end to be within reach", func() bool { return served(rehearsal.Last) })
	o.order(programme.Start)
	await(t, "the match, in which nobody rewinds", func() bool { return o.knows(rehearsal.Last + 12) })
	if o.stopOrigin(); served(rehearsal.Last) {
		t.Error("it serves the rehearsal")
	}
}
