// Package store is the disk as a ledger sees it: one folder of files, which is real, or is in memory and fails on demand.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"github.com/gofrs/flock"
)

// FS is one folder of files. After a power cut, a file's bytes are certain
// only as of its last Sync, and the folder's names only as of the folder's.
type FS interface {
	List() ([]string, error) // in sorted order
	Read(name string) ([]byte, error)
	Create(name string) (File, error) // replaces a file that exists
	Mkdir(name string) error          // an empty folder, which is renamed and removed as a file is
	Rename(from, to string) error     // atomic; replaces a file that exists
	Remove(name string) error
	Sync() error
	// Together runs syncs, in any order or all at once, and waits for every one.
	Together(syncs ...func() error) error
	// MakeRoom says that so many bytes are about to be written, and returns how many more would then fit.
	MakeRoom(size int64) (left int64, err error)
	// Birth returns something of a file that lasts as long as it does, and that a copy of it lacks.
	Birth(name string) string
}

// File is a file that is being written.
type File interface {
	io.WriteCloser
	Sync() error
}

const (
	// scratch is the name that a file has until it is whole.
	scratch  = "unfinished"
	lockFile = "lock"
)

// WriteFile saves a file so that, whenever the power fails, it is either
// absent or whole. It is certain to last once WriteFile has returned nil.
// A folder can have only one such writer at a time, and a crash leaves it at most one draft.
func WriteFile(fs FS, name string, chunks ...[]byte) error {
	return writeBy(fs, scratch, name, chunks)
}

// Replace is [WriteFile] for a folder whose files have different writers. Each file has its own draft.
func Replace(fs FS, name string, chunks ...[]byte) error {
	return writeBy(fs, name+".new", name, chunks)
}

func writeBy(fs FS, draft, name string, chunks [][]byte) error {
	finish, err := Draft(fs, draft, chunks...)
	if err != nil {
		return err
	}
	if err := finish(); err != nil {
		return err
	}
	if err := fs.Rename(draft, name); err != nil {
		return err
	}
	return fs.Sync()
}

// Draft writes a file, and returns the step that syncs and closes it, so that several can be synced together.
func Draft(fs FS, name string, chunks ...[]byte) (finish func() error, err error) {
	f, err := fs.Create(name)
	if err != nil {
		return nil, err
	}
	for _, chunk := range chunks {
		if _, err := f.Write(chunk); err != nil {
			f.Close()
			return nil, err
		}
	}
	return func() error { return cmp.Or(f.Sync(), f.Close()) }, nil
}

// ErrLocked says that another origin has the folder open.
var ErrLocked = errors.New("another origin is using this folder; stop it, or give this one a folder of its own")

// Dir is a real folder, held by one process at a time.
type Dir struct {
	path string
	lock *flock.Flock

	reserve reserve
}

// OpenDir makes the folder if need be, and locks it. The operating system
// lifts the lock when the process ends, however it ends.
func OpenDir(path string) (*Dir, error) {
	if err := MakeDir(filepath.Clean(path)); err != nil {
		return nil, err
	}
	d := &Dir{path: path}
	d.lock = flock.New(d.join(lockFile))
	switch ok, err := d.lock.TryLock(); {
	case err != nil:
		return nil, err
	case !ok:
		return nil, fmt.Errorf("%s: %w", path, ErrLocked)
	}
	return d, nil
}

// Peek returns a folder that may be another process's. It is only for reading, and is not to be closed.
func Peek(path string) *Dir { return &Dir{path: path} }

// MakeDir is os.MkdirAll, except that the new folders outlast a power cut.
func MakeDir(path string) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) || parent == path {
		return err
	}
	if err := MakeDir(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDir(parent)
}

// SyncDir makes the names in a folder last through a power cut.
func SyncDir(path string) error {
	if runtime.GOOS == "windows" {
		return nil // Windows has no call that syncs a folder
	}
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

func (d *Dir) join(name string) string { return filepath.Join(d.path, name) }

// Close lifts the lock, and gives up any reserve.
func (d *Dir) Close() error {
	if d.reserve.file != nil {
		d.reserve.file.Close() // nothing was written to it
	}
	return d.lock.Close()
}

// List implements [FS].
func (d *Dir) List() ([]string, error) {
	entries, err := os.ReadDir(d.path)
	names := make([]string, len(entries))
	for i, e := range entries {
		names[i] = e.Name()
	}
	return names, err
}

// Read implements [FS].
func (d *Dir) Read(name string) ([]byte, error) { return os.ReadFile(d.join(name)) }

// Create implements [FS]. Only the owner can read the file.
func (d *Dir) Create(name string) (File, error) {
	_ = d.Remove(name) // a backup of hard links may share one that a crash has left, and have made it read-only
	return os.OpenFile(d.join(name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
}

// Rename implements [FS].
func (d *Dir) Rename(from, to string) error { return os.Rename(d.join(from), d.join(to)) }

// Mkdir implements [FS].
func (d *Dir) Mkdir(name string) error { return os.Mkdir(d.join(name), 0o700) }

// Remove implements [FS].
func (d *Dir) Remove(name string) error { return os.Remove(d.join(name)) }

// Birth implements [FS]. The folder's counts too, since a backup may be made of hard links.
func (d *Dir) Birth(name string) string { return birth(d.path) + " " + birth(d.join(name)) }

// Sync implements [FS].
func (d *Dir) Sync() error { return SyncDir(d.path) }

// Together implements [FS]. A disk that is slow to answer seldom takes longer over several than over one.
func (d *Dir) Together(syncs ...func() error) error {
	var all sync.WaitGroup
	errs := make([]error, len(syncs))
	for i, one := range syncs {
		all.Go(func() { errs[i] = one() })
	}
	all.Wait()
	return cmp.Or(errs...)
}
