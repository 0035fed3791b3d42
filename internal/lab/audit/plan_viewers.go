//go:build linux

package main

import (
	"net/http"
	"slices"
	"syscall"
	"time"
)

// links cuts and throttles viewers' links, while the broadcast goes on and across its pauses.
var links = &plan{name: "links", cores: 1, originKbps: 8000, tests: append(slices.Clip(usual), pauses), write: func(s *script) {
	s.begin(12, s.encoder.restart)
	s.cutOff(15, 20, 0)
	s.cutOff(25, 50, 1, 2, 3)
	s.slowDown(28, 53, 4, false, 6, 7)

	s.cutOff(70, 100, 4)
	s.pauseFeed(73.5, 88.3)
	s.pauseFeed(115.5, 133.7)
	s.cutOff(128, 148, 5)

	// They are congested, and then hear nothing of a long pause.
	s.slowDown(165, 174, 60, false, 8, 9)
	s.slowDown(165, 174, 20, true, 10, 11)
	s.cutOff(174, 216, 8, 9, 10, 11)
	s.pauseFeed(174.2, 214)
	s.at(260, s.stopOrigin)
}}

// busy lets some viewers run for only a part of each moment, as a quota of CPU does.
var busy = &plan{name: "busy", cores: 1, originKbps: 8000, tests: usual, write: func(s *script) {
	s.begin(9, s.encoder.restart)
	stutter := func(from, to float64, offMs, onMs int, hosts ...int) {
		for _, host := range hosts {
			s.at(from, func() {
				p, until := s.running[host], time.Now().Add(time.Duration(to-from)*time.Second)
				s.note(event{Kind: hindered, Node: p.Name, Text: "short of CPU"})
				go func() {
					for time.Now().Before(until) {
						p.Signal(syscall.SIGSTOP)
						time.Sleep(time.Duration(offMs) * time.Millisecond)
						p.Signal(syscall.SIGCONT)
						time.Sleep(time.Duration(onMs) * time.Millisecond)
					}
					s.note(event{Kind: relieved, Node: p.Name})
				}()
			})
		}
	}
	stutter(15, 45, 200, 10, 1, 2)
	stutter(50, 80, 330, 200, 3, 4)
	s.at(100, s.stopOrigin)
}}

// slowTracker has the only tracker stand alone: behind a queue, then stalling, then far from some newcomers.
var slowTracker = &plan{name: "tracker", cores: 1, originKbps: 8000, tests: usual,
	settings: []string{loneTracker, "LAYERMESH_ORIGIN_OWN_TRACKER=false", "LAYERMESH_ORIGIN_PAGE=http://" + address(trackerHost) + ":8082"},
	write: func(s *script) {
		d := divert()
		s.at(0, s.startOrigin, s.startTracker, s.encoder.restart)
		for host, second := range []float64{2, 2.5, 3, 3.5, 22, 23, 57, 57.2} {
			s.join(second, host, fast)
		}
		s.at(10, func() {
			s.note(event{Kind: hindered, Node: "tracker", Text: "the origin's Pings wait in a queue"})
			d.there[originHost].Store(1500)
		})
		s.at(45, func() {
			d.there[originHost].Store(0)
			s.note(event{Kind: relieved, Node: "tracker"})
		})
		s.freeze(50, 53, trackerHost)
		s.freeze(53.7, 56.7, trackerHost)
		for _, host := range []int{8, 9} {
			const roundTripMs = 1300
			s.at(75, func() {
				d.there[host].Store(roundTripMs / 2)
				d.back[host].Store(roundTripMs / 2)
				s.startViewer(host, fast)
				s.note(event{Kind: distant, Node: s.running[host].Name, Ms: roundTripMs})
			})
		}
		s.at(120, s.stopOrigin)
	}}

// relays has viewers with no UDP, some of them in one office, while each of two relays fails in turn.
var relays = &plan{name: "relays", cores: 1, originKbps: 8000, tests: append(slices.Clip(usual), relayHealth),
	settings: []string{twoRelays},
	write: func(s *script) {
		enlist("alone", true, 4, 5, 6)
		enlist("office", true, 7, 8, 9)
		s.begin(4, s.encoder.restart)
		s.at(0, func() { s.startRelay(relayHost) }, func() { s.startRelay(otherRelayHost) })
		for host := 4; host < 10; host++ {
			s.join(float64(2*host+2), host, middling)
		}
		s.freeze(35, 47, relayHost)
		s.freeze(60, 72, otherRelayHost)
		s.send(85, killed, relayHost)
		s.at(93, func() { s.startRelay(relayHost) })

		// This one still gets the manifests, but not the base.
		s.slowDown(105, 145, baseKbps*3/4, false, otherRelayHost)
		for _, second := range []float64{128, 134, 140} {
			s.at(second, func() {
				status, body := askRelay(otherRelayHost, "/healthz")
				s.observe(relayHealth, status != http.StatusOK, "with too little download for the base, it said %s", body)
			})
		}
		s.at(155, s.stopOrigin)
	}}

// crowd fills a mesh that carries only the base, and then gives it room.
var crowd = &plan{name: "crowd", cores: 2, originKbps: 4500, tests: append(slices.Clip(usual), firstCome), write: func(s *script) {
	s.at(0, s.startOrigin, s.encoder.restart)
	for i := range 20 {
		s.join(.4*float64(i), i, baseKbps)
	}
	for i := range 14 {
		s.join(33+.2*float64(i), 20+i, meagre)
	}
	for i := range 4 {
		s.join(80, 34+i, 10_000)
	}
	s.at(125, s.stopOrigin)
}}

// exodus kills nine viewers in ten at once, and with them all the good uplinks.
var exodus = &plan{name: "exodus", cores: 3, originKbps: 8000, tests: usual, write: func(s *script) {
	s.at(0, s.startOrigin, s.encoder.restart)
	var leavers []int
	for host := range 50 {
		kbps := slow
		if host%10 != 9 {
			kbps, leavers = []int{fast, middling, 2 * middling}[host%3], append(leavers, host)
		}
		s.join(float64(host)/4, host, kbps)
	}
	s.send(50.3, killed, leavers...)
	s.at(120, s.stopOrigin)
}}

// strictNATs has most of the upload behind NATs that cannot reach each other.
var strictNATs = &plan{name: "nats", cores: 2, originKbps: 6000, ladder: fullLadder, tests: usual,
	write: func(s *script) {
		s.at(0, s.startOrigin, s.encoder.restart)
		for host := range 24 {
			kbps := middling
			if host < 9 || host >= 15 {
				kbps = 5000
				enlist("strict", true, host)
			}
			s.join(float64(host)/4, host, kbps)
		}
		s.send(65, killed, 9, 10, 11)
		s.at(125, s.stopOrigin)
	}}
