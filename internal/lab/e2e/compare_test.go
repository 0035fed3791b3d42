//go:build netns

package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/scenario"
)

var (
	systems   = flag.String("systems", "layermesh,best", "what to compare: layermesh, none, best, and names from testdata/compare/settings.json")
	audiences = flag.String("audiences", "mixed,ample", "whose links to use: mixed or ample")
	racers    = flag.Int("viewers", 40, "the size of the audience")
	seeds     = flag.String("seeds", "101,102,103", "the draws of the audience, one for each round")
	rates     = flag.String("kbps", "3000", "the stream's renditions")
	behind    = flag.Int("behind", 3*segmentSeconds, "the seconds by which hls.js stays behind its playlist's end")
	copies    = flag.Float64("copies", 2, "how many of the stream layermesh's origin may send")
	window    = flag.Duration("window", time.Minute, "how long to measure for")
)

const (
	joinEvery = 300 * time.Millisecond
	settle    = 30 * time.Second // from the last arrival to the measuring
	// Any home can play the one rendition, so that a stall is the system's doing. It is in kbit/s.
	leastDownload = 8000
	mostFrozen    = 0.005 // layermesh's target, as a share of the viewers' time
)

// links gives a home's upload and download in kbit/s, from those that cup-final draws for it.
var links = map[string]func(up, down int) (int, int){
	"mixed": func(up, down int) (int, int) { return up, max(down, leastDownload) },
	"ample": func(up, down int) (int, int) { return min(4*up, 25_000), max(down, leastDownload) },
}

// best has p2p-media-loader's settings for each audience: see journal/runs/loader.md.
var best = map[string]string{"mixed": "more-peers+urgent-2+fast-share", "ample": "more-peers+urgent-2+fastest-share"}

// Known issue loader-cpu (loader): A viewer takes 1.5 to 1.6 times the CPU of p2p-media-loader's
// (journal/a-tabs-cpu.md). With 40 browsers on 16 cores (`make compare`, under `taskset`), two thirds of the video came from the CDN,
// in a race that has not been repeated. On 32 cores the CDN's share for viewers has risen from 2% to 4.6%, for a cause that has not been traced.

