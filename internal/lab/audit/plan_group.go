//go:build linux

package main

import (
	"math/rand/v2"
	"slices"
	"time"

	"layermesh/internal/lab/rig"
)

var groupPlans = []*plan{leaders, staleMembers, staleArchives, overlaps, minorities, blackouts, five, twoEncoders, oldEncoder, groupPauses, groupEncoder, churn, replacements, alone,
	badDisks, badLines, allLost, reboots, returners, growing, arrivals}

// groupPlan makes a plan for a group. Unless it says noMajority, its faults excuse nothing.
func groupPlan(name string, members int, write func(*script), tests ...string) *plan {
	return &plan{name: name, cores: 1, originKbps: 4000, members: members, write: write,
		tests: slices.Concat(usual, tests, []string{nothingLost, trueHealth, needsMajority})}
}

// beginGroup starts the members, an encoder that is given them all, and eight viewers.
func (s *script) beginGroup(feed func()) {
	if s.encoder.admin = memberAdmin(0); !s.plan.oldEncoder {
		s.encoder.giveMembers(upTo(s.plan.members)...)
	}
	s.at(0, s.group.startAll, feed)
	for host := range 8 {
		s.join(2+float64(host)/4, host, []int{fast, middling}[host%2])
	}
}

// endGroup expects some members to be well, and to have everything that was acknowledged.
func (s *script) endGroup(second float64, members ...int) {
	s.at(second, func() {
		s.group.expectHealth("", members...)
		s.group.killMembers(members...)
		s.group.noMajority()
		s.group.survey(members...)
	})
}

// leaders does each fault that keeps the disk to whichever member leads.
var leaders = groupPlan("leaders", 3, func(s *script) {
	s.beginGroup(s.encoder.restart)
	s.strike(15, 24, onAck(death), 0)
	s.strike(30, 42, freezing, 0)
	s.strike(48, 62, severing, 0)
	s.strike(68, 80, isolation, 0)
	s.strike(86, 87, stopping, 0)
	s.strike(92, 94, onAck(powerCut), 0)
	for i, second := range []float64{20, 36, 56, 74} {
		s.join(second, 8+i, middling)
	}
	for _, second := range []float64{10, 26, 44, 64, 82, 98} {
		s.at(second, s.encoder.probeSoon)
	}
	s.endGroup(110, 0, 1, 2)
}, answers)

// staleMembers has the lost disks of the plans for one origin, with the encoder and without, where a group may have no gap.
var staleMembers = groupPlan("stale", 3, func(s *script) {
	s.loseDisksInTurn()
	for _, second := range []float64{19, 29, 44, 57, 76, 93} {
		s.at(second, s.encoder.probeSoon)
	}
	s.endGroup(105, 0, 1, 2)
}, answers)

// staleArchives does the same to members that keep an archive, so all their video must stay on a majority.
// It runs for longer, since the last has the whole broadcast to copy, at three times its pace.
var staleArchives = withRoom(groupPlan("stale-archives", 3, func(s *script) {
	s.loseDisksInTurn()
	s.endGroup(120, 0, 1, 2)
}))

func (s *script) loseDisksInTurn() {
	s.beginGroup(s.encoder.restart)
	s.at(10.5, s.takeImages)
	s.strike(15, 16, onAck(blanking), 0)
	s.strike(25, 26, onAck(rollingBack), 0)
	s.strike(35.5, 36.5, blanking, 0)
	s.at(35.5, s.encoder.restart)
	s.at(47.5, s.takeImages)
	s.strike(50.5, 50.5, rollingBack, 0)
	s.at(50.5, s.encoder.restart)
	s.strike(60, 72, onAck(blanking), 0)
	s.strike(80, 81, rollingBack, 1)
	s.strike(88, 89, blanking, 2)
	for _, second := range []float64{20, 30, 40.5, 54.5, 76, 85, 93} {
		s.at(second, func() { s.group.survey(0, 1, 2) })
	}
}

// withRoom gives a plan's members an archive, as they have by default.
func withRoom(p *plan) *plan {
	p.roomy = true
	return p
}

// overlaps leaves the newest segments on two disks, takes one of those away, and puts the other out of reach.
// The two members that can then reach each other must not go on.
var overlaps = groupPlan("overlaps", 3, func(s *script) {
	s.beginGroup(s.encoder.restart)
	for i, lose := range []fault{blanking, rollingBack, blanking} {
		second, outage := float64(15+32*i), []float64{2, 2, 10}[i]
		var m []int
		s.at(second, func() { m = s.ranks(0, 1, 2) }, s.takeImages, func() { s.group.sever(cut, m[2]) })
		s.at(second+6, s.encoder.awaitAck, func() {
			s.group.sever(cut, m[1])
			back := lose(s, m[0])
			s.group.noMajority()
			s.group.sever(healed, m[2])
			back()
		})
		s.at(second+7+outage, s.group.majority, func() { s.group.sever(healed, m[1]) })
	}
	s.endGroup(125, 0, 1, 2)
})

