//go:build browser && season

package e2e

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/summary"
	"layermesh/internal/video/media/mediatest"
)

func init() {
	afterSeason["export"] = wantEverySegmentExported
	afterSeason["summary"] = wantTrueSummaries
	afterSeason["third match"] = playAMatchWithLatecomers
}

// reportedWithin is how long after a match every viewer has reported all of it.
const reportedWithin = 12 * time.Second

// run gives a member a command, with its settings.
func (o *origin) run(t *testing.T, args ...string) []byte {
	t.Helper()
	cmd := exec.Command(layermesh, args...)
	cmd.Env = o.env
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v: %s", args, err, out)
	}
	return out
}

// samples decodes a file, and returns a digest of each picture, and of each packet of sound.
func samples(t *testing.T, path string) (tracks [2][]string) {
	for line := range strings.Lines(string(mediatest.FFmpeg(t, nil, "-xerror", "-i", path, "-fps_mode", "passthrough", "-f", "framecrc", "-"))) {
		if line[0] != '#' {
			tracks[line[0]-'0'] = append(tracks[line[0]-'0'], strings.Trim(strings.Fields(line)[5], ","))
		}
	}
	return tracks
}

func wantEverySegmentExported(t *testing.T, s *season) {
	for _, m := range s.matches() {
		var fed [][][]byte
		s.mu.Lock()
		for _, seq := range numbers(m.First, m.Last) {
			fed = append(fed, s.fed[seq])
		}
		s.mu.Unlock()
		original := filepath.Join(t.TempDir(), "fed.mp4")
		must(0, os.WriteFile(original, mediatest.MP4(t, fed...), 0o600))
		want := samples(t, original)
		for i, o := range s.members {
			path := filepath.Join(t.TempDir(), "match.mp4")
			said := string(o.run(t, "export", "--match", fmt.Sprint(m.ID), "-o", path))
			got := samples(t, path)
			if !strings.HasSuffix(said, fmt.Sprintf("segments %d to %d\nno holes\n", m.First, m.Last)) || !slices.Equal(got[0], want[0]) || !slices.Equal(got[1], want[1]) {
				t.Errorf("member %d's %d pictures are not the %d that were fed: %s", i, len(got[0]), len(want[0]), said)
			}
		}
		t.Logf("match %d: every member exported %d pictures and %d packets of sound", m.ID, len(want[0]), len(want[1]))
	}
}

// summaries returns each member's, of a match that has ended.
func (s *season) summaries(t *testing.T, m dashboard.Match) (all []summary.Summary) {
	time.Sleep(time.Until(m.End.Add(reportedWithin)))
	for _, o := range s.members {
		var sum summary.Summary
		must(0, json.Unmarshal(o.run(t, "summary", "--json", "--match", fmt.Sprint(m.ID)), &sum))
		all = append(all, sum)
	}
	t.Logf("%s", s.members[0].run(t, "summary", "--match", fmt.Sprint(m.ID)))
	return all
}

// logged returns the seconds of a match that viewers' own logs have at each number of layers, by kind of device.
func (s *season) logged(m dashboard.Match) map[string]map[int]float64 {
	all := map[string]map[int]float64{"program": {}, "computer": {}, "phone": {}}
	count := func(device string, seq uint32, layers int) {
		if seq >= m.First && seq <= m.Last {
			all[device][layers]++
		}
	}
	for _, w := range s.watchers {
		for _, line := range w.lines() {
			if line.Play != nil {
				count("program", line.Play.Seq, line.Play.Layers)
			}
		}
	}
	for _, b := range s.tabs {
		device := eval[string](b, `/Mobi/.test(navigator.userAgent) ? "phone" : "computer"`)
		for _, shown := range eval[[]struct{ Seq, Layers int }](b, `record.shown.filter((s) => s.reason != "unwatched").map((s) => ({ Seq: s.seq, Layers: s.layers }))`) {
			count(device, uint32(shown.Seq), shown.Layers)
		}
	}
	return all
}

// agree checks that a figure is within 5% of a whole from the logs'.
func agree(t *testing.T, what string, got, logged, whole float64) {
	t.Helper()
	if t.Logf("%s: %.4g, and by the logs %.4g", what, got, logged); math.Abs(got-logged) > 0.05*whole {
		t.Errorf("%s is out by over 5%%", what)
	}
}

func device(sum summary.Summary, kind string) summary.Viewers {
	if i := slices.IndexFunc(sum.Devices, func(v summary.Viewers) bool { return v.Kind == kind }); i >= 0 {
		return sum.Devices[i]
	}
	return summary.Viewers{MinutesByLayers: make([]float64, len(sum.LayersKbps))}
}

func (s *season) wantViewing(t *testing.T, m dashboard.Match, sum summary.Summary) {
	for kind, seconds := range s.logged(m) {
		got, top, watched := device(sum, kind), len(sum.LayersKbps), seconds[1]+seconds[2]+seconds[3]
		if watched+got.Minutes > 0 {
			agree(t, kind+": seconds watched", 60*(got.Minutes-got.MinutesReplayed), watched, watched)
			agree(t, kind+": at the best quality", 60*got.MinutesByLayers[top-1], seconds[top], seconds[top])
			agree(t, kind+": without a picture", 60*got.MinutesDark, seconds[0], seconds[0])
		}
	}
}

