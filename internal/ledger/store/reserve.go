package store

import (
	"cmp"
	"os"
	"sync"
)

// reserve is room on a disk that no other program can take. It is a file with no name, so no backup copies it, and it ends with the process.
type reserve struct {
	mu   sync.Mutex
	file *os.File
	size int64
}

// Reserve sets aside so many bytes for [Dir.MakeRoom], if the disk then still has some to spare.
func (d *Dir) Reserve(size, spare int64) (err error) {
	r := &d.reserve
	r.mu.Lock()
	defer r.mu.Unlock()
	if size <= r.size {
		return nil
	} else if free, err := Free(d.path); err != nil || int64(free) < size-r.size+spare {
		return err
	}
	if r.file == nil {
		if r.file, err = nameless(d.path); err != nil {
			return err
		}
	}
	if err := allocate(r.file, size); err != nil {
		return cmp.Or(r.file.Truncate(r.size), err)
	}
	r.size = size
	return nil
}

// MakeRoom implements [FS]. It gives up no more of the reserve than is needed, since whatever has filled the disk would take the rest.
func (d *Dir) MakeRoom(size int64) (left int64, err error) {
	free, err := Free(d.path)
	if err != nil {
		return 0, err
	}
	return d.reserve.yield(size - int64(free))
}

// yield makes up for a shortage, which may be negative, and returns what is left after it.
func (r *reserve) yield(short int64) (left int64, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if left = r.size - short; short > 0 && r.size > 0 {
		r.size = max(left, 0)
		err = r.file.Truncate(r.size)
	}
	return left, err
}
