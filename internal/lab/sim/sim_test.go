package sim

import (
	"context"
	"errors"
	"reflect"
	"testing"
	"time"

	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
)

// everything has each event, each behaviour and each network setting.
const everything = `
viewers = 60
ramp_s = 4
score_from_s = 2 # before the first segment would be due, were the stream not already running
duration_s = 40
stream = {segment_ms = 1000, delay_ms = 8000, layers_kbps = [150, 200, 300], size_jitter = 0.3}
origin = {upload_mbps = 8}
network = {rtt_ms = [20, 120], loss_percent = 1, unreachable_percent = 10, rates_known = false, clock_skew_ms = 5000}
class = [
  {name = "home", share = 0.9, upload_mbps = [0.5, 3], download_mbps = [4, 20]},
  {name = "a", share = 0.02, upload_mbps = [2, 2], download_mbps = [4, 4], behaviour = "freeride"},
  {name = "b", share = 0.02, upload_mbps = [2, 2], download_mbps = [4, 4], behaviour = "corrupt"},
  {name = "c", share = 0.02, upload_mbps = [2, 2], download_mbps = [4, 4], behaviour = "blackhole"},
  {name = "d", share = 0.02, upload_mbps = [2, 2], download_mbps = [4, 4], behaviour = "greedy"},
  {name = "e", share = 0.02, upload_mbps = [2, 2], download_mbps = [4, 4], behaviour = "forge"},
]
event = [
  {at_s = 10, do = "leave", share = 0.1, how = "crash"},
  {at_s = 11, do = "leave", share = 0.1, how = "bye"},
  {at_s = 12, do = "join", share = 0.2, over_s = 3},
  {at_s = 14, do = "throttle", share = 0.2, upload_factor = 0.3, download_factor = 0.5, for_s = 5},
  {at_s = 16, do = "pause", share = 0.1, for_s = 3},
  {at_s = 18, do = "partition", share = 0.2, for_s = 4},
  {at_s = 25, do = "origin_crash", for_s = 2},
]
`

func load(t *testing.T) *scenario.Scenario {
	s, err := scenario.Parse([]byte(everything))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestRecordIsSoundAndTheSameOnAnyCores(t *testing.T) {
	group := func(wire scenario.Wire) *scenario.Scenario {
		s := load(t)
		s.Origin, s.Network.Wire = scenario.Origin{UploadMbps: 12, Members: 3}, wire
		s.Events = append(s.Events,
			scenario.Event{AtS: 8, Do: scenario.OriginLoss, Pick: scenario.PickLeader, How: scenario.HowBlank, ForS: 3},
			scenario.Event{AtS: 16, Do: scenario.OriginLoss, Pick: scenario.PickLeader, How: scenario.HowFreeze, ForS: 3},
			scenario.Event{AtS: 32, Do: scenario.OriginLoss, Pick: scenario.PickFollower, How: scenario.HowCrash})
		return s
	}
	tracked := group(scenario.WebRTC)
	tracked.Trackers = scenario.Trackers{Count: 2, UploadMbps: 5}
	for name, s := range map[string]*scenario.Scenario{"one origin": load(t), "lone trackers": tracked, "a group": group(scenario.Plain), "a group on WebRTC": group(scenario.WebRTC)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			one, err1 := Run(t.Context(), s, Options{Cores: 1})
			many, err2 := Run(t.Context(), s, Options{Cores: 5, Observe: func(time.Duration, *Nodes) {}})
			if err := errors.Join(err1, err2); err != nil {
				t.Fatal(err)
			}
			if !reflect.DeepEqual(one, many) {
				t.Error("one core and five made different records")
			}
			if s := score.Of(one.Record); len(s.Violations) > 0 || s.Figures["efficiency"] == 0 {
				t.Errorf("efficiency %v, with violations %v", s.Figures["efficiency"], s.Violations)
			}
		})
	}
}

func TestObserverIsCalledEachSecondUntilTheRunIsStopped(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var seen []time.Duration
	_, err := Run(ctx, load(t), Options{Observe: func(now time.Duration, _ *Nodes) {
		if seen = append(seen, now/time.Second); len(seen) == 3 {
			stop()
		}
	}})
	if !errors.Is(err, context.Canceled) || !reflect.DeepEqual(seen, []time.Duration{1, 2, 3}) {
		t.Errorf("observed at %d, and ended with %v", seen, err)
	}
}
