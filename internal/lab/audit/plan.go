//go:build linux

package main

import (
	"cmp"
	"slices"
	"time"
)

// Uploads, in kbit/s. The first twenty viewers and the origin can carry the base
// four times over. Without the fast ones, and with the crowd, they fall just short.
const (
	fast, middling, slow, meagre = 4000, 1000, 600, 100

	crowdSize = 30
)

// play runs the plan. Viewers are known by their hosts: 0 to 3 are fast, 4 to 11
// middling and 12 to 19 slow. Change nothing here to make a run pass.
func (w *world) play() {
	type step struct {
		second float64
		do     func()
	}
	var steps []step
	at := func(second float64, do func()) { steps = append(steps, step{second, do}) }
	signal := func(second float64, kind string, hosts ...int) {
		at(second, func() { w.signal(kind, hosts...) })
	}
	join := func(second float64, host, kbps int) { at(second, func() { w.startViewer(host, kbps) }) }
	cutOff := func(from, to float64, hosts ...int) {
		at(from, func() { w.partition(cut, hosts...) })
		at(to, func() { w.partition(healed, hosts...) })
	}
	crash := func(from, to float64, meanwhile ...func()) {
		at(from, w.killOrigin)
		for _, do := range meanwhile {
			at(from, do)
		}
		at(to, w.startOrigin)
	}

	at(0, w.startOrigin)
	at(0, w.startTracker)
	at(0, w.encoder.restart)
	for host := range 20 {
		join(float64(host)/4, host, []int{fast, middling, middling, slow, slow}[host/4])
	}

	// Viewers and the tracker fail.
	signal(12, killed, 0, 4, 12)
	signal(14, paused, 1, 5, 13)
	join(17, 0, fast)
	join(17, 4, middling)
	signal(18, killed, trackerHost)
	join(19, 12, slow)
	signal(20, resumed, 1, 5)
	at(22, w.backUp)
	at(24, w.startTracker)
	signal(27, paused, trackerHost)
	signal(28, resumed, 13)
	join(28, 20, slow)
	signal(34, resumed, trackerHost)

	// The origin crashes, once while some viewers reach only each other.
	crash(30.01, 32)
	cutOff(38, 50, 2, 6, 14, 15)
	crash(44.5, 45.5)

	// Its disk fails, under an encoder that keeps its receipt.
	crash(54.3, 55.3, w.restoreCopy)
	crash(62.7, 63.7, w.emptyDisk)
	at(69.5, w.fillDisk)
	crash(71.5, 72)
	at(74, func() { w.encoder.health(503) })
	at(74.5, w.freeDisk)
	at(80, w.backUp)

	// It falls silent, for longer than the delay and then for less.
	signal(83.5, paused, originHost)
	signal(93.5, resumed, originHost)
	cutOff(104, 110, originHost)

	// Its disk fails with the encoder, so only the viewers know how far it had got.
	crash(116.5, 117.5, w.restoreCopy, w.encoder.restart)
	at(124, w.backUp)
	crash(130.5, 134.5, w.restoreImage, w.encoder.restart)
	crash(148.5, 149.5, w.emptyDisk, w.encoder.restart)

	// The fast viewers go, and a crowd brings too little. Later there is room again.
	signal(162, killed, 0, 1, 2, 3)
	for i := range crowdSize {
		join(164+float64(i)/6, 21+i, meagre*(i%2))
	}
	for host := range 4 {
		join(190, host, 2*fast)
	}

	for _, second := range []float64{10, 35, 48, 59, 67, 78, 100, 126, 146, 160} {
		at(second, w.encoder.probeSoon)
	}

	// The feed pauses. Meanwhile the origin restarts, a viewer and the tracker freeze, and a newcomer arrives.
	at(220, w.encoder.pause)
	signal(226, killed, 5)
	at(230, w.stopOrigin)
	at(232, w.startOrigin)
	signal(233, paused, 9)
	join(234, 5, middling)
	signal(236, paused, trackerHost)
	signal(242, resumed, 9)
	signal(244, resumed, trackerHost)
	at(246, w.encoder.restart)

	// The broadcast goes on, but some viewers reach only the trackers, and then only one of those.
	at(258, func() { w.strand(stranded, 10, 16, 17) })
	signal(270, killed, trackerHost)
	at(288, func() { w.strand(rescued, 10, 16, 17) })

	// The feed pauses with no tracker in reach, so only the origin's notices can say so. A viewer freezes meanwhile.
	at(302, w.hideTrackers)
	at(304, w.encoder.pause)
	signal(316, paused, 11)
	signal(319, resumed, 11)
	at(324, w.encoder.restart)
	at(346, w.stopOrigin)

	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.second, b.second) })
	began := time.Now()
	for _, s := range steps {
		time.Sleep(time.Until(began.Add(time.Duration(s.second * float64(time.Second)))))
		s.do()
	}
}
