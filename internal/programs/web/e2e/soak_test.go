//go:build browser

package e2e

import (
	"bufio"
	"flag"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/cdproto/systeminfo"
	"github.com/chromedp/chromedp"

	"layermesh/internal/network/streamlink"
)

var (
	soakLength = flag.Duration("soak", 105*time.Minute, "how long BenchmarkSoak runs")
	soakOut    = flag.String("soak-out", "../../../../runs/soak", "where it leaves its samples and pictures")
)

const (
	sampleEvery = 30 * time.Second
	// A visitor comes this often, so that a tab sees more connections than the
	// 500 that Chromium lets a page hold.
	visitEvery = 10 * time.Second
	visitors   = 4
	// mostSkipped is promise 3's allowance.
	mostSkipped = 0.01
)

// soakProbe keeps the memory of the page's peer in sight, and notes when the newest segment will have been played to
// its end. It also notes when the picture breaks off, by running dry or by a seek, and when a segment fails to come.
const soakProbe = `{
	const { instantiate } = WebAssembly;
	WebAssembly.instantiate = async (...args) => {
		const made = await instantiate(...args);
		window.wasmMemory = made.exports.mem;
		return made;
	};
	Object.assign(window, { dry: [], seeks: [], gaps: [], unshown: [] });
	const note = (list) => window.newest && list.push(Math.round(performance.now()));
	addEventListener("layermesh:shown", ({ detail: { seq, layers } }) => {
		if (layers) window.newest = { Seq: seq, EndsMs: Date.now() + Math.round(1000 * (video.buffered.end(0) - video.currentTime)) };
		else note(unshown);
	});
	addEventListener("layermesh:segment", ({ detail }) => detail.layers || note(gaps));
	addEventListener("layermesh:missed", () => note(gaps));
	addEventListener("waiting", () => video.seeking || note(dry), true);
	addEventListener("seeking", () => note(seeks), true);
}`

// dryWithNoSkip is a script for the times at which a tab ran dry, though no segment had just failed to come.
const dryWithNoSkip = `dry.filter((at) => !gaps.some((gap) => Math.abs(at - gap) < 1000))`

// BenchmarkSoak keeps two broadcasts on air for the length of a match, with a
// tab watching each, and fails if anything grows: see [gauge] for the rule.
//
// The swarm is the demo, with 300 viewers and one halftime after another. The
// other is what a broadcaster runs: the encoder, the origin and native viewers,
// one who stays and visitors who are killed or leave.
func BenchmarkSoak(b *testing.B) {
	s := &soak{B: b, tabs: map[string]tab{}}
	halftime := s.startSwarm()
	visit := s.startBroadcast()
	s.watchProcess("Chromium", func() (pids []int) {
		for _, p := range must(chromedp.CallBrowser(chromium, systeminfo.GetProcessInfo, cdp.Empty{})).ProcessInfo {
			pids = append(pids, int(p.ID))
		}
		return pids
	})

	samples, visits := time.Tick(sampleEvery), time.Tick(visitEvery)
	for began := time.Now(); time.Since(began) < *soakLength; {
		select {
		case <-visits:
			visit()
			halftime()
		case <-samples:
			s.sample(time.Since(began))
		}
	}
	s.judge()
	for name, t := range s.tabs {
		v, skipped, layers := t.look(), 0, 0
		for _, n := range v.Layers {
			skipped, layers = skipped+1-min(n, 1), layers+n
		}
		unshown, dry := eval[int](t, "unshown.length"), eval[[]int](t, dryWithNoSkip)
		fmt.Printf("%s: %d segments, %d skipped, %d not shown, %.2f layers, ran dry %d times, %d seeks, %d frames, %+v\n", name, len(v.Layers), skipped, unshown,
			float64(layers)/float64(len(v.Layers)), eval[int](t, "dry.length"), eval[int](t, "seeks.length"), v.Frames, v.Stats)
		if played := len(v.Layers) - unshown; float64(played) < (1-mostSkipped)*soakLength.Seconds() || len(v.Errors) > 0 {
			b.Errorf("%s played %d segments, with errors %q", name, played, v.Errors)
		}
		if len(dry) > 0 {
			b.Errorf("%s ran dry with no skip, at %v ms", name, dry)
		}
	}
}

type soak struct {
	*testing.B
	gauges []*gauge
	tabs   map[string]tab
}

