package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/store"
)

// A broadcast's folder has a file for each segment's video, and one head, which holds the rest of the log and is
// replaced whole. A video counts only once a head names it, so a save that is cut short leaves nothing to mend.
//
// An empty folder, the marker, gives a restored backup away. The head holds the marker's birth, which no copy
// can have, and unlike a file it cannot be linked. Its name counts the saves, so it also outs an old head put beside it.
// Only an image of the whole disk passes for the original.

const (
	// HeadFile is the name of the file that a folder has once it is a ledger's.
	HeadFile = "ledger"
	// headVersion is the folder's format. Formats 1 and 2 had no head, and 3 had no seals.
	headVersion = 4

	draftFile    = HeadFile + ".draft"
	videoSuffix  = ".video"
	markerPrefix = "saves-"
)

var errForeign = errors.New("the folder holds a broadcast of another key or name")

// seal returns a line of JSON, and then a line with the digest of that.
func seal(v any) []byte {
	line := pack(nil, v)
	return append(line, digest(line)+"\n"...)
}

func unseal(data []byte, v any) (intact bool, err error) {
	sum, err := unpack(data, v)
	return string(sum) == digest(data[:len(data)-len(sum)])+"\n", err
}

// head is what the [HeadFile] holds, sealed.
type head struct {
	Version int
	Stream  string // the broadcast's tag
	Self    string `json:",omitzero"` // the address of the member that saved it
	Saves   uint64
	Birth   string // the marker's

	// The broadcast's clock, by the name Clock, was Offset ahead of the steady count named Boot.
	Clock  uint32
	Boot   string
	Offset time.Duration

	Farewell farewell `json:",omitzero"` // if the member was stopping
	Fetched  bool     `json:",omitzero"` // by [CatchUpClosed], and not run since

	Book book
}

// disk is what is known of the folder. Once the ledger is open, only the job that is running may touch it.
type disk struct {
	saves   uint64
	marker  string
	headLen int64
	files   map[string]bool // videos and spare markers, and whether each is whole

	cfg     Config
	signed  map[string]stream.Mark // the videos that may have a manifest beside them, and its place if that is known
	slips   map[string]slip        // of the committed segments among the files
	backlog map[uint32]string      // the videos that have a slip on the disk
}

// contents is what a folder held.
type contents struct {
	head
	disk
	original bool  // it is not blank, nor seen to be a copy
	damage   error // of what had to be left out
}

// load reads a folder. One whose head is missing or damaged is blank.
func load(fs store.FS, cfg Config) (*contents, error) {
	// A process killed just after a rename leaves a name that a power cut could
	// still take away. Nothing may be announced on the strength of that.
	if err := fs.Sync(); err != nil {
		return nil, err
	}
	names, err := fs.List()
	if err != nil {
		return nil, err
	}
	c := &contents{disk: disk{files: map[string]bool{}, cfg: cfg}}
	if slices.Contains(names, HeadFile) {
		if err := c.readHead(fs, cfg.Identity()); err != nil {
			return nil, err
		}
	}
	c.findFiles(fs, names)
	c.readVideos(fs, cfg)
	c.findBacklog(names)
	return c, nil
}

// findFiles sorts out the folder's names, once its head has been read.
func (c *contents) findFiles(fs store.FS, names []string) {
	c.saves = c.Saves
	for _, name := range names {
		if count, ok := strings.CutPrefix(name, markerPrefix); ok {
			n, _ := strconv.ParseUint(count, 10, 63)
			c.saves, c.files[name] = max(c.saves, n), false
			if c.Birth != "" && c.Birth == fs.Birth(name) {
				c.marker = name
			}
		} else if strings.HasSuffix(name, videoSuffix) {
			c.files[name] = false
		}
	}
	delete(c.files, c.marker)
	c.original = c.marker != "" && c.saves == c.Saves
}

// spendFarewell returns the head's, unless an earlier start has found it. It then sets the marker back, which needs no room, so that no later start does.
func (c *contents) spendFarewell(fs store.FS) (farewell, error) {
	if c.Farewell.Number == 0 || !c.original || c.marker != fmt.Sprint(markerPrefix, c.Saves) {
		return farewell{}, nil
	}
	spent := fmt.Sprint(markerPrefix, c.Saves-1)
	if err := fs.Rename(c.marker, spent); err != nil {
		return farewell{}, err
	}
	c.marker = spent
	return c.Farewell, fs.Sync()
}

func (c *contents) readHead(fs store.FS, id stream.Identity) error {
	data, err := fs.Read(HeadFile)
	if err != nil {
		return err
	}
	var h head
	switch intact, err := unseal(data, &h); {
	case intact && h.Version > headVersion:
		return errors.New("the folder was written by a later release; upgrade this one")
	case !intact || err != nil || !h.Book.valid():
		c.damage = fmt.Errorf("the file %q is damaged", HeadFile)
	case h.Stream != streamName(id):
		return errForeign
	default:
		c.head = h
	}
	return nil
}

