//go:build browser

package e2e

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/pion/turn/v5"

	"layermesh/internal/lab/rig"
)

// home is a Chromium in a network namespace of its own, behind a link that the kernel shapes and counts.
type home struct {
	t       testing.TB
	browser context.Context
	pid     string // of the process that holds the namespace
	device  string // by which its download is shaped
}

func newHome(t testing.TB, downMbps, upMbps float64, roundTrip time.Duration, options ...chromedp.ExecAllocatorOption) home {
	holder := exec.Command("unshare", "--net", "sh", "-c", "echo $$; exec sleep infinity")
	stdout := must(holder.StdoutPipe())
	start(t, holder)
	h := home{t: t, pid: strings.TrimSpace(must(bufio.NewReader(stdout).ReadString('\n')))}

	n := ports.Add(1)
	h.device = fmt.Sprint("home", n)
	rig.Cable(t, fmt.Sprint("home", n), fmt.Sprint("wan", n), roundTrip/2)
	script := fmt.Sprintf(`ip link set wan%[1]d netns %[2]s name wan; ip link set home%[1]d addrgenmode none
		ip addr add 198.18.%[1]d.1/24 dev home%[1]d; ip link set home%[1]d up
		tc qdisc add dev home%[1]d root tbf rate %[3]gmbit burst 15k latency 200ms
		nsenter --net --target %[2]s sh -ec 'ip link set wan addrgenmode none; ip addr add 198.18.%[1]d.2/24 dev wan; ip link set lo up; ip link set wan up
			ip route add default via 198.18.%[1]d.1; tc qdisc add dev wan root tbf rate %[4]gmbit burst 5k latency 200ms'`, n, h.pid, downMbps, upMbps)
	if out, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		t.Fatalf("wiring a home: %v: %s", err, out)
	}

	var stop func()
	h.browser, stop = newChromium(append(options, chromedp.ModifyCmdFunc(func(cmd *exec.Cmd) {
		cmd.Path, cmd.Args = must(exec.LookPath("nsenter")), append([]string{"nsenter", "--net", "--target", h.pid}, cmd.Args...)
	}))...)
	t.Cleanup(stop)
	must(0, chromedp.Do(h.browser))
	return h
}

// traffic returns the bytes that the home has received and sent, as IP packets.
func (h home) traffic() (received, sent float64) {
	_, counts, _ := strings.Cut(string(must(os.ReadFile("/proc/"+h.pid+"/net/dev"))), "wan:")
	fields := strings.Fields(counts)
	must(fmt.Sscan(fields[0]+" "+fields[8], &received, &sent))
	return received, sent
}

// startMesh starts a broadcast that a home can reach, with an audience that has settled.
func startMesh(t testing.TB, ladder []int, viewers int) *origin {
	return startMeshFrom(t, ladder, 8, viewers, func(o *origin) { o.playClip() })
}

func startMeshFrom(t testing.TB, ladder []int, copies float64, viewers int, feed func(*origin)) *origin {
	address, stunAddress := publicAddress(), publicAddress()
	stun := must(turn.NewServer(turn.ServerConfig{PacketConnConfigs: []turn.PacketConnConfig{{PacketConn: must(net.ListenPacket("udp", stunAddress))}}}))
	t.Cleanup(func() { stun.Close() })
	o := startOrigin(t, ladder, copies, usualDelay, "LISTEN="+address, "URL=http://"+address, "PAGE=", "ICE=stun:"+stunAddress)
	feed(o)
	o.addNativeViewers(viewers, "--upload-mbps", fmt.Sprint(3*float64(ladder[len(ladder)-1])/1000))
	time.Sleep(12 * time.Second)
	return o
}

var otherPages = flag.String("pages", "", "folders from `layermesh player` that BenchmarkFirstPicture compares with this one, separated by commas")

// BenchmarkFirstPicture opens the link in a new browser, behind a home's link, from a host that compresses nothing.
// Pages take turns, so that each meets the same load. It reports when the picture moved, and when the first connection opened.
func BenchmarkFirstPicture(b *testing.B) {
	for _, mbps := range []float64{50, 10} {
		b.Run(fmt.Sprint("mbps=", mbps), func(b *testing.B) {
			o, folders := startMesh(b, full, 12), append([]string{siteFolder}, strings.FieldsFunc(*otherPages, func(r rune) bool { return r == ',' })...)
			pictures, connections := make([][]float64, len(folders)), make([][]float64, len(folders))
			for b.Loop() {
				for i, folder := range folders {
					listener := must(net.Listen("tcp", serverIP+":0"))
					go http.Serve(listener, http.FileServer(http.Dir(folder)))
					link := o.link
					link.Page = "http://" + listener.Addr().String()
					// A real page is on https, and so has WebCrypto.
					h := newHome(b, mbps, mbps/5, 70*time.Millisecond, chromedp.Flag("unsafely-treat-insecure-origin-as-secure", link.Page))
					viewer := visit(b, h.browser).agreed()
					viewer.before(timeFirstConnection)
					time.Sleep(time.Second + rand.N(time.Second)) // to any point of a segment
					viewer.do(chromedp.Navigate(link.String()))
					v := viewer.await("a moving picture", func(v view) bool { return v.FirstPictureMs > 0 })
					pictures[i] = append(pictures[i], v.FirstPictureMs/1000)
					connections[i] = append(connections[i], eval[float64](viewer, "firstConnection"))
					chromedp.Cancel(h.browser)
					listener.Close()
				}
			}
			for i, folder := range folders {
				b.Logf("%s: connected in %.2f s; a moving picture in %.2f s, and %.2f s at worst", folder, median(connections[i]), median(pictures[i]), slices.Max(pictures[i]))
			}
			b.ReportMetric(median(pictures[0]), "median-s")
		})
	}
}

const timeFirstConnection = `{
	window.firstConnection = 0;
	const { createDataChannel } = RTCPeerConnection.prototype;
	RTCPeerConnection.prototype.createDataChannel = function (...args) {
		const channel = createDataChannel.apply(this, args);
		channel.addEventListener("open", () => (firstConnection ||= performance.now() / 1000));
		return channel;
	};
}`
