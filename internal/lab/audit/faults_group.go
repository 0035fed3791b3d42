//go:build linux

package main

// A fault is done to some members, and returns what undoes it.
type fault func(s *script, members ...int) (undo func())

func death(s *script, members ...int) func() {
	s.group.killMembers(members...)
	return func() { s.group.startMembers(members...) }
}

func powerCut(s *script, members ...int) func() {
	s.group.blackOut(members...)
	return func() { s.group.startMembers(members...) }
}

func blanking(s *script, members ...int) func() {
	defer each(members, s.group.blank)
	return death(s, members...)
}

func rollingBack(s *script, members ...int) func() {
	defer each(members, s.group.restore)
	return death(s, members...)
}

func stopping(s *script, members ...int) func() {
	each(hostsOf(members), s.terminate)
	return func() { s.group.startMembers(members...) }
}

func freezing(s *script, members ...int) func() {
	s.signal(paused, hostsOf(members)...)
	return func() { s.signal(resumed, hostsOf(members)...) }
}

// severing parts members from the others only. isolation parts them from their viewers too.
func severing(s *script, members ...int) func() {
	s.group.sever(cut, members...)
	return func() { s.group.sever(healed, members...) }
}

func isolation(s *script, members ...int) func() {
	s.partition(cut, hostsOf(members)...)
	return func() { s.partition(healed, hostsOf(members)...) }
}

func each(numbers []int, do func(int)) {
	for _, n := range numbers {
		do(n)
	}
}

// ranks returns the members so many places after the present leader, whose own rank is 0.
func (s *script) ranks(ranks ...int) (members []int) {
	leader := s.group.leader()
	for _, rank := range ranks {
		members = append(members, (leader+rank)%s.plan.members)
	}
	return members
}

// strike does a fault to the members of some ranks, for a while.
func (s *script) strike(from, to float64, f fault, ranks ...int) {
	var undo func()
	s.at(from, func() {
		undo = f(s, s.ranks(ranks...)...)
		if 2*len(ranks) > s.plan.members {
			s.group.noMajority()
		}
	})
	s.at(to, func() {
		if 2*len(ranks) > s.plan.members {
			s.group.majority()
		}
		undo()
	})
}

// onAck makes a fault come the moment that a segment is acknowledged.
func onAck(f fault) fault {
	return func(s *script, members ...int) func() {
		s.encoder.awaitAck()
		return f(s, members...)
	}
}

func (s *script) takeImages() { each(upTo(s.plan.members), takeImage) }

func fullDisk(_ *script, members ...int) func() {
	each(members, func(m int) { shell("! cat /dev/zero >%s/ballast 2>/dev/null", memberDisk(m)) })
	return func() { each(members, func(m int) { shell("rm %s/ballast", memberDisk(m)) }) }
}

func hungDisk(_ *script, members ...int) func() {
	each(members, func(m int) { shell("fsfreeze -f %s", memberDisk(m)) })
	return func() { each(members, func(m int) { shell("fsfreeze -u %s", memberDisk(m)) }) }
}

// lineFault puts members in one of the router's sets: mute ones hear the others and are not heard,
// and lossy ones lose a tenth of what passes between members.
func lineFault(set string) fault {
	return func(s *script, members ...int) func() {
		s.filter(set, cut, true, hostsOf(members))
		return func() { s.filter(set, healed, false, hostsOf(members)) }
	}
}

// thinLine leaves members less upload than the stream needs.
func thinLine(s *script, members ...int) func() {
	var undo []func()
	each(hostsOf(members), func(host int) { undo = append(undo, s.throttle(host, baseKbps, true)) })
	return func() { each(upTo(len(undo)), func(i int) { undo[i]() }) }
}

// reboot is a power cut after which the machines have another boot id, so that none knows how long it was off.
// The id is covered only in the plan's own mount namespace.
func reboot(s *script, members ...int) func() {
	defer shell(`id=$(mktemp -p /run); cat /proc/sys/kernel/random/uuid >$id; mount --bind $id /proc/sys/kernel/random/boot_id`)
	return powerCut(s, members...)
}
