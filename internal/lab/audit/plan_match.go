//go:build linux

package main

// Uploads, in kbit/s. The first twenty viewers and the origin can carry the base
// four times over. Without the fast ones, and with the crowd, they fall just short.
const (
	fast, middling, slow, meagre = 4000, 1000, 600, 100

	crowdSize = 30
)

// match is one long broadcast, with most kinds of fault in turn. Viewers are known by
// their hosts: 0 to 3 are fast, 4 to 11 middling and 12 to 19 slow.
var match = &plan{name: "match", cores: 3, originKbps: 4000, settings: []string{loneTracker}, write: writeMatch,
	tests: []string{rightBytes, inOrder, onTime, baseOnTime, numbering, nothingLost, notStarved, answers, timetable, carriesOn, pauses, toldTruly, reasons, uploads}}

func writeMatch(s *script) {
	s.at(0, s.startOrigin)
	s.at(0, s.startTracker)
	s.at(0, s.encoder.restart)
	for host := range 20 {
		s.join(float64(host)/4, host, []int{fast, middling, middling, slow, slow}[host/4])
	}

	// Viewers and the tracker fail.
	s.send(12, killed, 0, 4, 12)
	s.send(14, paused, 1, 5, 13)
	s.join(17, 0, fast)
	s.join(17, 4, middling)
	s.send(18, killed, trackerHost)
	s.join(19, 12, slow)
	s.send(20, resumed, 1, 5)
	s.at(22, s.disk.backUp)
	s.at(24, s.startTracker)
	s.send(27, paused, trackerHost)
	s.send(28, resumed, 13)
	s.join(28, 20, slow)
	s.send(34, resumed, trackerHost)

	// The origin crashes, once while some viewers reach only each other.
	s.crash(30.01, 32)
	s.cutOff(38, 50, 2, 6, 14, 15)
	s.crash(44.5, 45.5)

	// Its disk fails, under an encoder that keeps its receipt.
	s.crash(54.3, 55.3, s.disk.restoreCopy)
	s.crash(62.7, 63.7, s.disk.empty)
	s.at(69.5, s.disk.fill)
	s.crash(71.5, 72)
	s.at(74, func() { s.encoder.health(503) })
	s.at(74.5, s.disk.free)
	s.at(80, s.disk.backUp)

	// It falls silent, for longer than the delay and then for less.
	s.send(83.5, paused, originHost)
	s.send(93.5, resumed, originHost)
	s.cutOff(104, 110, originHost)

	// Its disk fails with the encoder, so only the viewers know how far it had got.
	s.crash(116.5, 117.5, s.disk.restoreCopy, s.encoder.restart)
	s.at(124, s.disk.backUp)
	s.crash(130.5, 134.5, s.disk.restoreImage, s.encoder.restart)
	s.crash(148.5, 149.5, s.disk.empty, s.encoder.restart)

	// The fast viewers go, and a crowd brings too little. Later there is room again.
	s.send(162, killed, 0, 1, 2, 3)
	for i := range crowdSize {
		s.join(164+float64(i)/6, 21+i, meagre*(i%2))
	}
	for host := range 4 {
		s.join(190, host, 2*fast)
	}

	for _, second := range []float64{10, 35, 48, 59, 67, 78, 100, 126, 146, 160} {
		s.at(second, s.encoder.probeSoon)
	}

	// The feed pauses. Meanwhile the origin restarts, a viewer and the tracker freeze, and a newcomer arrives.
	s.at(220, s.encoder.pause)
	s.send(226, killed, 5)
	s.at(230, s.stopOrigin)
	s.at(232, s.startOrigin)
	s.send(233, paused, 9)
	s.join(234, 5, middling)
	s.send(236, paused, trackerHost)
	s.send(242, resumed, 9)
	s.send(244, resumed, trackerHost)
	s.at(246, s.encoder.restart)

	// The broadcast goes on, but some viewers reach only the trackers, and then only one of those.
	s.at(258, func() { s.strand(stranded, 10, 16, 17) })
	s.send(270, killed, trackerHost)
	s.at(288, func() { s.strand(rescued, 10, 16, 17) })

	// The feed pauses with no tracker in reach, so only the origin's notices can say so. A viewer freezes meanwhile.
	s.at(302, s.hideTrackers)
	s.at(304, s.encoder.pause)
	s.send(316, paused, 11)
	s.send(319, resumed, 11)
	s.at(324, s.encoder.restart)
	s.at(346, s.stopOrigin)
}
