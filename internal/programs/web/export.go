package web

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"layermesh/internal/video/output"
)

// exported lists the hash of every file that was ever exported to its folder, so
// that an upgrade can tell them from a site's own, and from any that were edited.
const exported = ".layermesh-files"

// Export writes the page's files into a folder. It replaces only those of an earlier export, and deletes none, since a cached page may need them.
func Export(dir string) error {
	files, err := load()
	if err != nil {
		return err
	}
	contents := map[string][]byte{}
	for name, f := range files {
		if contents[name] = f.plain; f.brotli != nil {
			contents[name+".br"] = f.brotli
		}
	}
	return export(dir, contents)
}

func export(dir string, contents map[string][]byte) error {
	list, _ := os.ReadFile(filepath.Join(dir, exported)) // without which nothing is replaced
	// The files with fixed names go last, so that none refers to one that is not there yet.
	fixed := []string{LoaderScript, Script, index}
	names := slices.SortedFunc(maps.Keys(contents), func(a, b string) int { return cmp.Or(slices.Index(fixed, a)-slices.Index(fixed, b), cmp.Compare(a, b)) })
	for _, name := range names {
		line := func(data []byte) []byte { return fmt.Appendf(nil, "%x  %s\n", sha256.Sum256(data), name) }
		if fresh := line(contents[name]); !bytes.Contains(list, fresh) {
			list = append(list, fresh...)
		}
		path := filepath.Join(dir, filepath.FromSlash(name))
		if was, err := os.ReadFile(path); !errors.Is(err, os.ErrNotExist) && !bytes.Contains(list, line(was)) {
			return fmt.Errorf("%s is not as an export left it, and would be lost; move it, or name another folder", path)
		}
	}
	// The list goes first, so that an export that is cut short can be repeated.
	err := output.Replace(filepath.Join(dir, exported), list)
	for _, name := range names {
		if err == nil {
			err = output.Replace(filepath.Join(dir, filepath.FromSlash(name)), contents[name])
		}
	}
	if err != nil {
		return fmt.Errorf("%w; name a folder that you can write to", err)
	}
	return nil
}
