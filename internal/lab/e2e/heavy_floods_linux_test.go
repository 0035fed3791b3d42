//go:build netns

package e2e

import (
	"flag"
	"fmt"
	"net"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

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
	if addrs, _ := net.InterfaceAddrs(); len(addrs) > 0 {
		t.Fatal("this test rewires the network, so it needs an empty namespace: run make floods")
	}
	shell(t, nil, "ip link set lo up mtu 1500 gso_max_segs 1")
	stranger()
	s := prepare(t, fullLadder)
	s.sources, s.buildUp = *floodSources, 16*time.Second // the origin takes 40 connections a second
	s.command, s.env = append([]string{"setsid", "prlimit", "--nofile=4096"}, s.command...), append(s.env, certify(t)...)
	_, port, _ := net.SplitHostPort(s.public)
	shell(t, nil, `nft 'add table ip origin; add chain ip origin out { type filter hook output priority 0; }
		add rule ip origin out ip saddr != 127.0.0.1 th dport %[1]s counter
		add rule ip origin out ip saddr 127.0.0.1 tcp sport %[1]s counter
		add rule ip origin out ip saddr 127.0.0.1 ip daddr != 127.0.0.1 udp sport %[1]s counter
		add rule ip origin out ip saddr 127.0.0.1 ip daddr 127.0.0.1 udp sport %[1]s counter'`, port)
	s.start()
	s.link = must(streamlink.Parse(s.broadcast.link))
	for range *watching {
		s.viewers = append(s.viewers, s.watch(nil, loopback))
	}
	s.await(s.viewers, "5", "before any flood")

	for i, flood := range strings.Split(*floods, ",") {
		t.Run(flood, func(t *testing.T) {
			defer s.await(s.viewers, "[1-5]", "after "+flood)
			began, before := time.Now(), s.totals(t)
			s.withstand(t, flood, ownIP(i))
			rates, played := s.totals(t), ""
			for j := range rates {
				rates[j] = (rates[j] - before[j]) / time.Since(began).Seconds()
			}
			for _, v := range s.viewers {
				played += v.layers(began)
			}
			t.Logf("Mbps: %.1f in; out, %.1f by TCP, %.1f by UDP to strangers and %.1f to viewers. %.2f cores, %s at most. %d skips, and %d of %d with every layer",
				rates[0], rates[1], rates[2], rates[3], rates[4], regexp.MustCompile(`VmHWM:\s*(.*)`).FindStringSubmatch(s.proc("status"))[1],
				strings.Count(played, "0"), strings.Count(played, "5"), len(played))
		})
	}
}

// totals returns the megabits that each rule has counted, and then the origin's seconds of CPU.
func (s *siege) totals(t *testing.T) (totals []float64) {
	const userTime, systemTime, ticksPerSecond = 13, 14, 100 // see proc_pid_stat(5)
	number := func(text string) float64 { return must(strconv.ParseFloat(text, 64)) }
	for _, m := range regexp.MustCompile(`bytes (\d+)`).FindAllSubmatch(shell(t, nil, "nft list table ip origin"), -1) {
		totals = append(totals, number(string(m[1]))/125_000)
	}
	stat := strings.Fields(s.proc("stat"))
	return append(totals, (number(stat[userTime])+number(stat[systemTime]))/ticksPerSecond)
}

func (s *siege) proc(file string) string {
	return string(must(os.ReadFile(fmt.Sprintf("/proc/%d/%s", s.origin.pid, file))))
}
