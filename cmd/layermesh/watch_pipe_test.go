//go:build unix

package main

import (
	"bytes"
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"layermesh/internal/video/media/mediatest"
)

// throughAPipe watches with -o to a named pipe, whose reader calls took after each fragment. It returns
// when each one's first byte could be read, all that was read, and the JSON lines.
func throughAPipe(t *testing.T, d time.Duration, took func(n int)) (came []time.Time, video, report []byte) {
	link, name := broadcastClip(t, nil), filepath.Join(t.TempDir(), "pipe")
	if err := syscall.Mkfifo(name, 0o600); err != nil {
		t.Fatal(err)
	}
	var read bytes.Buffer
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
				came = append(came, time.Now())
			}
			if io.CopyN(io.Discard, pipe, int64(binary.BigEndian.Uint32(head))-8); string(head[4:]) == "mdat" {
				took(len(came))
			}
		}
	}()
	var lines bytes.Buffer
	if status, said := watchFor(t, d, &lines, link, "--json", "-o", name); status != 0 {
		t.Fatal(said)
	}
	<-done
	return came, read.Bytes(), lines.Bytes()
}

// Promise 2: never played late. docs/lab.md counts a picture as late from 100 ms after it is due.
func TestWatchHandsAReadyPlayerNothingLate(t *testing.T) {
	came, _, report := throughAPipe(t, 8*time.Second, func(int) {})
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

// Promise 2: a segment that misses its deadline is skipped and reported. It leaves no hole, at which a player would stall.
func TestWatchReportsWhatAPausedPlayerLoses(t *testing.T) {
	came, video, report := throughAPipe(t, 25*time.Second, func(n int) {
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
	times := mediatest.Times(t, video, "v")
	for i := 1; i < len(times); i++ {
		if gap := times[i] - times[i-1]; gap > 0.1 {
			t.Errorf("there is a hole of %.2f s at %.2f s", gap, times[i-1])
		}
	}
}
