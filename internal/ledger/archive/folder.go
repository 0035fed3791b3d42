package archive

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/extras"
	"layermesh/internal/network/objects"
)

// An archive has a folder for each broadcast, NAME~KEY, and in that a folder for each thousand numbers: 0000012/0000012345.segment.
const (
	keyMark   = "~"
	perFolder = 1000
	suffix    = ".segment"
)

// Folder is one broadcast's part of an archive. It may be read while an origin is writing to it.
type Folder struct {
	Path   string
	Stream stream.Identity
}

// FolderOf returns a broadcast's folder in the archive at root, whether or not it exists.
func FolderOf(root string, id stream.Identity) Folder {
	return Folder{filepath.Join(root, id.Name+keyMark+hex.EncodeToString(id.Key)), id}
}

// Folders returns those of all the broadcasts in an archive.
func Folders(root string) (all []Folder, err error) {
	entries, err := list(root)
	for _, entry := range entries {
		name, text, _ := strings.Cut(entry.Name(), keyMark)
		if key, err := hex.DecodeString(text); err == nil && len(key) == ed25519.PublicKeySize {
			all = append(all, FolderOf(root, stream.Identity{Key: key, Name: name}))
		}
	}
	return all, err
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
func (f Folder) walk(within Span, visit func(seq uint32, file os.DirEntry)) error {
	folders, err := list(f.Path)
	for _, folder := range folders {
		n, bad := strconv.ParseUint(folder.Name(), 10, 32)
		if bad != nil || !folder.IsDir() || uint32(n) < within.First/perFolder || uint32(n) > within.Last/perFolder {
			continue
		}
		files, err := list(filepath.Join(f.Path, folder.Name()))
		if err != nil {
			return err
		}
		for _, file := range files {
			n, _ := strconv.ParseUint(strings.TrimSuffix(file.Name(), suffix), 10, 32)
			if seq := uint32(n); seq >= max(within.First, 1) && seq <= within.Last && f.file(seq) == filepath.Join(f.Path, folder.Name(), file.Name()) {
				visit(seq, file)
			}
		}
	}
	return err
}

// Held implements [Source].
func (f Folder) Held(_ context.Context, within Span) (held Spans, err error) {
	err = f.walk(within, func(seq uint32, _ os.DirEntry) { held.Add(seq) })
	return held, err
}

// Read implements [Source].
func (f Folder) Read(_ context.Context, seq uint32) (stream.Segment, error) {
	data, err := os.ReadFile(f.file(seq))
	if err != nil {
		return stream.Segment{}, err
	}
	return decode(f.Stream, seq, data)
}

// Part returns a segment's signed manifest, one of its layers, or a commentary. It reads no more, and leaves the checking to whoever is sent it.
func (f Folder) Part(o objects.Object) ([]byte, error) {
	file, err := os.Open(f.file(o.Seq))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	at := 0
	read := func(length int) []byte {
		data := make([]byte, length)
		if err == nil {
			_, err = file.ReadAt(data, int64(at))
		}
		at += length
		return data
	}
	raw := read(int(binary.BigEndian.Uint16(read(prefixLen))))
	m, forged := f.Stream.Open(raw)
	if forged != nil {
		return nil, os.ErrNotExist
	} else if o.Kind == objects.Manifest {
		return raw, nil
	}
	var data []byte
	part := func(kind objects.Kind, n, size int) {
		if o.Kind == kind && o.Layer == n {
			data = read(size)
		} else {
			at += size
		}
	}
	for j, size := range m.Sizes {
		part(objects.Layer, j+1, size)
	}
	for n, sound := range extras.Decode(m.Extras).Sounds {
		part(objects.Sound, n, sound.Size)
	}
	if data == nil || err != nil {
		return nil, os.ErrNotExist
	}
	return data, nil
}
