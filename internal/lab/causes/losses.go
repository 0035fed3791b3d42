package causes

// A baseline that is saved over a loss hides it for good. So each loss must first be written down.

import (
	"fmt"
	"slices"
	"strings"
)

// LossJournal is where, from the top of the repository.
const LossJournal = "journal/losses-in-the-baseline.md"

// A scenario's loss is written down if luck would do as badly with less than this chance. That is far
// less than the guard asks for, since a false alarm here costs one line. More failures need least of all.
const (
	notedLoss     = 0.002
	notedFailures = 0.03
)

// Unnamed returns the losses from one baseline to the next that a journal does not name, each as it must appear there.
// They are the differences that may be more than luck, and any failure in a scenario that had none.
func Unnamed(set Set, before, after Results, journal string) (losses []string) {
	lacks := before.Lacks(set)
	set = slices.DeleteFunc(slices.Clone(set), func(s Scenario) bool { return slices.Contains(lacks, s.Name) })
	for _, g := range set.Groups() {
		for _, d := range g.Compare(before, after) {
			loss := fmt.Sprintf("`%s`: %s from %.4g to %.4g.", g.Name, d.Measure.Name, d.Before, d.After)
			if set.noteworthy(d) && !strings.Contains(journal, loss) {
				losses = append(losses, loss)
			}
		}
	}
	return losses
}

func (set Set) noteworthy(d Difference) bool {
	switch {
	case !d.Worse() || !d.matters():
		return false
	case !d.Group.isScenario():
		return d.Chance < set.bar(d.Group, misleading)
	case d.Measure.Name == failedRuns:
		return d.Before == 0 || d.Chance < notedFailures
	}
	return d.Chance < notedLoss
}
