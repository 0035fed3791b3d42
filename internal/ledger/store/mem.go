package store

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
)

// The failures of a [Mem].
var (
	ErrNoSpace = errors.New("no space left on device")
	ErrIO      = errors.New("input/output error")
)

// Mem is an [FS] in memory that does the worst that a real disk may: it fills
// up, fails, and in a power cut keeps any part of what was not synced. The zero
// value is an empty, healthy disk.
type Mem struct {
	// Capacity is the most bytes that the files may hold; zero is no limit.
	Capacity int

	files   map[string]*memFile // what a running program sees
	durable map[string]*memFile // the folder as of its last Sync
	changes []change            // to the folder since then

	born int // files so far

	failing bool
	once    bool // it then works again
	grace   int  // operations that succeed before it fails
}

// change moves a file. Creating one has no from, and removing one has no to.
type change struct {
	from, to string
	file     *memFile
}

func (c change) apply(files map[string]*memFile) {
	delete(files, c.from)
	if c.to != "" {
		files[c.to] = c.file
	}
}

type memFile struct {
	disk   *Mem
	data   []byte
	synced int
	birth  int
}

// FailAfter lets n more operations succeed, and fails the rest until Heal or
// PowerLoss. To a reader of the disk, that is a process killed at that point.
func (m *Mem) FailAfter(n int) { m.failing, m.once, m.grace = true, false, n }

// FailOnce lets n more operations succeed, and fails only the next.
func (m *Mem) FailOnce(n int) { m.failing, m.once, m.grace = true, true, n }

// Heal ends the failures.
func (m *Mem) Heal() { m.failing = false }

// PowerLoss keeps a random choice of the folder's unsynced changes, and tears
// each file at a random point past its synced length.
func (m *Mem) PowerLoss(rng *rand.Rand) {
	for _, c := range m.changes {
		if rng.IntN(2) == 0 {
			c.apply(m.durable)
		}
	}
	m.files, m.changes, m.failing = maps.Clone(m.durable), nil, false
	for _, name := range slices.Sorted(maps.Keys(m.files)) {
		f := m.files[name]
		f.synced += rng.IntN(len(f.data) - f.synced + 1)
		f.data = f.data[:f.synced]
	}
}

// Snapshot returns an image of the disk, which nothing tells from the original.
func (m *Mem) Snapshot() *Mem {
	c := &Mem{files: map[string]*memFile{}, born: m.born}
	for name, f := range m.files {
		c.files[name] = &memFile{c, slices.Clone(f.data), len(f.data), f.birth}
	}
	c.durable = maps.Clone(c.files)
	return c
}

// Copy returns a backup of the disk's files, restored.
func (m *Mem) Copy() *Mem {
	c := m.Snapshot()
	for _, f := range c.files {
		f.birth = -1
	}
	return c
}

// operate counts one operation, and says whether it fails.
func (m *Mem) operate() error {
	if m.grace--; m.failing && m.grace < 0 {
		m.failing = !m.once
		return ErrIO
	}
	return nil
}

func (m *Mem) change(c change) error {
	if err := m.operate(); err != nil {
		return err
	}
	if c.file == nil {
		return os.ErrNotExist
	}
	if m.files == nil {
		m.files, m.durable = map[string]*memFile{}, map[string]*memFile{}
	}
	c.apply(m.files)
	m.changes = append(m.changes, c)
	return nil
}

// List implements [FS].
func (m *Mem) List() ([]string, error) { return slices.Sorted(maps.Keys(m.files)), m.operate() }

// Read implements [FS].
func (m *Mem) Read(name string) ([]byte, error) {
	if m.files[name] == nil {
		return nil, os.ErrNotExist
	}
	return slices.Clone(m.files[name].data), m.operate()
}

// Create implements [FS].
func (m *Mem) Create(name string) (File, error) {
	m.born++
	f := &memFile{disk: m, birth: m.born}
	return f, m.change(change{"", name, f})
}

// Mkdir implements [FS].
func (m *Mem) Mkdir(name string) error {
	_, err := m.Create(name)
	return err
}

// Rename implements [FS].
func (m *Mem) Rename(from, to string) error { return m.change(change{from, to, m.files[from]}) }

// Remove implements [FS].
func (m *Mem) Remove(name string) error { return m.change(change{name, "", m.files[name]}) }

// Birth implements [FS].
func (m *Mem) Birth(name string) string {
	if m.files[name] == nil {
		return ""
	}
	return strconv.Itoa(m.files[name].birth)
}

// Sync implements [FS].
func (m *Mem) Sync() error {
	if err := m.operate(); err != nil {
		return err
	}
	m.durable, m.changes = maps.Clone(m.files), nil
	return nil
}

// Together implements [FS].
func (m *Mem) Together(syncs ...func() error) (err error) {
	for _, one := range syncs {
		err = cmp.Or(err, one())
	}
	return err
}

// MakeRoom implements [FS].
func (m *Mem) MakeRoom(size int64) (int64, error) { return m.free() - size, nil }

func (m *Mem) free() int64 {
	if m.Capacity <= 0 {
		return math.MaxInt64
	}
	room := m.Capacity
	for _, f := range m.files {
		room -= len(f.data)
	}
	return int64(room)
}

func (f *memFile) Write(p []byte) (int, error) {
	n, err := len(p), f.disk.operate()
	if err != nil {
		n /= 2
	}
	if room := f.disk.free(); room < int64(n) {
		n, err = int(max(room, 0)), ErrNoSpace
	}
	f.data = append(f.data, p[:n]...)
	return n, err
}

func (f *memFile) Sync() error {
	err := f.disk.operate()
	if err == nil {
		f.synced = len(f.data)
	}
	return err
}

func (f *memFile) Close() error { return nil }
