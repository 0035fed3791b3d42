package tidy

import (
	"strings"
	"testing"
)

// Words are counted as `wc -w` counts them. The journal is a record, and has no budget.
func TestTheManualKeepsToItsLength(t *testing.T) {
	for _, budget := range []struct {
		part     string
		patterns []string
		most     int
	}{
		{"README.md", []string{"README.md"}, 899},
		{"docs/operators", []string{"docs/operators/*.md"}, 20_000},
		{"the whole manual", []string{"*.md", "docs/*.md", "docs/*/*.md"}, 60_000},
	} {
		words := 0
		for _, doc := range glob(budget.patterns...) {
			words += len(strings.Fields(read(t, doc)))
		}
		if words == 0 || words > budget.most {
			t.Errorf("%s has %d words; it must have from 1 to %d, so cut where you add", budget.part, words, budget.most)
		}
	}
}
