package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"layermesh/internal/programs/watch"
	"layermesh/internal/video/media/mediatest"
)

// throughAPipe watches a number of fragments with -o to a named pipe, whose reader calls took after each. It returns
// when each one's first byte could be read, all that was read, and the JSON lines.
func throughAPipe(t *testing.T, fragments int, took func(n int)) (came []time.Time, video, report []byte) {
	link, name := broadcastClip(t, nil), filepath.Join(t.TempDir(), "pipe")
	if err := syscall.Mkfifo(name, 0o600); err != nil {
		t.Fatal(err)
	}
	made, _ := os.Stat(name)
	last := made.ModTime()
	var read bytes.Buffer
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	done := make(chan struct{})
	go func() {
		defer close(done)
		file, _ := os.Open(name)
		defer file.Close()
		pipe := io.TeeReader(file, &read)
		for head := make([]byte, 8); ; {
			if _, err := io.ReadFull(pipe, head); err != nil {
				return
			}
			if string(head[4:]) == "moof" {
				last = writtenAfter(file, last)
				came = append(came, last)
			}
			if io.CopyN(io.Discard, pipe, int64(binary.BigEndian.Uint32(head))-8); string(head[4:]) == "mdat" {
				if took(len(came)); len(came) == fragments {
					stop()
				}
			}
		}
	}()
	var lines bytes.Buffer
	if status, said := watchUntil(ctx, &lines, link, "--json", "-o", name); status != 0 {
		t.Fatal(said)
	}
	if <-done; len(came) < fragments {
		t.Fatalf("the player was given only %d segments", len(came))
	}
	return came, read.Bytes(), lines.Bytes()
}

// writtenAfter returns when a named pipe was written, which Linux notes just after it has woken the
// reader. The reader's own clock would also count the time for which it was kept waiting for a core.
func writtenAfter(pipe *os.File, last time.Time) time.Time {
	for range 5000 {
		if info, err := pipe.Stat(); err == nil && info.ModTime().After(last) {
			return info.ModTime()
		}
		time.Sleep(time.Millisecond)
	}
	return time.Now()
}

// Promise 2: never played late. docs/developers/lab.md counts a picture as late from 100 ms after it is due.
func TestWatchHandsAReadyPlayerNothingLate(t *testing.T) {
	came, _, report := throughAPipe(t, 6, func(int) {})
	for _, p := range reportedPlays(report) {
		if p.Layers == 0 || len(came) == 0 {
			continue
		}
		if late := came[0].Sub(time.UnixMilli(p.DueMs)); late > 100*time.Millisecond {
			t.Errorf("segment %d was written %v after it was due", p.Seq, late.Round(time.Millisecond))
		}
		came = came[1:]
	}
}

