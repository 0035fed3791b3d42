package report

import (
	"fmt"
	"strings"

	"layermesh/internal/programs/summary"
)

// Story says how the run went, for a reader who does not know the figures' names.
func (r *Run) Story() string {
	var said []string
	share := func(figure, sentence string) {
		if x, ok := r.Figures[figure]; ok && (x > 0 || figure == "base_on_time") {
			said = append(said, fmt.Sprintf(sentence, summary.Percent(x)))
		}
	}
	share("base_on_time", "Viewers had a picture for %s of the time that they were owed one.")
	share("queued_share", "They spent %s of their time in a queue.")
	share("efficiency", "The mesh gave them %s of the most video that their connections could have carried.")
	share("cdn_share", "The CDN sent %s as much as was played.")
	if wait, ok := r.Figures["join_p50_s"]; ok && wait < r.Scenario.DurationS {
		said = append(said, fmt.Sprintf("Half of the newcomers had a picture within %.1f seconds.", wait))
	}
	if len(r.Violations) > 0 {
		said = append(said, "Some promises were broken, as listed below.")
	}
	return strings.Join(said, " ")
}
