//go:build linux

package main

import "fmt"

// arrivals has newcomers come to a group with two lone trackers, which they try first, while one or both are dead or frozen.
var arrivals = groupPlan("arrivals", 3, func(s *script) {
	trackers := []int{trackerHost, twinHost}
	start := func(host int) { s.start(host, fmt.Sprint("tracker", host), 0, nil, "tracker", s.link) }
	s.beginGroup(s.encoder.restart)
	s.at(1, func() {
		each(trackers, func(host int) { s.group.order(true, 0, "add", "tracker", "http://"+address(host)+":8082") })
		s.link = s.group.presentLink(0)
		each(trackers, start)
	})
	s.send(15, killed, trackerHost)
	s.at(27, func() { start(trackerHost) })
	s.freeze(30, 42, twinHost)
	s.strike(33, 39, death, 0)
	s.freeze(48, 64, trackers...)
	s.send(68, killed, trackers...)
	for i, second := range []float64{10, 15, 20, 27, 31, 33, 36, 48, 52, 56, 68, 72} {
		s.join(second, 8+i, []int{fast, middling}[i%2])
	}
	s.endGroup(95, 0, 1, 2)
})
