//go:build browser

package e2e

import (
	"bufio"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/video/clip"
)

// small is three layers of the clip, which two cores can decode many times over.
var small = []int{200, 300, 500}

// The namespace is ours alone, so ports need only be counted.
var ports atomic.Int32

func newAddress() string { return fmt.Sprint("127.0.0.1:", 20000+ports.Add(1)) }

// start runs a program until the test ends, and shows its log if the test fails.
func start(t testing.TB, cmd *exec.Cmd) {
	t.Helper()
	log := must(os.CreateTemp(t.TempDir(), "log"))
	cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Setpgid: true}
	if cmd.Path == layermesh && cmd.Dir == "" {
		cmd.Dir = t.TempDir() // a relay keeps its key there
	}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
		cmd.Wait()
		if log.Close(); t.Failed() {
			fmt.Fprintf(t.Output(), "%s said:\n%s", cmd.Args[:2], must(os.ReadFile(log.Name())))
		}
	})
}

// origin is a `layermesh origin` process.
type origin struct {
	t            testing.TB
	ladder       []int
	admin, token string // the ingest's address, and the token's file
	args, env    []string
	cmd          *exec.Cmd
	link         streamlink.Link

	mu   sync.Mutex
	dues map[int]float64
}

// startOrigin starts one that can send so many copies of the ladder or, with no
// ladder, has the usual upload and takes the encoder's. Its link is to the page
// at site, unless the settings say otherwise.
func startOrigin(t testing.TB, ladder []int, copies float64, settings ...string) *origin {
	data, admin, kbps := t.TempDir(), newAddress(), 0
	for _, rate := range ladder {
		kbps += rate
	}
	o := &origin{
		t: t, dues: map[int]float64{}, ladder: ladder, admin: "http://" + admin, token: filepath.Join(data, "ingest.token"), env: os.Environ(),
		args: []string{"origin", "--data", data, "--admin", admin},
	}
	if ladder != nil {
		o.args = append(o.args, "--upload-mbps", fmt.Sprint(copies*float64(kbps)/1000))
	}
	rates := strings.ReplaceAll(strings.Trim(fmt.Sprint(ladder), "[]"), " ", ",")
	for _, s := range append([]string{"LISTEN=" + newAddress(), "LAYERS_KBPS=" + rates, "DELAY_MS=5000", "PAGE=" + site}, settings...) {
		o.env = append(o.env, "LAYERMESH_ORIGIN_"+s)
	}
	o.start()
	return o
}

func (o *origin) start() {
	o.cmd = exec.Command(layermesh, o.args...)
	o.cmd.Env = o.env
	stdout := must(o.cmd.StdoutPipe())
	start(o.t, o.cmd)
	line, _ := bufio.NewReader(stdout).ReadString('\n')
	var err error
	if o.link, err = streamlink.Parse(line); err != nil {
		o.t.Fatal(err)
	}
}

func (o *origin) kill() {
	o.cmd.Process.Kill()
	o.cmd.Wait()
}

// playClip feeds the origin until the test ends, except while it is held.
func (o *origin) playClip() (held *atomic.Bool) { return o.playClipWith(func([][]byte) {}) }

// playClipWith has a function change each segment's layers first.
func (o *origin) playClipWith(change func(layers [][]byte)) (held *atomic.Bool) {
	return o.feed(func(n int) ingest.Segment {
		layers := clip.Segment(n, o.ladder)
		change(layers)
		return ingest.Segment{Layers: layers}
	})
}

// feed gives the origin a segment each second, in the same way.
func (o *origin) feed(segment func(n int) ingest.Segment) (held *atomic.Bool) {
	ctx, held := o.t.Context(), new(atomic.Bool)
	feed := ingest.NewFeed(must(ingest.NewClient(o.admin, must(ingest.ReadToken(o.token)))), slog.New(slog.DiscardHandler))
	feed.Acked = func(_ ingest.Segment, ack ingest.Ack) {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.dues[int(ack.Seq)] = float64(ack.DueMs)
	}
	go feed.Run(ctx)
	go func() {
		for n, second := 0, time.Tick(time.Second); ctx.Err() == nil; n++ {
			if !held.Load() {
				feed.AddSegment(segment(n))
			}
			<-second
		}
	}()
	return held
}

const nginxConfig = `daemon off; master_process off; user root; pid nginx.pid; error_log stderr; error_log error.log; events {}
http {
	log_format cache '$request_uri $status $upstream_cache_status';
	access_log access.log cache;
	client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
	%s
}`

// blockUDP has the kernel drop all but what passes among the ports that newAddress gives out.
func blockUDP(t testing.TB) (unblock func()) {
	const rules = `add table inet office; add chain inet office out { type filter hook output priority 0; };
		add rule inet office out udp sport 20000-29999 udp dport 20000-29999 accept; add rule inet office out meta l4proto udp drop`
	if out, err := exec.Command("nft", rules).CombinedOutput(); err != nil {
		t.Fatal(err, string(out))
	}
	unblock = func() { exec.Command("nft", "delete table inet office").Run() }
	t.Cleanup(unblock)
	return unblock
}
