//go:build linux

package main

import (
	"fmt"
	"slices"

	"layermesh/internal/lab/rig"
)

// office lists twelve viewers as a site. Whichever has lately fetched the most from outside is killed, frozen or cut off, and then the origin crashes.
// `make test-office` has the NAT, and browsers.
var office = &plan{name: "office", cores: 2, originKbps: 6000, tests: append(slices.Clip(usual), staysInside),
	settings: []string{"LAYERMESH_ORIGIN_SITES=/run/sites.csv"}, write: func(s *script) {
		const (
			firstDesk, desks = 8, 12
			subnets          = "{ 10.9.8.0/21, 10.9.16.0/22 }"
			deskKbps         = 25_000
			roundS           = 25
			mostCopies       = 2.5
		)
		shell(`printf 'Subnet,Site\n10.9.8.0/21,Leeds\n10.9.16.0/22,Leeds\n' >/run/sites.csv`)
		s.begin(6, s.encoder.restart)
		var rules []string
		for host := firstDesk; host < firstDesk+desks; host++ {
			s.join(float64(host)/2, host, deskKbps)
			rules = append(rules, fmt.Sprintf("ip saddr != %s ip daddr %s counter", subnets, address(host)))
		}
		read := machine.Filter("office", "forward", rules...)

		var before []rig.Count
		var lead int
		s.at(30, func() { before = read() })
		measure := func() {
			now, imported := read(), make([]int, desks)
			for i := range now {
				imported[i] = int(now[i].Bytes - before[i].Bytes)
			}
			before, lead = now, firstDesk+slices.Index(imported, slices.Max(imported))
			copies := float64(sum(imported)) / float64(125*sum(evenLadder)*roundS)
			s.observe(staysInside, copies <= mostCopies, "the office drew %.2f copies in %d s, by desk %v", copies, roundS, imported)
		}
		kill := func() { s.signal(killed, lead) }
		for i, fault := range [][2]func(){
			{kill, func() {}},
			{func() { s.signal(paused, lead) }, func() { s.signal(resumed, lead) }},
			{func() { s.partition(cut, lead) }, func() { s.partition(healed, lead) }},
			{func() { kill(); s.killOrigin(); s.startOrigin() }, func() {}},
			{func() {}, s.stopOrigin},
		} {
			s.at(float64(55+roundS*i), measure, fault[0])
			s.at(float64(67+roundS*i), fault[1])
		}
	}}
