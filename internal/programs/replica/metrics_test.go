package replica_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"layermesh/internal/core/servers"
)

func TestATrackerServesMetrics(t *testing.T) {
	w := newWorld(t)
	member, lone := w.port(servers.Member), w.linked(servers.Tracker)
	says := func(line string) func() bool {
		return func() bool {
			reply, err := http.Get(lone.Address + "/metrics")
			if err != nil {
				return false
			}
			defer reply.Body.Close()
			text, _ := io.ReadAll(reply.Body)
			return strings.Contains(string(text), "\nlayermesh_tracker_"+line+"\n")
		}
	}
	w.post(member, lone)
	w.startTracker(lone)
	w.until("it says that it has no origin", says("ok 0"))
	w.startMember(member)
	w.broadcast()
	w.until("it says that it has one", says("ok 1"))
	w.watch(true)
	w.until("it has counted a viewer", says("joins_total 1"))
}
