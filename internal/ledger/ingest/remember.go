package ingest

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/store"
)

// ReceiptsDir returns where an encoder keeps its receipts and segments unless it is told otherwise, or "" if there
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
	// listFile has a feed's holdings, but for the segments' bytes, each of which has a file of its own.
	listFile = "list.json"
	// staleFile is its name once it could not be brought up to date. A full disk allows that much.
	staleFile   = "stale.json"
	segmentFile = "%016x.segment"
	// diskPatience is how long a segment waits to be saved. If the list is too late for a crash, the
	// [tally] says so, and the next run's receipt shows only that the broadcast got that far.
	diskPatience = 50 * time.Millisecond
	// lastPatience is how long a disk that hangs may keep the encoder from ending.
	lastPatience = 2 * time.Second
)

// list is what listFile holds.
type list struct {
	Receipt string
	Former  []string `json:",omitempty"`
	Settled bool
	Tries   tries
	Tried   *listed `json:",omitempty"`
	Kept    []listed
}

type listed struct {
	Feed    string
	Index   int
	Ready   time.Time
	Sizes   []int
	Sum     uint64
	Receipt string `json:",omitempty"`
}

func (k kept) listed() listed {
	l := listed{Feed: k.Feed, Index: k.Index, Ready: k.Ready, Sum: k.sum, Receipt: k.receipt}
	for _, layer := range k.Layers {
		l.Sizes = append(l.Sizes, len(layer))
	}
	return l
}

// read returns the segment, or nil unless its file has the very bytes that were saved.
func (l listed) read(disk store.FS) *kept {
	k := &kept{Segment: Segment{Feed: l.Feed, Index: l.Index, Ready: l.Ready}, sum: l.Sum, receipt: l.Receipt}
	data, _ := disk.Read(fmt.Sprintf(segmentFile, l.Sum)) // the digest tells
	for _, size := range l.Sizes {
		size = min(max(size, 0), len(data))
		k.Layers, data = append(k.Layers, data[:size]), data[size:]
	}
	if digest(k.id(), k.Layers...) != l.Sum {
		return nil
	}
	return k
}

// recall returns what an earlier run left on a disk. To find nothing is to be a new encoder.
func recall(disk store.FS) (h holdings) {
	text, missing := disk.Read(listFile)
	if missing != nil {
		text, _ = disk.Read(staleFile)
	}
	var l list
	if json.Unmarshal(text, &l) != nil {
		return h
	} else if _, ok := parseReceipt(l.Receipt); !ok {
		return h
	}
	h.receipt, h.settled, h.tries, h.former = l.Receipt, l.Settled && missing == nil, l.Tries, l.Former
	if h.settled && l.Tried != nil {
		h.tried = l.Tried.read(disk)
		h.settled = h.tried != nil
	}
	for _, entry := range l.Kept {
		if k := entry.read(disk); k != nil {
			h.kept = append(h.kept, *k)
		}
	}
	return h
}

// Remember has the feed keep its receipt, and the segments that are not yet due, in a folder, and begin with
// those that are there, so that they outlive the encoder. It must be called before Add and Run, and done once Run has returned.
func (f *Feed) Remember(dir string) (done func()) {
	// Each encoder that is running has a numbered folder to itself. This one is heir to all the others.
	var free []store.FS
	for i := 0; ; i++ {
		path := filepath.Join(dir, fmt.Sprintf("feed-%016x-%d", digest(f.client.base), i))
		if _, err := os.Stat(path); err != nil && len(free) > 0 {
			break
		}
		if disk, err := store.OpenDir(path); err == nil {
			free = append(free, folder{disk, path})
		} else if !errors.Is(err, store.ErrLocked) {
			f.log.Warn(cannotKeep, "error", err)
			break
		}
	}
	if len(free) == 0 {
		return func() {}
	}
	return f.inherit(free)
}

// folder is a disk that has a path, by which its tally is found.
type folder struct {
	store.FS
	path string
}

const cannotKeep = "cannot keep segments and receipts, which an origin that loses its disk would need; choose another folder with --receipts, or add it to the ReadWritePaths of a service"

