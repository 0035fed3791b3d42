package swarms

import (
	"testing"
	"time"

	"layermesh/internal/ledger/ingest"
)

func TestOneEncodersWordOfADifferenceOutweighsAnothersForTenMinutes(t *testing.T) {
	p, same := plan{Rollout: 100}, ingest.Offer{Tracks: []ingest.Track{{Name: "720p", SegmentMs: 2000, Kbps: 1}}}
	for now := time.Hour; now < time.Hour+20*time.Minute; now += time.Second {
		if now <= time.Hour+5*time.Minute {
			p.take(ingest.Offer{Differs: "a watermark"}, now)
		}
		p.take(same, now)
		if shared := p.head().Rollout > 0; shared && now < time.Hour+15*time.Minute || !shared && now > time.Hour+15*time.Minute+differsSlack {
			t.Fatalf("after %v, it is %+v", now-time.Hour, p.head())
		}
	}
}

func TestARenditionsRateFollowsTheStreamInTheSameSwarm(t *testing.T) {
	p := plan{Tracks: []Track{{Name: "720p", Kbps: 250, Segment: 2 * time.Second, Swarm: "first"}}}
	p.take(ingest.Offer{Tracks: []ingest.Track{{Name: "720p", SegmentMs: 2000, Kbps: 2500}}}, time.Hour)
	if got := p.Tracks[0]; got.Kbps != 2500 || got.Swarm != "first" {
		t.Errorf("after a slate, it is %+v", got)
	}
}

func TestAnOfferThatCannotBeCarriedIsRefused(t *testing.T) {
	sound := ingest.Track{Name: "720p", SegmentMs: 2000, Kbps: 1}
	for _, bad := range [][]ingest.Track{
		{sound, sound}, {{SegmentMs: 2000, Kbps: 1}}, {{Name: "a", SegmentMs: 2000}}, {{Name: "a", SegmentMs: 1 << 58, Kbps: 1}}, {{Name: "a", SegmentMs: -1, Kbps: 1}},
		make([]ingest.Track, 13),
	} {
		if check(ingest.Offer{Tracks: bad}) == nil {
			t.Errorf("%+v is taken", bad)
		}
	}
	if err := check(ingest.Offer{Tracks: []ingest.Track{sound}}); err != nil {
		t.Error(err)
	}
}