func (s *soak) startSwarm() (halftime func()) {
	tmp, dashboard := s.TempDir(), newAddress()
	demo := exec.Command(layermesh, "demo", "--viewers", "300", "--dashboard", dashboard)
	demo.Env = append(os.Environ(), "TMPDIR="+tmp)
	greeting := bufio.NewScanner(must(demo.StdoutPipe()))
	start(s, demo)
	for greeting.Scan() && !strings.Contains(greeting.Text(), "://") {
	}
	segments := must(filepath.Glob(filepath.Join(tmp, "*", "*", "member-0")))[0]
	s.watchCommand("swarm", demo)
	s.watchFolder("swarm's origin", segments)
	s.watchTab("swarm's tab", must(streamlink.Parse(greeting.Text())), segments)
	return func() { must(http.Post("http://"+dashboard+"/actions/0", "", nil)).Body.Close() }
}

func (s *soak) startBroadcast() (visit func()) {
	o := startOrigin(s, small, 4, usualDelay, "ARCHIVE_GB=0.01")
	encode := exec.Command(layermesh, "encode", "test", "--origin", o.admin, "--token-file", o.token, "--receipts", o.t.TempDir(), "--size", "320x176")
	start(s, encode)
	join := func() *exec.Cmd {
		cmd := exec.Command(layermesh, "watch", o.link.String(), "--quiet", "-o", "-")
		start(s, cmd)
		return cmd
	}
	data := filepath.Dir(o.token)
	s.watchCommand("encoder", encode)
	s.watchCommand("origin", o.cmd)
	s.watchCommand("native viewer", join())
	s.watchFolder("origin", data)
	s.watchTab("tab", o.link, filepath.Join(data, "broadcasts", o.link.Stream.Name))

	var present [visitors]*exec.Cmd
	visits := 0
	return func() {
		seat := visits % visitors
		if leaving := present[seat]; leaving != nil {
			leaving.Process.Signal([]os.Signal{os.Kill, os.Interrupt}[seat%2])
			leaving.Wait()
		}
		present[seat], visits = join(), visits+1
	}
}

func (s *soak) watchCommand(name string, cmd *exec.Cmd) {
	s.watchProcess(name, func() []int { return []int{cmd.Process.Pid} })
}

// watchProcess counts the memory that processes have written to, and their open files.
func (s *soak) watchProcess(name string, pids func() []int) {
	s.add(name, memory, func() (mb float64) {
		for _, pid := range pids() {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // one of Chromium's may have just ended
			_, rest, _ := strings.Cut(string(status), "RssAnon:")
			var kib float64
			fmt.Sscan(rest, &kib)
			mb += kib * 1024 / 1e6
		}
		if mb == 0 {
			s.Fatal(name, "has stopped")
		}
		return mb
	})
	s.add(name, files, func() (n float64) {
		for _, pid := range pids() {
			n += float64(len(must(filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)))))
		}
		return n
	})
}

func (s *soak) watchFolder(name, folder string) {
	s.add(name, disk, func() (mb float64) {
		filepath.Walk(folder, func(_ string, info fs.FileInfo, err error) error {
			if err == nil { // it may have just been pruned
				mb += float64(info.Size()) / 1e6
			}
			return nil
		})
		return mb
	})
}

func (s *soak) watchTab(name string, link streamlink.Link, segments string) {
	t := newTab(s)
	must(chromedp.Call(t.ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: soakProbe}))
	t.do(chromedp.Navigate(link.String()))
	t.watch(2)
	s.tabs[name] = t

	s.add(name+", WebAssembly", memory, func() float64 { return eval[float64](t, "wasmMemory.buffer.byteLength / 1e6") })
	s.add(name+", JavaScript", memory, func() float64 {
		return must(chromedp.Call(t.ctx, runtime.GetHeapUsage, cdp.Empty{})).UsedSize / 1e6
	})
	s.add(name, buffered, func() float64 { return eval[float64](t, "video.buffered.end(0) - video.buffered.start(0)") })
	// The end of a segment was live when the origin wrote its file. So this owes
	// nothing to the mesh's own idea of the time.
	s.add(name, delay, func() float64 {
		v := eval[struct{ Seq, EndsMs int64 }](t, "newest")
		saved, _ := filepath.Glob(filepath.Join(segments, fmt.Sprintf("%010d*", v.Seq)))
		if len(saved) == 0 {
			s.Fatalf("%s stopped at segment %d: %+v", name, v.Seq, t.look())
		}
		return time.UnixMilli(v.EndsMs).Sub(must(os.Stat(saved[0])).ModTime()).Seconds()
	})
}
