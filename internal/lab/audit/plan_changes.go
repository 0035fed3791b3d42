//go:build linux

package main

// replacements changes every member and the tracker in mid-match, so that no server of the first link is left.
var replacements = groupPlan("replacements", 3, func(s *script) {
	s.beginGroup(s.encoder.restart)
	tracker := "http://" + address(trackerHost) + ":8082"
	s.at(10, func() {
		s.group.order(true, 1, "add", "tracker", tracker)
		s.start(trackerHost, "tracker", 0, nil, "tracker", s.group.presentLink(1))
	})
	s.at(12, func() { s.group.order(false, 1, "add", "member", memberAddress(3)) }) // nobody is there yet
	for i := range 3 {
		second, old, fresh := float64(20+20*i), i, 3+i
		s.at(second, func() { s.group.setUp(fresh, []int{i, i + 1, i + 2, fresh}) }, func() { s.group.startMembers(fresh) })
		if i == 1 {
			s.at(second, func() { s.group.killMembers(old) })
		}
		s.at(second+4, func() {
			s.group.expectHealth("not_a_member", fresh)
			s.group.order(true, i+1, "replace", "member", memberAddress(old), memberAddress(fresh))
			s.encoder.giveMembers(i+1, i+2, fresh)
		})
		if i != 1 {
			s.at(second+10, func() { s.group.expectHealth("not_a_member", old) }, func() { s.group.killMembers(old) })
		}
		if i < 2 {
			s.join(second+12, 8+i, middling) // with the first link
		}
	}
	s.at(74, func() { s.group.order(true, 4, "retire", "tracker", tracker) })
	s.send(78, killed, trackerHost)
	s.at(80, func() { s.link = s.group.presentLink(5) })
	s.join(80, 10, middling)
	var leader int
	s.at(86, func() { leader = s.group.leader() }, func() { blanking(s, leader) })
	s.at(88, func() { s.group.startMembers(leader) })
	s.send(92, killed, 0, 2, 4) // so that the rest need a tracker
	s.endGroup(115, 3, 4, 5)
}, changes)

// alone loses for good the two members that have the newest segments, goes on with the third, and grows again.
var alone = groupPlan("alone", 3, func(s *script) {
	s.beginGroup(s.startEncoder)
	var m []int
	goAlone := func(works bool) { s.group.order(works, m[2], "alone", memberAddress(m[0]), memberAddress(m[1])) }
	s.at(12, func() { m = s.ranks(0, 1, 2) }, func() { goAlone(false) })
	s.at(25, func() { s.group.sever(cut, m[2]) })
	s.at(29, s.encoder.awaitAck, func() { s.group.killMembers(m[0], m[1]) }, s.group.noMajority, func() {
		s.group.sever(healed, m[2])
		s.disk.lose("a member that was behind")
	})
	s.at(33, func() { goAlone(true) }, s.group.majority)
	for i := range 2 {
		s.at(float64(66+6*i), func() { s.group.blank(m[i]) }, func() { s.group.startMembers(m[i]) })
		s.at(float64(69+6*i), func() { s.group.order(true, m[2], "add", "member", memberAddress(m[i])) })
	}
	s.strike(85, 88, onAck(blanking), 0)
	s.endGroup(110, 0, 1, 2)
}, changes)

// returners brings back members that do not know they were replaced, or that another was, while the encoder still calls them.
var returners = groupPlan("returners", 3, func(s *script) {
	s.beginGroup(s.encoder.restart)
	s.at(10.5, s.takeImages)
	replace := func(second float64, old, fresh int, members ...int) {
		s.at(second, func() { s.group.killMembers(old) }, func() { s.group.setUp(fresh, members) }, func() { s.group.startMembers(fresh) })
		s.at(second+3, func() { s.group.order(true, 2, "replace", "member", memberAddress(old), memberAddress(fresh)) })
	}
	s.at(14, func() { s.encoder.giveMembers(0, 1, 2, 3, 4) })
	replace(15, 0, 3, 0, 1, 2, 3)
	replace(26, 1, 4, 1, 2, 3, 4)
	// These two are a majority of the group as the first last knew it.
	s.at(38, func() { s.group.startMembers(0, 1) }, s.encoder.addStandby)
	// So is the third's old image, with either.
	s.at(55, func() { rollingBack(s, 2)() })
	s.at(70, func() { s.group.expectHealth("", 2, 3, 4) })
	s.at(72, func() { blanking(s, 2)() })
	s.at(85, func() { s.group.expectHealth("", 2, 3, 4) }, func() { s.group.expectHealth("not_a_member", 0, 1) })
	s.at(87, func() { blanking(s, 3)() })
	s.endGroup(105, 2, 3, 4)
}, changes)

// growing begins with one origin, makes it a group in mid-match, and then loses the first machine.
var growing = groupPlan("growing", 3, func(s *script) {
	s.encoder.giveMembers(0, 1, 2)
	s.at(0, s.group.startFirst, s.encoder.restart)
	for host := range 8 {
		s.join(2+float64(host)/4, host, []int{fast, middling}[host%2])
	}
	s.at(15.2, func() { s.terminate(memberHost) }, func() {
		shell(`echo "member = '%s'" >>%s.toml`, memberAddress(0), memberDisk(0))
		s.secrets = s.group.member(0).Secrets()
		s.group.startMembers(0)
	})
	s.at(25, func() { s.group.setUp(1, upTo(3)) }, func() { s.group.setUp(2, upTo(3)) }, func() { s.group.startMembers(1, 2) })
	s.at(30, func() { s.group.order(true, 0, "add", "member", memberAddress(1)) }, func() { s.group.order(true, 0, "add", "member", memberAddress(2)) })
	s.at(45, s.encoder.awaitAck, func() { s.group.killMembers(0) })
	s.at(60, func() {
		shell(`echo "members = ['%s', '%s', '%s']" >>%s.toml`, memberAddress(0), memberAddress(1), memberAddress(2), memberDisk(0))
		s.group.blank(0)
		s.group.startMembers(0)
	})
	s.strike(70, 72, onAck(blanking), 0)
	s.endGroup(90, 0, 1, 2)
}, changes)
