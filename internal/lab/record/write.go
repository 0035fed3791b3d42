package record

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/errgroup"
)

// The files of a record. A name with a star may be split into several parts,
// and a file of lines may be gzipped.
const (
	scenarioFile = "scenario.toml"
	runFiles     = "run.jsonl"
	originFiles  = "origin.jsonl"
	viewerFiles  = "viewers*.jsonl"
	spreadFiles  = "spread*.jsonl"
)

const (
	// gzipFromLines is where a file of viewers passes some 30 MB.
	gzipFromLines = 5000
	// batchLines is how many lines one core takes at a time: a megabyte or two.
	batchLines = 256
)

// unfinished begins the name of the folder in which a record is until it is whole.
const unfinished = ".unfinished-"

// Write saves the record in dir. Any that was there stays until this one is whole.
func (r *Record) Write(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	fresh, err := os.MkdirTemp(dir, unfinished)
	if err != nil {
		return err
	}
	if err := errors.Join(r.WriteOrigin(fresh), r.WriteViewers(fresh, "")); err != nil {
		return errors.Join(err, os.RemoveAll(fresh))
	}
	if err := replace(dir, fresh); err != nil {
		return fmt.Errorf("%w; the new record is in %s", err, fresh)
	}
	return os.Remove(fresh)
}

// replace moves a record from the folder fresh to dir. The viewers go first and come
// last, so that what a crash leaves is never read as one record when it is parts of two.
func replace(dir, fresh string) error {
	old, err := oldFiles(dir)
	if err != nil {
		return err
	}
	for _, path := range slices.Backward(old) {
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	entries, err := os.ReadDir(fresh)
	for _, entry := range entries {
		if err == nil {
			err = os.Rename(filepath.Join(fresh, entry.Name()), filepath.Join(dir, entry.Name()))
		}
	}
	return err
}

// WriteOrigin saves what the origin's host knows: all but viewers and spread.
func (r *Record) WriteOrigin(dir string) error {
	if err := os.WriteFile(filepath.Join(dir, scenarioFile), sealed(r.Scenario.Marshal()), 0o644); err != nil {
		return err
	}
	if err := writeLines(filepath.Join(dir, runFiles), []Run{r.Run}); err != nil {
		return err
	}
	return writeLines(filepath.Join(dir, originFiles), r.Segments)
}

// WriteViewers saves the viewers and spread of one host among several, in files
// whose names hold part, such as "-007".
func (r *Record) WriteViewers(dir, part string) error {
	path := func(pattern string) string { return filepath.Join(dir, strings.Replace(pattern, "*", part, 1)) }
	if err := writeLines(path(spreadFiles), []Spread{r.Spread}); err != nil {
		return err
	}
	return writeLines(path(viewerFiles), r.Viewers)
}

// writeLines encodes batches of lines on all cores. Each is a gzip member of its
// own, so the file's bytes do not depend on the number of cores.
func writeLines[T any](path string, lines []T) (err error) {
	zip := len(lines) >= gzipFromLines
	if zip {
		path += ".gz"
	}
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()

	buffers := make([]bytes.Buffer, runtime.GOMAXPROCS(0))
	for round := range slices.Chunk(lines, batchLines*len(buffers)) {
		var group errgroup.Group
		for i, batch := range slices.Collect(slices.Chunk(round, batchLines)) {
			group.Go(func() error { return encode(&buffers[i], batch, zip) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
		for i := range buffers {
			if _, err := buffers[i].WriteTo(f); err != nil {
				return err
			}
		}
	}
	return nil
}

func encode[T any](w io.Writer, lines []T, zip bool) error {
	if zip {
		zipper := gzip.NewWriter(w)
		return errors.Join(encode(zipper, lines, false), zipper.Close())
	}
	encoder := json.NewEncoder(w)
	for _, line := range lines {
		if err := encoder.Encode(line); err != nil {
			return err
		}
	}
	return nil
}
