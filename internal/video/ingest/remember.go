package ingest

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"layermesh/internal/video/store"
)

// ReceiptsDir returns where an encoder keeps its receipts unless it is told otherwise, or "" if there
// is nowhere. It is apart from the origin's data folder, since the two must not be lost together.
func ReceiptsDir() string {
	if dir := os.Getenv("STATE_DIRECTORY"); dir != "" { // as systemd gives it
		return dir
	}
	dir, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return filepath.Join(dir, "layermesh")
}

const (
	// settledSuffix is in the name of a receipt's file while no segment can have been signed after it.
	settledSuffix = ".settled"
	// diskPatience is how long the feed waits for that to be taken back. If it is too late, the next
	// run is as an encoder that sat out a standby's turn, which the origin allows for.
	diskPatience = 50 * time.Millisecond
)

// memory keeps a feed's last receipt in a file. A nil one keeps nothing.
type memory struct {
	path   string
	kept   string    // the receipt that is on the disk
	latest chan note // the disk is given only the last that it has not begun
}

// note is what the file should say.
type note struct {
	receipt string
	settled bool
	saved   chan struct{}
}

// Remember has the feed keep its last receipt in a folder, and begin with the one that is there, so
// that the receipt outlives the encoder. It must be called before Run, and done once Run has returned.
func (f *Feed) Remember(dir string) (done func()) {
	m := &memory{path: filepath.Join(dir, fmt.Sprintf("receipt-%016x", digest(f.client.base))), latest: make(chan note, 1)}
	for _, suffix := range []string{"", settledSuffix} {
		text, _ := os.ReadFile(m.path + suffix) // to have none is to be a new encoder
		if _, ok := parseReceipt(string(text)); ok {
			f.receipt, f.resumes = strings.TrimSpace(string(text)), suffix != ""
		}
	}
	f.memory, f.settled, m.kept = m, f.resumes, f.receipt
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		m.run(f.log)
	}()
	return func() { close(m.latest); <-ended }
}

func (m *memory) post(receipt string, settled bool) (saved <-chan struct{}) {
	select {
	case <-m.latest:
	default:
	}
	n := note{receipt, settled, make(chan struct{})}
	m.latest <- n
	return n.saved
}

// settle notes a receipt after which nothing has reached the origin.
func (m *memory) settle(receipt string) {
	if m != nil {
		m.post(receipt, true)
	}
}

// unsettle notes that something is about to.
func (m *memory) unsettle(receipt string) {
	if m != nil {
		select {
		case <-m.post(receipt, false):
		case <-time.After(diskPatience):
		}
	}
}

func (m *memory) run(log *slog.Logger) {
	warned := false
	for n := range m.latest {
		if err := m.save(n); err != nil && !warned {
			log.Warn("cannot keep the receipt, which an origin with an old disk would need; choose another folder with --receipts", "error", err)
			warned = true
		}
		close(n.saved)
	}
}

func (m *memory) save(n note) (err error) {
	to := m.path + settledSuffix
	if !n.settled {
		if err = os.Rename(to, m.path); err == nil {
			err = store.SyncDir(filepath.Dir(m.path))
		} else if err = os.Remove(to); errors.Is(err, os.ErrNotExist) {
			err = nil
		}
		if to = m.path; err != nil || n.receipt == m.kept {
			return err
		}
	}
	if err = replace(to, n.receipt+"\n"); err == nil {
		m.kept = n.receipt
	}
	return err
}

// replace leaves the old text or the new, whenever the power fails. Two encoders may share the file.
func replace(path, text string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	_, err = file.WriteString(text)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		os.Remove(file.Name())
	}
	return err
}
