package seeding

import "testing"

func TestVideoIsNotOverheadAndSavesUpNoAllowanceForIt(t *testing.T) {
	const block, flood = 10_000, 10 * mostAhead
	var c overhead
	var sent, served int64
	for range 10_000 {
		served += block
		early := c.since(sent, served)
		sent += block * 109 / 100
		if late := c.since(sent, served); early+late > 0 {
			t.Fatalf("a block counted as %d bytes", early+late)
		}
	}
	if got := c.since(sent+flood, served); got < flood-mostAhead || got > flood {
		t.Errorf("%d bytes counted as %d", flood, got)
	}
	if again := c.since(sent+flood, served); again != 0 {
		t.Errorf("%d of them counted twice", again)
	}
}
