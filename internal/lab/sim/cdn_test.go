package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/cdn"
	"layermesh/internal/lab/emulate"
	"layermesh/internal/lab/link"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
)

// backed returns an audience with a CDN. Half of it shares, at so many Mbps, and a tenth has no UDP.
func backed(t *testing.T, fill scenario.Fill, uploadMbps float64, events string) *scenario.Scenario {
	s, err := scenario.Parse(fmt.Appendf(nil, `
viewers = 100
ramp_s = 10
score_from_s = 20
duration_s = 70
stream = {segment_ms = 1000, delay_ms = 8000, layers_kbps = [200, 300, 500], size_jitter = 0.2}
origin = {upload_mbps = 8}
cdn = {fill = %q, rtt_ms = 30}
network = {rtt_ms = [20, 120], wire = "webrtc", rates_known = false, clock_skew_ms = 20000}
class = [
  {name = "shares", share = 0.5, upload_mbps = [%[2]v, %[2]v], download_mbps = [4, 20]},
  {name = "keeps", share = 0.4, upload_mbps = [1, 1], download_mbps = [2, 20], keeps_upload = true},
  {name = "no-udp", share = 0.1, upload_mbps = [1, 1], download_mbps = [2, 20], nat = "blocked"},
]
event = [{at_s = 25, over_s = 20, do = "join", share = 0.2}, %s]`, fill, uploadMbps, events))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// runToTargets runs a scenario, and holds it to the promises and to some targets.
func runToTargets(t *testing.T, s *scenario.Scenario, o emulate.Options, targets ...string) *Result {
	t.Helper()
	r, err := Run(t.Context(), s, Options{Options: o, Cores: 1})
	if err != nil {
		t.Fatal(err)
	}
	var parsed []score.Target
	for _, text := range append(targets, "viewers_under_99<=0", "evicted<=0") {
		target, err := score.ParseTarget(text)
		if err != nil {
			t.Fatal(err)
		}
		parsed = append(parsed, target)
	}
	if err := score.Of(r.Record).Check(parsed...); err != nil {
		t.Error(err)
	}
	return r
}

func TestThePromisesHoldThroughACacheThatIsStaleSlowAndLying(t *testing.T) {
	t.Parallel()
	spoil := func(how uint64, a emulate.Answer) emulate.Answer {
		switch {
		case how == 0:
			return emulate.Answer{Outcome: cdn.NotYet}
		case how == 1:
			a.Delay = 9 * time.Second
		case how == 2 && len(a.Body) > 0:
			a.Body = slices.Clone(a.Body)
			a.Body[len(a.Body)/2]++
		}
		return a
	}
	for how, name := range []string{"stale", "slow", "lying"} {
		tamper := func(_ mesh.Time, r cdn.Request, a emulate.Answer) emulate.Answer {
			if r.Source == "good" {
				return a
			}
			return spoil(uint64(how), a)
		}
		t.Run(name+", and the mesh carries on", func(t *testing.T) {
			t.Parallel()
			s := backed(t, scenario.FillAll, 1.5, "")
			s.Class("no-udp").NAT = scenario.OpenNAT
			runToTargets(t, s, emulate.Options{Tamper: tamper}, "efficiency>=0.5", "join_p99_s<=5")
		})
		t.Run(name+", beside a good one", func(t *testing.T) {
			t.Parallel()
			o := emulate.Options{Tamper: tamper, Sources: []cdn.Source{{Address: "bad"}, {Address: "good", Spare: true}}}
			runToTargets(t, backed(t, scenario.FillAll, 0.3, ""), o, "quality>=0.97", "join_p99_s<=3")
		})
	}
	t.Run("each of those now and then", func(t *testing.T) {
		t.Parallel()
		runToTargets(t, backed(t, scenario.FillAll, 0.3, ""), emulate.Options{Tamper: func(now mesh.Time, r cdn.Request, a emulate.Answer) emulate.Answer {
			return spoil(rand.NewPCG(uint64(now), uint64(r.Index)).Uint64()%100, a)
		}}, "quality>=0.9")
	})
}

func TestTheOriginPaysOnceForWhatTheCDNGives(t *testing.T) {
	t.Parallel()
	s := backed(t, scenario.FillBase, 1, "")
	s.Classes, s.Network.ClockSkewMs = s.Classes[2:], 0
	s.Classes[0].Share = 1
	r := runToTargets(t, s, emulate.Options{}, "quality>=1", "cdn_share>=1")
	var base, fetched int64
	for _, segment := range r.Segments {
		base += segment.Size(1)
	}
	for _, v := range r.Viewers {
		fetched += v.CDNBytes
	}
	// A base of 25 kB costs 6% more, its manifest 4%, and four editions of the news 7%.
	if copies := float64(r.Origin.Bytes[link.HTTPS]) / float64(base); copies < 1.1 || copies > 1.2 {
		t.Errorf("the origin sent the CDN %.3f copies of the base", copies)
	}
	// Acknowledgements take 2.1%, and two or three requests of 200 bytes for each 25 kB about as much.
	if part := float64(r.Audience.Bytes[link.HTTPS]) / float64(fetched); part < 0.037 || part > 0.046 {
		t.Errorf("viewers sent %.3f of what they fetched", part)
	}
}

func TestARunWithACDNIsSoundAndTheSameOnAnyCores(t *testing.T) {
	t.Parallel()
	for _, wire := range []scenario.Wire{scenario.Plain, scenario.WebRTC} {
		s := load(t)
		s.CDN, s.Network.Wire = scenario.CDN{Fill: scenario.FillAll, RTTMs: 10}, wire
		blocked := s.Classes[0]
		blocked.Name, blocked.NAT, blocked.Share, s.Classes[0].Share = "no-udp", scenario.Blocked, 0.2, 0.7
		s.Classes, s.Events = append(s.Classes, blocked), append(s.Events, scenario.Event{AtS: 30, Do: scenario.CDNOutage, ForS: 3})
		one, err1 := Run(t.Context(), s, Options{Cores: 1})
		many, err2 := Run(t.Context(), s, Options{Cores: 5})
		if err := errors.Join(err1, err2); err != nil {
			t.Fatal(err)
		}
		if !reflect.DeepEqual(one, many) {
			t.Error("one core and five made different records")
		}
		if s := score.Of(one.Record); len(s.Violations) > 0 || s.Figures["cdn_share"] == 0 {
			t.Errorf("on the %s wire, the CDN gave %v, with violations %v", wire, s.Figures["cdn_share"], s.Violations)
		}
	}
}
