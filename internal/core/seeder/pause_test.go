package seeder_test

import (
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestEveryChildIsGivenTheOriginsPromisesAndNoOther(t *testing.T) {
	s := newFixture(t, 4)
	crowd := s.crowd(3)
	s.run(10 * time.Second)
	s.Run(4 * time.Second)
	promise, _ := s.show.Promise(s.Now, s.show.Segment(s.next-1).Mark())
	s.Notify(s.Now, stream.Notice(promise))
	for _, child := range crowd {
		if told := script.Heard[*wire.Notice](s.Scene, child); len(told) != 1 || *told[0] != promise {
			t.Errorf("a child was sent %v", told)
		}
	}
}
