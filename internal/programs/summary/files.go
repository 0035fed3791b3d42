package summary

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/store"
)

const (
	suffix = ".json"
	// Minutes are before lastMinute, in the year 2160. No bin of first pictures is further from 0 than lastBin, and no sum is over largest.
	lastMinute = 100_000_000
	lastBin    = 1000
	largest    = 1e18
	// No more than syncTogether files are open at once to be saved.
	syncTogether = 60
)

// book names a match. A match goes by its first segment, which is never used again, and which it has with or without a programme.
type book struct {
	Broadcast string // its folder
	Match     uint32
}

// sheet names a minute of a match.
type sheet struct {
	book
	minute int64
}

func (s sheet) name() string { return fmt.Sprint(s.minute, suffix) }

// shelf holds every broadcast's counts, in a file for each minute: BROADCAST/FIRST/MINUTE.json. So a save costs the same however long the match.
// What the disk has yet to take is read from memory, so a disk that fails makes no count smaller. It is safe for concurrent use.
type shelf struct {
	root    string
	writing chan struct{} // is full while files are written

	mu      sync.Mutex // is never held for a write
	unsaved map[sheet][]byte
	digests map[hour]uint64 // of those that have not changed since
}

func newShelf(root string) *shelf {
	return &shelf{root: root, writing: make(chan struct{}, 1), unsaved: map[sheet][]byte{}, digests: map[hour]uint64{}}
}

func (f *shelf) of(b book) string { return filepath.Join(f.root, b.Broadcast, fmt.Sprint(b.Match)) }

// isSound reports whether a minute can be added up.
func (m *minute) isSound() bool {
	if m == nil || m.Groups == nil || len(m.Ladder) > stream.MaxLayers {
		return false
	}
	numbers := []float64{m.Relayed, m.Sent, m.Lapsed}
	for _, h := range m.Held {
		numbers = append(numbers, h.Seconds[:]...)
	}
	for _, g := range m.Groups {
		if g == nil || slices.ContainsFunc(slices.Collect(maps.Keys(g.Starts)), func(bin int) bool { return bin < -lastBin || bin > lastBin }) {
			return false
		}
		numbers = append(numbers, slices.Concat(g.Watched[:], g.Bytes[:], g.Audience[:], slices.Collect(maps.Values(g.Starts)), []float64{g.Dark, g.Replayed, g.Shown})...)
	}
	if m.AsIs != nil {
		t := Total(m.AsIs.Renditions)
		numbers = append(numbers, m.weight(), t.Minutes, t.Files, t.Ranges, t.Encoders, t.Origin)
	}
	return slices.Min(numbers) >= 0 && slices.Max(numbers) <= largest
}

// checkField opens a file, with the checksum of all that follows it. Those of releases up to 0.5 have none.
const checkField = `{"crc":"%08x",`

// encode returns an object that has some field as a file.
func encode(v any) []byte {
	text, err := json.Marshal(v)
	if err != nil { // only for numbers that are not finite
		return nil
	}
	return append(fmt.Appendf(nil, checkField, crc32.ChecksumIEEE(text[1:])), text[1:]...)
}

// decode reports whether a file is undamaged.
func decode(data []byte, into any) bool {
	if _, rest, _ := bytes.Cut(data, []byte(",")); bytes.HasPrefix(data, []byte(`{"crc":`)) {
		if !bytes.HasPrefix(data, fmt.Appendf(nil, checkField, crc32.ChecksumIEEE(rest))) {
			return false
		}
	}
	return json.Unmarshal(data, into) == nil
}

// read returns nil for a minute that is missing or damaged. The caller holds the lock.
func (f *shelf) read(s sheet) (m *minute) {
	data := f.unsaved[s]
	if data == nil {
		data, _ = os.ReadFile(filepath.Join(f.of(s.book), s.name()))
	}
	if !decode(data, &m) || !m.isSound() {
		return nil
	}
	return m
}

func (f *shelf) get(s sheet) *minute {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.read(s)
}

