package passthrough

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/timed"
)

func TestTimedDataIsCarriedOnceFromWhicheverListsHaveIt(t *testing.T) {
	t.Parallel()
	for _, form := range []string{"mpegts", "fmp4", "packed"} {
		b := pass(t, Config{Input: mediatest.TaggedSound(t, form), Segment: time.Second})
		var got []string
		for n, layers := range b.segments {
			for _, e := range timed.Events(layers[0]) {
				got = append(got, fmt.Sprintf("%s at %v", e.Data, (time.Duration(n)*time.Second+e.At).Round(250*ms)))
			}
		}
		want := []string{`ID="all" at 1s`, string(mediatest.Tag) + " at 2.75s", `ID="upper" at 3s`}
		if b.err != nil || !slices.Equal(got, want) || strings.Contains(b.log, "ERROR") {
			t.Errorf("%s: got %.40q, %v\n%s", form, got, b.err, b.log)
		}
	}
}
