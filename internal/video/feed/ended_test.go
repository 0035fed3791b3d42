package feed

import (
	"testing"

	"layermesh/internal/video/feed/demux"
)

func TestACommentaryThatIsOpenedAfterItsDecoderHasEndedIsNotExpected(t *testing.T) {
	r := &run{ctx: t.Context()}
	r.Finite, r.sounds.picked = true, []pick{{index: 0}, {index: 1}}
	commentary := &r.tracks[demux.Sound+1]
	commentary.decoded = make(chan block, 1)
	commentary.end()
	r.comment(1, true)
	if _, open := <-commentary.decoded; open {
		t.Error("the pacer was told to wait for it")
	}
}
