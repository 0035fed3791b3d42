package passthrough

import (
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/known"
	"layermesh/internal/video/media"
	"layermesh/internal/video/output"
)

func TestASettledFormatOfSoundGivesWayOnlyToAnother(t *testing.T) {
	for minutes, want := range map[string]string{"amm": "amm", "mmmaam": "mmmmmm", "aaammmm": "aaaaamm", "mmmaaam": "mmmmmam"} {
		var f formats
		used, got := sound{rate: int(minutes[0])}, ""
		for _, name := range minutes {
			if next := (sound{rate: int(name)}); f.prefers(next, used, time.Minute) {
				used = next
			}
			got += string(rune(used.rate))
		}
		if got != want {
			t.Errorf("%s went out as %s", minutes, got)
		}
	}
}

// Known issue local-pitch (players): On `watch --hls`, ffmpeg has the wrong pitch after the audio format changes. Open it again.
func TestFFmpegFollowsTheLocalPlaylistThroughAChangeOfSound(t *testing.T) {
	if known.Bug(t, "local-pitch", `its sound lasts`) {
		return
	}
	advert := recipe{seconds: 2, video: "-g 25", sound: "-ar 44100", hls: "-hls_time 1"}
	match := recipe{seconds: 4, video: "-g 25", hls: "-hls_time 1"}
	h, muxer := output.NewHLS(), new(media.Muxer)
	for _, layers := range pass(t, Config{Input: splice(advert.make(t), match.make(t))}).segments {
		h.Add(must(muxer.Mux(layers)), stream.Group{})
	}
	h.End()
	address, stop, err := h.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer stop()
	samples := len(ffmpeg(t, "", nil, "-i "+address+" -ar 48000 -ac 1 -f s16le -")) / 2
	if length := time.Duration(samples) * time.Second / 48000; (length - 6*time.Second).Abs() > 150*ms {
		t.Errorf("its sound lasts %v", length)
	}
}

// Known issue slate-silence (players): With `--passthrough`, three minutes of a slate in another audio format
// silence the match's first three.
func TestAMatchHasItsSoundAfterALongSlateInAnotherFormat(t *testing.T) {
	if known.Bug(t, "slate-silence", `the match is silent`) {
		return
	}
	var f formats
	slate, match := sound{rate: 44100}, sound{rate: 48000}
	f.prefers(slate, slate, 190*time.Second)
	if !f.prefers(match, slate, 16*time.Second) {
		t.Error("the match is silent, since the broadcast keeps the slate's format")
	}
}
