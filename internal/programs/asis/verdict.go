package asis

import (
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"layermesh/internal/ledger/ingest"
	"layermesh/internal/ledger/store"
	"layermesh/internal/video/playlist"
)

// savedAhead spares the disk: the file has a verdict last so much longer, and is not written again until that is too short.
const savedAhead = 5 * time.Second

// verdict is that the stream has differed between viewers. The origin and every encoder keep it on their disks, and remind each other.
// It is safe for concurrent use.
type verdict struct {
	file string
	log  *slog.Logger

	mu sync.Mutex
	difference
	doubts int

	saving sync.Mutex
	saved  difference
}

// difference is what a verdict's file holds.
type difference struct {
	Why   string
	Until time.Time
	// Doubted is until when a [doubt] that has not been resolved could count.
	Doubted time.Time `json:",omitzero"`
}

// recallVerdict returns the one in a file, which need not exist. With no file, it is kept only in memory.
func recallVerdict(file string, log *slog.Logger) *verdict {
	v := &verdict{file: file, log: log}
	text, err := os.ReadFile(file)
	if err == nil {
		err = json.Unmarshal(text, &v.difference)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		log.Warn("cannot recall whether the stream has differed between viewers; choose another folder with --receipts", "error", err)
	}
	if v.Doubted.After(v.Until) { // the mark that would clear it can no longer be seen
		v.difference = difference{Why: errNeverEnds.Error(), Until: v.Doubted}
	}
	if latest := time.Now().Add(ingest.WithheldFor); v.Until.After(latest) { // or the clock has been set
		v.Until = latest
	}
	return v
}

// note has it last for at least some time.
func (v *verdict) note(why string, lasts time.Duration) {
	v.mu.Lock()
	left := time.Until(v.Until)
	if left <= 0 {
		v.Why = why
	}
	v.Until = time.Now().Add(max(left, lasts))
	v.mu.Unlock()
	v.save()
}

// doubt adds to the number of doubts that are open.
func (v *verdict) doubt(more int) {
	v.mu.Lock()
	v.doubts += more
	if more > 0 {
		v.Doubted = time.Now().Add(playlist.LongestBreak + ingest.WithheldFor)
	} else if v.doubts == 0 {
		v.Doubted = time.Time{}
	}
	v.mu.Unlock()
	v.save()
}

// isClear reports whether there is no difference, and no doubt.
func (v *verdict) isClear() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.doubts == 0 && time.Until(v.Until) <= 0
}

func (v *verdict) save() {
	v.saving.Lock()
	defer v.saving.Unlock()
	v.mu.Lock()
	d := v.difference
	v.mu.Unlock()
	if v.file == "" || !d.Until.After(v.saved.Until) && d.Doubted.Equal(v.saved.Doubted) {
		return
	}
	d.Until = d.Until.Add(savedAhead)
	v.saved = d
	text, _ := json.Marshal(d) // it has nothing that can fail
	dir := filepath.Dir(v.file)
	err := errors.Join(store.MakeDir(dir), store.Replace(store.Peek(dir), filepath.Base(v.file), text))
	if err != nil {
		v.log.Warn("only the origin will remember this difference after a restart; choose another folder with --receipts", "error", err)
	}
}

// current returns its reason and how long it has left, or "" if there is none.
func (v *verdict) current() (why string, left time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	left = time.Until(v.Until)
	if left <= 0 {
		return "", 0
	}
	return v.Why, max(left, time.Millisecond)
}
