//go:build linux

package main

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"layermesh/internal/lab/rig"
)

// rough loses, reorders and duplicates every node's UDP, in turn and then at once. None of that excuses a miss.
var rough = &plan{name: "rough", cores: 1, originKbps: 6000, tests: usual, write: func(s *script) {
	set := s.roughen()
	set(0, path{delayMs: 20})
	s.begin(10, s.encoder.restart)
	set(15, path{delayMs: 20, loss: .05})
	set(35, path{delayMs: 10, jitterMs: 60})
	set(55, path{delayMs: 20, twice: .2})
	set(70, path{delayMs: 30, jitterMs: 30, loss: .03, twice: .05})
	for i, second := range []float64{20, 40, 58, 75} {
		s.join(second, 10+i, middling)
	}
	s.freeze(80, 83, 0, 2)
	s.freeze(88, 108, 4, 5)
	s.freeze(112, 114, originHost)
	set(125, path{delayMs: 20})
	s.at(140, s.stopOrigin)
}}

// roughPage has Chromium take all its video from native nodes, over such paths.
var roughPage = &plan{name: "rough-page", cores: 2, originKbps: 8000, tests: usual, write: func(s *script) {
	set, web := s.roughen(), newSite()
	set(0, path{delayMs: 20, loss: .03, longest: 1280})
	s.begin(3, s.startEncoder)
	s.at(5, func() { s.open(web, 3) })
	s.at(20, func() { web.orders <- "play" })
	set(40, path{delayMs: 10, jitterMs: 60, twice: .2})
	set(55, path{delayMs: 30, jitterMs: 30, loss: .05, twice: .05})
	s.freeze(60, 72, 0)
	s.at(85, web.mu.Lock, func() {
		const owed = (65_000 - joinMs) / segmentMs
		s.observe(baseOnTime, web.said["picture"] >= owed && web.said["skip"] <= 1, "in 65 s the page had %d pictures and %d skips", web.said["picture"], web.said["skip"])
	}, web.mu.Unlock, s.stopOrigin)
}}

// smallPackets narrows every path: silently to the least that IPv6 allows, and then further, with ICMP's word of it.
// Last, it narrows the senders' own interfaces, as a tunnel would.
var smallPackets = &plan{name: "small-mtu", cores: 1, originKbps: 6000, tests: usual, write: func(s *script) {
	set := s.roughen()
	set(0, path{delayMs: 10, longest: 1280})
	s.begin(8, s.encoder.restart)
	s.at(25, func() { shell("ip link set rough mtu 1000") })
	s.at(55, func() { shell("ip link set rough mtu 1500") })
	for _, host := range append(upTo(10), originHost) {
		s.at(55, func() { s.hosts[host].Shell("ip link set eth0 mtu 900") }, func() { shell("ip link set h%d mtu 900", host) })
	}
	s.join(35, 8, middling)
	s.join(65, 9, middling)
	s.at(90, s.stopOrigin)
}}

// A path is what the router does to each UDP packet.
type path struct {
	delayMs, jitterMs int     // each packet draws its own jitter, so they pass each other
	loss, twice       float64 // the shares that are dropped, and that come again up to half a second later
	longest           int     // any longer is dropped, unless this is 0
}

// roughen sends all UDP through the audit, since not every kernel has netem, and returns what sets the path from some second on.
func (s *script) roughen() (set func(second float64, p path)) {
	tunnel := rig.Tunnel(machine.T, "rough")
	shell(`ip link set rough up txqueuelen 10000
		for device in all rough; do echo 0 >/proc/sys/net/ipv4/conf/$device/rp_filter; done
		ip route add default dev rough table 7
		ip rule add priority 1 iif rough lookup main
		ip rule add priority 2 iif rough unreachable # or a packet with no route would go round, and multiply
		ip rule add priority 3 ipproto udp lookup 7
		nft insert rule ip audit router iifname rough accept`) // it was counted on its way in
	var now atomic.Pointer[path]
	var passed atomic.Int64
	now.Store(new(path))
	s.at(15, func() {
		s.observe(carriesOn, passed.Load() > 1000, "the plan needs the video to take its path, and %d packets had", passed.Load())
	})
	go func() {
		for buffer := make([]byte, 1<<16); ; {
			n, err := tunnel.Read(buffer)
			must(err)
			passed.Add(1)
			packet := slices.Clone(buffer[:n])
			for _, ms := range now.Load().arrivals(n) {
				time.AfterFunc(time.Duration(ms)*time.Millisecond, func() { tunnel.Write(packet) })
			}
		}
	}()
	return func(second float64, p path) { s.at(second, func() { now.Store(&p) }) }
}

// arrivals draws the delay of each copy of a packet that gets through.
func (p *path) arrivals(length int) []int {
	ms := p.delayMs + rand.N(p.jitterMs+1)
	switch {
	case rand.Float64() < p.loss || p.longest > 0 && length > p.longest:
		return nil
	case rand.Float64() < p.twice:
		return []int{ms, ms + rand.N(500)}
	}
	return []int{ms}
}
