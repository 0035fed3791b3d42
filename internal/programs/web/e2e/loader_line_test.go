//go:build browser

package e2e

import (
	"fmt"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/pion/turn/v5"
)

func TestTheLoaderTellsThePlayerWhatTheCDNWouldHaveTaken(t *testing.T) {
	t.Parallel()
	sources := httptest.NewServer(http.FileServer(http.Dir("../player")))
	t.Cleanup(sources.Close)
	b := newVisitor(t)
	b.do(chromedp.Navigate(sources.URL + "/loader/"))
	eval[bool](b, `import("./line.js").then((module) => Object.assign(window, module)); true`)
	eventually(t, "the script", func() bool { return eval[bool](b, `"Line" in window`) })
	// A file of 800 kB has taken 400 ms, after a round trip of 50.
	for _, c := range []struct {
		what                    string
		bytes, ms, beside, want float64
	}{
		{"its last bytes, in one burst", 15e3, 0, 0, 400},
		{"its last bytes, while the page stood still", 15e3, 300, 0, 400},
		{"a quarter, on a connection that had been idle", 200e3, 250, 0, 400},
		{"half, on a line that has slowed", 400e3, 1200, 0, 2000},
		{"half, on a line that has quickened", 400e3, 50, 0, 200},
		{"all, beside as much from the mesh", 800e3, 800, 800e3, 400},
		{"all, from a slow CDN beside a quick mesh", 800e3, 400, 8000e3, 400},
		{"all, on a line that has slowed", 800e3, 3000, 0, 3000},
	} {
		got := eval[float64](b, fmt.Sprintf(`{ const line = new Line(); line.measure(800e3, 800e3, { wait: 50, ms: 400 }); line.measure(800e3, %v, { wait: 50, ms: %v }, %v) }`, c.bytes, c.ms, c.beside))
		if math.Abs(got-c.want) > 1 {
			t.Errorf("%s: the player is told %.0f ms, want %.0f", c.what, got, c.want)
		}
	}
	// Only a body that comes slowly may lower the rate, which was 2,000 bytes a ms.
	for _, c := range []struct {
		wait, ms int
		want     string
	}{{50, 5, "sound 2000"}, {1550, 5, "late 2000"}, {1400, 150, "fallen 10"}} {
		got := eval[string](b, fmt.Sprintf(`{ const line = new Line(); line.measure(800e3, 800e3, { wait: 50, ms: 400 });
			line.judge({ bytes: 15e3, beside: 0, wait: %d, ms: %d }, 1000, 600) + " " + line.rate }`, c.wait, c.ms))
		if got != c.want {
			t.Errorf("a range that began after %d ms, and took %d more: %s, want %s", c.wait, c.ms, got, c.want)
		}
	}
}

// startForHomes starts a stream whose viewers can meet from homes, and one that shares its high rendition.
func startForHomes(b testing.TB, settings ...string) *asIs {
	address := publicAddress()
	stun := must(turn.NewServer(turn.ServerConfig{PacketConnConfigs: []turn.PacketConnConfig{{PacketConn: must(net.ListenPacket("udp", address))}}}))
	b.Cleanup(func() { stun.Close() })
	a := startAsIs(b, mpegts, "master.m3u8", append(settings, "ICE=stun:"+address)...)
	a.view("hls.js", "", nil).carried(high, 1)
	return a
}

func (a *asIs) newHome(t testing.TB, mbps float64) home {
	return newHome(t, mbps, 1, 40*time.Millisecond, chromedp.Flag("unsafely-treat-insecure-origin-as-secure", a.page))
}

func (a *asIs) viewFrom(h home, player string, plain bool) ownTab {
	b := a.viewer(visit(h.t, h.browser), player, map[bool]string{true: "plain"}[plain])
	b.do(chromedp.Navigate(a.address(b, player, with{"plain": plain})))
	return b
}

