package seeder_test

import (
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestEveryChildIsGivenNoticeOfAPauseForAsLongAsItLasts(t *testing.T) {
	s := newFixture(t, 4)
	crowd := s.crowd(3)
	notices := func(i int) []*wire.Notice { return script.Heard[*wire.Notice](s.Scene, crowd[i]) }
	if s.run(10 * time.Second); len(notices(0)) > 0 {
		t.Fatalf("on air, it sent %v", notices(0))
	}
	newest := s.show.Segment(s.next - 1).Mark()
	s.Run(20 * time.Second)
	for i := range crowd {
		if n := len(notices(i)); n < 16 || n > 19 {
			t.Errorf("child %d had %d notices in 20 s", i, n)
		}
		for _, n := range notices(i) {
			if !s.show.Issued(stream.Notice(*n)) || n.Newest != newest {
				t.Errorf("child %d was sent %+v, and the newest is %v", i, n, newest)
			}
		}
	}
	before := len(notices(0))
	if s.run(10 * time.Second); len(notices(0)) > before {
		t.Error("it went on when the feed was back")
	}
}
