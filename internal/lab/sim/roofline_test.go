package sim_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/sim"
)

func planOf(t *testing.T, viewers int) *scenario.Plan {
	s, err := scenario.Load("rtc-two-seconds", scenario.Overrides{Viewers: &viewers})
	if err != nil {
		t.Fatal(err)
	}
	s.Events = nil
	return s.Plan()
}

func TestAmongEqualsWithNoDistanceTheRooflineDoublesWithEachCopy(t *testing.T) {
	plan := planOf(t, 63)
	for i := range plan.Audience {
		plan.Audience[i].RTT, plan.Audience[i].Rates[0].Upload = 0, plan.OriginUpload()
	}
	each := time.Duration(float64(mesh.Cost(8*stream.PacketLen)) / plan.OriginUpload() * float64(time.Second))
	if got := sim.Roofline(plan, 1); got != 6*each {
		t.Errorf("63 viewers took %v, and a copy takes %v", got, each)
	}
}

func TestTheRooflineGrowsWithTheAudienceAndTheCrossings(t *testing.T) {
	var before time.Duration
	for _, viewers := range []int{10_000, 200_000} {
		plan := planOf(t, viewers)
		standing, plain := sim.Roofline(plan, 1), sim.Roofline(plan, 3)
		if t.Logf("%d viewers: %v on standing requests, %v on plain ones", viewers, standing, plain); standing <= before || plain <= standing {
			t.Fail()
		}
		before = standing
	}
}
