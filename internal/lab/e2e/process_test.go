package e2e

import (
	"crypto/sha256"
	"encoding/hex"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/rig"
	"layermesh/internal/ledger/ingest"
)

// patience is how long any one stage may take. It only ends a failing test.
const patience = 90 * time.Second

var program, programs string

func TestMain(m *testing.M) {
	flag.StringVar(&program, "program", "", "the program under test, if it is not to be built")
	flag.Parse()
	programs = must(os.MkdirTemp("", "layermesh-e2e"))
	defer os.RemoveAll(programs)
	if program == "" {
		program = build("layermesh/cmd/layermesh")
	}
	m.Run()
}

// build compiles a command as `make build` does: without the race detector, under which twenty viewers would need more than two cores.
func build(command string) (file string) {
	file = filepath.Join(programs, filepath.Base(command)+".exe") // Windows needs the suffix, and the rest do not mind
	builder := rig.Host{T: rig.Failing(func(err error) { panic(err) }), Env: []string{"CGO_ENABLED=0"}}
	builder.Output(builder.Command("go", "build", "-trimpath", "-o", file, command))
	return file
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var (
	logFolders sync.Map // by test
	serial     atomic.Int64
)

// on returns this machine, or whatever a wrapper enters. A process there that ends by itself fails the test.
func on(t *testing.T, wrapper ...string) rig.Host {
	folder, _ := logFolders.LoadOrStore(t, sync.OnceValue(func() string { return newLogFolder(t) }))
	return rig.Host{T: t, Program: program, Logs: folder.(func() string)(), Enter: wrapper,
		Died: func(p *rig.Process) { t.Errorf("%v ended by itself: %v", p.Args, p.ProcessState) }}
}

// newLogFolder returns one that is kept only if the test fails, which then shows the end of each log.
func newLogFolder(t *testing.T) string {
	const shown = 8 << 10
	folder := must(os.MkdirTemp("", "layermesh-logs-"))
	t.Cleanup(func() {
		if !t.Failed() {
			os.RemoveAll(folder)
			return
		}
		for _, file := range must(filepath.Glob(filepath.Join(folder, "*.log"))) {
			if log := must(os.ReadFile(file)); len(log) > 0 {
				t.Logf("%s ends:\n%s", filepath.Base(file), log[max(0, len(log)-shown):])
			}
		}
		t.Log("the logs are in", folder)
	})
	return folder
}

func numbered(name string) string { return fmt.Sprint(name, "-", serial.Add(1)) }

// start names a process for its command, or for that of the program if it has it.
func start(t *testing.T, env []string, command ...string) *rig.Process {
	return on(t).With(env...).Start(rig.Job{Name: numbered(filepath.Base(command[slices.Index(command, program)+1]))}, command...)
}

// eventually fails the test unless something comes to hold in time.
func eventually(t *testing.T, limit time.Duration, what string, holds func() bool) {
	if t.Helper(); !rig.Await(limit, 20*time.Millisecond, holds) {
		t.Fatal("gave up waiting for", what)
	}
}

// broadcast is an origin that sends noise, and the link to it.
type broadcast struct {
	t       *testing.T
	format  stream.Format
	env     []string
	command []string
	origin  *rig.Process
	link    string
	filmed  bool // it is fed by a camera instead, whose bytes the test does not know
}

// newBroadcast prepares an origin that can upload so many copies of the stream.
func newBroadcast(t *testing.T, ladder []int, copies float64, flags ...string) *broadcast {
	b := &broadcast{t: t, format: stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: ladder}}
	b.env = []string{"LAYERMESH_ORIGIN_LAYERS_KBPS=" + rig.Commas(ladder)}
	b.command = append([]string{program, "origin", "--synthetic", "--data", t.TempDir(),
		"--admin", "127.0.0.1:0", "--upload-mbps", b.mbps(copies)}, flags...)
	return b
}

func (b *broadcast) mbps(copies float64) string {
	return fmt.Sprint(copies * b.format.Rate(stream.MaxLayers) / 125_000)
}

func (b *broadcast) start() {
	b.origin = start(b.t, b.env, b.command...)
	link := b.origin.Next()
	if link == "" {
		b.t.Fatal("the origin printed no link")
	} else if b.link != "" && link != b.link {
		b.t.Fatalf("the link changed from %s to %s", b.link, link)
	}
	b.link = link
}

func (b *broadcast) data() string { return b.command[slices.Index(b.command, "--data")+1] }

type viewer = rig.Viewer

// watch starts a viewer, under a wrapper such as ip netns exec if one is given.
// When the test ends, all that it played is checked.
func (b *broadcast) watch(wrapper []string, flags ...string) *viewer {
	v := on(b.t, wrapper...).Watch(numbered("watch"), b.link, nil, flags...)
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
	wantOneStream(b.t, v)
	for _, line := range v.Since(time.Time{}) {
		p := line.Play
		if p == nil || p.Layers == 0 {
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

// wantOneStream requires each viewer to have reported every number once and in order, and all to have played the same bytes.
func wantOneStream(t *testing.T, viewers ...*viewer) {
	sums := map[[2]int]string{}
	for i, v := range viewers {
		plays := v.Plays(time.Time{})
		for n, p := range plays {
			if n > 0 && p.Seq != plays[n-1].Seq+1 {
				t.Errorf("viewer %d reported %d after %d", i, p.Seq, plays[n-1].Seq)
			}
			if p.Layers == 0 || v.Process == nil { // a page does not say what its bytes were
				continue
			}
			key := [2]int{int(p.Seq), p.Layers}
			if sum, seen := sums[key]; seen && sum != p.SHA256 {
				t.Errorf("viewer %d played other bytes than the rest for segment %d", i, p.Seq)
			}
			sums[key] = p.SHA256
		}
	}
}

// await waits until every viewer has played a run of layers, a pattern, from
// segments that the origin has yet to make.
func (b *broadcast) await(viewers []*viewer, run, when string) {
	b.t.Helper()
	began := time.Now()
	for _, v := range viewers {
		if !rig.Await(patience-time.Since(began), 100*time.Millisecond, func() bool { return regexp.MustCompile(run).MatchString(v.Layers(began.Add(b.format.Delay))) }) {
			b.t.Fatalf("%s, a viewer never played %s", when, run)
		}
	}
	b.t.Logf("%s, all had played %s within %.0f s", when, run, time.Since(began).Seconds())
}
