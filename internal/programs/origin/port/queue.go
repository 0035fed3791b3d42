package port

// Turns outlast a restart, so the next door must know how far this one has booked, or it would give newcomers the same ones.

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"layermesh/internal/core/door"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/knock"
	"layermesh/internal/network/node"
)

const (
	// The queue is written down every noteEvery, unless that would take over one part in noteDivisor of the time.
	// A stall or a slow disk makes that seem so, and must not leave it unwritten for over slowestNote.
	noteEvery   = 200 * time.Millisecond
	noteDivisor = 20
	slowestNote = 2 * time.Second
)

// KeepQueue has a gate's door carry on from the queue in a file, and keeps that up to date until stop is called.
// The file is there only while a crowd is. Without it the door makes an estimate, and forgets the turns of those who have no UDP.
func KeepQueue(gate *httpd.Gate, path string) (stop func()) {
	text, _ := os.ReadFile(path)
	resume(gate, string(text))
	kept := len(text) > 0
	return repeat(func() time.Duration {
		began := node.Now()
		wait, crowded := gate.Queue()
		if crowded {
			replace(path, describe(gate, wait))
		} else if kept {
			_ = os.Remove(path)
		}
		kept = crowded
		return min(max(noteEvery, noteDivisor*(node.Now()-began)), slowestNote)
	})
}

// describe gives the time, the wait and the spacing, and then a line for each of the door's bookings.
func describe(gate *httpd.Gate, wait time.Duration) []byte {
	text := fmt.Appendf(nil, "%d %d %d\n", node.Now(), wait, gate.Spacing())
	for _, b := range gate.Bookings() {
		text = fmt.Appendf(text, "%d %d\n", b.Source, b.At)
	}
	return text
}

// resume reads that.
func resume(gate *httpd.Gate, text string) {
	var noted, wait, spacing time.Duration
	head, rest, _ := strings.Cut(text, "\n")
	_, err := fmt.Sscan(head, &noted, &wait, &spacing)
	away := node.Now() - noted
	if err != nil || away < 0 {
		return
	}
	gate.Resume(wait-max(away-knock.LongestLife, 0), spacing) // those whose turns fell in that time are still coming
	var all []door.Booking
	for line := range strings.Lines(rest) {
		var b door.Booking
		_, err := fmt.Sscan(line, &b.Source, &b.At)
		if err == nil {
			all = append(all, b)
		}
	}
	gate.Restore(all)
}

// repeat takes a step, and again after each pause that it asks for, until stop is called.
func repeat(step func() (pause time.Duration)) (stop func()) {
	done, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for pause := noteEvery; ; pause = step() {
			select {
			case <-done:
				return
			case <-time.After(pause):
			}
		}
	}()
	return func() {
		close(done)
		<-stopped
	}
}

// replace writes a file so that a process which is killed leaves the old one or the new. A door can do without it, so it is not synced,
// and no failure matters.
func replace(path string, text []byte) {
	_ = os.MkdirAll(filepath.Dir(path), 0o700)
	if os.WriteFile(path+".new", text, 0o600) == nil {
		_ = os.Rename(path+".new", path)
	}
}