func (s *season) fedBytes() (sum float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, layers := range s.fed {
		sum += float64(len(slices.Concat(layers...)))
	}
	return sum
}

func wantTrueSummaries(t *testing.T, s *season) {
	carried := make([]summary.Carried, len(s.members))
	for n, m := range s.matches() {
		for i, sum := range s.summaries(t, m) {
			s.wantViewing(t, m, sum)
			audience, televised := float64(len(s.tabs)+len(s.watchers)+1), float64(s.televised[n])
			agree(t, "the peak", float64(sum.Peak), audience, audience)
			agree(t, "television: seconds watched", 60*device(sum, "television").Minutes, televised, televised)
			carried[i].Viewers += sum.Bytes.Viewers
			carried[i].Origin += sum.Bytes.Origin
			carried[i].Relays += sum.Bytes.Relays - device(sum, "television").Bytes.Relays
		}
	}
	var fromOrigin, fromOthers, served float64
	for _, w := range s.watchers {
		st := w.status()
		fromOrigin, fromOthers, served = fromOrigin+float64(st.FromOrigin), fromOthers+float64(st.FromPeers), served+float64(st.Served)
	}
	for _, b := range s.tabs {
		st := eval[[3]float64](b, "[player.stats.fromOrigin, player.stats.fromPeers, player.stats.served]")
		fromOrigin, fromOthers, served = fromOrigin+st[0], fromOthers+st[1], served+st[2]
	}
	// The origin also feeds the relay, and sends some copies that nobody keeps. Those add under a tenth.
	mostSent := (fromOrigin + s.fedBytes()) * 4 / 3
	for _, got := range carried {
		if t.Logf("the origin sent %.4g bytes, of at most %.4g", got.Origin, mostSent); got.Origin > mostSent {
			t.Error("that is too many")
		}
		agree(t, "bytes from the origin", min(got.Origin, fromOrigin), fromOrigin, fromOrigin)
		agree(t, "bytes from the relay", got.Relays, fromOthers-served, fromOthers-served)
		agree(t, "bytes from viewers", got.Viewers, served, fromOthers) // the logs cannot tell how much of that went to the relay
	}
	if text := fetchText("http://" + s.relay + "/metrics"); !strings.Contains(text, "\nlayermesh_relay_ok 1\n") {
		t.Errorf("the relay's metrics are\n%s", text)
	}
}

const phone = `Object.defineProperties(navigator, { userAgent: { value: "Android Mobile" }, connection: { value: { type: "wifi" } } });
	addEventListener("layermesh:state", ({ detail }) => detail.state == "joining" && (window.joined_ms ??= Date.now()));`

// Everyone was there before the first two, and saw all of them. Here a phone comes late, loses some seconds, and rewinds past full time.
func playAMatchWithLatecomers(t *testing.T, s *season) {
	const title = "The friendly"
	s.members[0].match("start", title)
	s.awaitAll("live", title)
	s.tabs["embedded"].watch(6)
	b := overhear(t, s.link.String(), seasonRecord, replayProbe, phone)
	b.watch(4)
	eval[any](b, "for (const until = Date.now() + 2500; Date.now() < until; );")
	b.watch(4)
	s.members[1].match("end")

	eval[any](b, "player.behind = Infinity, 0")
	s.awaitAll("ended", title)
	s.tabs["phone"] = b // only now, since its match ends with its replay
	defer delete(s.tabs, "phone")
	m := s.matches()[2]
	b.insist(`player.state == "replay" && player.programme.state == "live" && !player.ended && !record.endings && !heading.checkVisibility()`)
	b.until(`heading.textContent.includes("has ended")`)
	b.photographBoth("replayed-to-the-end")
	if replayed := eval[[]uint32](b, "replayed.map((s) => s.seq)"); !slices.Equal(replayed, numbers(m.First, m.Last)) {
		t.Errorf("of %d to %d, it replayed %v", m.First, m.Last, replayed)
	}
	time.Sleep(reportedWithin)
	wait, length := eval[float64](b, "(record.shown.find((s) => s.layers).at_ms - joined_ms) / 1000"), float64(m.Last-m.First+1)
	for _, sum := range s.summaries(t, m) {
		s.wantViewing(t, m, sum)
		agree(t, "the wait for a first picture", sum.FirstPicture.MedianS, wait, wait)
		agree(t, "seconds replayed", 60*sum.MinutesReplayed, length, length)
		if sum.FirstPicture.Viewers != 1 || sum.MinutesDark == 0 || !slices.ContainsFunc(sum.Networks, func(v summary.Viewers) bool { return v.Kind == "wifi" }) {
			t.Errorf("the latecomer is missing from %+v", sum)
		}
	}
}
