package origin

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/video/clip"
	"layermesh/internal/video/media"
)

func segment(index, layers int) ingest.Segment {
	return ingest.Segment{Feed: "test", Index: index, Ready: time.Now(), Layers: make([][]byte, layers)}
}

func TestTheFirstEncoderChoosesTheBaseForGood(t *testing.T) {
	memnet.Test(t, testTheFirstEncoderChoosesTheBaseForGood)
}

func testTheFirstEncoderChoosesTheBaseForGood(t *testing.T) {
	cfg := testConfig(t)
	cfg.LayersKbps, cfg.SegmentMs, cfg.DelayMs = nil, 1000, 100_000
	s, chosen := start(t, cfg, false), []int{400, 1200, 2400}
	if f := must(s.encoder().Format(t.Context())); f.Ladder != nil {
		t.Fatalf("before any segment, the ladder is %v", f.Ladder)
	}
	if _, err := s.encoder(400, 60_000).Put(t.Context(), segment(0, 2), ""); err == nil || !strings.Contains(err.Error(), "upload_mbps") {
		t.Fatalf("a ladder beyond the upload got %v", err)
	}
	must(s.encoder(chosen...).Put(t.Context(), segment(0, 3), ""))
	for range 2 {
		if f := must(s.encoder().Format(t.Context())); !slices.Equal(f.Ladder, chosen) {
			t.Fatalf("the ladder is %v", f.Ladder)
		}
		_, err := s.encoder(500, 1200, 2400).Put(t.Context(), segment(1, 3), "")
		if r, ok := errors.AsType[*ingest.Refusal](err); !ok || r.Status != http.StatusBadRequest || !strings.Contains(r.Reason, "[400 1200 2400]") {
			t.Fatalf("another ladder got %v", err)
		}
		s.stop()
		s = start(t, cfg, false)
	}
	if ack := patiently(func() (ingest.Ack, error) { return s.encoder(chosen...).Put(t.Context(), segment(1, 3), "") }); ack.Seq != 2 {
		t.Errorf("resumed with segment %d", ack.Seq)
	}
}

func TestAGroupThatPlayersCouldNotFollowIsRefusedWithItsReason(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg := testConfig(t)
		cfg.LayersKbps, cfg.SegmentMs, cfg.DelayMs = nil, 1000, 8000
		c, s := start(t, cfg, false).encoder(clip.Ladder()...), segment(0, 3)
		for want, g := range map[string]stream.Group{"use at most 2": {Length: 3}, "beyond the end of its group": {Length: 2, Place: 2}} {
			s.Layers = clip.Segment(0, clip.Ladder())
			s.Layers[0] = media.MarkGroup(s.Layers[0], g)
			_, err := c.Put(t.Context(), s, "")
			if r, ok := errors.AsType[*ingest.Refusal](err); !ok || r.Status != http.StatusBadRequest || !strings.Contains(r.Reason, want) {
				t.Errorf("%+v got %v", g, err)
			}
		}
	})
}

func TestAFeedThatNamesNoLadderHasFiveLayers(t *testing.T) {
	memnet.Test(t, testAFeedThatNamesNoLadderHasFiveLayers)
}

func testAFeedThatNamesNoLadderHasFiveLayers(t *testing.T) {
	cfg := testConfig(t)
	cfg.LayersKbps = nil
	c := start(t, cfg, false).encoder()
	if _, err := c.Put(t.Context(), segment(0, 3), ""); err == nil {
		t.Error("three layers were taken, with no word of their rates")
	}
	must(c.Put(t.Context(), segment(1, 5), ""))
	if f := must(c.Format(t.Context())); !slices.Equal(f.Ladder, []int{400, 500, 700, 1000, 1400}) {
		t.Errorf("the ladder is %v", f.Ladder)
	}
}

func TestSeedingKeepsThreeCopiesOfTheLadderThatTheEncoderChose(t *testing.T) {
	memnet.Test(t, testSeedingKeepsThreeCopiesOfTheLadderThatTheEncoderChose)
}

func testSeedingKeepsThreeCopiesOfTheLadderThatTheEncoderChose(t *testing.T) {
	cfg := testConfig(t)
	cfg.LayersKbps, cfg.UploadMbps = nil, 60
	s := start(t, cfg, false)
	want := func(when string, mbps float64) {
		await(t, fmt.Sprint(when, ", strangers may have ", mbps, " Mbps"), func() bool {
			return math.Abs(s.public.Gate.Upload()/mesh.Mbps-mbps) < 0.01
		})
	}
	want("before any segment", 48)
	must(s.encoder(1000, 7000).Put(t.Context(), segment(0, 2), ""))
	want("after the first", 36)
	s.stop()
	s = start(t, cfg, false)
	want("after a restart", 36)
}
