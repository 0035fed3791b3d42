package e2e

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/programs/watch"
)

// patience is how long any one stage may take. It only ends a failing test.
const patience = 90 * time.Second

// program is built without the race detector, under which twenty viewers would
// need more than two cores.
var program, programs string

func TestMain(m *testing.M) {
	var err error
	if programs, err = os.MkdirTemp("", "layermesh-e2e"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(programs)
	program = build("layermesh/cmd/layermesh")
	m.Run()
}

func build(command string) (file string) {
	file = filepath.Join(programs, filepath.Base(command)+".exe") // Windows needs the suffix, and the rest do not mind
	if out, err := exec.Command("go", "build", "-o", file, command).CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v\n%s", err, out))
	}
	return file
}

// process is a running command.
type process struct {
	stdout *bufio.Scanner
	kill   func()
	pid    int
}

func start(t *testing.T, env []string, command ...string) process {
	cmd := exec.Command(command[0], command[1:]...)
	var stderr bytes.Buffer
	stdout, w := io.Pipe()
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), env...), w, &stderr
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	ended := make(chan struct{})
	go func() {
		cmd.Wait()
		w.Close()
		close(ended)
	}()
	kill := sync.OnceFunc(func() {
		select {
		case <-ended:
			t.Errorf("%v ended by itself", command[1:])
		default:
			cmd.Process.Kill()
			stdout.Close()
			<-ended
		}
	})
	t.Cleanup(func() {
		if kill(); t.Failed() && stderr.Len() > 0 {
			t.Logf("%v said:\n%s", command[1:], &stderr)
		}
	})
	return process{bufio.NewScanner(stdout), kill, cmd.Process.Pid}
}

// broadcast is an origin that sends noise, and the link to it.
type broadcast struct {
	t       *testing.T
	format  stream.Format
	env     []string
	command []string
	origin  process
	link    string
	filmed  bool // it is fed by a camera instead, whose bytes the test does not know
}

// newBroadcast prepares an origin that can upload so many copies of the stream.
func newBroadcast(t *testing.T, ladder []int, copies float64, flags ...string) *broadcast {
	b := &broadcast{t: t, format: stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: ladder}}
	b.env = []string{"LAYERMESH_ORIGIN_LAYERS_KBPS=" + strings.ReplaceAll(strings.Trim(fmt.Sprint(ladder), "[]"), " ", ",")}
	b.command = append([]string{program, "origin", "--synthetic", "--data", t.TempDir(),
		"--admin", "127.0.0.1:0", "--upload-mbps", b.mbps(copies)}, flags...)
	return b
}

func (b *broadcast) mbps(copies float64) string {
	return fmt.Sprint(copies * b.format.Rate(stream.MaxLayers) / 125_000)
}

func (b *broadcast) start() {
	b.origin = start(b.t, b.env, b.command...)
	if !b.origin.stdout.Scan() {
		b.t.Fatal("the origin printed no link")
	}
	link := b.origin.stdout.Text()
	if b.link != "" && link != b.link {
		b.t.Fatalf("the link changed from %s to %s", b.link, link)
	}
	b.link = link
}

// viewer is a watch process, and all that it has said.
type viewer struct {
	process
	mu    sync.Mutex
	lines []watch.Line
}

// watch starts a viewer, under a wrapper such as ip netns exec if one is given.
// When the test ends, all that it played is checked.
func (b *broadcast) watch(wrapper []string, flags ...string) *viewer {
	v := &viewer{process: start(b.t, nil, slices.Concat(wrapper, []string{program, "watch", b.link, "--json", "--quiet"}, flags)...)}
	go func() {
		for v.stdout.Scan() {
			var line watch.Line
			if json.Unmarshal(v.stdout.Bytes(), &line) == nil { // a kill may cut the last one short
				v.mu.Lock()
				v.lines = append(v.lines, line)
				v.mu.Unlock()
			}
		}
	}()
	b.t.Cleanup(func() {
		if b.audit(v); b.t.Failed() {
			b.t.Log(v)
		}
	})
	return v
}

// audit holds a viewer to the promises that no fault excuses.
func (b *broadcast) audit(v *viewer) {
	const slackMs = 100 // for the two processes' ideas of the time
	var last uint32
	for _, line := range v.since(time.Time{}) {
		p := line.Play
		if p == nil {
			continue
		}
		if last != 0 && p.Seq != last+1 {
			b.t.Errorf("segment %d came after %d", p.Seq, last)
		}
		if last = p.Seq; p.Layers == 0 {
			continue
		}
		want := sha256.Sum256(slices.Concat(ingest.Synthetic(b.format, p.Seq)[:p.Layers]...))
		if !b.filmed && p.SHA256 != hex.EncodeToString(want[:]) {
			b.t.Errorf("segment %d was played with the wrong bytes", p.Seq)
		}
		if line.AtMs > p.DueMs+slackMs {
			b.t.Errorf("segment %d was played %d ms late", p.Seq, line.AtMs-p.DueMs)
		}
	}
}

func (v *viewer) since(t time.Time) []watch.Line {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(v.lines), func(l watch.Line) bool { return l.AtMs < t.UnixMilli() })
}

// layers returns a digit for each segment since t: how many layers were played.
func (v *viewer) layers(t time.Time) (digits string) {
	for _, line := range v.since(t) {
		if line.Play != nil {
			digits += fmt.Sprint(line.Play.Layers)
		}
	}
	return digits
}

func (v *viewer) status() (s watch.StatusLine) {
	for _, line := range v.since(time.Time{}) {
		if line.Status != nil {
			s = *line.Status
		}
	}
	return s
}

func (v *viewer) String() string { return fmt.Sprintf("%s %+v", v.layers(time.Time{}), v.status()) }

// await waits until every viewer has played a run of layers, a pattern, from
// segments that the origin has yet to make.
func (b *broadcast) await(viewers []*viewer, run, when string) {
	b.t.Helper()
	began := time.Now()
	for _, v := range viewers {
		for !regexp.MustCompile(run).MatchString(v.layers(began.Add(b.format.Delay))) {
			if time.Sleep(100 * time.Millisecond); time.Since(began) > patience {
				b.t.Fatalf("%s, a viewer never played %s", when, run)
			}
		}
	}
	b.t.Logf("%s, all had played %s within %.0f s", when, run, time.Since(began).Seconds())
}
