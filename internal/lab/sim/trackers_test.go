package sim

import (
	"fmt"
	"testing"
	"time"

	"layermesh/internal/lab/link"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
)

// A crowd comes while the leader dies. Its visits cost the members next to nothing, and yet they count it.
func TestLoneTrackersTakeTheArrivals(t *testing.T) {
	for _, wire := range []scenario.Wire{scenario.Plain, scenario.WebRTC} {
		t.Run(string(wire), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse(fmt.Appendf(nil, `
				viewers = 20
				ramp_s = 4
				score_from_s = 10
				duration_s = 35
				stream = {segment_ms = 1000, delay_ms = 8000, layers_kbps = [100, 100]}
				origin = {upload_mbps = 6, members = 3}
				trackers = {count = 2, upload_mbps = 5}
				network = {rtt_ms = [20, 80], wire = %q}
				class = [{name = "home", share = 1.0, upload_mbps = [2, 2], download_mbps = [10, 10]}]
				event = [{at_s = 15, over_s = 3, do = "join", share = 10}, {at_s = 16, do = "origin_loss", pick = "leader"}]`, wire))
			if err != nil {
				t.Fatal(err)
			}
			own, lone, counted := map[time.Duration]int64{}, map[time.Duration]int64{}, 0.0
			r, err := Run(t.Context(), s, Options{Observe: func(now time.Duration, n *Nodes) {
				own[now/time.Second], lone[now/time.Second] = n.Broadcaster.Usage().Bytes[link.Introductions], n.Broadcaster.TrackerUsage().Sent()
				census, _ := n.Broadcaster.Census(n.Epoch + now)
				counted = float64(census.Audience)
			}})
			if err != nil {
				t.Fatal(err)
			}
			if got := score.Of(r.Record); len(got.Violations) > 0 || got.Figures["viewers_under_99"] > 0 {
				t.Errorf("%v viewers missed the base, with violations %v", got.Figures["viewers_under_99"], got.Violations)
			}
			if own, lone := own[18]-own[15], lone[18]-lone[15]; own > lone/10 {
				t.Errorf("in the rush the members' trackers sent %d bytes, and the lone ones %d", own, lone)
			}
			if counted < 210 || counted > 230 {
				t.Errorf("the census has %.0f of 220", counted)
			}
		})
	}
}
