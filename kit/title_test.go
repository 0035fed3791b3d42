package kit

import (
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/programs/watch"
	"layermesh/internal/video/media"
	"layermesh/internal/video/output"
)

func TestTheNextMatchIsToldOfOnlyOnceItsPlaylistIsServed(t *testing.T) {
	r := reporter{board: new(board), hls: output.NewSecretHLS()}
	play := func(title string) string {
		r.hls.Add(media.Fragment{Length: time.Second}, stream.Group{})
		var s watch.Status
		s.Showing.Title = title
		r.Status(0, s)
		return r.board.read().Title
	}
	got := play("a")
	r.hls.EndNow()
	if got += play("b") + play("b") + play("b"); got != "aaab" {
		t.Errorf("the titles were %s", got)
	}
}
