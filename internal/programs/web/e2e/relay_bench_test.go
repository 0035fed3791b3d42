//go:build browser && relay

package e2e

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/transport"
	"layermesh/internal/network/viewer"
)

// audience counts the segments of many viewers: those with every layer, those with fewer, and skips.
type audience struct{ whole, part, skipped atomic.Int64 }

func (a *audience) String() string {
	return fmt.Sprintf("they played %d whole segments and %d in part, and skipped %d", a.whole.Load(), a.part.Load(), a.skipped.Load())
}

func (a *audience) Status(mesh.Time, status.Reason) {}

func (a *audience) Play(_ mesh.Time, p peer.Play) {
	switch {
	case p.Layers == 0:
		a.skipped.Add(1)
	case p.Layers < len(p.Segment.Sizes):
		a.part.Add(1)
	default:
		a.whole.Add(1)
	}
}

// httpsOnly is a stack whose connections never begin, so that thousands of viewers fit in a process.
type httpsOnly struct{ transport.Stack }

func (httpsOnly) Connect(*transport.Description, transport.Events) transport.Conn { return noConn{} }

type noConn struct{ transport.Conn }

func (noConn) Close() {}

// joinWithoutWebRTC adds real viewers, who check every block, at 100 a second.
func (o *origin) joinWithoutWebRTC(n int) *audience {
	a, stack := &audience{}, must(rtc.Listen(rtc.Config{Listen: "127.0.0.1:0"}))
	o.t.Cleanup(func() { stack.Close() })
	for range n {
		o.t.Cleanup(viewer.Join(httpsOnly{stack}, o.link, peer.Config{}, a).Leave)
		time.Sleep(10 * time.Millisecond)
	}
	return a
}

// television fetches the top variant's playlist each second, and each segment that is new in it.
func (a *audience) television(ctx context.Context, folder string) {
	client := &http.Client{Transport: http.DefaultTransport.(*http.Transport).Clone()}
	defer client.CloseIdleConnections()
	get := func(name string, to io.Writer) bool {
		resp, err := client.Get(folder + name)
		if err != nil {
			return false
		}
		defer resp.Body.Close()
		_, err = io.Copy(to, resp.Body)
		return err == nil && resp.StatusCode == http.StatusOK
	}
	time.Sleep(rand.N(time.Second))
	for last, second := "", time.Tick(time.Second); ctx.Err() == nil; <-second {
		var playlist strings.Builder
		get("3.m3u8", &playlist)
		lines := strings.Fields(playlist.String())
		if _, rest, found := strings.Cut(playlist.String(), last); found && last != "" {
			lines = strings.Fields(rest)
		} else {
			lines = lines[max(len(lines)-1, 0):]
		}
		for _, name := range lines {
			if name[0] == '#' {
				continue
			}
			if last = name; get(name, io.Discard) {
				a.whole.Add(1)
			} else {
				a.skipped.Add(1)
			}
		}
	}
}

// BenchmarkRelay holds one relay to a few cores, with TLS and packets of 1,500 bytes, and gives it an
// audience for 30 s. What a core can carry is reckoned from the part of it that was used.
func BenchmarkRelay(b *testing.B) {
	if err := exec.Command("ip", "link", "set", "lo", "mtu", "1500").Run(); err != nil {
		b.Fatal(err)
	}
	for _, c := range []struct {
		kind           string
		ladder         []int
		cores, viewers int
	}{
		{"objects", full, 1, 170}, {"objects", full, 4, 600},
		{"objects-base", full[:1], 1, 1000}, {"objects-base", full[:1], 4, 2000}, // the first has places for 600
		{"hls", full, 1, 300},
	} {
		b.Run(fmt.Sprintf("%s/cores=%d/viewers=%d", c.kind, c.cores, c.viewers), func(b *testing.B) {
			o := startOrigin(b, c.ladder, 15, usualDelay)
			if c.kind == "hls" { // which leaves out the clip's padding
				o.encode("test")
			} else {
				o.playClip()
			}
			b.Setenv("GOMAXPROCS", fmt.Sprint(c.cores))
			r := o.startRelay(newAddress(), "--upload-mbps", "10000")
			a := &audience{}
			if c.kind == "hls" {
				time.Sleep(12 * time.Second) // for a playlist
				for range c.viewers {
					go a.television(b.Context(), r.url+o.link.HLSPath())
					time.Sleep(10 * time.Millisecond)
				}
			} else {
				a = o.joinWithoutWebRTC(c.viewers)
			}
			time.Sleep(20 * time.Second)

			read := func() [5]float64 {
				h, cpu := r.health(), must(must(procfs.NewProc(r.Process.Pid)).Stat()).CPUTime()
				return [...]float64{float64(h.SocketBytes+h.HLSBytes) / mesh.Mbps, cpu, float64(a.whole.Load()), float64(a.part.Load()), float64(a.skipped.Load())}
			}
			before := read()
			for b.Loop() {
				time.Sleep(30 * time.Second)
			}
			rate := read()
			for i := range rate {
				rate[i] = (rate[i] - before[i]) / b.Elapsed().Seconds()
			}
			b.ReportMetric(rate[0], "Mbps")
			b.ReportMetric(rate[1], "cores")
			b.ReportMetric(rate[0]/rate[1], "Mbps/core")
			b.ReportMetric(rate[2]/rate[1], "viewers/core")
			b.ReportMetric(100*rate[2]/float64(c.viewers), "%whole")
			b.ReportMetric(100*rate[4]/float64(c.viewers), "%skipped")
			b.ReportMetric(float64(must(must(procfs.NewProc(r.Process.Pid)).Stat()).ResidentMemory())/1e6, "MB")
		})
	}
}
