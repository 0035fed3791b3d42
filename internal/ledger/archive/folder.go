package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/programme"
)

// An archive has a folder for each broadcast, named by its [Label]. In that are its catalogue, and a folder for each thousand numbers: 0000012/0000012345.segment.
const (
	keyMark       = "~"
	perFolder     = 1000
	suffix        = ".segment"
	catalogueFile = "catalogue"
	// draftFile, with a count, is the name that a segment has until it is whole.
	draftFile = "unfinished"
)

// Label names a broadcast, as NAME~KEY.
type Label string

var labelPattern = regexp.MustCompile(`^[\w.-]+~[0-9a-f]{64}$`)

// LabelOf returns a broadcast's.
func LabelOf(id stream.Identity) Label { return Label(id.Name + keyMark + hex.EncodeToString(id.Key)) }

func (l Label) valid() bool { return labelPattern.MatchString(string(l)) }

// Identity returns the broadcast's name and key.
func (l Label) Identity() stream.Identity {
	name, text, _ := strings.Cut(string(l), keyMark)
	key, _ := hex.DecodeString(text) // labels are checked on their way in
	return stream.Identity{Key: key, Name: name}
}

// Labels returns those of all the broadcasts in an archive.
func Labels(root string) (all []Label, err error) {
	entries, err := list(root)
	for _, entry := range entries {
		if label := Label(entry.Name()); label.valid() {
			all = append(all, label)
		}
	}
	return all, err
}

// Disk is the archive in a folder, as a [Source] that changes nothing. An origin may be writing to it.
type Disk string

// List implements [Source]. It goes by the files' names.
func (d Disk) List(context.Context) (Inventory, error) {
	all := Inventory{}
	labels, first := Labels(string(d))
	for _, label := range labels {
		var files Spans
		f := FolderOf(string(d), label)
		unlisted := f.walk(func(seq uint32, _ os.DirEntry) { files.Add(seq) })
		all[label], first = Stock{Catalogue: f.readCatalogue(files), Held: files}, cmp.Or(first, unlisted)
	}
	return all, first
}

// Read implements [Source].
func (d Disk) Read(_ context.Context, label Label, seq uint32) (stream.Segment, error) {
	return FolderOf(string(d), label).Read(seq)
}

// Folder is one broadcast's part of an archive.
type Folder struct {
	Path   string
	Stream stream.Identity
}

// FolderOf returns a broadcast's folder in the archive at root, whether or not it exists.
func FolderOf(root string, label Label) Folder {
	return Folder{filepath.Join(root, string(label)), label.Identity()}
}

