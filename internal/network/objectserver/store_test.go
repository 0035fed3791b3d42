package objectserver

import (
	"testing"

	"layermesh/internal/core/stream"
)

func TestAServerThatReturnsInAPauseNamesTheNewestSegment(t *testing.T) {
	s := New(Config{})
	s.Announce(stream.Mark{Seq: 5}, 1)
	for _, seq := range []uint32{3, 20} {
		if s.Notice(stream.Notice{Newest: stream.Mark{Seq: seq}}); s.news().Next != max(seq, 5)+1 {
			t.Errorf("after a notice that follows %d, it says that the next is %d", seq, s.news().Next)
		}
	}
}
