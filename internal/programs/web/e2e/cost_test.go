//go:build browser && relay

package e2e

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/systeminfo"
	"github.com/chromedp/chromedp"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/transport"
	"layermesh/internal/network/viewer"
	"layermesh/internal/programs/watch"
)

var (
	otherBuilds = flag.String("other", "", "other builds of layermesh for BenchmarkCost to measure in turn, separated by commas")
	relayFeeds  = flag.Int("children", 24, "how many viewers BenchmarkCost's relay feeds")
)

// BenchmarkCost measures the CPU that each kind of node takes to pass video on over WebRTC, as real processes of one build.
// Each iteration is a second.
func BenchmarkCost(b *testing.B) {
	builds := append([]string{layermesh}, strings.FieldsFunc(*otherBuilds, func(r rune) bool { return r == ',' })...)
	defer func(page string) { layermesh, site = builds[0], page }(site)
	runScript(b, "ip link set lo mtu 1500; echo 1 >/proc/sys/net/ipv4/ip_forward")
	for _, row := range []struct {
		name    string
		measure func(*testing.B)
	}{{"viewer", costOfAViewer}, {"relay", costOfARelay}, {"tab", costOfATab}, {"lone", costOfALoneTab}} {
		for i := range builds {
			b.Run(fmt.Sprintf("%s/%s", row.name, []string{"this", "other"}[min(i, 1)]), func(b *testing.B) {
				folder := b.TempDir()
				runScript(b, "%q player %q", builds[i], folder)
				page := httptest.NewServer(http.FileServer(http.Dir(folder)))
				defer page.Close()
				layermesh, site = builds[i], page.URL
				row.measure(b)
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

// usage is seconds of CPU, and bytes of video played or sent.
type usage struct{ cpu, bytes float64 }

// perSecond lets a mesh settle, and returns how fast its usage then grows.
func perSecond(b *testing.B, read func() usage) (cores, mbps float64) {
	time.Sleep(30 * time.Second)
	before := read()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	after, seconds := read(), b.Elapsed().Seconds()
	return (after.cpu - before.cpu) / seconds, (after.bytes - before.bytes) / mesh.Mbps / seconds
}

func cpuOf(cmd *exec.Cmd) float64 {
	return must(must(procfs.NewProc(cmd.Process.Pid)).Stat()).CPUTime()
}

// watchCounted starts a native viewer, under a wrapper if one is given, and adds up the bytes that it plays.
func (o *origin) watchCounted(played *atomic.Int64, wrapper string, flags ...string) *exec.Cmd {
	args := append(append(strings.Fields(wrapper), layermesh, "watch", o.link.String(), "--quiet", "--json"), flags...)
	cmd := exec.Command(args[0], args[1:]...)
	lines := json.NewDecoder(must(cmd.StdoutPipe()))
	start(o.t, cmd)
	go func() {
		for line := (watch.Line{}); lines.Decode(&line) == nil; line = (watch.Line{}) {
			if line.Play != nil {
				played.Add(int64(line.Play.Bytes))
			}
		}
	}()
	return cmd
}

// costOfAViewer has uplinks that the kernel shapes, and that cannot carry every layer, so that what is played shows the efficiency.
func costOfAViewer(b *testing.B) {
	address := strings.Replace(newAddress(), "127.0.0.1", serverIP, 1)
	o := startOrigin(b, full, 1.5, usualDelay, "SYNTHETIC=true", "LISTEN="+address, "URL=http://"+address)
	var viewers []*exec.Cmd
	var played atomic.Int64
	for _, kbps := range []int{3500, 700, 1200, 5000, 800, 2800, 1000, 9000, 900, 3700, 1300, 6000, 2000, 3400, 1100, 4800} {
		holder := exec.Command("unshare", "--net", "sh", "-c", "echo; exec sleep infinity")
		ready := bufio.NewReader(must(holder.StdoutPipe()))
		start(b, holder)
		must(ready.ReadString('\n'))
		enter := fmt.Sprint("nsenter --net --target ", holder.Process.Pid)
		runScript(b, `ip link add cost%[1]d type veth peer name wan netns %[2]d; ip link set cost%[1]d addrgenmode none
			ip addr add 198.19.%[1]d.1/24 dev cost%[1]d; ip link set cost%[1]d up
			%[3]s sh -ec 'ip addr add 198.19.%[1]d.2/24 dev wan; ip link set lo up; ip link set wan up; ip route add default via 198.19.%[1]d.1
				tc qdisc add dev wan root tbf rate %[4]dkbit burst 5k latency 200ms'`, ports.Add(1)%256, holder.Process.Pid, enter, kbps)
		viewers = append(viewers, o.watchCounted(&played, enter))
		time.Sleep(200 * time.Millisecond)
	}
	cores, mbps := perSecond(b, func() (u usage) {
		for _, v := range viewers {
			u.cpu += cpuOf(v)
		}
		return usage{u.cpu, float64(played.Load())}
	})
	b.ReportMetric(1000*cores/float64(len(viewers)), "CPU-ms/s")
	b.ReportMetric(mbps/float64(len(viewers)), "Mbps-played")
}

// relayOnOneCore starts a broadcast, and a relay with a core to itself. It returns the other cores too.
func relayOnOneCore(b *testing.B, ladder []int, copies float64) (o *origin, r relayProcess, others string) {
	var allowed unix.CPUSet
	must(0, unix.SchedGetaffinity(0, &allowed))
	var cpus []string
	for i := 0; len(cpus) < allowed.Count(); i++ {
		if allowed.IsSet(i) {
			cpus = append(cpus, fmt.Sprint(i))
		}
	}
	o, address := startOrigin(b, ladder, copies, usualDelay, "SYNTHETIC=true"), newAddress()
	r = relayProcess{exec.Command("taskset", "-c", cpus[0], layermesh, "relay", o.link.String(), "--listen", address, "--upload-mbps", "10000"), "http://" + address}
	r.Dir = b.TempDir()
	start(b, r.Cmd)
	eventually(b, "the relay to have every layer", func() bool { return r.health().Layers == len(ladder) })
	return o, r, strings.Join(cpus[1:], ",")
}

// costOfARelay gives one viewers that share nothing. What its core can carry is reckoned from the
// part that was used. A busier relay has larger batches, so more children give a higher figure.
func costOfARelay(b *testing.B) {
	o, r, others := relayOnOneCore(b, full, 3)
	var played atomic.Int64
	for range *relayFeeds {
		o.watchCounted(&played, "taskset -c "+others+" env GOMAXPROCS=1", "--no-upload")
		time.Sleep(100 * time.Millisecond)
	}
	sampled := time.Now()
	var each float64
	cores, mbps := perSecond(b, func() usage {
		each, sampled = float64(played.Swap(0))/mesh.Mbps/time.Since(sampled).Seconds()/float64(*relayFeeds), time.Now()
		return usage{cpuOf(r.Cmd), float64(r.health().MeshBytes)}
	})
	b.ReportMetric(mbps/cores, "Mbps/core")
	b.ReportMetric(mbps, "Mbps-sent")
	b.ReportMetric(each, "Mbps-played")
	b.ReportMetric(float64(r.health().MeshChildren), "children")
}

// BenchmarkChildren has one core of a relay feed the base to 1,200 viewers who share nothing, each from a port of its own.
// They come as fast as a tracker passes offers on. Each iteration is a second.
func BenchmarkChildren(b *testing.B) {
	const viewers = 1200
	o, r, others := relayOnOneCore(b, full[:1], 30)
	runScript(b, "taskset -a -p -c %s %d", others, os.Getpid())
	var plays audience
	var crowd aloofCrowd
	for i := range viewers {
		stack := must(rtc.Listen(rtc.Config{Listen: fmt.Sprintf("127.1.%d.%d:0", i/250, 1+i%250)}))
		v := viewer.JoinThrough(stack, o.link, peer.Config{Upload: -1}, &plays, crowd.add)
		b.Cleanup(func() { v.Leave(); go stack.Close() })
		time.Sleep(125 * time.Millisecond)
	}
	var played, skipped int64
	cores, mbps := perSecond(b, func() usage {
		played, skipped = plays.whole.Swap(0), plays.skipped.Swap(0)
		return usage{cpuOf(r.Cmd), float64(r.health().MeshBytes)}
	})
	b.ReportMetric(float64(r.health().MeshChildren), "children")
	b.ReportMetric(100*float64(played)/viewers/b.Elapsed().Seconds(), "%played")
	b.ReportMetric(float64(skipped), "skips")
	b.ReportMetric(cores, "cores")
	b.ReportMetric(mbps, "Mbps-sent")
	b.ReportMetric(float64(must(must(procfs.NewProc(r.Process.Pid)).Stat()).ResidentMemory())/1e6, "MB")
}

// aloofCrowd is viewers who do not dial each other. None has anything to give, and their handshakes would take every core.
type aloofCrowd struct{ members sync.Map }

type aloofViewer struct {
	mesh.Network
	crowd *aloofCrowd
}

func (c *aloofCrowd) add(e *transport.Endpoint) mesh.Network {
	c.members.Store(e.Addr(), true)
	return aloofViewer{e, c}
}

func (v aloofViewer) Dial(to, via mesh.Addr) {
	if _, member := v.crowd.members.Load(to); !member {
		v.Network.Dial(to, via)
	}
}

// costOfATab has six tabs pass noise on, which they do not decode, to each other and to two native viewers.
func costOfATab(b *testing.B) {
	o := startOrigin(b, full, 2, usualDelay, "SYNTHETIC=true")
	o.addNativeViewers(2, "--no-upload") // they take as much as the origin gives
	var tabs []tab
	for range 6 {
		tabs = append(tabs, open(b, o.link))
	}
	measureTabs(b, tabs...)
}

// costOfALoneTab has an origin send noise to a tab that has nobody to pass it to.
func costOfALoneTab(b *testing.B) {
	measureTabs(b, open(b, startOrigin(b, full, 15, usualDelay, "SYNTHETIC=true").link))
}

func measureTabs(b *testing.B, tabs ...tab) {
	cores, mbps := perSecond(b, func() (u usage) {
		for _, p := range must(chromedp.CallBrowser(chromium, systeminfo.GetProcessInfo, cdp.Empty{})).ProcessInfo {
			u.cpu += p.CPUTime
		}
		for _, t := range tabs {
			s := t.look().Stats
			u.bytes += float64(s.FromOrigin + s.FromPeers)
		}
		return u
	})
	b.ReportMetric(1000*cores/float64(len(tabs)), "CPU-ms/s")
	b.ReportMetric(mbps/float64(len(tabs)), "Mbps-in")
}
