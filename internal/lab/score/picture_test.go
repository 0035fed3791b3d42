package score

import (
	"math"
	"strings"
	"testing"
)

func TestThePictureIsAGeometricMeanOfWhatWasShown(t *testing.T) {
	text := strings.Replace(even, "[500, 500, 1000]", "[250, 1000, 750], worth = [[250, 200], [1000, 1600]]", 1)
	r := made(t, text, except(5, 0, 999, 1))
	want := func(figures Figures) {
		t.Helper()
		got := Of(r).Figures
		for name, x := range figures {
			if math.Abs(got[name]-x) > 0.001*x {
				t.Errorf("%s is %v, want %v", name, got[name], x)
			}
		}
	}
	want(Figures{"picture_kbps": 1600 * math.Pow(200.0/1600, 0.05), "picture_worst_tenth_kbps": math.Sqrt(200 * 1600), "ladder_changes": 0})

	// Half way through the score, the second layer falls to 500, where a bit is worth 1.2.
	for i := range r.Segments {
		if r.Segments[i].Seq >= 62 {
			r.Segments[i].LayersKbps = []int{250, 500, 750}
		}
	}
	want(Figures{"picture_kbps": math.Pow(200, 0.05) * math.Pow(1600*600, 0.475), "ladder_changes": 1})
}

func TestAGroupsLargeSegmentMayUseTheUploadThatItsSmallOneLeaves(t *testing.T) {
	text := strings.Replace(even, "[500, 500, 1000]", "[500, 700], groups = true", 1)
	r := made(t, text, steady)
	for i := range r.Segments {
		r.Segments[i].Bytes = []int{62_500, []int{125_000, 50_000}[i%2]}
	}
	if got := Of(r).Figures["efficiency"]; math.Abs(got-1) > 1e-9 {
		t.Errorf("with everything played, efficiency is %v", got)
	}
}
