package record

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/klauspost/compress/gzip"
)

// HostsFile is what a swarm adds to its record: a line on the health of each host.
const HostsFile = "hosts.jsonl"

var (
	// ownName is a name that a run gives a file of lines, and beginnings says how each kind then begins.
	ownName    = regexp.MustCompile(`^(run|origin|hosts|viewers|spread)(-\d+)?\.jsonl(\.gz)?$`)
	beginnings = map[string]string{"run": `{"driver":`, "origin": `{"seq":`, "hosts": `{"rank":`, "viewers": `{"id":`, "spread": `[`}
)

// sealed heads a scenario with a comment that holds its digest, so that any edit shows.
func sealed(scenario []byte) []byte {
	return fmt.Appendf(nil, "# A run wrote this, and the next may replace it unless it is edited. %.8x\n%s", sha256.Sum256(scenario), scenario)
}

// Prepare makes sure that a record can be written in dir, and would replace nothing but another
// record. Calling it before a run finds a bad path while that is cheap. It removes nothing.
func Prepare(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	if _, err := oldFiles(dir); err != nil {
		return err
	}
	probe, err := os.MkdirTemp(dir, unfinished)
	if err != nil {
		return err
	}
	return os.Remove(probe)
}

// oldFiles returns the files of the record in dir, or an error if any that go by such names are somebody's own.
func oldFiles(dir string) ([]string, error) {
	paths, err := find(dir, runFiles, originFiles, viewerFiles, spreadFiles, HostsFile)
	if err != nil {
		return nil, err
	}
	foreign := func(path string) error {
		return fmt.Errorf("%s is not from a run, and a record cannot share its folder; move it, or choose another folder with --out", path)
	}
	for _, path := range paths {
		if name := ownName.FindStringSubmatch(filepath.Base(path)); name == nil || !beginsWith(path, beginnings[name[1]]) {
			return nil, foreign(path)
		}
	}
	path := filepath.Join(dir, scenarioFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return paths, nil
	} else if _, scenario, _ := bytes.Cut(text, []byte("\n")); err == nil && (len(paths) == 0 || !bytes.Equal(text, sealed(scenario))) {
		err = fmt.Errorf("%s is not as a run left it, and would be lost; move it, or choose another folder with --out", path)
	}
	return paths, err
}

// beginsWith reports whether a file, which may be gzipped, does so or is empty.
func beginsWith(path, beginning string) bool {
	f, err := os.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	var r io.Reader = f
	if strings.HasSuffix(path, ".gz") {
		if r, err = gzip.NewReader(f); err != nil {
			return false
		}
	}
	first, err := bufio.NewReader(r).Peek(len(beginning))
	return string(first) == beginning || len(first) == 0 && err == io.EOF
}
