//go:build netns

package e2e

import (
	"flag"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"layermesh/internal/network/streamlink"
)

// These floods each use up to 10 Mbps, and all but the last three were written by someone who had not written the defences.
// The downloads come first, while their addresses are new to the origin.
const withstood = "downloads,slow-requests,tls-hellos,socket-fragments,vain-offers,udp-junk,ice-checks,goodbyes,idle-children,false-needs,knocks,vain-calls,idle-channels"

var (
	floods       = flag.String("floods", withstood, "the stranger's parts to play, in order")
	floodSources = flag.Int("sources", 100, "how many IP addresses they come from")
)

func TestHeavyFloodsDoNotStopTheMatch(t *testing.T) {
	on(t).Claim("floods")
	shell(t, nil, "ip link set lo up mtu 1500 gso_max_segs 1")
	stranger()
	s := prepare(t, fullLadder)
	s.sources, s.buildUp = *floodSources, 16*time.Second // the origin takes 40 connections a second
	s.command, s.env = append([]string{"setsid", "prlimit", "--nofile=4096"}, s.command...), append(s.env, certify(t)...)
	_, port, _ := net.SplitHostPort(s.public)
	read := on(t).Filter("origin", "output", "ip saddr != 127.0.0.1 th dport "+port+" counter", "ip saddr 127.0.0.1 tcp sport "+port+" counter",
		"ip saddr 127.0.0.1 ip daddr != 127.0.0.1 udp sport "+port+" counter", "ip saddr 127.0.0.1 ip daddr 127.0.0.1 udp sport "+port+" counter")
	totals := func() (all []float64) { // the megabits that each rule has counted, and then the origin's seconds of CPU
		for _, count := range read() {
			all = append(all, count.Megabits())
		}
		return append(all, cpuSeconds(s.origin))
	}
	s.start()
	s.link = must(streamlink.Parse(s.broadcast.link))
	s.seat(*watching)
	s.await(s.viewers, "5", "before any flood")

	for i, flood := range strings.Split(*floods, ",") {
		t.Run(flood, func(t *testing.T) {
			defer s.await(s.viewers, "[1-5]", "after "+flood)
			began, before := time.Now(), totals()
			s.withstand(t, flood, ownIP(i))
			rates, played := totals(), ""
			for j := range rates {
				rates[j] = (rates[j] - before[j]) / time.Since(began).Seconds()
			}
			for _, v := range s.viewers {
				played += v.Layers(began)
			}
			t.Logf("Mbps: %.1f in; out, %.1f by TCP, %.1f by UDP to strangers and %.1f to viewers. %.2f cores, %d kB at most. %d skips, and %d of %d with every layer",
				rates[0], rates[1], rates[2], rates[3], rates[4], must(must(procfs.NewProc(s.origin.Process.Pid)).NewStatus()).VmHWM>>10,
				strings.Count(played, "0"), strings.Count(played, "5"), len(played))
		})
	}
}
