package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/ledger/keeper"
	"layermesh/internal/ledger/store"
	"layermesh/internal/programs/origin/folder"
)

// originLives runs one origin after another on a folder, and reads their logs.
type originLives struct {
	t         *testing.T
	data      string
	admin     atomic.Value     // the address of the present one
	announced map[uint32]int64 // each segment's due time
	empty     map[uint32]bool  // the places of those that were overdue by the time that an origin lived to take them
	restarts  []time.Duration  // from starting a process to its first announcement
}

// live runs an origin until end, called once it is serving, has seen it off. The channel is closed when it announces a new segment.
func (o *originLives) live(end func(*os.Process, <-chan struct{})) error {
	cmd := program(o.t, "origin", "--data", o.data, "--name", "final", "--listen", "127.0.0.1:0", "--admin", "127.0.0.1:0")
	for _, setting := range []string{"SEGMENT_MS=100", "HISTORY_S=3600", "LOG_LEVEL=debug", "LOG_FORMAT=json"} {
		cmd.Env = append(cmd.Env, "LAYERMESH_ORIGIN_"+setting)
	}
	stderr, _ := cmd.StderrPipe()
	began, before, resumed := time.Now(), len(o.announced), make(chan struct{})
	if err := cmd.Start(); err != nil {
		o.t.Fatal(err)
	}
	for lines := bufio.NewScanner(stderr); lines.Scan(); {
		var line struct {
			Msg, Dashboard string
			Seq            uint32
			Bytes          []int
			DueMs          int64 `json:"due_ms"`
		}
		switch err := json.Unmarshal(lines.Bytes(), &line); {
		case err != nil:
			o.t.Errorf("the origin said: %s", lines.Bytes())
		case line.Msg == "origin started":
			o.admin.Store(strings.TrimPrefix(line.Dashboard, "http://"))
			go end(cmd.Process, resumed)
		case line.Msg == "announced":
			was, again := o.announced[line.Seq]
			if again && was != line.DueMs {
				o.t.Errorf("segment %d was announced for %d, then for %d", line.Seq, was, line.DueMs)
			}
			o.empty[line.Seq] = line.Bytes[0] == 0
			if o.announced[line.Seq] = line.DueMs; !again && len(o.announced) == before+1 {
				close(resumed)
				o.restarts = append(o.restarts, time.Since(began))
			}
		}
	}
	return cmd.Wait()
}