// Each run prints a row of the tables in journal/runs/loader.md.
func TestAgainstP2PMediaLoader(t *testing.T) {
	startInternet(t)
	fmt.Println("| system | audience | seed | upload over demand | CDN to viewers % | all of the CDN % | with the origin % | requests a segment | stalls | no picture % | Mbps played |",
		"first picture s | behind the camera s | machine busy % | a browser's CPU ms/s | its page's thread |")
	for _, seed := range numbers(t, *seeds) {
		s, err := scenario.Load("cup-final", scenario.Overrides{Viewers: racers, Seed: new(int64(seed))})
		if err != nil {
			t.Fatal(err)
		}
		s.Events = nil
		for audience := range strings.SplitSeq(*audiences, ",") {
			for name := range strings.SplitSeq(*systems, ",") {
				if name == "best" {
					name = best[audience]
				}
				t.Run(fmt.Sprint(name, "/", audience, "/", seed), func(t *testing.T) {
					figures, frozen := compete(t, s.Plan(), links[audience], systemNamed(name))
					fmt.Printf("| %s | %s | %d | %s |\n", name, audience, seed, figures)
					if name == "layermesh" && frozen >= mostFrozen {
						t.Errorf("viewers had no picture for %.2f%% of the time, and the most is %v%%", 100*frozen, 100*mostFrozen)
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

// compete shows the stream to the plan's audience, each in a home of their own, with one system.
// It returns the figures, and the share of the time with no picture.
func compete(t *testing.T, plan *scenario.Plan, link func(up, down int) (int, int), startSystem system) (string, float64) {
	origin, cdn := connectOrigin(t, plan), startOwnCDN(t, numbers(t, *rates))
	var homes []*home
	var uploadMbps float64
	for i, v := range plan.Audience {
		up, down := link(int(v.Rates[0].Upload/mesh.Kbps), int(v.Rates[0].Download/mesh.Kbps))
		homes, uploadMbps = append(homes, connect(t, 1+i, up, v.RTT, homeBuffer)), uploadMbps+float64(up)/1000
		shape(t, nil, fmt.Sprint("home", 1+i), down, homeBuffer)
	}

	settings, site, arrival := startSystem(t, origin.router, cdn), startSite(t, racePage), time.Now().Add(warmUp)
	var browsers []*browser
	for _, h := range homes {
		page := settings(h.kbps)
		page["source"], page["behind"], arrival = cdn.master, *behind, arrival.Add(joinEvery)
		text, _ := json.Marshal(page)
		browsers = append(browsers, h.browse(site+"/#"+url.PathEscape(string(text)), arrival))
	}

	time.Sleep(time.Until(arrival.Add(settle)))
	before := readMeters(t, origin, cdn, browsers)
	time.Sleep(*window)
	after := readMeters(t, origin, cdn, browsers)

	r, seconds, viewers := judge(t, browsers, before.at, after.at), after.at.Sub(before.at).Seconds(), float64(len(homes))
	for i, b := range browsers {
		b.mu.Lock()
		t.Logf("%d kbit/s up: %d stalls %s", homes[i].kbps, b.sights[len(b.sights)-1].Stalls, b.note)
		b.mu.Unlock()
	}
	logThreads(t, before, after, viewers*seconds)
	played, toViewers := r.playedMbps*mesh.Mbps*seconds*viewers, float64(after.cdn-before.cdn)
	fromCDN := toViewers + float64(after.followed-before.followed)
	return fmt.Sprintf("%.2f | %.1f | %.1f | %.1f | %.2f | %d | %.2f | %.2f | %.2f | %.1f | %.0f | %.0f | %.0f", uploadMbps/viewers/r.playedMbps, 100*toViewers/played, 100*fromCDN/played,
		100*(fromCDN+float64(after.origin-before.origin))/played, float64(after.requests-before.requests)/viewers/(seconds/segmentSeconds), r.stalls, 100*r.frozen,
		r.playedMbps, quantile(r.firstPicture, 0.5), quantile(r.behind, 0.5), 100-100*float64(after.idle-before.idle)/float64(after.ticks-before.ticks),
		1000*(after.browsers-before.browsers)/viewers/seconds, 1000*(after.threads[pageThread]-before.threads[pageThread])/viewers/seconds), r.frozen
}

// meters are the counts of what the CDN and the origin's machine have sent, and of the whole machine's CPU.
type meters struct {
	at                      time.Time
	cdn, followed, requests int64
	origin                  int
	idle, ticks             int
	packets                 int
	browsers                float64 // seconds of CPU
	threads                 map[string]float64
}

func readMeters(t *testing.T, origin *home, cdn *ownCDN, browsers []*browser) meters {
	m := meters{at: time.Now(), cdn: cdn.bytes.Load(), followed: cdn.followed.Load(), requests: cdn.requests.Load()}
	m.origin, _ = origin.counters()
	m.browsers, m.threads = cpuOfBrowsers(browsers)
	for _, b := range browsers {
		m.packets += udpPackets(b)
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

// pageThread runs a page's scripts.
const pageThread = "renderer/chromium"

var processType = regexp.MustCompile(`--utility-sub-type=(\w+)|--type=(renderer|gpu|zygote)`)

// cpuOfBrowsers returns the seconds that all of their processes have taken, and those of their living threads by process and name.
func cpuOfBrowsers(browsers []*browser) (all float64, threads map[string]float64) {
	children, threads := map[int][]procfs.ProcStat{}, map[string]float64{}
	for _, p := range must(procfs.AllProcs()) {
		if stat, err := p.Stat(); err == nil { // or it has just ended
			children[stat.PPID] = append(children[stat.PPID], stat)
		}
	}
	var walk func(parent int)
	walk = func(parent int) {
		for _, process := range children[parent] {
			all += process.CPUTime()
			command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", process.PID))
			kind := "browser"
			if match := processType.FindStringSubmatch(string(command)); match != nil {
				kind = match[1] + match[2]
			}
			its, _ := procfs.AllThreads(process.PID)
			for _, thread := range its {
				if stat, err := thread.Stat(); err == nil {
					threads[kind+"/"+stat.Comm] += stat.CPUTime()
				}
			}
			walk(process.PID)
		}
	}
	for _, b := range browsers {
		walk(b.Process.Process.Pid)
	}
	return all, threads
}

// logThreads shows where a browser's CPU went.
func logThreads(t *testing.T, before, after meters, viewerSeconds float64) {
	for _, name := range slices.Sorted(maps.Keys(after.threads)) {
		if ms := 1000 * (after.threads[name] - before.threads[name]) / viewerSeconds; ms >= 1 {
			t.Logf("%5.1f ms/s in %s", ms, name)
		}
	}
	t.Logf("%5.0f UDP packets a second, both ways", float64(after.packets-before.packets)/viewerSeconds)
}

// udpPackets returns how many a browser's computer has sent and received.
func udpPackets(b *browser) int {
	udp := must(must(procfs.NewProc(b.Process.Process.Pid)).Snmp()).Udp
	return int(*udp.InDatagrams + *udp.OutDatagrams)
}
