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
	// staleFile is the name that release 0.2 gave a list which it could not bring up to date.
	staleFile   = "stale.json"
	segmentFile = "%016x.segment"
	// lastPatience is how long a disk that hangs may keep the encoder from ending.
	lastPatience = 2 * time.Second
)

// list is what listFile holds.
type list struct {
	Receipt string
	Former  []string `json:",omitempty"`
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
	h.receipt, h.former = l.Receipt, l.Former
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
		path := filepath.Join(dir, fmt.Sprintf("feed-%016x-%d", digest(f.client.members[0]), i))
		if _, err := os.Stat(path); err != nil && len(free) > 0 {
			break
		}
		if disk, err := store.OpenDir(path); err == nil {
			free = append(free, disk)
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
	f.kept = nil
	for _, k := range slices.CompactFunc(all, func(a, b kept) bool { return a.sum == b.sum }) {
		f.keep(k) // whether it is due is for the origin to say, since this machine's clock may have been set
	}

	release := func(disk store.FS) {
		if c, ok := disk.(io.Closer); ok {
			c.Close()
		}
	}
	for _, disk := range disks {
		if disk != own {
			release(disk)
		}
	}
	f.memory = &memory{disk: own, latest: make(chan holdings, 1)}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		defer release(own)
		f.memory.run(f.log)
	}()
	return func() {
		close(f.memory.latest)
		select {
		case <-ended:
		case <-time.After(lastPatience):
		}
	}
}

// memory keeps a feed's holdings on a disk. A nil one keeps nothing.
type memory struct {
	disk   store.FS
	latest chan holdings // the disk is given only the last that it has not begun
}

// post has the holdings saved as soon as may be. It does not wait: the broadcast comes first.
func (m *memory) post(h holdings) {
	if m == nil {
		return
	}
	select {
	case <-m.latest:
	default:
	}
	h.kept = slices.Clone(h.kept)
	m.latest <- h
}

func (m *memory) run(log *slog.Logger) {
	warned := false
	for h := range m.latest {
		if err := m.write(h); err != nil && !warned {
			log.Warn(cannotKeep, "error", err)
			warned = true
		}
	}
}

// write begins with the list, since the receipt matters most.
func (m *memory) write(h holdings) error {
	l := list{Receipt: h.receipt, Former: h.former}
	for _, k := range h.kept {
		l.Kept = append(l.Kept, k.listed())
	}
	text, err := json.Marshal(l)
	err = cmp.Or(err, store.WriteFile(m.disk, listFile, text))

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
