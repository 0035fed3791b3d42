//go:build netns

package e2e

import (
	"flag"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/scenario"
)

var (
	systems = flag.String("systems", "layermesh,one-rendition,five-renditions,no-peers", "what to compare: layermesh, and names from testdata/compare/settings.json")
	sizes   = flag.String("viewers", "10,20,40", "the sizes of audience")
	seeds   = flag.String("seeds", "101,102,103", "the draws of the audience, one for each round")
)

const (
	warmUp    = 15 * time.Second // for the origin to have more than the delay in hand, and the browsers to start
	joinEvery = 500 * time.Millisecond
	settle    = 20 * time.Second // from the last arrival to the measuring
	window    = 60 * time.Second

	// A second of buffer, as the other test has, would hold up the requests of a
	// player that does not pace its uploads. We should not win by that.
	homeBuffer   = 200 * time.Millisecond
	originBuffer = 50 * time.Millisecond
	originHome   = 150
	originIP     = "198.18.150.2"

	mostFrozen = 0.005 // layermesh's target, as a share of the viewers' time
)

// system starts a broadcast on the origin's machine. It returns the link
// for a viewer with so much upload.
type system func(t *testing.T, origin []string) (link func(kbps int) string)

// Each run prints a row of the tables in docs/comparison.md.
func TestAgainstP2PMediaLoader(t *testing.T) {
	startInternet(t)
	fmt.Println("| system | viewers | seed | no picture % | since first picture % | Mbps played | origin Mbps | viewers' upload used % |",
		"first picture s, median | worst | behind live s | machine busy % |")
	for _, seed := range numbers(t, *seeds) {
		for _, viewers := range numbers(t, *sizes) {
			s, err := scenario.Load("cup-final", scenario.Overrides{Viewers: &viewers, Seed: new(int64(seed))})
			if err != nil {
				t.Fatal(err)
			}
			s.Events = nil
			for name := range strings.SplitSeq(*systems, ",") {
				t.Run(fmt.Sprint(name, "/", viewers, "/", seed), func(t *testing.T) {
					broadcast := startLayermesh
					if name != "layermesh" {
						broadcast = rival(name)
					}
					r := compete(t, s.Plan(), broadcast)
					fmt.Printf("| %s | %d | %d | %v |\n", name, viewers, seed, r)
					if name == "layermesh" && max(r.frozen, r.everFrozen) >= mostFrozen {
						t.Errorf("viewers had no picture for %v%% of the time or more", 100*mostFrozen)
					}
				})
			}
		}
	}
}

func numbers(t *testing.T, list string) (all []int) {
	for text := range strings.SplitSeq(list, ",") {
		n, err := strconv.Atoi(text)
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, n)
	}
	return all
}

// connect adds a home. A pair's round trip is the mean of their two, so a home is a quarter of its own from the middle.
func connect(t *testing.T, n, kbps int, rtt, buffer time.Duration) *home {
	h := newHome(t, n, kbps, rtt/4, false)
	h.buffer = buffer
	h.shape(kbps)
	return h
}

// connectOrigin adds the origin's. It runs on the router, whose address is public.
func connectOrigin(t *testing.T, plan *scenario.Plan) *home {
	origin := connect(t, originHome, int(plan.Origin.UploadMbps*1000), plan.OriginRTT, originBuffer)
	shell(t, origin.router, "nft flush ruleset; ip link set lo up")
	return origin
}

// compete shows one system's broadcast to the plan's audience, each in a home of their own.
func compete(t *testing.T, plan *scenario.Plan, broadcast system) result {
	origin := connectOrigin(t, plan)
	var homes []*home
	var capacity float64
	for i, v := range plan.Audience {
		homes = append(homes, connect(t, 1+i, int(v.Rates[0].Upload/125), v.RTT, homeBuffer))
		capacity += v.Rates[0].Upload
	}

	link, arrival := broadcast(t, origin.router), time.Now().Add(warmUp)
	var browsers []*browser
	for _, h := range homes {
		arrival = arrival.Add(joinEvery)
		browsers = append(browsers, h.browse(link(h.kbps), arrival))
	}

	time.Sleep(time.Until(arrival.Add(settle)))
	before := readMeters(t, origin, homes)
	time.Sleep(window)
	after := readMeters(t, origin, homes)

	r, seconds := judge(t, browsers, before.at, after.at), after.at.Sub(before.at).Seconds()
	r.originMbps = float64(after.origin-before.origin) / 125_000 / seconds
	r.uploadUsed = float64(after.homes-before.homes) / capacity / seconds
	r.busy = 1 - float64(after.idle-before.idle)/float64(after.ticks-before.ticks)
	return r
}

// meters are the kernel's counts of bytes sent, and of the whole machine's CPU.
type meters struct {
	at            time.Time
	origin, homes int
	idle, ticks   int
}

func readMeters(t *testing.T, origin *home, homes []*home) meters {
	m := meters{at: time.Now()}
	m.origin, _ = origin.counters()
	for _, h := range homes {
		sent, _ := h.counters()
		m.homes += sent
	}
	stat, err := os.ReadFile("/proc/stat")
	if err != nil {
		t.Fatal(err)
	}
	ticks := numbers(t, strings.Join(strings.Fields(string(stat))[1:9], ","))
	for _, n := range ticks {
		m.ticks += n
	}
	m.idle = ticks[3] + ticks[4]
	return m
}