// A segment that ends a gap is held until it is due, and a program that is stopped meanwhile wakes too late for it.
func TestAWatchThatIsStoppedWritesNothingLate(t *testing.T) {
	link, name := broadcastClip(t, nil), filepath.Join(t.TempDir(), "pipe")
	program := buildProgram(t)
	if err := syscall.Mkfifo(name, 0o600); err != nil {
		t.Fatal(err)
	}
	player, err := os.OpenFile(name, os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer player.Close()
	go io.Copy(io.Discard, player)
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	viewer := exec.CommandContext(ctx, program, "watch", link, "--quiet", "--udp", "127.0.0.1:0", "--json", "-o", name)
	report, _ := viewer.StdoutPipe()
	if err := viewer.Start(); err != nil {
		t.Fatal(err)
	}
	defer viewer.Wait()
	defer stop()
	var due time.Time
	lines := bufio.NewScanner(report)
	for due.IsZero() && lines.Scan() {
		if plays := reportedPlays(lines.Bytes()); len(plays) > 0 && plays[0].Layers > 0 {
			due = time.UnixMilli(plays[0].DueMs)
		}
	}
	if due.IsZero() {
		t.Fatal("nothing was played")
	}
	signalAt := func(ms time.Duration, signal syscall.Signal) {
		time.Sleep(time.Until(due.Add(ms * time.Millisecond)))
		viewer.Process.Signal(signal)
	}
	// The first stop makes the gap, and the second comes as the next segment is held.
	signalAt(100, syscall.SIGSTOP)
	signalAt(2100, syscall.SIGCONT)
	signalAt(2850, syscall.SIGSTOP)
	time.Sleep(time.Until(due.Add(3400 * time.Millisecond)))
	info, _ := player.Stat()
	held := info.ModTime().Before(due.Add(2 * time.Second)) // unless a busy machine let it slip through first
	woken := due.Add(3500 * time.Millisecond)
	signalAt(3500, syscall.SIGCONT)
	for lines.Scan() {
		for _, p := range reportedPlays(lines.Bytes()) {
			if at := time.UnixMilli(p.DueMs); p.Layers > 0 && at.After(woken) {
				return
			} else if p.Layers > 0 && at.After(woken.Add(-time.Second)) && held {
				t.Errorf("segment %d was written %v after it was due", p.Seq, woken.Sub(at))
			}
		}
	}
	t.Error("it never played again")
}

// ffplay decodes with up to sixteen threads, which hold back half a second of video. With less in hand it drops frames.
func TestWatchGivesAPlayerEnoughInHand(t *testing.T) {
	came, _, report := throughAPipe(t, 8, func(int) {})
	var early []time.Duration
	for _, p := range reportedPlays(report) {
		if p.Layers > 0 && len(early) < len(came) {
			early = append(early, time.UnixMilli(p.DueMs).Sub(came[len(early)]))
		}
	}
	// A busy machine can only make them later. The first sets the player's clock.
	if most := slices.Max(early); early[0] > 250*time.Millisecond || most < 600*time.Millisecond || most > time.Second {
		t.Errorf("segments were written %v before they were due", early)
	}
}

// Promise 2: a segment that misses its deadline is skipped and reported. It leaves no hole, at which a player would stall.
func TestWatchReportsWhatAPausedPlayerLoses(t *testing.T) {
	came, video, report := throughAPipe(t, 8, func(n int) {
		if n == 3 {
			time.Sleep(15 * time.Second)
		}
	})
	played, skipped := 0, 0
	for _, p := range reportedPlays(report) {
		played, skipped = played+min(p.Layers, 1), skipped+1-min(p.Layers, 1)
	}
	if played != len(came) {
		t.Errorf("it reported %d segments played and %d skipped, and exited 0, but wrote %d", played, skipped, len(came))
	}
	if lost := bytes.Count(report, []byte(`"unwritten":true`)); lost < 12 {
		t.Errorf("in a pause of 15 s, only %d segments were skipped as unwritten; the rest came late", lost)
	}
	checkStatesAgreeWithPlays(t, report)
	times := mediatest.Times(t, video, "v")
	for i := 1; i < len(times); i++ {
		if gap := times[i] - times[i-1]; gap > 0.1 {
			t.Errorf("there is a hole of %.2f s at %.2f s", gap, times[i-1])
		}
	}
}

// The counts on the dashboard are the viewers' own.
func TestTheCensusCountsAViewerWhosePlayerTakesNothingAsQueued(t *testing.T) {
	link, c := broadcastClipWithConfig(t, nil)
	name := filepath.Join(t.TempDir(), "pipe")
	token, err := os.ReadFile(filepath.Join(c.Data, "admin.token"))
	if err != nil || syscall.Mkfifo(name, 0o600) != nil {
		t.Fatal("no token, or no pipe:", err)
	}
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		watchUntil(ctx, io.Discard, link, "--quiet", "-o", name)
	}()
	defer func() { stop(); <-done }()
	await := func(line string) {
		for until := time.Now().Add(time.Minute); time.Now().Before(until); time.Sleep(250 * time.Millisecond) {
			if answer, err := http.Get("http://:" + string(bytes.TrimSpace(token)) + "@" + c.Admin + "/metrics"); err == nil {
				text, _ := io.ReadAll(answer.Body)
				if answer.Body.Close(); bytes.Contains(text, []byte(line+"\n")) {
					return
				}
			}
		}
		t.Fatalf("the origin never said %s", line)
	}
	await(`viewers{state="queued"} 1`)
	player, err := os.Open(name)
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		defer player.Close()
		io.Copy(io.Discard, player)
	}()
	await(`base_on_time_ratio 1`)
}

// checkStatesAgreeWithPlays requires that a viewer is said to be playing for each picture, and not for long without one.
func checkStatesAgreeWithPlays(t *testing.T, report []byte) {
	var status watch.StatusLine
	lost := 0
	for text := range bytes.Lines(report) {
		var line watch.Line
		if err := json.Unmarshal(text, &line); err != nil {
			t.Fatal(err)
		}
		switch playing := status.State == "playing" || status.State == "base_only"; {
		case line.Status != nil:
			status = *line.Status
		case line.Play == nil:
		case line.Play.Layers > 0:
			if lost = 0; !playing || status.Unwritten {
				t.Errorf("segment %d was played in the state %s", line.Play.Seq, status.State)
			}
		case line.Play.Unwritten:
			if lost++; lost >= 3 && (status.State != "queued" || !status.Unwritten) {
				t.Errorf("after %d segments that it could not write, it says %s, %s", lost, status.State, status.Reason)
			}
		}
	}
}
