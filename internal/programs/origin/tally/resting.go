package tally

import (
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/summary"
)

// Resting returns the counts of a channel that is not running. They can only be shared with other members, and inherited from them.
func Resting(cfg settings.Config) *summary.Clerk {
	return summary.NewClerk(summariesIn(cfg), "", func() summary.Air { return summary.Air{} })
}
