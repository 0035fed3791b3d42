package port

// Turns outlast a restart, so the next door must know how far this one has booked, or it would give newcomers the same ones.

import (
	"fmt"
	"os"
	"time"

	"layermesh/internal/network/knock"
	"layermesh/internal/network/node"
)

// noteEvery is how often the queue's length is written down.
const noteEvery = 200 * time.Millisecond

// KeepQueue has the door carry on from the queue in a file, and keeps that up to date until stop is called.
// The file is there only while a crowd is. Without it the door makes an estimate, so it is not synced, and no failure matters.
func (p *Port) KeepQueue(path string) (stop func()) {
	var noted, wait, spacing time.Duration
	text, _ := os.ReadFile(path)
	_, err := fmt.Sscanf(string(text), "%d %d %d\n", &noted, &wait, &spacing)
	if away := node.Now() - noted; err == nil && away >= 0 {
		p.Gate.Resume(wait-max(away-knock.LongestLife, 0), spacing) // those whose turns fell in that time are still coming
	}
	done, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for ticks, kept := time.Tick(noteEvery), len(text) > 0; ; {
			select {
			case <-done:
				return
			case <-ticks:
			}
			wait, crowded := p.Gate.Queue()
			if crowded {
				_ = os.WriteFile(path, fmt.Appendf(nil, "%d %d %d\n", node.Now(), wait, p.Gate.Spacing()), 0o600)
			} else if kept {
				_ = os.Remove(path)
			}
			kept = crowded
		}
	}()
	return func() {
		close(done)
		<-stopped
	}
}
