//go:build browser && season

package e2e

import (
	"fmt"
	"math"
	"os/exec"
	"strings"
	"testing"

	"layermesh/internal/video/media/mediatest"
)

func TestSeasonTimedDataReachesThePageAndHLSAtItsPicture(t *testing.T) {
	relay := newAddress()
	o := startOrigin(t, nil, 0, "RELAYS=http://"+relay)
	o.encode(mediatest.Cued(t, "mpegts"), "--loop", "--size", "256x144", "--layers-kbps", "130,200")
	start(t, exec.Command(layermesh, "relay", o.link.String(), "--listen", relay))
	b := overhear(t, o.link.String(), watchFlashes, `window.cues = []; addEventListener("layermesh:timed", ({ detail: d }) =>
		cues.push({ ms: performance.now(), seq: d.seq, name: d.splice?.way ?? d.attributes?.["X-SCORER"] ?? d.type + d.data.length, duration: d.splice?.duration }));`)
	b.watch(1)
	eval[any](b, "watchFlashes(video), cues = []")
	television := (&season{T: t, link: o.link}).switchOn()
	eval[any](television, watchFlashes+`watchFlashes(hls.media); window.ranges = {};
		hls.on(Hls.Events.LEVEL_UPDATED, (_, { details }) => Object.assign(ranges, details.dateRanges))`)

	// wantAtFlashes takes how far each flash was from the nearest event, in seconds.
	wantAtFlashes := func(who string, most float64, offsets []float64) {
		t.Logf("%s: events less flashes, in seconds: %.3f", who, offsets)
		for _, offset := range offsets {
			if math.Abs(offset) > most {
				t.Errorf("%s: an event is %.3f s from its picture", who, offset)
			}
		}
	}
	const nearest = `.reduce((a, b) => (Math.abs(a) < Math.abs(b) ? a : b))`
	b.until("flashes.length >= 12")
	wantAtFlashes("the page", 0.15, eval[[]float64](b, "flashes.slice(1, -1).map((f) => cues.map((c) => (c.ms - f.ms) / 1000)"+nearest+")"))
	cycle := fmt.Sprintf("out|id3%d|Müller, 9|in|", len(mediatest.Tag))
	if got := eval[string](b, `cues.map((c) => c.name + "|").join("")`); !strings.Contains(strings.Repeat(cycle, 100), got) {
		t.Errorf("the page had the events %s", got)
	}
	b.insist(`cues.find((c) => c.name == "out").duration == 30`)
	eval[any](b, "window.live = cues.at(-1).seq; player.behind = 12")
	b.until("cues.at(-1).seq < live")

	television.until("flashes.length >= 8")
	const moments = `[...Object.values(ranges).flatMap((r) => [r.startTime, r.startTime + r.duration]),
		...[...hls.media.textTracks].flatMap((track) => [...(track.cues ?? [])]).filter((cue) => cue.value?.key == "TXXX").map((cue) => cue.startTime)]`
	wantAtFlashes("hls.js", 0.05, eval[[]float64](television, "flashes.map((f) => "+moments+".map((at) => at - f.at)"+nearest+")"))
	television.insist("!faults.length", `Object.values(ranges).every((r) => r.isValid)`, `Object.values(ranges).some((r) => r.attr["SCTE35-OUT"] && r.attr["SCTE35-IN"])`)
}