// improve takes a minute, unless it has a fuller count of it.
func (f *shelf) improve(s sheet, m *minute) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.read(s).rank().over(m.rank()) {
		f.unsaved[s] = encode(m)
		delete(f.digests, s.hour())
	}
}

// resume returns a minute to go on counting in.
func (f *shelf) resume(s sheet) *minute {
	m := f.get(s)
	short := m.weight() < f.witnessed(s.hour())[s.minute%minutesAnHour]
	m = cmp.Or(m, &minute{Groups: map[string]*group{}})
	m.Short, m.resumed = m.Short || short, m.Edge.clone()
	return m
}

// scope chooses sheets: those of one match, or of all if it names none, from a minute on.
type scope struct {
	book
	From int64
}

func (c scope) has(s sheet) bool {
	return (c.book == book{} || c.book == s.book) && s.minute >= max(c.From, 0) && s.minute < lastMinute
}

// list returns the sheets of a scope, sound or not.
func (f *shelf) list(c scope) (map[sheet]bool, error) {
	all := map[sheet]bool{}
	f.mu.Lock()
	for s := range f.unsaved {
		all[s] = true
	}
	f.mu.Unlock()
	var failure error
	names := func(folder ...string) []string {
		names, err := store.Peek(filepath.Join(folder...)).List()
		if !errors.Is(err, os.ErrNotExist) {
			failure = cmp.Or(failure, err)
		}
		return names
	}
	books := []book{c.book}
	if c.book == (book{}) {
		books = nil
		for _, broadcast := range slices.DeleteFunc(names(f.root), func(name string) bool { return !label.MatchString(name) }) {
			for _, name := range names(f.root, broadcast) {
				if first, err := strconv.ParseUint(name, 10, 32); err == nil {
					books = append(books, book{broadcast, uint32(first)})
				}
			}
		}
	}
	for _, b := range books {
		for _, name := range names(f.of(b)) {
			if n, err := strconv.ParseInt(strings.TrimSuffix(name, suffix), 10, 64); err == nil {
				all[sheet{b, n}] = true
			}
		}
	}
	maps.DeleteFunc(all, func(s sheet, _ bool) bool { return !c.has(s) })
	return all, failure
}

// flush saves what it has taken, so that a power cut does not lose it. If the context ends first, the writing goes on.
func (f *shelf) flush(ctx context.Context) error {
	done := make(chan error, 1)
	select {
	case f.writing <- struct{}{}:
		go func() {
			done <- f.writeAll()
			<-f.writing
		}()
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return errors.New("the disk is not answering")
	}
}

func (f *shelf) writeAll() (failure error) {
	f.mu.Lock()
	unsaved := maps.Clone(f.unsaved)
	f.mu.Unlock()
	books := map[book][]sheet{}
	for s := range unsaved {
		books[s.book] = append(books[s.book], s)
	}
	for b, sheets := range books {
		for some := range slices.Chunk(sheets, syncTogether) {
			if err := cmp.Or(store.MakeDir(f.of(b)), write(store.Peek(f.of(b)), some, unsaved)); err != nil {
				failure = err
				break
			}
			f.witness(some, unsaved)
			f.mu.Lock()
			for _, s := range some {
				if bytes.Equal(f.unsaved[s], unsaved[s]) {
					delete(f.unsaved, s)
				}
			}
			f.mu.Unlock()
		}
	}
	return failure
}

// write replaces some of a folder's files. They are synced together, so as not to hold up the segments' own syncs for long.
func write(dir store.FS, sheets []sheet, data map[sheet][]byte) error {
	const draft = ".draft"
	var failure error
	var syncs []func() error
	for _, s := range sheets {
		finish, err := store.Draft(dir, s.name()+draft, data[s])
		if failure = cmp.Or(failure, err); err == nil {
			syncs = append(syncs, finish)
		}
	}
	if err := cmp.Or(failure, dir.Together(syncs...)); err != nil {
		return err
	}
	for _, s := range sheets {
		if err := dir.Rename(s.name()+draft, s.name()); err != nil {
			return err
		}
	}
	return dir.Sync()
}
