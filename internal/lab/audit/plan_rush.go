//go:build linux

package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"layermesh/internal/lab/rig"
)

// Known issue thin-turns (arrivals): After an origin restarts in a rush, its door can admit a tenth to a fifth fewer than planned for 5 s at a time.
// `make audit PLANS=rush` fails by that. Turns that were booked too far apart cannot be brought forward.

// rush offers twice as many browsers as the door admits, and kills the origin in the midst of them. Eight viewers are there
// already, and eight come with the crowd. That is the one of `make rush`, which calls only loopback, so all are on the origin's host.
var rush = &plan{name: "rush", cores: 4, originKbps: 6000, ladder: []int{baseKbps}, tests: append(slices.Clip(usual), doorHolds), write: func(s *script) {
	const (
		crowdBlock, watching = "198.16.0.0/12", 8
		offered, admitted    = 600, 6 * 48 // a second; docs/operators/planning.md gives the second
		reportS              = 5
	)
	s.hosts[originHost].Shell("ip route add local %s dev lo", crowdBlock)
	for host := range 2*watching + 1 {
		s.hosts[host] = s.hosts[originHost]
	}
	s.listen = "127.0.0.1"
	s.begin(watching, s.encoder.restart)

	var entered int
	hear := func(line string) {
		var second, came, in int
		if n, _ := fmt.Sscanf(line, "T %d %d %d", &second, &came, &in); n == 3 {
			// The crowd begins at 20 s, and the origin is away from 40.5 s to 41.5 s.
			if second > reportS && second != 25 && came-in > admitted {
				s.observe(doorHolds, in-entered >= admitted*reportS, "%d a second were let in, while %d waited", (in-entered)/reportS, came-in)
			}
			entered = in
		}
	}
	s.at(15, func() {
		stranger := filepath.Join(filepath.Dir(s.router.Program), "stranger")
		s.admit(2*watching, "crowd", 0).Start(rig.Job{Name: "crowd", Hear: hear}, stranger, "-insistent", "-understudy", fmt.Sprint("-rate=", offered),
			"-for=40s", "-stay=1h", fmt.Sprint("-at=", time.Now().Add(reportS*time.Second).UnixMilli()), "crowd", s.link)
	})
	for i, second := range []float64{23, 26, 29, 35, 39, 43, 48, 55} {
		s.at(second, func() {
			s.startViewer(watching+i, fast)
			s.note(event{Kind: inRush, Node: s.running[watching+i].Name})
		})
	}
	s.crash(40.5, 41.5)
	s.at(135, s.stopOrigin)
}}
