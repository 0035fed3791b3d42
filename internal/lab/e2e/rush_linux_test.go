//go:build netns

package e2e

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/lab/rig"

	"golang.org/x/sys/unix"
)

var (
	lineMbps = flag.Int("line", 60, "the Mbps to which the kernel holds the origin in a rush; its ladder is in proportion")
	offered  = flag.Int("offered", 3333, "browsers a second in that rush")
	admitted = flag.Int("admitted", 3300, "how many a second must be let in")
	sockets  = flag.Bool("sockets", false, "give that crowd a link that names no UDP port, as an old one")
	rivals   = flag.Int("rivals", -1, "if not negative, the origin has one core, which it must share with so many busy loops")
	believed = flag.Int("believed", 1, "how many cores it then believes that it has, as a virtual machine on a busy host does")
)

// totalsEvery is how often the crowd says how it is doing.
const totalsEvery = 5 * time.Second

// holdTo has the kernel carry no more than so many Mbps of IP packets from a port, with a queue of 100 ms.
func holdTo(t *testing.T, address string, mbps int) {
	_, port, _ := net.SplitHostPort(address)
	shell(t, nil, `tc qdisc replace dev lo root handle 1: stab overhead -14 htb default 0; tc class add dev lo parent 1: classid 1:1 htb rate %[2]dmbit burst 15k quantum 1500
		tc qdisc add dev lo parent 1:1 bfifo limit %[3]d; tc filter add dev lo parent 1: protocol ip u32 match ip sport %[1]s 0xffff flowid 1:1`,
		port, mbps, mbps*12_500)
	t.Cleanup(func() { shell(t, nil, "tc qdisc del dev lo root") })
}

// starve leaves the origin a part of one core, on which nothing else of the test runs.
func starve(t *testing.T, s *siege) {
	var own unix.CPUSet
	must(0, unix.SchedGetaffinity(0, &own))
	var cores []string
	for core := 0; len(cores) < own.Count(); core++ {
		if own.IsSet(core) {
			cores = append(cores, fmt.Sprint(core))
		}
	}
	shell(t, nil, "taskset -apc %s %d", strings.Join(cores[1:], ","), os.Getpid())
	pin := []string{"taskset", "-c", cores[0]}
	for range *rivals {
		start(t, nil, append(pin, "setsid", "sh", "-c", "while :; do :; done")...)
	}
	s.command, s.env = append(pin, s.command...), append(s.env, fmt.Sprint("GOMAXPROCS=", *believed))
}

// toCrowd returns a count of the bytes that have gone from a server to the crowd.
func toCrowd(t *testing.T, address string) func() (bytes int) {
	_, port, _ := net.SplitHostPort(address)
	read := on(t).Filter("crowd", "output", "ip saddr 127.0.0.1 ip daddr "+crowdBlock+" th sport "+port+" counter")
	return func() int { return int(read()[0].Bytes) }
}

// progress is how a rush stands.
type progress struct {
	came, entered, met, sockets, bytes int
	mbits, cpu                         float64
}

// crowds are the processes of one. Each of its browsers needs a descriptor for some seconds, and a process may have only so many.
type crowds []*rig.Process

// startCrowds returns as they begin.
func startCrowds(t *testing.T, link, ticketKey string, length, every time.Duration) (all crowds) {
	const mostEach, addressesEach = 1000, 100_000
	program := stranger()
	n, cue := (*offered+mostEach-1)/mostEach, time.Now().Add(8*time.Second).UnixMilli() // by when their understudies have a picture
	for i := range n {
		rate := (*offered + i) / n
		all = append(all, start(t, nil, "setsid", program, "-insistent", "-understudy", fmt.Sprint("-rate=", rate), fmt.Sprint("-first=", i*addressesEach),
			fmt.Sprint("-for=", length), fmt.Sprint("-totals-every=", every), "-stay=1h", fmt.Sprint("-at=", cue), "-ticket-key="+ticketKey, "crowd", link))
	}
	all.next(t)
	return all
}

