package ingest

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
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

// Remember has the feed keep its last receipt in a folder, and begin with the one that is there, so
// that the receipt outlives the encoder. It must be called before Run, and done once Run has returned.
func (f *Feed) Remember(dir string) (done func()) {
	path := filepath.Join(dir, fmt.Sprintf("receipt-%016x", digest(f.client.base)))
	text, _ := os.ReadFile(path) // to have none is to be a new encoder
	if _, ok := parseReceipt(string(text)); ok {
		f.receipt = strings.TrimSpace(string(text))
	}
	// An old receipt is still true, so the feed need never wait for the disk.
	latest, saved := make(chan string, 1), make(chan struct{})
	f.remember = func(receipt string) {
		select {
		case <-latest:
		default:
		}
		latest <- receipt
	}
	go func() {
		defer close(saved)
		saveReceipts(path, latest, f.log)
	}()
	return func() { close(latest); <-saved }
}

func saveReceipts(path string, receipts <-chan string, log *slog.Logger) {
	failing := false
	for receipt := range receipts {
		err := replace(path, receipt+"\n")
		if err != nil && !failing {
			log.Warn("cannot keep the receipt, which an origin with an old disk would need; choose another folder with --receipts", "error", err)
		}
		failing = err != nil
	}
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
