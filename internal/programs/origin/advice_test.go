package origin

import (
	"testing"
	"time"

	"layermesh/internal/core/ladder"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/programs/origin/folder"
)

func TestAnEncoderIsAdvisedWithinTheLimitAndThroughARestart(t *testing.T) {
	memnet.Test(t, testAnEncoderIsAdvisedWithinTheLimitAndThroughARestart)
}

func testAnEncoderIsAdvisedWithinTheLimitAndThroughARestart(t *testing.T) {
	cfg := testConfig(t)
	cfg.LayersKbps, cfg.SegmentMs, cfg.DelayMs, cfg.MostKbps = nil, 1000, 4000, 3500
	s := start(t, cfg, false)
	encoder, index := s.encoder(), 0
	must(encoder.Format(t.Context()))
	rates, _ := encoder.Advice()
	if rates != ladder.First() {
		t.Fatalf("it begins with %+v", rates)
	}
	film := func(seconds int) (least int) {
		least = rates.Total()
		for range seconds {
			patiently(func() (ingest.Ack, error) {
				made := segment(index, 3)
				made.Ladder = rates.Layers()
				return encoder.Put(t.Context(), made, "")
			})
			if advice, given := encoder.Advice(); given {
				rates = advice
			}
			index, least = index+1, min(least, rates.Total())
			time.Sleep(time.Second)
		}
		return least
	}
	if film(90); rates.Total() != 3500 || s.seeding.Ladder().Why != ladder.Limit {
		t.Fatalf("with nobody watching: %+v", s.seeding.Ladder())
	}

	s.stop()
	time.Sleep(10 * time.Second)
	s = start(t, cfg, false)
	encoder = s.encoder()
	if least := film(20); least != 3500 || s.seeding.Ladder().Advice != rates {
		t.Errorf("after a restart it fell to %d, and has %+v", least, s.seeding.Ladder())
	}
}

func TestALadderThatTheSettingsFixGetsNoAdvice(t *testing.T) {
	memnet.Test(t, testALadderThatTheSettingsFixGetsNoAdvice)
}

func testALadderThatTheSettingsFixGetsNoAdvice(t *testing.T) {
	encoder := start(t, testConfig(t), false).encoder()
	for index := range 3 {
		patiently(func() (ingest.Ack, error) { return encoder.Put(t.Context(), segment(index, 2), "") })
	}
	if advice, given := encoder.Advice(); given {
		t.Errorf("it advises %+v", advice)
	}
}

// follower is an encoder that heeds the advice, and never gives up.
type follower struct {
	sender
	rates ladder.Rates
	index int
}

func follow(t *testing.T, r running) *follower {
	f := &follower{sender: sender{must(ingest.NewClient(r.admin.URL+r.cfg.AdminPath(), must(r.home.Token(folder.IngestTokenFile))))}}
	must(f.Format(t.Context()))
	f.rates, _ = f.Advice()
	return f
}

// film returns the least total that it has made.
func (f *follower) film(t *testing.T, seconds int) (least int) {
	least = f.rates.Total()
	for range seconds {
		patiently(func() (ingest.Ack, error) {
			made := segment(f.index, 3)
			made.Ladder = f.rates.Layers()
			return f.Put(t.Context(), made, "")
		})
		if advice, given := f.Advice(); given {
			f.rates = advice
		}
		f.index, least = f.index+1, min(least, f.rates.Total())
		time.Sleep(time.Second)
	}
	return least
}

func TestTheOriginTakesEveryLadderThatItHasAdvised(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg := withChannels(t, "north", "south")
		cfg.LayersKbps, cfg.SegmentMs, cfg.UploadMbps, cfg.MostKbps = nil, 1000, 10, 6000
		s := start(t, cfg, false).on(t, "north")
		encoder := follow(t, s)
		if encoder.film(t, 120); encoder.rates.Total() <= 5000 {
			t.Fatalf("beside an idle channel, it reached only %+v", encoder.rates)
		}
		s.stop()
		cfg.UploadMbps, cfg.Tables = 4.5, cfg.Tables[:1]
		start(t, cfg, false)
		if encoder.film(t, 30); encoder.rates.Total() > 3000 {
			t.Errorf("with less upload, it still makes %+v", encoder.rates)
		}
	})
}

func TestAddingIdleChannelsStopsNoEncoder(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg := withChannels(t)
		cfg.LayersKbps, cfg.SegmentMs, cfg.UploadMbps = nil, 1000, 20
		for index, tables := range [][]table{nil, {{"name": "north"}, {"name": "south"}}} {
			cfg.Tables = tables
			s := start(t, cfg, false)
			patiently(func() (ingest.Ack, error) { return s.encoder(400, 2000, 5600).Put(t.Context(), segment(index, 3), "") })
			s.stop()
		}
	})
}

func TestABusyChannelDoesNotShrinkAnothersLadder(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg := withChannels(t, "busy", "quiet")
		cfg.LayersKbps, cfg.SegmentMs, cfg.UploadMbps = nil, 1000, 20
		s := start(t, cfg, false)
		s.on(t, "busy").house.share.Divide(1).Claim(cfg.Upload()) // which stands for a crowd
		time.Sleep(time.Second)
		if least := follow(t, s.on(t, "quiet")).film(t, 25); least < ladder.First().Total() {
			t.Errorf("it was advised only %d kbps", least)
		}
	})
}
