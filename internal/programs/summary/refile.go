package summary

import (
	"cmp"
	"os"
	"path/filepath"
	"strconv"

	"layermesh/internal/ledger/store"
)

// Refile moves a broadcast's counts to another folder under root. Where that has a minute already, the fuller is kept.
// If it is interrupted it loses nothing, and can be done again.
func Refile(root, from, to string) error {
	f, dir := newShelf(root), store.Peek(root)
	if dir.Rename(from, to) == nil {
		return dir.Sync()
	}
	matches, failure := store.Peek(filepath.Join(root, from)).List()
	for _, name := range matches {
		first, _ := strconv.ParseUint(name, 10, 32) // no match is 0
		sheets, err := f.list(scope{book: book{from, uint32(first)}})
		for s := range sheets {
			if m := f.get(s); m != nil {
				f.improve(sheet{book{to, s.Match}, s.minute}, m)
			}
		}
		failure = cmp.Or(failure, err, f.writeAll())
	}
	if failure != nil {
		return failure
	}
	return os.RemoveAll(filepath.Join(root, from))
}
