package origin

import (
	"testing"
	"time"

	"layermesh/internal/core/ladder"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger/ingest"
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