// minorities leaves the leader by itself, and then a follower, for less than the delay and for more.
var minorities = groupPlan("minorities", 3, func(s *script) {
	s.beginGroup(s.encoder.restart)
	s.strike(15.5, 17.5, death, 1, 2)
	s.strike(30.5, 36.5, freezing, 0, 1)
	var left []int
	s.at(55, func() { left = s.ranks(0) })
	s.strike(55.5, 72.5, death, 1, 2)
	s.at(68, func() { s.group.expectHealth("no_majority", left...) })
	s.join(66, 8, middling)
	s.strike(100.5, 102.5, freezing, 0, 1, 2)
	s.endGroup(125, 0, 1, 2)
}, noSignal)

// blackouts takes the power from every member, with what it had not synced.
var blackouts = groupPlan("blackouts", 3, func(s *script) {
	s.beginGroup(s.encoder.restart)
	cut := func(s *script, members ...int) func() {
		defer s.group.survey(members...)
		return powerCut(s, members...)
	}
	s.strike(15, 17, onAck(cut), 0, 1, 2)
	s.strike(30.6, 32, cut, 0, 1, 2)
	s.at(45, s.encoder.awaitAck, func() { cut(s, 0, 1, 2) }, s.group.noMajority)
	s.at(50, func() { s.group.startMembers(2) })
	s.at(54, func() { s.group.startMembers(0) })
	s.at(59, func() { s.group.expectHealth("catching_up", 0, 2) })
	s.at(60, s.group.majority, func() { s.group.startMembers(1) })
	s.strike(90, 92, onAck(cut), 0, 1, 2)
	s.at(90, s.encoder.restart)
	s.endGroup(120, 0, 1, 2)
}, noSignal)

// five does each fault to two members of five at once, and then one fault to three.
var five = groupPlan("five", 5, func(s *script) {
	s.beginGroup(s.encoder.restart)
	s.at(10.5, s.takeImages)
	s.strike(15, 20, onAck(blanking), 0, 1)
	s.strike(28, 29, onAck(rollingBack), 0, 3)
	s.strike(37, 48, severing, 0, 2)
	s.strike(54, 64, freezing, 0, 4)
	s.strike(70, 78, onAck(powerCut), 0)
	s.strike(73, 75, onAck(blanking), 0)
	s.strike(86.5, 88.5, death, 0, 1, 2)
	s.endGroup(110, 0, 1, 2, 3, 4)
})

// twoEncoders loses whichever encoder has the turn, alone and with the leader. No pause is allowed.
var twoEncoders = groupPlan("two-encoders", 3, func(s *script) {
	s.beginGroup(s.encoder.restart)
	for i, f := range []fault{nil, death, freezing, blanking, severing} {
		second := float64(16 + 17*i)
		s.at(second-6+0.2*float64(i), s.encoder.addStandby)
		s.at(second+.5, s.encoder.loseOldest)
		if f != nil {
			s.strike(second+.5, second+6, f, 0)
		}
	}
	s.endGroup(105, 0, 1, 2)
})

// oldEncoder has an encoder that was written for one origin, and knows only one member.
var oldEncoder = withOldEncoder(groupPlan("old-encoder", 3, func(s *script) {
	s.beginGroup(s.encoder.restart)
	hit := func(from, to float64, f fault, members ...int) {
		var undo func()
		s.at(from, func() { undo = f(s, members...) })
		s.at(to, func() { undo() })
	}
	hit(14, 20, onAck(death), 1)
	hit(25, 31, freezing, 2)
	hit(36, 37, onAck(blanking), 0)
	hit(46, 52, severing, 1)
	s.at(56.25, s.encoder.addStandby)
	hit(60, 61, onAck(powerCut), 0)
	s.at(70, s.encoder.restart)
	s.strike(80.5, 92.5, death, 0, 1, 2)
	for _, second := range []float64{10, 23, 42, 54} {
		s.at(second, s.encoder.probeSoon)
	}
	s.endGroup(120, 0, 1, 2)
}, answers))

func withOldEncoder(p *plan) *plan {
	p.oldEncoder = true
	return p
}

// groupPauses fails the leader in a pause, as one begins and as one ends, and then takes the majority in one.
var groupPauses = groupPlan("pauses", 3, func(s *script) {
	s.beginGroup(s.encoder.restart)
	s.pauseFeed(15.5, 52.3)
	s.strike(27, 30, blanking, 0)
	s.strike(34, 40, freezing, 0)
	s.join(36, 8, middling)
	s.strike(44, 58, severing, 0)
	s.pauseFeed(66.5, 69.7)
	s.strike(68, 72, death, 0)
	s.pauseFeed(80.5, 112.6)
	s.strike(92, 104, death, 1, 2)
	s.endGroup(135, 0, 1, 2)
}, pauses, noSignal)

