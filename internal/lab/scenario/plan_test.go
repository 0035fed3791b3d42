package scenario

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

const sec = time.Second

func plan(t *testing.T, text string) *Plan {
	t.Helper()
	s, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s.Plan()
}

func (p *Plan) wantCount(t *testing.T, want int, who string, is func(Viewer) bool) {
	t.Helper()
	got := 0
	for _, v := range p.Audience {
		if is(v) {
			got++
		}
	}
	if got != want {
		t.Errorf("%d viewers %s, want %d", got, who, want)
	}
}

func TestArrivals(t *testing.T) {
	p := plan(t, with(`do="join"; at_s=90; over_s=20; share=0.2; class="fast"`))
	p.wantCount(t, 500, "came in the first half of the ramp", func(v Viewer) bool { return v.Join < 5*sec })
	p.wantCount(t, 750, "are slow", func(v Viewer) bool { return v.Class.Name == "slow" })
	p.wantCount(t, 100, "joined before the end", func(v Viewer) bool { return v.Join >= 90*sec })
	p.wantCount(t, 1100, "stay, at their own address", func(v Viewer) bool {
		return v.Exit == Stays && v.Leave == 100*sec && p.Viewer(v.Addr()).Join == v.Join
	})
}

func TestEventsPickAmongThosePresent(t *testing.T) {
	p := plan(t, with(
		`do="pause"; at_s=50; share=1; pick="fast"; for_s=2`,
		`do="leave"; at_s=20; over_s=10; share=0.2; pick="fastest"; how="bye"`,
		`do="join"; at_s=60; share=0.1; class="fast"`))
	p.wantCount(t, 200, "are fast and said bye", func(v Viewer) bool { return v.Exit == SaysBye && v.Class.Name == "fast" })
	p.wantCount(t, 100, "left in the first half of the event", func(v Viewer) bool { return v.Leave < 25*sec })
	p.wantCount(t, 50, "paused", func(v Viewer) bool { return len(v.Pauses) > 0 })
	p.wantCount(t, 0, "paused who were among the fastest", func(v Viewer) bool { return len(v.Pauses) > 0 && v.Rates[0].Upload > 6500*125 })
}

func TestOverlappingThrottlesMultiply(t *testing.T) {
	p := plan(t, with(
		`do="throttle"; at_s=20; share=1; pick="fast"; download_factor=0.5; for_s=20`,
		`do="throttle"; at_s=30; share=1; pick="fast"; download_factor=0.1`))
	v := p.Audience[slices.IndexFunc(p.Audience, func(v Viewer) bool { return v.Class.Name == "fast" })]
	for at, kbps := range map[time.Duration]float64{19: 50_000, 20: 25_000, 35: 2500, 40: 5000, 100: 5000} {
		if r := v.RateAt(at * sec); r.Download != kbps*125 || r.Upload != v.Rates[0].Upload {
			t.Errorf("at %d s the rates are %+v, want a download of %v kbit/s", at, r, kbps)
		}
	}
}

func TestPartitions(t *testing.T) {
	p := plan(t, with(
		`do="partition"; at_s=20; share=1; pick="fast"; for_s=10`,
		`do="partition"; at_s=25; share=1; pick="slow"; for_s=10`,
		`do="pause"; at_s=28; share=1; for_s=4`))
	of := map[string][]mesh.Addr{}
	for _, v := range p.Audience {
		of[v.Class.Name] = append(of[v.Class.Name], v.Addr())
	}
	fast, slow := of["fast"], of["slow"]
	for _, c := range []struct {
		a, b mesh.Addr
		at   time.Duration
		want bool
	}{
		{fast[0], slow[0], 19, false}, {fast[0], slow[0], 20, true}, {fast[0], slow[0], 27, true}, {fast[0], slow[0], 35, false},
		{fast[0], fast[1], 27, false}, {fast[0], mesh.Origin, 22, true}, {slow[0], mesh.Tracker(0), 22, false},
	} {
		if p.Partitioned(c.a, c.b, c.at*sec) != c.want || p.Partitioned(c.b, c.a, c.at*sec) != c.want {
			t.Errorf("want %+v", c)
		}
	}
	if got := p.Viewer(fast[0]).CutOff(); !slices.Equal(got, []Span{{20 * sec, 32 * sec}}) {
		t.Errorf("a partition and a pause that overlap cut a viewer off for %v", got)
	}
}

func TestUnreachablePairs(t *testing.T) {
	p := plan(t, strings.Replace(small, "[network]", "[network]\nunreachable_percent = 15", 1))
	for _, a := range p.Audience[:50] {
		blocked := 0
		for _, b := range p.Audience {
			if p.Unreachable(a.Addr(), b.Addr()) != p.Unreachable(b.Addr(), a.Addr()) {
				t.Fatalf("%d and %d disagree", a.ID, b.ID)
			} else if p.Unreachable(a.Addr(), b.Addr()) {
				blocked++
			}
		}
		if blocked < 100 || blocked > 200 || p.Unreachable(a.Addr(), mesh.Origin) {
			t.Errorf("viewer %d cannot reach %d of 1000, or the origin", a.ID, blocked)
		}
	}
}

// The hosts of a swarm never compare plans, and published figures name only a
// seed, so a plan must be the same on every processor and in every version.
func TestPlanNeverChanges(t *testing.T) {
	s, err := Load("rough", Overrides{Viewers: new(2000)})
	if err != nil {
		t.Fatal(err)
	}
	p, sum := s.Plan(), crc32.NewIEEE()
	for _, v := range p.Audience {
		fmt.Fprintln(sum, v.Class.Name, v.Join, v.Leave, v.RTT, v.Skew, v.Rates, p.Unreachable(v.Addr(), mesh.FirstViewer))
	}
	if got, want := sum.Sum32(), uint32(0x8161ba1b); got != want {
		t.Errorf("the plan's checksum is %#x, want %#x", got, want)
	}
}

func BenchmarkPlanMillion(b *testing.B) {
	s, err := Load("million", Overrides{})
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		s.Plan()
	}
}
