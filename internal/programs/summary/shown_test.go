package summary

import (
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/programme"
)

func TestTheRateThatWasShownFollowsTheLadder(t *testing.T) {
	m := match(1, 0, 2*time.Minute)
	clerk := clerkOf(t.TempDir(), m)
	sign := func(at time.Duration, adds stream.Layers, ladder ...int) {
		var signed stream.Manifest
		signed.Due, signed.Format.Ladder, signed.Run.Adds = kickOff+at, ladder, adds
		signed.Format.Segment = s
		for _, kbps := range ladder {
			signed.Sizes = append(signed.Sizes, 125*kbps)
		}
		clerk.Signed(&signed)
	}
	sign(0, 0, 400, 1, 3000)
	sign(15*s, 0, 400, 1, 1000)
	sign(90*s, 1<<2, 400, 1800, 200) // one rendition, in two layers
	for from := 0 * s; from < 120*s; from += 10 * s {
		seen := watched(10*s, from, from+10*s)
		seen.Bytes[wire.ByViewers] = 2.5e6
		clerk.Hear(seen)
	}
	got := must(clerk.Sum(m))
	near(t, "shown", got.ShownKbps, (15*3000+75*1000+30*2000)/120, 0.001)
	near(t, "carried", got.CarriedKbps, 2000, 0.001)
	near(t, "saved", got.BytesSaved, 120*1500*125, 0.001)
	if said := strings.Join(got.Sentences(), " "); !strings.Contains(said, "averaged 1.50 Mbps, and 2.00 Mbps was carried") {
		t.Error(said)
	}
}

func TestAStillPictureIsShownAtItsOwnRateAndNotTheLadders(t *testing.T) {
	m := match(1, 0, time.Minute)
	clerk := clerkOf(t.TempDir(), m)
	var signed stream.Manifest
	signed.Due, signed.Sizes = kickOff, []int{125 * 100, 0, 125 * 200}
	signed.Format = stream.Format{Segment: s, Ladder: []int{400, 1, 3600}}
	clerk.Signed(&signed)
	seen := watched(10*s, 0, 10*s)
	seen.Bytes[wire.ByViewers] = 10 * 125 * 300
	clerk.Hear(seen)
	got := must(clerk.Sum(m))
	near(t, "shown", got.ShownKbps, 200, 0.001)
	near(t, "saved", got.BytesSaved, 10*125*200, 0.001)
}

func TestAMinuteFromBeforeRatesCouldChangeIsShownAtItsLadder(t *testing.T) {
	m, folder := match(1, 0, time.Minute), t.TempDir()
	overwrite(folder, m, `{"ladder":[400,1200,2400],"groups":{"phone":{"watched":[0,30,30,0,0,0,0,0],"bytes":[21e6,0,0,0],"audience":[1,1,1,1,1,1,1,1,1,1,1,1]}}}`)
	got := must(clerkOf(folder, m).Sum(m))
	near(t, "shown", got.ShownKbps, 1800, 0.001)
	near(t, "carried", got.CarriedKbps, 2800, 0.001)
}

func TestTheSavingGoesByWhatTheOriginSentAndNotByWhatViewersKept(t *testing.T) {
	m := match(1, 0, 60*s)
	air := Air{Format: format, Last: stream.Mark{Seq: 60, Due: kickOff + 59*s}, Programme: programme.Programme{Matches: []programme.Match{m}, Count: 1}}
	c, report := NewClerk(t.TempDir(), final, func() Air { return air }), watched(60*s, 0, 60*s)
	report.Bytes[wire.ByOrigin], report.Bytes[wire.ByViewers] = 1e6, 9e6
	for i, at := range []time.Duration{-time.Minute, 0, 30 * s, 5 * time.Minute} { // the first and the last are of no match
		air.Now = kickOff + at
		c.HearRelay(Relayed{Run: "origin", Uptime: time.Duration(i) * s, Span: s, Origin: 2e6})
		c.shelve()
	}
	c.Hear(report)
	got := must(c.Sum(m))
	near(t, "the origin's bytes", got.Bytes.Origin, 4e6, 1e-9)
	near(t, "the saving", got.BytesSaved, 60*2400*bytesPerKbit-4e6, 1e-9)
}
