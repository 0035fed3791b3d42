package port

// Turns outlast a restart, so the next door must know how far this one has booked, or it would give newcomers the same ones.

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"layermesh/internal/network/httpd"
	"layermesh/internal/network/knock"
	"layermesh/internal/network/node"
)

// noteEvery is how often the queue's length is written down.
const noteEvery = 200 * time.Millisecond

// KeepQueue has a gate's door carry on from the queue in a file, and keeps that up to date until stop is called.
// The file is there only while a crowd is. Without it the door makes an estimate.
func KeepQueue(gate *httpd.Gate, path string) (stop func()) {
	var noted, wait, spacing time.Duration
	text, _ := os.ReadFile(path)
	_, err := fmt.Sscanf(string(text), "%d %d %d\n", &noted, &wait, &spacing)
	if away := node.Now() - noted; err == nil && away >= 0 {
		gate.Resume(wait-max(away-knock.LongestLife, 0), spacing) // those whose turns fell in that time are still coming
	}
	kept := len(text) > 0
	return repeat(func() time.Duration {
		wait, crowded := gate.Queue()
		if crowded {
			replace(path, fmt.Appendf(nil, "%d %d %d\n", node.Now(), wait, gate.Spacing()))
		} else if kept {
			_ = os.Remove(path)
		}
		kept = crowded
		return noteEvery
	})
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
