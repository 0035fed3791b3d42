//go:build linux

package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"

	"layermesh/internal/lab/rig"
)

// hostile puts three forgers among twelve viewers. A fourth, from a public address, names in its offers
// a port on loopback, one on the private network, and a public one, which shows that the offers were heard.
var hostile = &plan{name: "hostile", cores: 2, originKbps: 6000, tests: append(slices.Clip(usual), noPrying), write: func(s *script) {
	const viewers, trap = 12, 7777
	honest := []int{originHost}
	for host := range viewers {
		honest = append(honest, host)
	}
	var traps []func() []rig.Count
	for _, host := range honest {
		toTrap := fmt.Sprint("udp dport ", trap)
		traps = append(traps, s.hosts[host].Filter("traps", "output", toTrap+" ip daddr { 127.0.0.0/8, 10.0.0.0/8 } counter drop", toTrap+" counter drop"))
	}

	var forged atomic.Int64
	s.begin(viewers, s.encoder.restart)
	for i := range 3 {
		s.at(float64(1+4*i), func() {
			s.startForger(viewers+i, fmt.Sprint("forger", i), func(string) { forged.Add(1) })
		})
	}
	s.at(12, func() {
		var args []string
		for _, ip := range []string{"127.0.0.1", address(trackerHost), network(publicHost) + ".9"} {
			args = append(args, fmt.Sprintf("-name=%s:%d", ip, trap))
		}
		s.startForger(publicHost, "prier", nil, args...)
	})
	s.crash(70.5, 71.5)

	s.at(115, func() {
		var probed [2]int // the hosts that probed a private address, and the public one
		for _, read := range traps {
			for i, count := range read() {
				if count.Packets > 0 {
					probed[i]++
				}
			}
		}
		s.observe(noPrying, probed[0] == 0 && probed[1] > 0, "%d nodes probed a private address, and %d the public one", probed[0], probed[1])
		s.observe(rightBytes, forged.Load() >= viewers, "the forgers sent %d doctored frames", forged.Load())
	}, s.stopOrigin)
}}

// withholders puts four neighbours among twelve viewers who offer what they have, and then send no blocks, or no manifests.
var withholders = &plan{name: "withholders", cores: 2, originKbps: 3000, tests: usual, write: func(s *script) {
	const viewers = 12
	var withheld atomic.Int64
	s.begin(viewers, s.encoder.restart)
	for i := range 4 {
		s.at(float64(3*i), func() {
			s.startForger(viewers+i, fmt.Sprint("forger", i), func(string) { withheld.Add(1) }, "-withhold")
		})
	}
	s.crash(60.5, 61.5)
	s.at(110, func() {
		s.observe(baseOnTime, withheld.Load() >= viewers, "%d frames were withheld", withheld.Load())
	}, s.stopOrigin)
}}

func (w *world) startForger(host int, name string, hear func(line string), flags ...string) {
	w.startForgerAt(w.link, host, name, hear, flags...)
}

func (w *world) startForgerAt(link string, host int, name string, hear func(line string), flags ...string) {
	forger := filepath.Join(filepath.Dir(w.router.Program), "forger")
	w.running[host] = w.admit(host, name, 0).Start(rig.Job{Name: name, Hear: hear}, slices.Concat([]string{forger}, flags, []string{link})...)
}
