package tide

import (
	"os"
	"strconv"
	"strings"
)

func (e *Estimator) Trace() (y, use, late float64) {
	return e.tide.belief.Yield, e.use, e.parents.Lateness()
}

var knobs = func() map[string]float64 {
	m := map[string]float64{}
	for _, kv := range strings.Fields(os.Getenv("K")) {
		k, v, _ := strings.Cut(kv, "=")
		m[k], _ = strconv.ParseFloat(v, 64)
	}
	return m
}()

func K(name string, or float64) float64 {
	if v, ok := knobs[name]; ok {
		return v
	}
	return or
}
