package relay

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/programs/origin"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/replica"
)

func TestARelayThatIsNotListedFindsAnOriginWithNoTrackerOfItsOwn(t *testing.T) {
	memnet.Test(t, testARelayThatIsNotListedFindsAnOriginWithNoTrackerOfItsOwn)
}

func testARelayThatIsNotListedFindsAnOriginWithNoTrackerOfItsOwn(t *testing.T) {
	tracker, c := &httptest.Server{Listener: memnet.Listen(t), Config: &http.Server{}}, settings.Default()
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
	r := start(t, &link, 20)
	await(t, "it to know of an origin to report to", func() bool { return len(r.origins()) == 1 })
	if trackers := r.viewer.Servers().Addresses(servers.Member, servers.Tracker); !slices.Equal(trackers, c.Trackers) || slices.Equal(r.origins(), trackers) {
		t.Errorf("the trackers are %v, and the origins %v", trackers, r.origins())
	}
}