// inherit takes over the disk that has the latest receipt, and the segments of all. It closes each when it has done with it.
func (f *Feed) inherit(disks []store.FS) (done func()) {
	var all []kept
	own, latest := disks[0], receipt{}
	for _, disk := range disks {
		h := recall(disk)
		if r, ok := parseReceipt(h.receipt); ok && r.place.Due > latest.place.Due {
			own, latest, f.holdings = disk, r, h
		}
		all = append(all, h.kept...)
	}
	place := func(k kept) stream.Mark {
		r, _ := parseReceipt(k.receipt)
		return r.place
	}
	slices.SortFunc(all, func(a, b kept) int { return cmp.Compare(place(a).Due, place(b).Due) })
	f.kept, f.resumes = nil, true
	for _, k := range slices.CompactFunc(all, func(a, b kept) bool { return a.sum == b.sum }) {
		f.keep(k) // whether it is due is for the origin to say, since this machine's clock may have been set
	}
	count := tally{tries: tries{Series: f.name}}
	if dir, ok := own.(folder); ok {
		count = openTally(dir.path)
	}
	if !f.tries.covers(count.tries) {
		f.settled, f.tried, f.tries = false, nil, count.tries
	}
	if f.tried != nil {
		f.queue = append(f.queue, f.tried.Segment)
	}

	release := func(disk store.FS) {
		if dir, ok := disk.(folder); ok {
			disk = dir.FS
		}
		if c, ok := disk.(io.Closer); ok {
			c.Close()
		}
	}
	for _, disk := range disks {
		if disk != own {
			release(disk)
		}
	}
	f.memory = &memory{disk: own, tally: count, latest: make(chan note, 1)}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		defer release(own)
		f.memory.run(f.log)
	}()
	return func() {
		close(f.memory.latest)
		f.memory.tally.file.Close()
		select {
		case <-ended:
		case <-time.After(lastPatience):
		}
	}
}

// memory keeps a feed's holdings on a disk. A nil one keeps nothing.
type memory struct {
	disk   store.FS
	tally  tally
	latest chan note // the disk is given only the last that it has not begun
}

// note is what the disk should have.
type note struct {
	holdings
	saved chan struct{}
}

// post has the holdings saved as soon as may be.
func (m *memory) post(h holdings) (saved <-chan struct{}) {
	if m == nil {
		return nil
	}
	select {
	case <-m.latest:
	default:
	}
	h.kept = slices.Clone(h.kept)
	n := note{h, make(chan struct{})}
	m.latest <- n
	return n.saved
}

// save comes before a try. It waits for the disk too, but not for long: the broadcast comes first.
func (m *memory) save(h holdings) {
	if m != nil {
		select {
		case <-m.post(h):
		case <-time.After(diskPatience):
		}
		m.tally.set(h.tries)
	}
}

func (m *memory) run(log *slog.Logger) {
	warned := false
	for n := range m.latest {
		if err := m.write(n.holdings); err != nil && !warned {
			log.Warn(cannotKeep, "error", err)
			warned = true
		}
		close(n.saved)
	}
}

// write begins with the list, which must not say for a moment longer than need be that nothing is in flight.
func (m *memory) write(h holdings) error {
	l := list{Receipt: h.receipt, Settled: h.settled, Tries: h.tries, Former: h.former}
	for _, k := range h.kept {
		l.Kept = append(l.Kept, k.listed())
	}
	if h.tried != nil {
		l.Tried, h.kept = new(h.tried.listed()), append(h.kept, *h.tried)
	}
	text, err := json.Marshal(l)
	if err = cmp.Or(err, store.WriteFile(m.disk, listFile, text)); err != nil && m.disk.Rename(listFile, staleFile) == nil {
		err = errors.Join(err, m.disk.Sync())
	}

	names, listing := m.disk.List()
	err = errors.Join(err, listing)
	for _, name := range names {
		var sum uint64
		if _, other := fmt.Sscanf(name, segmentFile, &sum); other != nil || name != fmt.Sprintf(segmentFile, sum) {
			continue
		} else if i := slices.IndexFunc(h.kept, func(k kept) bool { return k.sum == sum }); i >= 0 {
			h.kept = slices.Delete(h.kept, i, i+1)
		} else {
			err = errors.Join(err, m.disk.Remove(name))
		}
	}
	for _, k := range slices.Backward(h.kept) {
		if err == nil {
			err = store.WriteFile(m.disk, fmt.Sprintf(segmentFile, k.sum), k.Layers...)
		}
	}
	return err
}
