//go:build linux

package main

import (
	"slices"
	"time"

	"layermesh/internal/lab/rig"
)

// A plan is a fixed story of faults. Change none to make a run pass.
type plan struct {
	name        string
	cores       int // that it keeps busy, or needs at once
	originKbps  int
	ladder      []int    // if not evenLadder
	settings    []string // for the origin's environment
	blockDevice bool
	roomy       bool // its block devices have room for an archive
	members     int  // of its group, or 0 for one origin
	write       func(*script)

	oldEncoder   bool // a group's encoder follows release 0.2, and knows one member
	encoderKeeps bool // a new encoder has the last one's segments and receipt, so its loss excuses nothing

	tests []string // the promises that count as broken if the record never tests them
	only  bool     // no other promise is owed

	// A plan that shows a bug in docs/known-issues.md names it. It then fails if no complaint
	// matches the symptom, as well as for any that does not.
	bug, symptom string
}

// plans has the longest first, so that the rest can run beside them.
var plans = slices.Concat([]*plan{match, links, badCDN, loader, loaderLies, office, commentary, channels, rush, archives, orders, season, rough, loneArchive, roughPage, smallPackets, disks, relays, tickets, figures, televisions, crowd, strictNATs, standbys, rollback, slowTracker, outages, exodus, realEncoder, hostile, withholders, bothKilled, busy, players, page, twins, trackedTwins}, groupPlans)

func planNamed(name string) *plan {
	if i := slices.IndexFunc(plans, func(p *plan) bool { return p.name == name }); i >= 0 {
		return plans[i]
	}
	return nil
}

var (
	evenLadder  = []int{baseKbps, baseKbps, baseKbps}
	fullLadder  = []int{baseKbps, 500, 700, 1000, 1400}
	loneTracker = "LAYERMESH_ORIGIN_TRACKERS=http://" + address(trackerHost) + ":8082"
	twoRelays   = "LAYERMESH_ORIGIN_RELAYS=http://" + address(relayHost) + ":8083,http://" + address(otherRelayHost) + ":8083"

	// usual is what every plan with an audience tests.
	usual = []string{rightBytes, inOrder, onTime, baseOnTime, numbering, notStarved}
)

func (p *plan) layers() []int {
	if p.ladder == nil {
		return evenLadder
	}
	return p.ladder
}

// format returns the command that makes a block device's image, which takes memory only as it fills.
func (p *plan) format(image string) string {
	if p.roomy {
		return "truncate -s 2G " + image + "; mkfs.ext4 -q -N 8192 -J size=8 " + image
	}
	return "truncate -s 96M " + image + "; mkfs.ext4 -q " + image
}

func sum(numbers []int) (total int) {
	for _, n := range numbers {
		total += n
	}
	return total
}

func (p *plan) play(w *world) {
	s := &script{world: w}
	p.write(s)
	rig.Perform(time.Now(), s.steps)
}

// script collects a plan's steps, each at so many seconds from its start.
type script struct {
	*world
	steps []rig.Step
}

func (s *script) at(second float64, do ...func()) {
	for _, do := range do {
		s.steps = append(s.steps, rig.Step{At: time.Duration(second * float64(time.Second)), Do: do})
	}
}

// begin starts an origin, its feed, and some viewers who can upload the stream.
func (s *script) begin(viewers int, feed func()) {
	s.at(0, s.startOrigin, feed)
	for host := range viewers {
		s.join(float64(host)/4, host, []int{fast, 2 * middling}[host%2])
	}
}

func (s *script) send(second float64, kind string, hosts ...int) {
	s.at(second, func() { s.signal(kind, hosts...) })
}

func (s *script) freeze(from, to float64, hosts ...int) {
	s.send(from, paused, hosts...)
	s.send(to, resumed, hosts...)
}

func (s *script) join(second float64, host, kbps int) {
	s.at(second, func() { s.startViewer(host, kbps) })
}

func (s *script) cutOff(from, to float64, hosts ...int) {
	s.at(from, func() { s.partition(cut, hosts...) })
	s.at(to, func() { s.partition(healed, hosts...) })
}

func (s *script) slowDown(from, to float64, kbps int, upload bool, hosts ...int) {
	for _, host := range hosts {
		var undo func()
		s.at(from, func() { undo = s.throttle(host, kbps, upload) })
		s.at(to, func() { undo() })
	}
}

func (s *script) crash(from, to float64, meanwhile ...func()) {
	s.at(from, s.killOrigin)
	s.at(from, meanwhile...)
	s.at(to, s.startOrigin)
}

func (s *script) pauseFeed(from, to float64) {
	s.at(from, s.encoder.pause)
	s.at(to, s.encoder.restart)
}