func TestOriginKilledAtRandomHasNoGapReuseOrLoss(t *testing.T) {
	// The first kills go by the clock, so on a busy machine they find origins that are still starting. The rest wait for an announcement.
	const early, kills = 40, 50
	format := stream.Format{Segment: 100 * time.Millisecond, Delay: 8 * time.Second, Ladder: []int{400, 500, 700, 1000, 1400}}
	o := &originLives{t: t, data: t.TempDir(), announced: map[uint32]int64{}, empty: map[uint32]bool{}}
	segments := filepath.Join(o.data, "broadcasts", "final")
	const token = "known-to-origin-and-encoder"
	if err := os.WriteFile(filepath.Join(o.data, "ingest.token"), []byte(token), 0o600); err != nil {
		t.Fatal(err)
	}
	o.admin.Store("127.0.0.1:0")

	client, _ := ingest.NewClient("http://origin", token)
	client.HTTP.Transport = &http.Transport{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, o.admin.Load().(string))
	}}
	feed, drained := ingest.NewFeed(client, slog.New(slog.DiscardHandler)), make(chan error, 1)
	var acks []ingest.Ack
	var sent []ingest.Segment
	var took []time.Duration
	onAir := make(chan struct{})
	feed.Acked = func(s ingest.Segment, ack ingest.Ack) {
		if acks, sent, took = append(acks, ack), append(sent, s), append(took, time.Since(s.Ready)); len(acks) == 1 {
			close(onAir)
		}
	}
	go func() { drained <- feed.Run(t.Context()) }()

	// The encoder pauses if it gets far ahead, so that its own queue never overflows.
	encoding, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		defer feed.Close()
		for seq, ticks := uint32(1), time.Tick(format.Segment); encoding.Err() == nil; <-ticks {
			if feed.Backlog() < format.Window() {
				feed.Add(ingest.Synthetic(format, seq))
				seq++
			}
		}
	}()

	// A write is over in moments, so half of the kills lie in wait for one.
	writing := func() bool { _, err := os.Stat(filepath.Join(segments, "ledger.draft")); return err == nil }
	torn := 0
	for i := range kills {
		o.live(func(p *os.Process, resumed <-chan struct{}) {
			if <-onAir; i >= early {
				select {
				case <-resumed:
				case <-time.After(format.Delay):
					t.Errorf("origin %d announced nothing within the delay", i+1)
				}
			}
			time.Sleep(rand.N(3 * format.Segment))
			for limit := time.Now().Add(time.Second); i%2 == 0 && !writing() && time.Now().Before(limit); {
				runtime.Gosched()
			}
			time.Sleep(rand.N(time.Millisecond) * time.Duration(rand.N(2)))
			p.Kill()
		})
		if writing() {
			torn++
		}
		// Look now: the encoder's retry would soon hide a segment that was announced unsaved.
		_, last, err := ledger.Peek(store.Peek(segments), o.broadcast())
		if err != nil && len(o.announced) > 0 {
			t.Fatal(err)
		}
		files, _ := store.Peek(segments).List()
		for seq := range o.announced {
			if seq > last.Seq || !o.empty[seq] && !slices.ContainsFunc(files, func(name string) bool { return strings.HasPrefix(name, fmt.Sprintf("%010d-", seq)) }) {
				t.Fatalf("segment %d was announced, but was not on disk at kill %d, which went up to %d", seq, i+1, last.Seq)
			}
		}
	}
	stop()
	err := o.live(func(p *os.Process, _ <-chan struct{}) {
		if err := <-drained; err != nil {
			t.Error(err)
		}
		p.Signal(syscall.SIGTERM)
	})
	if err != nil {
		t.Fatalf("asked to stop, the origin ended with %v", err)
	}

	saved, _ := filepath.Glob(filepath.Join(segments, "*.video")) // in order of number
	chosen, last, err := ledger.Peek(store.Peek(segments), o.broadcast())
	if len(saved) != len(acks) || len(acks) == 0 || last.Seq != acks[len(acks)-1].Seq || err != nil || !slices.Equal(chosen.Ladder, format.Ladder) {
		t.Fatalf("%d segments were acknowledged, and %d are on disk, up to %d, with the ladder %v: %v", len(acks), len(saved), last.Seq, chosen.Ladder, err)
	}
	cfg := o.broadcast()
	cfg.Format, cfg.Keep = format, len(saved)
	disk, err := keeper.Start(cfg, store.Peek(segments), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	before, index := uint32(0), -1
	for i, path := range saved {
		// On a busy machine, some segments are overdue before any origin lives to take them. Only their places may lie between.
		seq, dropped := acks[i].Seq, sent[i].Index-index-1
		if seq <= before || int(seq-before-1) > dropped || dropped > 0 && took[i] < format.Delay/2 {
			t.Fatalf("after %d came %d, with %d segments dropped between, and %v after it was ready", before, seq, dropped, took[i])
		}
		if seq > before+1 && o.announced[seq-1] > acks[i].NowMs {
			t.Fatalf("number %d has no video, though it was not yet due", seq-1)
		}
		before, index = seq, sent[i].Index
		// A repeat is answered from what was saved.
		if got, err := disk.Submit(ledger.Handover{Feed: sent[i].Feed, Index: fmt.Sprint(sent[i].Index), Layers: sent[i].Layers}); got.Seq != seq || got.Due.Milliseconds() != acks[i].DueMs {
			t.Fatalf("segment %d was acknowledged as %+v, and saved as %+v: %v", seq, acks[i], got.Mark, err)
		}
		if said, ok := o.announced[seq]; o.empty[seq] || ok && said != acks[i].DueMs {
			t.Fatalf("segment %d was acknowledged as %+v, and announced for %d", seq, acks[i], said)
		}
		if video, _ := os.ReadFile(path); !bytes.Equal(video, slices.Concat(sent[i].Layers...)) {
			t.Fatalf("segment %d has the wrong bytes", seq)
		}
	}
	if len(o.restarts) < kills-early || torn == 0 {
		t.Fatalf("only %d origins lived to announce anything, and %d died writing, so little was tested", len(o.restarts), torn)
	}
	slices.Sort(o.restarts)
	t.Logf("%d segments through %d kills, %d leaving an unfinished file; from start to announcement: median %v, worst %v",
		len(saved), kills, torn, o.restarts[len(o.restarts)/2], slices.Max(o.restarts))
}

func (o *originLives) broadcast() ledger.Config {
	key, err := folder.ReadKey(filepath.Join(o.data, "origin.key"))
	if err != nil {
		o.t.Fatal(err)
	}
	return ledger.Config{Key: key, Name: "final"}
}