// readVideos opens the book. Of the segments that are long overdue, it takes the files on trust.
func (c *contents) readVideos(fs store.FS, cfg Config) {
	b, videos := &c.Book, map[string][]byte{}
	b.open(cfg.Keep, nil)
	for _, r := range b.now.Recent {
		if _, there := c.files[r.file()]; there {
			c.files[r.file()] = true
		}
	}
	for _, r := range b.wanted() {
		if _, there := c.files[r.file()]; !there || videos[r.file()] != nil {
			continue
		}
		video, err := fs.Read(r.file())
		if c.files[r.file()] = err == nil && r.sum(video) == r.Sum; c.files[r.file()] {
			videos[r.file()] = video
		} else {
			c.damage = errors.Join(c.damage, fmt.Errorf("segment %d is damaged", r.Seq))
		}
	}
	b.open(cfg.Keep, videos)
}

func streamName(id stream.Identity) string { return fmt.Sprintf("%016x", id.Tag()) }

// named returns the videos that a book's head names.
func (b *book) named() map[string]bool {
	named := map[string]bool{}
	for _, r := range slices.Concat(b.now.Recent, b.wanted()) {
		named[r.file()] = true
	}
	return named
}

func sizeOf(videos map[string][]byte) (size int64) {
	for _, video := range videos {
		size += int64(len(video))
	}
	return size
}

// job returns one that brings the folder up to a head. The book may be changed while it runs.
func (d *disk) job(h head) func(store.FS) error {
	videos := maps.Clone(h.Book.videos)
	return func(fs store.FS) error {
		named := h.Book.named()
		var manifests map[string]*stream.Manifest
		if d.cfg.Owes != nil {
			manifests = d.manifests(&h.Book, videos)
			maps.Copy(d.slips, h.Book.committed())
			d.settle(fs) // first, since the disk may be full
		}
		maps.DeleteFunc(videos, func(name string, _ []byte) bool { return d.files[name] || !named[name] })
		if err := d.commit(fs, h, videos, manifests, d.leaving(named)); err != nil {
			return err
		}
		for _, name := range slices.Sorted(maps.Keys(d.files)) {
			if !named[name] && (d.backlog[numberOf(name)] == name || d.discard(fs, name)) { // otherwise the next job tries again
				delete(d.files, name)
			}
		}
		maps.DeleteFunc(d.slips, func(name string, _ slip) bool { return !named[name] })
		return nil
	}
}

// commit waits for the disk twice: for all the new bytes, and then for the head's name.
func (d *disk) commit(fs store.FS, h head, videos map[string][]byte, manifests map[string]*stream.Manifest, leaving []string) (err error) {
	left, err := fs.MakeRoom(sizeOf(videos) + d.headLen + jobSlack)
	if err != nil {
		return err
	} else if left < lastRoom+sizeOf(videos) {
		leaving = nil
	}
	d.saves++
	marker := fmt.Sprint(markerPrefix, d.saves)
	if d.marker == "" {
		if err := fs.Mkdir(marker); err != nil {
			return err
		}
		d.marker = marker
	}
	h.Version, h.Saves, h.Birth = headVersion, d.saves, fs.Birth(d.marker)
	sealed := seal(h)
	d.headLen = int64(len(sealed))

	syncs := []func() error{fs.Sync}
	draft := func(name string, chunks ...[]byte) {
		if err == nil {
			var finish func() error
			if finish, err = store.Draft(fs, name, chunks...); err == nil {
				syncs = append(syncs, finish)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(videos)) {
		d.files[name] = false
		draft(name, videos[name])
	}
	for _, video := range slices.Sorted(maps.Keys(manifests)) {
		d.signed[video] = stream.Mark{}
		draft(signedFile(video), manifests[video].Raw)
	}
	for _, video := range leaving {
		draft(slipFile(numberOf(video)), seal(d.slips[video]))
	}
	draft(draftFile, sealed)
	if err = cmp.Or(err, fs.Together(syncs...)); err != nil { // even after an error, since that closes the files
		return err
	}
	for name := range videos {
		d.files[name] = true
	}
	for video, m := range manifests {
		d.signed[video] = m.Mark()
	}
	if err := fs.Rename(draftFile, HeadFile); err != nil {
		return err
	}
	if err := fs.Sync(); err != nil {
		return err
	}
	for _, video := range leaving {
		d.backlog[numberOf(video)] = video
	}
	if d.marker != marker && fs.Rename(d.marker, marker) == nil { // a marker that lags is harmless
		d.marker = marker
	}
	return nil
}
