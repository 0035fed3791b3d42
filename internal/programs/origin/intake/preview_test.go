package intake

import (
	"bytes"
	"testing"
	"time"

	"layermesh/internal/video/clip"
)

func TestThePreviewKeepsToOneEncoderAndGivesEachSegmentOnce(t *testing.T) {
	var p preview
	cursor := ""
	want := func(headers, fragments int) {
		t.Helper()
		var video []byte
		if video, cursor = p.since(cursor); bytes.Count(video, []byte("moov")) != headers || bytes.Count(video, []byte("moof")) != fragments {
			t.Fatalf("%d bytes up to %q do not have %d headers and %d fragments", len(video), cursor, headers, fragments)
		}
	}
	add := func(feeds ...string) {
		for n, feed := range feeds {
			p.add(feed, clip.Segment(n, clip.Ladder())[0], time.Second)
		}
	}
	want(0, 0)
	add("main", "standby", "main")
	want(1, 1)
	want(0, 0)
	add("standby", "main", "standby", onAir)
	want(0, 2)
	add(make([]string, 20)...) // while nobody looks
	want(1, 1)
	p.add(onAir, []byte("noise"), time.Second)
	want(0, 0)
}
