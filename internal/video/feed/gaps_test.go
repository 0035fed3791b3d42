package feed

import (
	"bytes"
	"net/http"
	"slices"
	"testing"
	"time"

	"layermesh/internal/lab/known"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/timed"
	"layermesh/internal/video/ts"
)

func TestOnlyWhatAFilmHasLostIsAHole(t *testing.T) {
	t.Parallel()
	made := func(filters ...string) []byte {
		input := []string{"-f", "lavfi", "-i", "testsrc2=s=128x72:r=25:d=4[out0];sine=d=4[out1]", "-c:v", "libx264", "-g", "25", "-sc_threshold", "0"}
		return mediatest.FFmpeg(t, nil, slices.Concat(input, filters, []string{"-fps_mode", "passthrough", "-c:a", "aac", "-f", "mpegts", "-"})...)
	}
	const rest = "select='not(between(t,1,1.99))'"
	var damaged []byte
	pictures := 0
	for packet := range slices.Chunk(made(), ts.PacketLen) {
		p := ts.Parse(packet)
		if p.Begins && bytes.HasPrefix(p.Payload, []byte("\x00\x00\x01\xe0")) {
			pictures++
		}
		if p.PID != 256 || pictures <= 25 || pictures > 50 {
			damaged = append(damaged, packet...)
		}
	}
	for name, c := range map[string]struct {
		film []byte
		want time.Duration
	}{
		"a still":      {made("-vf", rest), 0},
		"a dropout":    {made("-vf", rest, "-af", "a"+rest), time.Second},
		"lost packets": {damaged, time.Second},
	} {
		var missing time.Duration
		for _, f := range allFrames(t, config(written(t, "a.ts", c.film))) {
			for _, gap := range timed.Gaps(timed.Append(nil, f.Events, quiet)) {
				missing += gap.Length
			}
		}
		if missing != c.want {
			t.Errorf("%s: %v is said to be missing", name, missing)
		}
	}
}

// Known issue feed-no-timeline (feed): In a stream of Matroska or MP4, or from a device, a jump of only the sound's clock silences it.
// A standby's take-over is not proved.

func TestSoundInMatroskaGoesOnThoughOnlyItsClockJumps(t *testing.T) {
	if known.Bug(t, "feed-no-timeline", `is silent`) {
		return
	}
	film := mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "color=s=128x72:r=25:d=4[out0];sine=d=4[out1]", "-c:a", "mp2",
		"-bsf:a", `setts=ts=TS+gte(N\,40)*100/TB`, "-f", "matroska", "-")
	c := config(serve(t, func(w http.ResponseWriter, _ *http.Request) { w.Write(film) }))
	c.Film = true
	if frames := allFrames(t, c); !slices.ContainsFunc(frames[75:90], func(f media.Frame) bool { return loud(f) }) {
		t.Error("its fourth second is silent")
	}
}
