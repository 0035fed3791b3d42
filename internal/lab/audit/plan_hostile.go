//go:build linux

package main

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
)

// hostile puts three forgers among twelve viewers. A fourth, from a public address, names in its offers
// a port on loopback, one on the private network, and a public one, which shows that the offers were heard.
var hostile = &plan{name: "hostile", cores: 2, originKbps: 6000, tests: append(slices.Clip(usual), noPrying), write: func(s *script) {
	const viewers, trap = 12, 7777
	forger := filepath.Join(filepath.Dir(s.program), "forger")
	honest := []int{originHost}
	for host := range viewers {
		honest = append(honest, host)
	}
	for _, host := range honest {
		shell(`ip netns exec h%d nft 'add table ip traps; add chain ip traps out { type filter hook output priority 0; }
			add rule ip traps out udp dport %[2]d ip daddr { 127.0.0.0/8, 10.0.0.0/8 } counter drop
			add rule ip traps out udp dport %[2]d counter drop'`, host, trap)
	}

	var forged atomic.Int64
	s.begin(viewers, s.encoder.restart)
	for i := range 3 {
		s.at(float64(1+4*i), func() {
			s.startOther(viewers+i, fmt.Sprint("forger", i), 0, func([]byte) { forged.Add(1) }, forger, s.link)
		})
	}
	s.at(12, func() {
		args := []string{forger}
		for _, ip := range []string{"127.0.0.1", address(trackerHost), network(publicHost) + ".9"} {
			args = append(args, fmt.Sprintf("-name=%s:%d", ip, trap))
		}
		s.startOther(publicHost, "prier", 0, ignore, append(args, s.link)...)
	})
	s.crash(70.5, 71.5)

	s.at(115, func() {
		var probed [2]int // the hosts that probed a private address, and the public one
		for _, host := range honest {
			rules, err := s.command(host, "nft", "list", "table", "ip", "traps").Output()
			must(err)
			for i, m := range regexp.MustCompile(`counter packets (\d+)`).FindAllSubmatch(rules, -1) {
				if string(m[1]) != "0" {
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
			s.startOther(viewers+i, fmt.Sprint("forger", i), 0, func([]byte) { withheld.Add(1) }, filepath.Join(filepath.Dir(s.program), "forger"), "-withhold", s.link)
		})
	}
	s.crash(60.5, 61.5)
	s.at(110, func() {
		s.observe(baseOnTime, withheld.Load() >= viewers, "%d frames were withheld", withheld.Load())
	}, s.stopOrigin)
}}
