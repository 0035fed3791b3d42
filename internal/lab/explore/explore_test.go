package explore

import (
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/schedule"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/emulate"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
)

func TestEveryDrawIsAValidScenarioThatHeals(t *testing.T) {
	for i := range int64(10_000) {
		seed := i/5 + []int64{0, FirstVaried, FirstHarsh, FirstGrouped, FirstLopsided}[i%5]
		s := Draw(seed)
		read, err := scenario.Parse(s.Marshal())
		if err != nil || !reflect.DeepEqual(read.Plan().Audience, s.Plan().Audience) {
			t.Fatalf("seed %d does not survive being written down: %v", seed, err)
		}
		for _, e := range s.Events {
			if e.AtS+e.OverS+e.ForS > healed+0.01 {
				t.Fatalf("seed %d: %+v outlasts the healing", seed, e)
			}
		}
	}
}

func TestEarlySeedsKeepTheirScenarios(t *testing.T) {
	sum := sha256.New()
	for seed := range int64(16_000) {
		sum.Write(Draw(seed).Marshal())
	}
	if got := fmt.Sprintf("%.8x", sum.Sum(nil)); got != "10c751f2c62eddd5" {
		t.Errorf("their digest is now %s, so the seeds that once broke a promise no longer test it", got)
	}
}

func TestLopsidedSeedsDrawFastUplinksOnSlowDownloadsAndShortDelaysAndBuffers(t *testing.T) {
	var lopsided, hurried, shallow int
	for seed := range int64(1000) {
		s := Draw(FirstLopsided + seed)
		full := s.Format().Rate(stream.MaxLayers) / mesh.Mbps
		if slices.ContainsFunc(s.Classes, func(c scenario.Class) bool { return c.UploadMbps[0] > full && c.DownloadMbps[1] < full }) {
			lopsided++
		}
		if s.Stream.DelayMs <= 3000 {
			hurried++
		}
		if ms := s.Network.DownloadBufferMs; ms > 0 && ms <= 100 {
			shallow++
		}
	}
	if min(lopsided, hurried, shallow) < 50 {
		t.Errorf("of 1,000, %d were lopsided, %d had a short delay, and %d short buffers", lopsided, hurried, shallow)
	}
}

func TestLaterSeedsDrawEveryKindOfViewerOnBothWires(t *testing.T) {
	drawn := map[string]int{}
	for seed := range int64(1000) {
		s := Draw(FirstVaried + seed)
		for _, c := range s.Classes {
			for _, kind := range []any{c.Behaviour, c.NAT, c.KeepsUpload} {
				drawn[fmt.Sprint(s.Network.Wire, " ", kind)]++
			}
		}
	}
	for _, wire := range []scenario.Wire{scenario.Plain, scenario.WebRTC} {
		for _, kind := range []any{scenario.Understate, scenario.Overstate, scenario.Forge, scenario.ConeNAT, scenario.SymmetricNAT, true} {
			if name := fmt.Sprint(wire, " ", kind); drawn[name] < 20 {
				t.Errorf("%s was drawn %d times in 1,000", name, drawn[name])
			}
		}
	}
}

func TestGroupsLoseMembersInEveryWayButKeepAMajority(t *testing.T) {
	drawn := map[string]int{}
	for seed := range int64(1000) {
		s := Draw(FirstGrouped + seed)
		for _, e := range s.Events {
			if e.Do != scenario.OriginLoss {
				continue
			}
			drawn[fmt.Sprint(s.Members(), e.Pick, e.How)]++
			lost := 0
			for _, other := range s.Events {
				if other.Do == scenario.OriginLoss && other.Span().Contains(e.Span().From) {
					lost++
				}
			}
			if 2*lost > s.Members() {
				t.Errorf("seed %d loses %d of %d members at once", s.Seed, lost, s.Members())
			}
		}
	}
	if want := 2 * 2 * len(scenario.Losses); len(drawn) != want {
		t.Errorf("want %d kinds of loss, got %v", want, drawn)
	}
}

// credulous takes any block for a good one.
type credulous struct{ stream.Verifier }

func (credulous) Check(*stream.Manifest, int, []byte) bool { return true }

// idler never asks for anything.
type idler struct{}

func (idler) Schedule(*schedule.Round) {}

func TestBrokenPeersAreCaught(t *testing.T) {
	// The first seed with a corrupter among a score or so of viewers.
	var seed int64
	for s := Draw(seed); s.Viewers < 20 || s.Viewers > 30 || s.Classes[0].Behaviour != scenario.Corrupt; s = Draw(seed) {
		seed++
	}
	for want, tune := range map[score.Kind]func(*peer.Config){
		score.WrongBytes: func(c *peer.Config) { c.Verifier = credulous{c.Verifier} },
		NoRecovery:       func(c *peer.Config) { c.Scheduler = idler{} },
		Panicked:         func(*peer.Config) { panic("on purpose") },
	} {
		_, verdict := Try(t.Context(), seed, emulate.Options{Tune: tune})
		if !slices.ContainsFunc(verdict.Failures, func(f Failure) bool { return f.Kind == want }) {
			t.Errorf("seed %d: wanted %q among %v", seed, want, verdict.Failures)
		}
	}
}