func middle(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

// startTwins opens each player in two homes, first without the loader and then with it.
func (a *asIs) startTwins(b *testing.B, mbps float64) (tabs []ownTab, setLines func(mbps float64)) {
	var homes []home
	for range 2 * len(ownPlayers) {
		homes = append(homes, a.newHome(b, mbps))
	}
	for i, h := range homes {
		tabs = append(tabs, a.viewFrom(h, ownPlayers[i/2], i%2 == 0))
	}
	return tabs, func(mbps float64) {
		for _, h := range homes {
			runScript(b, "tc qdisc replace dev %s root tbf rate %gmbit burst 15k latency 200ms", h.device, mbps)
		}
	}
}

// BenchmarkLoaderMishap has something go wrong for players that are close to live. With the loader, each must stall no more than its twin.
func BenchmarkLoaderMishap(b *testing.B) {
	for _, mishap := range []string{"line-falls", "cdn-stands-still"} {
		b.Run(mishap, func(b *testing.B) {
			falls := mishap == "line-falls"
			a := startForHomes(b, map[bool]string{true: "UPLOAD_MBPS=60", false: "UPLOAD_MBPS=1"}[falls])
			a.behind.Store(map[bool]int64{true: 6, false: 5}[falls])
			tabs, setLines := a.startTwins(b, 20)
			for i := 1; i < len(tabs); i += 2 {
				tabs[i].carried(high, 2)
				tabs[i].run(`mesh.sharing = "off"`)
			}
			time.Sleep(10 * time.Second)
			each(tabs, func(b ownTab) {
				b.run(`window.least = Infinity; window.lowest = Infinity; setInterval(() => ([least, lowest] = [Math.min(least, report().InHand), Math.min(lowest, picture.videoHeight)]), 100)`)
			})
			if falls {
				setLines(0.8)
				time.Sleep(20 * time.Second)
			}
			for i := 0; !falls && i < 4; i++ {
				a.nginx.Process.Signal(syscall.SIGSTOP)
				time.Sleep(2500 * time.Millisecond)
				a.nginx.Process.Signal(syscall.SIGCONT)
				time.Sleep(12750 * time.Millisecond) // so that each comes at another point in a file
			}
			for i := 0; i < len(tabs); i += 2 {
				plain, ours := tabs[i].look(), tabs[i+1].look()
				read := func(name string) (plain, ours float64) {
					return eval[float64](tabs[i].tab, name), eval[float64](tabs[i+1].tab, name)
				}
				leastPlain, least := read("least")
				lowestPlain, lowest := read("lowest")
				fmt.Printf("| %s | %s | %d, %d | %.1f, %.1f | %.0f, %.0f |\n", mishap, ownPlayers[i/2], len(plain.Stalls), len(ours.Stalls), leastPlain, least, lowestPlain, lowest)
				if len(ours.Stalls) > len(plain.Stalls) || !falls && lowest < lowestPlain {
					b.Errorf("%s is worse with the loader: it stalled %q", ownPlayers[i/2], ours.Stalls)
				}
			}
		})
	}
}

// BenchmarkLoaderQuality gives each player a line with the loader, and a like one without. Half way through, the lines change.
// With the loader it must choose as well, and stall no more.
func BenchmarkLoaderQuality(b *testing.B) {
	const spell = 40 // seconds, of which the second half is measured
	for _, mbps := range [][2]float64{{20, 0.8}, {0.8, 5}, {5, 1.8}} {
		b.Run(fmt.Sprint(mbps[0], "-then-", mbps[1]), func(b *testing.B) {
			a := startForHomes(b)
			tabs, setLines := a.startTwins(b, mbps[0])
			for _, rate := range mbps {
				setLines(rate)
				time.Sleep(spell / 2 * time.Second)
				estimates, heights := make([][]float64, len(tabs)), make([][]float64, len(tabs))
				for range spell / 2 {
					time.Sleep(time.Second)
					for i, tab := range tabs {
						v := tab.look()
						estimates[i], heights[i] = append(estimates[i], v.Estimate/1e6), append(heights[i], float64(v.Height))
					}
				}
				for i := 0; i < len(tabs); i += 2 {
					plain, ours := tabs[i].look(), tabs[i+1].look()
					fmt.Printf("| %s | %g | %.1f, %.1f | %.0f, %.0f | %d, %d | %.2f | %s |\n", ownPlayers[i/2], rate, middle(estimates[i]), middle(estimates[i+1]),
						middle(heights[i]), middle(heights[i+1]), len(plain.Stalls), len(ours.Stalls), float64(ours.Mesh.FromMesh)/float64(ours.Mesh.Played), ours.Mesh.State)
					if middle(heights[i+1]) < middle(heights[i]) || len(ours.Stalls) > len(plain.Stalls) {
						b.Errorf("at %g Mbps, %s is worse with the loader: it stalled %q", rate, ownPlayers[i/2], ours.Stalls)
					}
				}
			}
		})
	}
}

// BenchmarkLoaderStart opens each player with an empty cache, with and without the loader in turn. It may add 100 ms to the first picture.
func BenchmarkLoaderStart(b *testing.B) {
	a := startForHomes(b)
	for _, player := range ownPlayers {
		b.Run(player, func(b *testing.B) {
			h, took := a.newHome(b, 20), map[bool][]float64{}
			for b.Loop() {
				for _, plain := range []bool{true, false} {
					tab := a.viewFrom(h, player, plain)
					took[plain] = append(took[plain], tab.await("a picture", func(v ownView) bool { return v.FirstPictureMs > 0 }).FirstPictureMs)
					tab.close()
				}
			}
			added := middle(took[false]) - middle(took[true])
			b.ReportMetric(middle(took[true]), "plain-ms")
			if b.ReportMetric(added, "added-ms"); added > 100 {
				b.Errorf("it adds %.0f ms", added)
			}
		})
	}
}
