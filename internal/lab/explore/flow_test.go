package explore

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
)

// halves returns twenty viewers who need 8 Mbps of base between them, and an origin with 1.
func halves(nat scenario.NAT, behindNAT, open float64) *scenario.Scenario {
	class := func(name string, nat scenario.NAT, upload float64) scenario.Class {
		return scenario.Class{Name: name, Share: 0.5, Behaviour: scenario.Honest, NAT: nat, UploadMbps: scenario.Range{upload, upload}, DownloadMbps: scenario.Range{9, 9}}
	}
	return &scenario.Scenario{
		Viewers: 20, ScoreFromS: troubled, DurationS: over, Origin: scenario.Origin{UploadMbps: 1},
		Stream:  scenario.Stream{SegmentMs: 1000, DelayMs: 8000, LayersKbps: []float64{400}},
		Network: scenario.Network{RTTMs: scenario.Range{20, 20}},
		Classes: []scenario.Class{class("behind", nat, behindNAT), class("rest", scenario.OpenNAT, open)},
	}
}

func TestARunIsExcusedOnlyIfNoFlowServesIt(t *testing.T) {
	throttled := func(seconds float64) *scenario.Scenario {
		s := halves(scenario.OpenNAT, 0.6, 0.6)
		s.Events = []scenario.Event{{Do: scenario.Throttle, AtS: 20, ForS: seconds, Share: 1, UploadFactor: new(0.05)}}
		return s
	}
	for name, c := range map[string]struct {
		*scenario.Scenario
		want bool
	}{
		"a cover of 1.1":                       {halves(scenario.OpenNAT, 0.4, 0.4), false},
		"a cover of 0.75":                      {halves(scenario.OpenNAT, 0.25, 0.25), true},
		"ample upload that reaches everyone":   {halves(scenario.ConeNAT, 9, 0.1), false},
		"ample upload that reaches only half":  {halves(scenario.SymmetricNAT, 9, 0.1), true},
		"a shortage that the delay can absorb": {throttled(4), false},
		"a longer one":                         {throttled(20), true},
	} {
		if got := impossible(c.Plan()); got != c.want {
			t.Errorf("%s: impossible is %t", name, got)
		}
	}
}

func TestMissesArePutDownToWhatHadLatelyHappened(t *testing.T) {
	s := halves(scenario.OpenNAT, 5, 5)
	s.Events = []scenario.Event{{Do: scenario.OriginCrash, AtS: 20, ForS: 2}, {Do: scenario.Leave, AtS: 50, Share: 0.1}}
	for dueMs, want := range map[float64]string{27_000: "an outage of the origin", 55_000: "the loss of other viewers' upload", 90_000: "nothing that is known"} {
		verdict := &score.Score{Moments: []score.Moment{{Segment: record.Segment{DueMs: dueMs}, Cover: 12}}, Outcomes: []score.Outcome{{Misses: []int{0}}}}
		if got := causeOfMisses(&record.Record{Scenario: s, Viewers: []*record.Viewer{{}}}, verdict); got != want {
			t.Errorf("a miss at %.0f ms was put down to %s", dueMs, got)
		}
	}
}

func TestABacklogIsExcusedOnlyIfNoFlowServesItInTheTimeLeft(t *testing.T) {
	for name, c := range map[string]struct {
		delayMs, outageS, uploadMbps float64
		lost                         bool
	}{
		"five seconds are left":                        {8000, 3, 5, false},
		"half a second is left, and upload for that":   {3000, 2.5, 5, false},
		"one falls due as the origin comes back":       {3000, 3, 5, true},
		"several fall due while the origin is away":    {3000, 6, 5, true},
		"a long outage, of which nothing more is owed": {8000, 20, 5, false},
		"too little upload for the time that is left":  {3000, 2.5, 0.35, true},
	} {
		s := halves(scenario.OpenNAT, c.uploadMbps, c.uploadMbps)
		s.Stream.DelayMs, s.Events = c.delayMs, []scenario.Event{{Do: scenario.OriginCrash, AtS: 20, ForS: c.outageS}}
		if lost := lostBacklogs(s.Plan(), nominal(s.Plan())); (len(lost) > 0) != c.lost {
			t.Errorf("%s: lost %v", name, lost)
		}
	}
}

func TestABacklogMustLeaveTheOriginOnceHoweverFastTheViewersAre(t *testing.T) {
	for mbps, want := range map[float64]bool{0.6: true, 1.2: false} { // 50 kB take 0.7 and 0.35 s
		s := halves(scenario.OpenNAT, 50, 50)
		s.Origin.UploadMbps, s.Stream.DelayMs, s.Events = mbps, 3000, []scenario.Event{{Do: scenario.OriginCrash, AtS: 20, ForS: 2.5}}
		if lost := lostBacklogs(s.Plan(), nominal(s.Plan())); (len(lost) > 0) != want {
			t.Errorf("at %v Mbps, lost %v", mbps, lost)
		}
	}
}

func TestSegmentsThatCannotArriveExcuseNoneThatCould(t *testing.T) {
	s := halves(scenario.OpenNAT, 0.5, 0.5)
	s.Stream.SegmentMs, s.Stream.DelayMs, s.Events = 250, 2000, []scenario.Event{{Do: scenario.OriginCrash, AtS: 20, ForS: 6}}
	if lost := lostBacklogs(s.Plan(), nominal(s.Plan())); len(lost) != 1 || lost[0].To < 23*time.Second || lost[0].To > 25*time.Second {
		t.Errorf("lost %v", lost)
	}
}

func TestALostBacklogExcusesNoOtherSegment(t *testing.T) {
	verdict := &score.Score{Outcomes: []score.Outcome{{Misses: []int{0, 1, 2}}}}
	for _, ms := range []float64{19_000, 22_000, 27_000} {
		verdict.Moments = append(verdict.Moments, score.Moment{Segment: record.Segment{HandedMs: ms}})
	}
	excuse(verdict, []scenario.Span{{From: 20 * time.Second, To: 26 * time.Second}})
	if left := verdict.Outcomes[0].Misses; !slices.Equal(left, []int{0, 2}) {
		t.Errorf("the misses left are %v", left)
	}
}

func TestOneViewerWhoIsTooFarAwayExcusesNobodyElse(t *testing.T) {
	s := halves(scenario.OpenNAT, 50, 50)
	s.Origin.UploadMbps, s.Stream.DelayMs, s.Events = 10, 3000, []scenario.Event{{Do: scenario.OriginCrash, AtS: 20, ForS: 2.5}}
	plan := s.Plan()
	plan.Audience[0].RTT = 2 * time.Second
	if lost := lostBacklogs(plan, nominal(plan)); len(lost) > 0 {
		t.Errorf("lost %v", lost)
	}
}