// groupEncoder has `layermesh encode` feed the group.
var groupEncoder = groupPlan("group-encoder", 3, func(s *script) {
	s.beginGroup(s.startEncoder)
	s.strike(18, 20, onAck(blanking), 0)
	s.strike(28, 36, freezing, 0)
	s.strike(42, 50, severing, 0)
	s.strike(56, 70, onAck(powerCut), 0, 1, 2)
	s.at(90, s.encoder.awaitAck, s.killEncoder)
	s.strike(90, 92, blanking, 0)
	s.at(91.5, s.startEncoder)
	s.endGroup(120, 0, 1, 2)
})

// churn does a fault to one member every five seconds, at any moment of a segment.
var churn = groupPlan("churn", 3, func(s *script) {
	s.beginGroup(s.encoder.restart)
	s.at(8.5, s.takeImages)
	draw := rand.New(rand.NewPCG(1, 2))
	faults := []fault{death, powerCut, blanking, rollingBack, stopping, freezing, severing, isolation}
	for i := range 3 * len(faults) {
		from := float64(12+5*i) + draw.Float64()
		s.at(from, s.awaitWhole)
		s.strike(from, from+2*draw.Float64(), faults[i%len(faults)], draw.IntN(3)/2)
	}
	s.endGroup(145, 0, 1, 2)
})

// awaitWhole waits until every member is well, as the guide says to between restarts.
func (s *script) awaitWhole() {
	limit := time.Now().Add(recoveryMs * time.Millisecond)
	for m := range s.plan.members {
		rig.Await(time.Until(limit), 100*time.Millisecond, func() bool { return healthAt(memberAdmin(m)).Well() })
	}
	s.group.expectHealth("", upTo(s.plan.members)...)
}

// badDisks fills and hangs the disk of the leader, and of a follower.
var badDisks = groupPlan("bad-disks", 3, func(s *script) {
	s.beginGroup(s.encoder.restart)
	s.strike(15, 28, fullDisk, 0)
	s.strike(35, 48, hungDisk, 0)
	s.strike(55, 65, fullDisk, 1)
	s.strike(70, 80, hungDisk, 2)
	s.strike(86.5, 88.5, fullDisk, 0, 1, 2)
	s.endGroup(110, 0, 1, 2)
})

// badLines spoils the leader's line without cutting it, and then keeps the encoder away for under five eighths of the delay, and for over.
var badLines = groupPlan("bad-lines", 3, func(s *script) {
	s.beginGroup(s.encoder.restart)
	s.strike(15, 27, lineFault("mute"), 0)
	s.strike(32, 47, lineFault("lossy"), 0)
	s.strike(52, 72, thinLine, 0)
	s.at(85, s.encoder.awaitAck, func() { s.encoder.holdUp(5500) })
	s.at(100, s.encoder.awaitAck, func() { s.encoder.holdUp(7800) })
	s.endGroup(130, 0, 1, 2)
})

// allLost blanks every disk, with the encoder alive and then with a new one, and then brings back every disk's old image.
// Each is more than a group promises to survive with no gap, so it is owed only what one origin is.
var allLost = groupPlan("all-lost", 3, func(s *script) {
	s.beginGroup(s.encoder.restart)
	everywhere := func(f fault) fault {
		return func(s *script, members ...int) func() {
			defer s.disk.lose("nothing, or an old image, on every member")
			return f(s, members...)
		}
	}
	s.strike(20, 22, onAck(everywhere(blanking)), 0, 1, 2)
	s.strike(50.5, 52, everywhere(blanking), 0, 1, 2)
	s.at(50.5, s.encoder.restart)
	s.at(80, s.takeImages)
	s.strike(90, 92, onAck(everywhere(rollingBack)), 0, 1, 2)
	s.endGroup(125, 0, 1, 2)
})

// reboots restarts every machine just as an acknowledgement is lost, so that an encoder which gives no time begins with a repeat.
// Which member then leads is left to chance, so it is done several times.
var reboots = withOldEncoder(groupPlan("reboots", 3, func(s *script) {
	s.beginGroup(s.encoder.restart)
	for i := range 4 {
		second := float64(15 + 22*i)
		s.at(second, func() { s.encoder.deaf.Store(true) })
		s.strike(second, second+2, onAck(reboot), 0, 1, 2)
		s.at(second+2, func() { s.encoder.deaf.Store(false) })
	}
	s.endGroup(110, 0, 1, 2)
}))
