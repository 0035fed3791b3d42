package ingest

import (
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"
)

// A list on a slow disk may say that nothing was tried, long after something has been. To wait for the disk would let it stop the
// broadcast. So each try is also counted in the machine's memory, which never stalls, and outlives the encoder. A list that is
// behind that count, or has none to be held against, vouches for nothing.

const (
	tallyFormat = "%s %20d\n"
	// tallyLife is how long one that is not in use is left in memory.
	tallyLife = 24 * time.Hour
)

// tries is how many segments have been tried from a folder.
type tries struct {
	Series string // another each time that the count has been lost
	Count  uint64
}

// covers reports whether a list knows of every try in a tally.
func (t tries) covers(tally tries) bool { return t.Series == tally.Series && t.Count >= tally.Count }

// tally keeps a folder's tries in memory. With no file, the next run finds none.
type tally struct {
	tries
	file *os.File
}

// openTally returns that of the folder at a path, which the caller has locked.
func openTally(path string) tally {
	t := tally{tries: tries{Series: rand.Text()}}
	dir := memoryDir()
	if dir == "" {
		return t
	}
	entries, _ := os.ReadDir(dir) // to leave old ones does no harm
	for _, e := range entries {
		if info, err := e.Info(); err == nil && time.Since(info.ModTime()) > tallyLife {
			os.Remove(filepath.Join(dir, e.Name()))
		}
	}
	path, _ = filepath.Abs(path)
	if real, err := filepath.EvalSymlinks(path); err == nil {
		path = real
	}
	name := filepath.Join(dir, fmt.Sprintf("%016x.tally", digest(path)))
	file, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		os.Remove(name)
		return t
	}
	var was tries
	text, _ := io.ReadAll(file) // what cannot be read is lost
	if _, err := fmt.Sscanf(string(text), tallyFormat, &was.Series, &was.Count); err == nil {
		t.tries = was
	}
	t.file = file
	t.set(t.tries)
	return t
}

// set must come before the try that it counts.
func (t *tally) set(to tries) {
	if t.tries = to; t.file == nil {
		return
	}
	if _, err := t.file.WriteAt(fmt.Appendf(nil, tallyFormat, to.Series, to.Count), 0); err != nil {
		os.Remove(t.file.Name())
	}
}
