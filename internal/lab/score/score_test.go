package score

import (
	"math"
	"strings"
	"testing"

	"layermesh/internal/lab/record"
	"layermesh/internal/lab/record/recordtest"
	"layermesh/internal/lab/scenario"
)

// even is an audience whose figures can be worked out by hand: a hundred
// viewers, each with room for all 2,000 kbit/s and, with its part of the
// origin's, upload for 1,250. Segments 12 to 111 are scored.
const even = `
viewers = 100
score_from_s = 20
duration_s = 120
stream = { segment_ms = 1000, delay_ms = 8000, layers_kbps = [500, 500, 1000] }
origin = { upload_mbps = 5 }
network = { rtt_ms = [20, 120] }
class = [{ name = "home", share = 1, upload_mbps = [1.2, 1.2], download_mbps = [10, 10] }]
`

const withCDN = `cdn = { fill = "all", rtt_ms = 30 }
`

var halfBlocked = withCDN + strings.Replace(even, `{ name = "home", share = 1,`,
	`{ name = "office", share = 0.5, nat = "blocked", upload_mbps = [9, 9], download_mbps = [10, 10] }, { name = "home", share = 0.5,`, 1)

const queued = -1

func made(t *testing.T, text string, layers func(id, seq int) int) *record.Record {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return recordtest.Make(s, func(v *scenario.Viewer, seq uint32) int { return layers(v.ID, int(seq)) })
}

// except has everyone play two layers, but for some viewers in some segments.
func except(viewers, from, to, layers int) func(id, seq int) int {
	return func(id, seq int) int {
		if id < viewers && from <= seq && seq < to {
			return layers
		}
		return 2
	}
}

var steady = except(0, 0, 0, 0)

func TestFigures(t *testing.T) {
	tight := strings.Replace(even, "[1.2, 1.2]", "[0.5, 0.5]", 1)
	for name, c := range map[string]struct {
		scenario string
		layers   func(id, seq int) int
		want     Figures
	}{
		"all play their fair share": {even, steady, Figures{
			"efficiency": 0.8, "efficiency_worst_10s": 0.8, "mean_kbps": 1000, "worst_1pct": 1, "base_on_time": 1, "cover_min": 2.5,
			"switches_per_min": 0, "upload_use_slow_half": recordtest.UploadUse, "neighbours_fast_tenth": 20, "viewers": 100, "violations": 0}},
		"half drop to the base for ten seconds": {even, except(50, 40, 50, 1), Figures{
			"efficiency": 0.78, "efficiency_worst_10s": 0.6, "worst_1pct": 0.95, "switches_per_min": 0.6, "base_on_time": 1}},
		"one miss in a hundred is allowed": {even, except(10, 40, 41, 0), Figures{
			"base_on_time": 0.999, "base_worst_segment": 0.9, "viewers_under_99": 0}},
		"two are not": {even, except(10, 40, 42, 0), Figures{"viewers_under_99": 10, "violations": 0}},
		"a watcher is short for what it lost before the score began": {even, except(10, 6, 8, 0), Figures{
			"viewers_under_99": 0, "watchers_short": 10}},
		"and for time in a rightful queue": {tight, except(3, 50, 60, queued), Figures{"viewers_under_99": 0, "watchers_short": 3}},
		"but not for one segment":          {even, except(10, 40, 41, 0), Figures{"watchers_short": 0}},
		"the longest wait counts a rightful queue": {tight, except(10, 0, 22, queued), Figures{
			"wait_max_s": 30, "watchers_short": 0}},
		"one who gives up waited until then": {tight + `event = [{ do = "leave", at_s = 50, share = 1 }]`, except(10, 0, 999, queued), Figures{
			"wait_max_s": 50}},
		"layers beyond a viewer's cap earn nothing": {strings.Replace(even, "[10, 10]", "[1.1, 1.1]", 1), steady, Figures{
			"efficiency": 1, "mean_kbps": 500}},
		"a queue is no excuse while upload is ample": {even, except(10, 0, 22, queued), Figures{
			"queued_share": 0, "viewers_under_99": 10, "evicted": 0, "violations": 0}},
		"it is when upload is tight": {tight, except(10, 0, 22, queued), Figures{
			"queued_share": 0.01, "viewers_under_99": 0, "evicted": 0, "cover_min": 1.1}},
		"but not with a CDN": {tight + withCDN, except(10, 0, 22, queued), Figures{"viewers_under_99": 10}},
		"what a CDN gives counts for quality, and not for efficiency": {halfBlocked, steady, Figures{
			"efficiency": 50.0 / 65, "quality": 0.5, "cdn_share": 0.5, "violations": 0}},
		"queued after a picture": {tight, except(3, 50, 60, queued), Figures{"evicted": 3}},
		"newcomers": {even + `event = [{ do = "join", at_s = 50, share = 0.1 }]`, steady, Figures{
			"join_p50_s": 2, "join_p99_s": 2, "settle_p50_s": 0, "viewers": 110, "violations": 0}},
		"newcomers who climb to their lasting quality": {even + `event = [{ do = "join", at_s = 50, share = 0.1 }]`, except(110, 40, 49, 1), Figures{
			"settle_p50_s": 5}},
		"those who keep their upload are scored, but add none": {strings.Replace(even, "share = 1,", "share = 1, keeps_upload = true,", 1), steady, Figures{
			"cover_min": 0.1, "mean_kbps": 1000}},
		"the WebRTC wire excuses a queue at a higher cover": {strings.NewReplacer("[1.2, 1.2]", "[0.6, 0.6]", "120] }", `120], wire = "webrtc" }`).Replace(even), except(10, 0, 22, queued), Figures{
			"queued_share": 0.01, "viewers_under_99": 0, "cover_min": 1.3}},
		"than the plain wire does": {strings.Replace(even, "[1.2, 1.2]", "[0.6, 0.6]", 1), except(10, 0, 22, queued), Figures{
			"queued_share": 0, "viewers_under_99": 10}},
		"newcomers who never see a picture": {even + `event = [{ do = "join", at_s = 50, share = 0.1 }]`, except(110, 40, 999, queued), Figures{
			"join_p50_s": NoPicture, "wait_max_s": NoPicture}},
		"nothing is owed to the paused": {even + `event = [{ do = "pause", at_s = 50, share = 1, for_s = 20 }]`, except(100, 43, 70, 0), Figures{
			"base_on_time": 1, "violations": 0}},
		"nor while the origin is down": {even + `event = [{ do = "origin_crash", at_s = 50, for_s = 10 }]`, except(100, 46, 57, 0), Figures{
			"off_air_s": 11, "base_on_time": 1, "violations": 0}},
	} {
		s := Of(made(t, c.scenario, c.layers))
		for figure, want := range c.want {
			if got, ok := s.Figures[figure]; !ok || math.Abs(got-want) > 1e-9 {
				t.Errorf("%s: %s is %v, want %v %v", name, figure, got, want, s.Violations)
			}
		}
	}
}

