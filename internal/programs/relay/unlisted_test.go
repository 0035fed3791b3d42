package relay

import (
	"net/http/httptest"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/known"
	"layermesh/internal/programs/origin"
	"layermesh/internal/programs/replica"
)

func TestARelayThatIsNotListedFindsAnOriginWithNoTrackerOfItsOwn(t *testing.T) {
	if known.Bug(t, "relay-221", `knows of no origin`) {
		return
	}
	tracker, c := httptest.NewUnstartedServer(nil), origin.DefaultConfig()
	c.Data, c.Listen, c.Admin, c.Synthetic, c.LayersKbps = t.TempDir(), "127.0.0.1:0", "127.0.0.1:0", true, []int{100}
	c.OwnTracker, c.Trackers = false, []string{"http://" + tracker.Listener.Addr().String()}
	o := must(origin.Start(t.Context(), c, origin.Options{Log: quiet}))
	t.Cleanup(func() { o.Wait() })
	link := o.Link()
	lone := replica.New(link, 10*mesh.Mbps, quiet)
	tracker.Config.Handler = lone
	tracker.Start()
	t.Cleanup(tracker.Close)
	t.Cleanup(lone.Close)
	if len(start(t, &link, 20).origins()) == 0 {
		t.Error("it has the stream, and knows of no origin to report to")
	}
}
