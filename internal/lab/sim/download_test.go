//go:build !race

package sim

import (
	"testing"

	"layermesh/internal/lab/known"
	"layermesh/internal/lab/scenario"
)

// withDownloads runs testdata/downloads.toml, with a change to it and to its second class.
func withDownloads(t *testing.T, change func(*scenario.Scenario, *scenario.Class), targets ...string) {
	s, err := scenario.Load("testdata/downloads.toml", scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	change(s, &s.Classes[1])
	r, err := Run(t.Context(), s, Options{Cores: 1})
	if err != nil {
		t.Fatal(err)
	}
	wantTargets(t, r.Record, targets...)
}

func TestSimulatedNarrowDownloadsBehindLongBuffersGetTheBase(t *testing.T) {
	t.Parallel()
	withDownloads(t, func(s *scenario.Scenario, _ *scenario.Class) { s.Network.DownloadBufferMs = 1500 }, nobodyShort)
}

func TestSimulatedDownloadsThatCapTheirViewersAreFilledSteadily(t *testing.T) {
	t.Parallel()
	withDownloads(t, func(s *scenario.Scenario, c *scenario.Class) {
		s.Stream.LayersKbps, s.ScoreFromS = []float64{400, 500, 700, 1000, 1400}, 40
		s.Classes[0].UploadMbps, c.DownloadMbps = scenario.Range{8, 12}, scenario.Range{1.2, 4.4}
	}, "efficiency>=0.96", "switches_per_min<=2", nobodyShort)
}

func TestSimulatedHowOftenWideDownloadsThatLoseMuchMissTheBase(t *testing.T) {
	if (known.Rate{Bug: "base-86", Symptom: `viewers_under_99<=0 \(got [12]\)`, Failed: 4, Of: 12, Few: 2}).Holds(t) {
		return
	}
	withDownloads(t, func(s *scenario.Scenario, c *scenario.Class) {
		s.Seed = known.Seed()
		c.DownloadMbps, c.DownloadLossPercent = scenario.Range{20, 30}, 12
	}, nobodyShort)
}

func TestSimulatedNarrowDownloadsBehindShortBuffersGetTheBase(t *testing.T) {
	t.Parallel()
	withDownloads(t, func(s *scenario.Scenario, _ *scenario.Class) { s.Network.DownloadBufferMs = 60 }, nobodyShort)
}

// Without a pace, these audiences had about a third of the base.
func TestSimulatedNarrowDownloadsDoNotStarveEachOther(t *testing.T) {
	t.Parallel()
	holdTo(t, "narrow-audience", 2, "base_on_time>=0.97")
	holdTo(t, "thin-links", 2, "base_on_time>=0.75")
}

// A viewer whose parents are all slow puts its losses down to their uplinks, and so finds its pace late.
func TestSimulatedViewersOnThinLinksAllGetTheBase(t *testing.T) {
	stillFails(t, "base-60", someShort, "thin-links", 2, nobodyShort)
}

func TestSimulatedDownloadsOfUnder350KbpsBehindShortBuffersGetTheBase(t *testing.T) {
	if t.Parallel(); known.Bug(t, "base-60", someShort) {
		return
	}
	withDownloads(t, func(s *scenario.Scenario, c *scenario.Class) {
		s.Stream.LayersKbps, s.Stream.SegmentMs, s.Network.DownloadBufferMs = []float64{155}, 250, 100
		c.DownloadMbps = scenario.Range{0.22, 0.22}
	}, nobodyShort)
}
