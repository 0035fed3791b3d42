//go:build browser

package e2e

import (
	"fmt"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/systeminfo"
	"github.com/chromedp/chromedp"
)

var full = []int{400, 1200, 2400}

const usualDelay = "DELAY_MS=8000"

func (o *origin) addNativeViewers(n int, flags ...string) {
	for range n {
		start(o.t, exec.Command(layermesh, append([]string{"watch", o.link.String(), "--quiet"}, flags...)...))
	}
}

// Known issue lone-arrival (arrivals): A player that is embedded in another site's page calls its tracker only once its script has come. Its first
// picture is then up to 0.3 s later than in release 0.4, at a round trip of 70 ms. To see it, take `layermesh-visit.js` out of `static/index.html`, and run `make bench-browser`.

// BenchmarkJoin opens the link with an empty cache, in a mesh that is running
// on an origin of 60 Mbps. The origin's bytes are all that leave its TCP port,
// headers included: the page, the introduction and signalling, but not video.
func BenchmarkJoin(b *testing.B) {
	for _, page := range []struct{ name, setting string }{{"origin", "PAGE="}, {"elsewhere", "PAGE=" + site}} {
		b.Run("page="+page.name, func(b *testing.B) {
			o := startOrigin(b, full, 15, usualDelay, page.setting)
			o.playClip()
			o.addNativeViewers(8)
			time.Sleep(10 * time.Second)
			sent := countSent(b, must(url.Parse(o.link.Trackers[0])).Port())

			var seconds, bytes, again []float64
			for b.Loop() {
				viewer := newTab(b)
				join := func(how chromedp.Action[chromedp.Void]) (view, float64) {
					before := sent()
					viewer.do(how)
					v := viewer.await("a picture", func(v view) bool { return v.FirstPictureMs > 0 })
					return v, sent() - before
				}
				v, cold := join(chromedp.Navigate(o.link.String()))
				viewer.do(chromedp.Navigate("about:blank"))
				_, warm := join(chromedp.Navigate(o.link.String()))
				seconds, bytes, again = append(seconds, v.FirstPictureMs/1000), append(bytes, cold), append(again, warm)
				viewer.close()
			}
			b.ReportMetric(median(seconds), "median-s")
			b.ReportMetric(slices.Max(seconds), "worst-s")
			b.ReportMetric(median(bytes), "origin-bytes")
			b.ReportMetric(median(again), "origin-bytes-cached")
		})
	}
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

// countSent has the kernel count the bytes that leave a TCP port, in packets of an ordinary size.
func countSent(b *testing.B, port string) func() float64 {
	shell := func(script string) string {
		out, err := exec.Command("sh", "-c", strings.ReplaceAll(script, "PORT", port)).CombinedOutput()
		if err != nil {
			b.Fatalf("%s: %v: %s", script, err, out)
		}
		return string(out)
	}
	shell(`ip link set lo mtu 1500 gso_max_segs 1 && nft 'add table ip tPORT;
		add chain ip tPORT out { type filter hook output priority 0; }; add rule ip tPORT out tcp sport PORT counter'`)
	return func() (bytes float64) {
		_, count, _ := strings.Cut(shell("nft list table ip tPORT"), " bytes ")
		must(fmt.Sscan(count, &bytes))
		return bytes
	}
}

// BenchmarkTab divides the CPU of all Chromium's processes among six tabs that
// receive and send 4 Mbps each. With noise for a stream, nothing is decoded or
// drawn, and what is left is the mesh's share.
func BenchmarkTab(b *testing.B) {
	for _, stream := range []string{"noise", "video"} {
		b.Run(stream, func(b *testing.B) {
			o := startOrigin(b, full, 2, usualDelay, fmt.Sprint("SYNTHETIC=", stream == "noise"))
			if stream == "video" {
				o.playClip()
			}
			o.addNativeViewers(2, "--no-upload") // they take as much as the origin gives
			var tabs []tab
			for range 6 {
				tabs = append(tabs, open(b, o.link))
			}
			time.Sleep(time.Minute) // to climb the ladder

			totals := func() (cpu, in, out float64) {
				for _, p := range must(chromedp.CallBrowser(chromium, systeminfo.GetProcessInfo, cdp.Empty{})).ProcessInfo {
					cpu += p.CPUTime
				}
				for _, t := range tabs {
					s := t.look().Stats
					in, out = in+float64(s.FromOrigin+s.FromPeers), out+float64(s.Served)
				}
				return cpu, in, out
			}
			cpu0, in0, out0 := totals()
			for b.Loop() {
				time.Sleep(3 * time.Second)
			}
			cpu, in, out := totals()
			tabSeconds := b.Elapsed().Seconds() * float64(len(tabs))
			b.ReportMetric((cpu-cpu0)/tabSeconds, "cores")
			b.ReportMetric((in-in0)/125e3/tabSeconds, "Mbps-in")
			b.ReportMetric((out-out0)/125e3/tabSeconds, "Mbps-out")
		})
	}
}
