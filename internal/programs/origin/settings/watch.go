package settings

import (
	"bytes"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"layermesh/internal/network/textfile"
)

// settledAfter is how long a file must have stayed the same to be read, since an editor may write it in several steps.
const settledAfter = 500 * time.Millisecond

// Where a rollout_percent comes from. Each overrides those before it.
const (
	byDefault = iota
	byFile
	byEnvironment
	byTable
)

// Current is a channel's settings as their file last had them.
type Current struct {
	Config
	// RolloutDepth is 0 if no line sets rollout_percent, and is greater for a line that overrides another.
	RolloutDepth int
	Written      time.Time
	// Edited says that the file has changed since, and is still being saved or cannot be used.
	Edited bool
}

// Fixed returns them for settings that have no file.
func (c Config) Fixed() Current { return Current{Config: c, RolloutDepth: byFile} }

type watcher struct {
	path    string
	environ []string
	log     *slog.Logger

	mu      sync.Mutex
	now     Current // the origin's
	text    []byte  // that it was made from
	seen    []byte  // in the file
	since   time.Time
	refused bool // what was seen
}

// Watch returns a function that reads a channel's, given the settings that were loaded from a file. One that cannot be used changes nothing.
func Watch(first Config, path string, environ []string, log *slog.Logger) func(channel string) Current {
	w := &watcher{path: path, environ: environ, log: log}
	text, _ := os.ReadFile(path) // it has just been loaded, if there is one
	w.take(first, text)
	return w.read
}

func (w *watcher) read(channel string) Current {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.look()
	own := w.now
	own.Config, _ = w.now.Channel(channel) // it has been checked
	own.Edited = !bytes.Equal(w.seen, w.text)
	if w.now.table(channel)["rollout_percent"] != nil {
		own.RolloutDepth = byTable
	}
	return own
}

func (w *watcher) look() {
	latest, _ := os.ReadFile(w.path) // one that is being replaced may be missing, or empty
	switch {
	case len(latest) == 0:
	case !bytes.Equal(latest, w.seen):
		w.seen, w.since, w.refused = latest, time.Now(), false
	case !w.refused && !bytes.Equal(latest, w.text) && time.Since(w.since) >= settledAfter:
		next, err := w.now.reload(w.path, w.environ)
		if w.refused = err != nil; w.refused {
			w.log.Warn("the settings have changed, but cannot be used, so the rollout stays as it was", "error", err)
			return
		}
		w.take(next, latest)
	}
}

func (w *watcher) take(c Config, text []byte) {
	w.now, w.text, w.seen = Current{Config: c}, text, text
	if info, err := os.Stat(w.path); err == nil {
		w.now.Written = info.ModTime()
	}
	const unset = -1
	lines := Config{RolloutPercent: unset}
	if _ = lines.decode(textfile.Decode(text)); lines.RolloutPercent != unset {
		w.now.RolloutDepth = byFile
	}
	isRollout := func(variable string) bool {
		return strings.HasPrefix(strings.ToUpper(variable), envPrefix+"ROLLOUT_PERCENT=")
	}
	if slices.ContainsFunc(w.environ, isRollout) {
		w.now.RolloutDepth = byEnvironment
	}
}

// reload returns the file's settings, if every channel that is running has a usable rollout there.
func (c Config) reload(path string, environ []string) (Config, error) {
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
	return next, err
}
