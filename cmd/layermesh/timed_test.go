package main

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"testing"

	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/timed"
)

func TestTimedDataStaysWithItsPicture(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		form        string
		passthrough bool
	}{{"ts", false}, {"mpegts", false}, {"fmp4", false}, {"mpegts", true}, {"fmp4", true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			cmd, handed := encoding(t)
			cmd.Input, cmd.Passthrough = mediatest.Cued(t, c.form), c.passthrough
			if err := cmd.run(t.Context(), slog.New(slog.DiscardHandler)); err != nil {
				t.Fatal(err)
			}
			var segments [][][]byte
			var got, want []string
			for n, h := range *handed {
				segments = append(segments, h.Layers)
				for _, e := range timed.Events(h.Layers[0]) {
					if splice, err := timed.ParseSplice(e.Data); err == nil {
						e.Data = []byte(splice.Way)
					}
					got = append(got, fmt.Sprintf("%v %s %q", 30*float64(n)+math.Round(30*e.At.Seconds()), e.Kind, e.Data))
				}
			}
			events := []string{`scte35 "out"`, fmt.Sprintf("id3 %q", mediatest.Tag), fmt.Sprintf("daterange %q", `ID="goal",DURATION=1.5,X-SCORER="Müller, 9"`), `scte35 "in"`}
			for n, picture := range mediatest.Pictures(t, mediatest.MP4(t, segments...), media.Size{Width: 16, Height: 16}) {
				if bytes.Compare(picture, []byte{128}) > 0 {
					want, events = append(want, fmt.Sprint(n, " ", events[0])), events[1:]
				}
			}
			if c.form == "ts" {
				want = slices.Delete(want, 2, 3)
			}
			if len(events) > 0 || !slices.Equal(got, want) {
				t.Errorf("got  %.70q\nwant %.70q", got, want)
			}
		})
	}
}