func TestAFigureThatHasNobodyToGoByIsUnmeasured(t *testing.T) {
	whole := Of(made(t, even+`event = [{ do = "join", at_s = 50, share = 0.1 }]`, steady))
	if len(whole.Figures) != len(Glossary) {
		t.Errorf("there are %d figures, and %d in the glossary", len(whole.Figures), len(Glossary))
	}
	cut := Of(made(t, strings.Replace(even, "duration_s = 120", "duration_s = 48", 1), steady))
	var printed strings.Builder
	cut.Print(&printed)
	for _, name := range []string{"worst_1pct", "picture_worst_tenth_kbps", "join_p50_s", "join_p99_s", "settle_p50_s"} {
		if x, ok := cut.Figures[name]; ok || cut.Check(Target{Figure: name, Limit: 5}) == nil {
			t.Errorf("with no newcomers, and nobody owed 30 segments, %s is %v", name, x)
		}
	}
	if strings.Count(printed.String(), "unmeasured") != 5 {
		t.Errorf("it printed\n%s", &printed)
	}
}

func TestBuiltinScenariosHaveTargetsAndPassTheAudit(t *testing.T) {
	for _, name := range scenario.Builtin() {
		s, err := scenario.Load(name, scenario.Overrides{Viewers: new(100)})
		if err != nil {
			t.Fatal(err)
		}
		base := func(v *scenario.Viewer, _ uint32) int {
			if name == "rtc-crowd" && v.ID%10 == 0 { // its upload cannot give everyone the base
				return queued
			}
			return 1
		}
		scored := Of(recordtest.Make(s, base))
		if err := scored.Check(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		for _, target := range Targets(name) {
			if _, ok := scored.Figures[target.Figure]; !ok {
				t.Errorf("%s cannot measure its target for %s", name, target.Figure)
			}
		}
		if len(Targets(name)) == 0 {
			t.Errorf("%s has no targets", name)
		}
	}
}

func TestTargets(t *testing.T) {
	s := Of(made(t, even, steady))
	for text, met := range map[string]bool{"efficiency>=0.8": true, "efficiency >= 0.81": false, "evicted<=0": true, "mean_kbps<=999": false} {
		target, err := ParseTarget(text)
		if err != nil {
			t.Fatal(err)
		}
		var printed strings.Builder
		s.Print(&printed, target)
		if err := s.Check(target); (err == nil) != met || strings.Contains(printed.String(), "MISSES") == met {
			t.Errorf("%s: got %v from\n%s", text, err, &printed)
		}
	}
	for _, text := range []string{"", "efficiency", "efficiency>0.9", "efficiency>=high", "efficiency<=nan", "luck>=1"} {
		if _, err := ParseTarget(text); err == nil {
			t.Errorf("%q was taken for a target", text)
		}
	}
}
