package serving_test

import (
	"testing"

	"layermesh/internal/core/wire"
)

func TestOnlyAFastParentsFastChildHearsAtOnceOfARareBlock(t *testing.T) {
	const upload = 100_000
	for _, c := range []struct {
		why           string
		supply, child float64
		holders       int
		told          bool
	}{
		{"both are fast", upload / 4, upload, 1, true},
		{"the block is common", upload / 4, upload, 5, false},
		{"the child is slow", upload / 4, upload / 4, 1, false},
		{"the parent is", upload, 4 * upload, 1, false},
	} {
		s := newFixture(t, upload, ann)
		s.SetReport(wire.Report{Supply: c.supply})
		s.Say(ann, &wire.Request{Aim: 3, Upload: c.child})
		s.stock(s.seq + 1)
		s.Hasten(c.holders)
		s.Serve(s.Now)
		if told := s.Advertised(ann, s.seq+1) != 0; told != c.told {
			t.Errorf("%s: told is %v", c.why, told)
		}
	}
}
