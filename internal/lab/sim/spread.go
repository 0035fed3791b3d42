package sim

import (
	"fmt"
	"io"
	"time"

	"layermesh/internal/lab/record"
)

// PrintSpread writes how old the blocks of each layer were when they arrived.
func (r *Result) PrintSpread(w io.Writer) {
	fmt.Fprint(w, "spread:          half and 99% of each layer's blocks had come by")
	for _, bins := range r.Spread {
		if len(bins) > 0 {
			fmt.Fprintf(w, " %.2f/%.2f", quantile(bins, 0.5).Seconds(), quantile(bins, 0.99).Seconds())
		}
	}
	fmt.Fprintln(w, " s")
	plan := r.Scenario.Plan()
	fmt.Fprintf(w, "roofline:        one block by itself could reach 99%% in %.2f s on standing requests, or %.2f s on plain ones\n",
		Roofline(plan, 1).Seconds(), Roofline(plan, 3).Seconds())
}

// quantile returns the age by which a share of the arrivals in a histogram had happened.
func quantile(bins []int64, share float64) time.Duration {
	var left float64
	for _, n := range bins {
		left += share * float64(n)
	}
	for i, n := range bins {
		if n > 0 && left <= float64(n) {
			return time.Duration((float64(i) + left/float64(n)) * float64(record.SpreadBin))
		}
		left -= float64(n)
	}
	return time.Duration(len(bins)) * record.SpreadBin
}
