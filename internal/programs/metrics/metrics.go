// Package metrics serves a relay's or a lone tracker's figures to Prometheus. Anyone can read them, so they leave out the process's own.
package metrics

import (
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Figure is one metric. It is a counter if its name ends in _total.
type Figure struct {
	Name, Help string
	Value      float64
}

// Of returns a figure of any kind of number.
func Of[T int | int64 | float64](name, help string, value T) Figure {
	return Figure{name, help, float64(value)}
}

// Flag returns one that is 1 or 0.
func Flag(name, help string, set bool) Figure {
	if set {
		return Of(name, help, 1)
	}
	return Of(name, help, 0)
}

// Handler serves the figures of a kind of server, as they are at each request.
func Handler(server string, figures func() []Figure) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		for _, f := range figures() {
			kind := prometheus.GaugeValue
			if strings.HasSuffix(f.Name, "_total") {
				kind = prometheus.CounterValue
			}
			out <- prometheus.MustNewConstMetric(prometheus.NewDesc(prometheus.BuildFQName("layermesh", server, f.Name), f.Help, nil, nil), kind, f.Value)
		}
	}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true})
}
