package published

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/peer/schedule"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/emulate"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
	"layermesh/internal/lab/sim"
)

// shortOfUpload is an audience that can afford about four layers of five.
const shortOfUpload = `
viewers = 60
ramp_s = 4
score_from_s = 20
duration_s = 30
stream = {segment_ms = 1000, delay_ms = 8000, layers_kbps = [400, 500, 700, 1000, 1400]}
origin = {upload_mbps = 12}
network = {rtt_ms = [20, 120]}
class = [
  {name = "slow", share = 0.7, upload_mbps = [0.5, 2.5], download_mbps = [2, 20]},
  {name = "fast", share = 0.3, upload_mbps = [3, 9], download_mbps = [20, 100]},
]
`

// simulate runs on one core, so that viewers may share a scheduler.
func simulate(t *testing.T, tune func(*peer.Config)) *score.Score {
	s, err := scenario.Parse([]byte(shortOfUpload))
	if err != nil {
		t.Fatal(err)
	}
	r, err := sim.Run(t.Context(), s, sim.Options{Cores: 1, Options: emulate.Options{Tune: tune}})
	if err != nil {
		t.Fatal(err)
	}
	return score.Of(r.Record)
}

func TestEachDesignCarriesABroadcast(t *testing.T) {
	for _, name := range []string{"rarest", "prime", "flow", "prime+tide"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := simulate(t, Tune(name))
			if f := s.Figures; len(s.Violations) > 0 || f["efficiency"] < 0.6 || f["base_on_time"] < 0.95 {
				t.Errorf("efficiency %v, base on time %v, violations %v", f["efficiency"], f["base_on_time"], s.Violations)
			}
		})
	}
}

func scheduler(name string) schedule.Scheduler {
	var cfg peer.Config
	Tune(name)(&cfg)
	return cfg.Scheduler
}

func TestDesignsKeepToTheRulesOfARound(t *testing.T) {
	rng := rand.New(rand.NewPCG(4, 4))
	for _, d := range designs {
		for range 300 {
			r := randomRound(rng, 17, 40)
			scheduler(d.name).Schedule(r)
			checkAsks(t, r)
		}
	}
}

// want is a block that is due in so many seconds, and held by a set of sources.
func want(due int, holders parents.Set) schedule.Want {
	return schedule.Want{Ref: wire.Ref{Seq: uint32(due), Piece: 1}, Size: 5000, Left: time.Duration(due) * time.Second, Holders: holders, Free: holders}
}

// twoSources has two sources with one slot each, of which source 1 is the faster.
func twoSources(now mesh.Time, wants ...schedule.Want) *schedule.Round {
	return &schedule.Round{Now: now, Wants: wants, Allowance: stream.MaxSegmentBytes, Format: testFormat, Rand: rand.New(rand.NewPCG(5, 5)), Sources: []schedule.Source{
		{Addr: mesh.FirstViewer, Slots: 1, Upload: 1e5, Share: 1e4},
		{Addr: mesh.FirstViewer + 1, Slots: 1, Upload: 1e6, Share: 1e5},
	}}
}

func TestEachDesignChoosesAsItsPaperDoes(t *testing.T) {
	common := want(6, 0b1101)
	common.Free = 0b01 // its other holders are busy
	for _, c := range []struct {
		name, story string
		wants       []schedule.Want
		asked       [2]uint32 // the segment asked of each source
	}{
		{"rarest", "asks the fastest supplier", []schedule.Want{want(4, 0b11)}, [2]uint32{0, 4}},
		{"rarest", "takes the rarer block first", []schedule.Want{want(1, 0b11), want(4, 0b10)}, [2]uint32{1, 4}},
		{"prime", "diffuses before all else", []schedule.Want{want(1, 0b01), want(4, 0b01), want(7, 0b01)}, [2]uint32{7, 0}},
		{"prime", "fills gaps before it swarms", []schedule.Want{want(4, 0b01), want(1, 0b01), want(7, 0b10)}, [2]uint32{1, 7}},
		{"flow", "moves one block to make room for another", []schedule.Want{want(1, 0b11), common}, [2]uint32{6, 1}},
	} {
		r := twoSources(time.Hour, c.wants...)
		scheduler(c.name).Schedule(r)
		var asked [2]uint32
		for _, a := range r.Asks {
			asked[a.Source] = a.Seq
		}
		if asked != c.asked {
			t.Errorf("%s %s: asked %v, want %v", c.name, c.story, asked, c.asked)
		}
	}
}

func TestOnlyManifestsAreAskedForBetweenRounds(t *testing.T) {
	s := scheduler("prime")
	s.Schedule(twoSources(time.Hour, want(4, 0b11)))
	manifest := want(7, 0b11)
	manifest.Piece = stream.ManifestPiece
	r := twoSources(time.Hour+time.Millisecond, want(5, 0b11), manifest)
	s.Schedule(r)
	if !slices.EqualFunc(r.Asks, []wire.Ref{manifest.Ref}, func(a schedule.Ask, ref wire.Ref) bool { return a.Ref == ref }) {
		t.Errorf("asked %+v", r.Asks)
	}
}