// list takes a folder that does not exist for an empty one.
func list(path string) ([]os.DirEntry, error) {
	entries, err := os.ReadDir(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return entries, err
}

func (f Folder) file(seq uint32) string {
	return filepath.Join(f.Path, fmt.Sprintf("%07d", seq/perFolder), fmt.Sprintf("%010d%s", seq, suffix))
}

// walk visits the segments' files in order. It passes over any file that is not the archive's own.
func (f Folder) walk(visit func(seq uint32, file os.DirEntry)) error {
	folders, err := list(f.Path)
	for _, folder := range folders {
		if _, bad := strconv.ParseUint(folder.Name(), 10, 32); bad != nil || !folder.IsDir() {
			continue
		}
		files, err := list(filepath.Join(f.Path, folder.Name()))
		if err != nil {
			return err
		}
		for _, file := range files {
			n, _ := strconv.ParseUint(strings.TrimSuffix(file.Name(), suffix), 10, 32)
			if seq := uint32(n); seq >= All.First && seq <= All.Last && f.file(seq) == filepath.Join(f.Path, folder.Name(), file.Name()) {
				visit(seq, file)
			}
		}
	}
	return err
}

// size returns what a segment's file takes of the disk, if it has one.
func (f Folder) size(seq uint32) int64 {
	if info, err := os.Stat(f.file(seq)); err == nil {
		return blocks(info.Size())
	}
	return 0
}

// Read is as [Source.Read]. A file that cannot be read is damaged.
func (f Folder) Read(seq uint32) (stream.Segment, error) {
	data, err := os.ReadFile(f.file(seq))
	if errors.Is(err, os.ErrNotExist) {
		return stream.Segment{}, err
	} else if err != nil {
		return stream.Segment{}, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return decode(f.Stream, seq, data)
}

// Part returns a segment's signed manifest, or with a layer from 1, that layer. It reads and checks no more than those, and reports whether they are sound.
func (f Folder) Part(seq uint32, layer int) (_ []byte, sound bool) {
	file, err := os.Open(f.file(seq))
	if err != nil {
		return nil, false
	}
	defer file.Close()
	at := 0
	read := func(length int) []byte {
		data := make([]byte, length)
		n, _ := file.ReadAt(data, int64(at)) // what is cut short fails its check
		at += length
		return data[:n]
	}
	m, err := f.Stream.Open(read(int(binary.BigEndian.Uint16(read(prefixLen)[:prefixLen]))))
	if err != nil || m.Seq != seq || layer > len(m.Sizes) {
		return nil, false
	} else if layer == 0 {
		return m.Raw, true
	}
	data := make([]byte, 0, m.Sizes[layer-1])
	for piece := 1; piece < m.Pieces(); piece++ {
		if m.LayerOf(piece) != layer-1 {
			at += m.Len(piece)
		} else if block := read(m.Len(piece)); f.Stream.Check(m, piece, block) {
			data = append(data, block...)
		} else {
			return nil, false
		}
	}
	return data, true
}

// write saves segments by their numbers, and waits for the disk twice, however many they are. Each is whole or absent after a crash.
func (f Folder) write(records map[uint32][]byte) (err error) {
	dir, numbers := store.Peek(f.Path), slices.Sorted(maps.Keys(records))
	draft := func(i int) string { return fmt.Sprint(draftFile, i) }
	defer func() {
		for i := 0; err != nil && i < len(numbers); i++ {
			dir.Remove(draft(i)) // or else a later write replaces it
		}
	}()
	var syncs []func() error
	for i := 0; err == nil && i < len(numbers); i++ {
		var finish func() error
		if finish, err = store.Draft(dir, draft(i), records[numbers[i]]); err == nil {
			syncs = append(syncs, finish)
		}
	}
	if err = cmp.Or(err, dir.Together(syncs...)); err != nil { // even after an error, since that closes the files
		return err
	}
	folders := map[string]func() error{}
	for i, seq := range numbers {
		folder := filepath.Dir(f.file(seq))
		folders[folder] = func() error { return store.SyncDir(folder) }
		if err := cmp.Or(store.MakeDir(folder), os.Rename(filepath.Join(f.Path, draft(i)), f.file(seq))); err != nil {
			return err
		}
	}
	return dir.Together(slices.Collect(maps.Values(folders))...)
}

// removeDrafts deletes any that a crash has left.
func (f Folder) removeDrafts() {
	entries, _ := list(f.Path) // they take only space
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), draftFile) {
			os.Remove(filepath.Join(f.Path, entry.Name()))
		}
	}
}

// A catalogue is stored as a line of JSON, and a line with the digest of that.
func digestLine(line []byte) []byte { return fmt.Appendf(nil, "%x\n", sha256.Sum256(line)) }

func (f Folder) writeCatalogue(c Catalogue) error {
	line, err := json.Marshal(c)
	if err = cmp.Or(err, store.MakeDir(f.Path)); err != nil {
		return err
	}
	return store.WriteFile(store.Peek(f.Path), catalogueFile, line, []byte{'\n'}, digestLine(line))
}

// readCatalogue returns the folder's, with all of its files in their matches. One that is missing or damaged has no At, and knows only that.
func (f Folder) readCatalogue(files Spans) (c Catalogue) {
	data, _ := os.ReadFile(filepath.Join(f.Path, catalogueFile))
	if line, sum, _ := bytes.Cut(data, []byte{'\n'}); !bytes.Equal(sum, digestLine(line)) || json.Unmarshal(line, &c) != nil {
		c = Catalogue{}
	}
	for i := 1; i < len(files); i++ { // release 0.3 recorded no jumps
		if gap := (Span{files[i-1].Last, files[i].First - 1}); len(c.Witnessed.Within(gap)) == 0 {
			if seg, err := f.Read(gap.Last + 1); err == nil && AfterJump(seg.Manifest) {
				c.Witnessed.Add(gap.First)
				c.Jumped.Add(gap.Last + 1)
			}
		}
	}
	for _, span := range files.Without(c.Others(programme.Match{})) {
		c = f.fileAll(c, span)
	}
	return c
}

// fileAll puts some segments in their matches. A match's numbers are in a row, so few manifests need be read.
func (f Folder) fileAll(c Catalogue, span Span) Catalogue {
	first, last := f.manifest(span.First), f.manifest(span.Last)
	if first != nil && last != nil && first.Match == last.Match {
		if last.Seq > c.Last.Seq {
			c.Format, c.Last = last.Format, last.Mark()
		}
		return c.filing(first).filing(last)
	} else if span.First == span.Last {
		return c
	}
	middle := (span.First + span.Last) / 2
	return f.fileAll(f.fileAll(c, Span{span.First, middle}), Span{middle + 1, span.Last})
}

// manifest returns a segment's, or nil.
func (f Folder) manifest(seq uint32) *stream.Manifest {
	raw, _ := f.Part(seq, 0)
	m, _ := f.Stream.Open(raw)
	return m
}