// next waits for their next totals.
func (all crowds) next(t *testing.T) (sum progress) {
	for _, crowd := range all {
		var p progress
		unused := 0
		said := crowd.Next()
		if _, err := fmt.Sscanf(said, "T %d %d %d %d %d %d %d %d %d %d", &unused, &p.came, &p.entered, &unused, &p.met, &unused, &unused, &unused, &unused, &p.sockets); err != nil {
			t.Fatal("the crowd says: ", said)
		}
		sum.came, sum.entered, sum.met, sum.sockets = sum.came+p.came, sum.entered+p.entered, sum.met+p.met, sum.sockets+p.sockets
	}
	return sum
}

// prepareForARush returns an origin on its line, which has yet to start.
func prepareForARush(t *testing.T) *siege {
	makeRoomForACrowd(t)
	ladder := slices.Clone(fullLadder)
	for i := range ladder {
		ladder[i] = ladder[i] * *lineMbps / 60
	}
	s := prepare(t, ladder)
	s.command, s.env = append([]string{"setsid"}, s.command...), append(s.env, certify(t)...)
	_, port, _ := net.SplitHostPort(s.public)
	s.command = append(s.command, "--udp=:"+port) // for Firefox, which will not call loopback
	if *rivals >= 0 {
		starve(t, s)
	}
	holdTo(t, s.public, *lineMbps)
	return s
}

func TestARushIsLetInAtTheLinesFullRate(t *testing.T) {
	s := prepareForARush(t)
	count, countVisits := meter(t, s.public), toCrowd(t, s.public)
	ticketKey := s.sellTickets(t)
	s.start()
	s.seat(*watching, "--ticket-key="+ticketKey)
	guests := newGuests(t, s, ticketKey)
	s.await(s.viewers, "[1-5]", "before the crowd")

	link := s.broadcast.link
	if *sockets {
		link, _, _ = strings.Cut(link, "&direct=")
	}
	crowds := startCrowds(t, link, ticketKey, *rush, totalsEvery)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { s.watchTheOrigin(t, ctx) })
	running.Go(func() { guests.arrive(min(*rush, *rush*time.Duration(*admitted)/time.Duration(*offered))) }) // the turns of any later would come after it
	began := time.Now()
	sample := func() progress {
		sent := count()
		return progress{bytes: countVisits(), mbits: sent[0] + sent[1], cpu: cpuSeconds(s.origin)}
	}
	all := []progress{sample()}
	for len(all) <= int(*rush/totalsEvery) {
		p := crowds.next(t)
		now := sample()
		p.bytes, p.mbits, p.cpu = now.bytes, now.mbits, now.cpu
		t.Logf("%3d s: %s", len(all)*int(totalsEvery.Seconds()), p.since(all[len(all)-1], totalsEvery))
		all = append(all, p)
	}
	guests.await()
	stop()
	running.Wait()
	wantTheBase(t, s.viewers, began)

	first, last := all[0], all[len(all)-1]
	t.Logf("in all: %s", last.since(first, *rush))
	if rate := last.entered / int(rush.Seconds()); rate < *admitted || last.met < last.entered-2*rate {
		t.Errorf("%d a second were let in, and %d of those have yet to meet anyone", rate, last.entered-last.met)
	}
}

func (p progress) since(was progress, span time.Duration) string {
	seconds, in := span.Seconds(), cmp.Or(p.entered-was.entered, 1)
	return fmt.Sprintf("%d in and %d met a second, %d sockets, %d waiting; %.1f Mbps; each %d bytes and %.2f ms",
		in/int(seconds), (p.met-was.met)/int(seconds), p.sockets-was.sockets, p.came-p.entered, (p.mbits-was.mbits)/seconds, (p.bytes-was.bytes)/in, 1000*(p.cpu-was.cpu)/float64(in))
}
