//go:build linux

package main

import (
	"bytes"
	"slices"
	"time"
)

// disks loses power, and brings back disks that are a little or a lot behind, with the audience there to say so.
var disks = &plan{name: "disks", cores: 1, originKbps: 8000, blockDevice: true, tests: append(slices.Clip(usual), nothingLost), write: func(s *script) {
	s.begin(8, s.encoder.restart)
	s.crash(14.02, 15, s.disk.cutPower)
	s.crash(22.6, 23.5, s.disk.cutPower)

	s.at(32.5, s.disk.snapshot)
	s.crash(35.5, 35.5, s.disk.rollBack, s.encoder.restart)
	s.join(36, 8, middling)

	// Nothing is lost here, so nothing excuses a gap.
	s.at(60, s.disk.touch)
	s.crash(62, 63, s.encoder.restart)

	s.at(80, s.disk.backUp)
	s.crash(90.5, 91.5, s.disk.restoreInPlace, s.encoder.restart)

	s.at(112, s.disk.snapshot)
	s.crash(118.6, 119.6, s.disk.rollBack)
	s.at(150, s.stopOrigin)
}}

// rollback brings back an old image and a new encoder while no viewer can reach the origin.
// Nothing tells that from a plain crash, so numbers are used again until the viewers are back.
// Only that is excused: the first due time, reuse from the end of its wait until a second after they can be reached, and the jump that ends it,
// with the two segments or so that a jump passes over.
var rollback = &plan{name: "rollback", cores: 1, originKbps: 8000, blockDevice: true, tests: usual,
	bug: "num-5", symptom: `^ ((49\.[5-9]|5[0-2]\.\d) s: segment \d+ is due \d+ ms after|(49\.[5-9]|5\d\.\d) s: the number \d+ was used again|(59|6[0-2])\.\d s: (segment \d+ (follows|is due \d+ ms after)|\S+ got 410))`,
	write: func(s *script) {
		s.begin(6, s.encoder.restart)
		s.at(15.5, s.disk.snapshot)
		s.cutOff(45, 59, 0, 1, 2, 3, 4, 5)
		s.crash(45.5, 46.5, s.disk.rollBack, s.encoder.restart)
		s.at(100, s.stopOrigin)
	}}

// standbys has a second encoder come first to an origin that has lost its disk, and then
// has one come back with a receipt from before another's turn.
var standbys = &plan{name: "standbys", cores: 1, originKbps: 8000, tests: usual, write: func(s *script) {
	s.begin(6, s.encoder.restart)
	s.at(15.25, s.encoder.addStandby)
	s.crash(22.5, 23.5, s.disk.empty, func() { s.encoder.holdUp(1700) })

	var first *feed
	s.at(45.5, s.encoder.pause, func() { first = s.encoder.feed })
	s.at(48, s.encoder.restart)
	s.crash(68.5, 70.5, s.disk.empty, func() { s.encoder.resume(first) })
	s.cutOff(70.4, 71, 0, 1, 2, 3, 4, 5) // so that the encoder is heard first
	s.at(105, s.stopOrigin)
}}

// outages kills the origin and its feed soon after a segment, or just before the next, while a lone tracker lives.
var outages = &plan{name: "outages", cores: 1, originKbps: 8000, settings: []string{loneTracker}, tests: append(slices.Clip(usual), pauses, noSignal), write: func(s *script) {
	s.begin(6, s.encoder.restart)
	s.at(0, s.startTracker)
	for i, after := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, 900 * time.Millisecond} {
		second := float64(25 + 35*i)
		s.at(second, s.encoder.awaitAck, func() { time.Sleep(after) }, s.killOrigin, s.encoder.pause)
		s.at(second+16, s.startOrigin)
		s.at(second+16.4, s.encoder.restart)
	}
	s.at(130, s.stopOrigin)
}}

// realEncoder has `layermesh encode` feed an origin that loses its disk the moment that it has acknowledged a segment.
var realEncoder = &plan{name: "encoder", cores: 2, originKbps: 8000, tests: append(slices.Clip(usual), nothingLost), write: func(s *script) {
	s.begin(6, s.startEncoder)
	for _, second := range []float64{25, 45} {
		s.at(second, s.encoder.awaitAck, s.killOrigin, s.disk.empty, s.startOrigin)
	}
	s.crash(65, 80)
	s.at(95, s.killEncoder)
	s.at(98, s.startEncoder)
	s.at(120, s.stopOrigin)
}}

// bothKilled kills `layermesh encode` with the origin, which loses its disk. The encoder's lasts, and a lone tracker bears it out.
var bothKilled = &plan{name: "both", cores: 2, originKbps: 8000, settings: []string{loneTracker}, encoderKeeps: true,
	tests: append(slices.Clip(usual), nothingLost), write: func(s *script) {
		s.begin(6, s.startEncoder)
		s.at(0, s.startTracker)
		for i, after := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, 800 * time.Millisecond} {
			s.at(float64(25+25*i), s.encoder.awaitAck, func() { time.Sleep(after) }, s.killEncoder, s.killOrigin, s.disk.empty, s.startOrigin, s.startEncoder)
		}
		s.at(100, s.stopOrigin)
	}}

// twins copies the origin's folder to another machine, and leaves the old one on. Some viewers' links name both.
// Two that cannot hear of each other must both sign, so the other promises are not owed.
var twins = &plan{name: "twins", cores: 1, originKbps: 8000, tests: []string{rightBytes, oneOrigin}, only: true, write: writeTwins}

// trackedTwins is twins with a lone tracker, which both origins call.
var trackedTwins = &plan{name: "tracked-twins", cores: 1, originKbps: 8000, settings: []string{loneTracker}, tests: twins.tests, only: true, write: func(s *script) {
	writeTwins(s)
	s.at(0, s.startTracker)
}}

func writeTwins(s *script) {
	const folder = "/run/twin"
	second := newEncoder(s.recorder, s.plan, twinHost)
	s.begin(2, s.encoder.restart)
	s.at(8.5, s.disk.backUp, func() {
		shell("mv %s %s", backup, folder)
		s.start(twinHost, twin, 0, nil, "origin", "--data", folder, "--key", keyFile,
			"--listen", address(twinHost)+":8080", "--admin", address(twinHost)+":8081")
	}, second.restart)
	s.at(16, func() {
		s.link += "&tracker=http://" + address(originHost) + ":8080&tracker=http://" + address(twinHost) + ":8080"
	})
	for i := range 6 {
		s.join(float64(16+2*i), 2+i, fast)
	}
	s.at(60, func() {
		one, other := healthAt(s.encoder.admin).Body, healthAt(second.admin).Body
		onAir := []byte("on_air")
		s.observe(oneOrigin, !bytes.Contains(one, onAir) || !bytes.Contains(other, onAir), "they said %q and %q", one, other)
	})
}
