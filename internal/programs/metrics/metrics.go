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
	return serve(func(out chan<- prometheus.Metric) { collect(out, server, figures(), nil) })
}

// Labelled is [Handler] for one that carries several channels, whose figures are by their names.
func Labelled(server string, figures func() map[string][]Figure) http.Handler {
	return serve(func(out chan<- prometheus.Metric) {
		for name, own := range figures() {
			collect(out, server, own, prometheus.Labels{"channel": name})
		}
	})
}

func serve(collector prometheus.CollectorFunc) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true})
}

func collect(out chan<- prometheus.Metric, server string, figures []Figure, labels prometheus.Labels) {
	for _, f := range figures {
		kind := prometheus.GaugeValue
		if strings.HasSuffix(f.Name, "_total") {
			kind = prometheus.CounterValue
		}
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(prometheus.BuildFQName("layermesh", server, f.Name), f.Help, nil, labels), kind, f.Value)
	}
}
