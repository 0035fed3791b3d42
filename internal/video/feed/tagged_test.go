package feed

import (
	"bytes"
	"testing"

	"layermesh/internal/video/media/mediatest"
)

func TestTimedDataInTheSoundsPlaylistIsCarriedOnce(t *testing.T) {
	t.Parallel()
	for _, form := range []string{"mpegts", "fmp4", "packed"} {
		events, tags := 0, 0
		for _, f := range allFrames(t, config(mediatest.TaggedSound(t, form))) {
			for _, e := range f.Events {
				events++
				if bytes.Equal(e.Data, mediatest.Tag) {
					tags++
				}
			}
		}
		if events != 3 || tags != 1 {
			t.Errorf("%s: there are %d events, and %d of them are the tag", form, events, tags)
		}
	}
}
