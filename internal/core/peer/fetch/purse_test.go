package fetch_test

import "testing"

func TestAViewerThatSharesNothingAsksOnlyForWhatItCanPayFor(t *testing.T) {
	for _, c := range []struct {
		name     string
		purse    float64
		age      float64
		starting bool
		asks     int
	}{
		{"enough for two blocks", 9000, 0.3, false, 2},
		{"empty", 0, 0.3, false, 0},
		{"empty, on its way to a first picture", 0, 0.8, true, 0},
		{"empty, with a base nearly due", 0, 0.8, false, 5},
	} {
		v := newViewer(t)
		v.add(ann, plenty, 3)
		v.ageTo(c.age)
		v.offer(ann, base)
		v.Frugal, v.Purse, v.Starting = true, c.purse, c.starting
		if asked := v.round()[ann].Len(); asked != c.asks {
			t.Errorf("%s: it asked for %d blocks, want %d", c.name, asked, c.asks)
		}
	}
}
