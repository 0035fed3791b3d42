//go:build linux

package main

import (
	"net/http"
	"slices"

	"layermesh/internal/lab/rig"
)

// figures reads the operator's metrics once the census has had time to follow each change.
var figures = &plan{name: "figures", cores: 1, originKbps: 8000, tests: append(slices.Clip(usual), trueFigures), write: func(s *script) {
	expect := func(second float64, want map[string]float64) {
		s.at(second, func() {
			got := s.metrics()
			for name, n := range want {
				s.observe(trueFigures, got[name] == n, "%s was %v, and should be %v", name, got[name], n)
			}
		})
	}
	const onAir, playing = `status{status="on_air"}`, `viewers{state="playing"}`
	s.begin(8, s.encoder.restart)
	expect(30.5, map[string]float64{onAir: 1, playing: 8, "base_on_time_ratio": 1})
	s.at(31, func() {
		status, _ := rig.Outcome(client.Get(s.encoder.admin + "/metrics"))
		s.observe(trueFigures, status == http.StatusUnauthorized, "the metrics, from another machine and with no token, got %d", status)
	})
	s.send(32, killed, 5, 6, 7)
	expect(55.5, map[string]float64{onAir: 1, playing: 5, "base_on_time_ratio": 1})

	s.pauseFeed(56.5, 100)
	expect(85, map[string]float64{`status{status="no_feed"}`: 1, `viewers{state="off_air"}`: 5, "base_on_time_ratio": 0})
	s.at(86, func() {
		got, want := s.metrics()["segment_number"], s.encoder.newest()
		s.observe(trueFigures, int(got) == want, "segment_number was %v, and should be %d", got, want)
	})
	s.crash(115.5, 116.5)
	expect(130.5, map[string]float64{onAir: 1, playing: 5, "base_on_time_ratio": 1})

	// The counters go back to zero with one viewer left, whom the origin feeds. Nothing more is saved, however the feed pauses.
	var before float64
	s.send(131, killed, 1, 2, 3, 4)
	s.crash(131.5, 132)
	s.at(150, func() { before = s.metrics()["saved_bytes_total"] })
	s.pauseFeed(150.5, 165)
	s.at(185, func() {
		got := s.metrics()["saved_bytes_total"] - before
		s.observe(trueFigures, got <= float64(sum(evenLadder))*segmentMs/8, "with one viewer, saved_bytes_total grew by %.0f", got)
	}, s.stopOrigin)
}}

func (w *world) metrics() rig.Metrics {
	return rig.Admin{Client: &client, URL: w.encoder.admin, Token: rig.Token(dataDir)}.Metrics()
}
