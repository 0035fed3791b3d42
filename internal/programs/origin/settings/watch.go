package settings

import (
	"bytes"
	"log/slog"
	"os"
	"sync"
	"time"
)

// rereadEvery is how soon an edit of rollout_percent is noticed.
const rereadEvery = 500 * time.Millisecond

// WatchRollout returns a function that gives a channel's rollout_percent as its file now has it, given the settings that were loaded from that.
// A file that cannot be used, as while it is being saved, changes nothing.
func WatchRollout(first Config, path string, environ []string, log *slog.Logger) func(channel string) int {
	var mu sync.Mutex
	var read time.Time
	text, _ := os.ReadFile(path) // it has just been loaded
	seen, now := text, first
	return func(channel string) int {
		mu.Lock()
		defer mu.Unlock()
		if path != "" && time.Since(read) > rereadEvery {
			latest, err := os.ReadFile(path)
			settled := err == nil && len(latest) > 0 && bytes.Equal(latest, seen) // an editor may write it in several steps
			if read, seen = time.Now(), latest; settled && !bytes.Equal(latest, text) {
				text, now = latest, now.reload(path, environ, log)
			}
		}
		own, _ := now.Channel(channel) // it has been checked
		return own.RolloutPercent
	}
}

// reload returns the file's settings if every channel that is running has a usable rollout there, and otherwise these.
func (c Config) reload(path string, environ []string, log *slog.Logger) Config {
	next, err := Load(path, environ)
	next.Data = c.Data
	for _, name := range c.ChannelNames() {
		if err != nil {
			break
		}
		var own Config
		if own, err = next.Channel(name); err == nil {
			err = own.checkRollout()
		}
	}
	if err != nil {
		log.Warn("the settings have changed, but cannot be used, so the rollout stays as it was", "error", err)
		return c
	}
	return next
}
