package feed

import (
	"testing"

	"layermesh/internal/video/feed/demux"
)

func TestACommentaryThatIsOpenedAfterItsDecoderHasEndedIsNotExpected(t *testing.T) {
	r := &run{ctx: t.Context(), feed: new(feed)}
	r.Finite, r.sounds.picked, r.sounds.numbers = true, []pick{{number: 0}, {number: 1}}, []int{0, 1}
	commentary := &r.tracks[demux.Sound+1]
	commentary.decoded = make(chan block, 1)
	commentary.end()
	r.comment(1, true)
	if _, open := <-commentary.decoded; open {
		t.Error("the pacer was told to wait for it")
	}
}
