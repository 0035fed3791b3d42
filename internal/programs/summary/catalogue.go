package summary

// A broadcast's list of matches is kept with its video, which may be deleted. So its counts have a copy beside them.

import (
	"os"
	"path/filepath"

	"layermesh/internal/ledger/archive"
	"layermesh/internal/ledger/store"
)

const catalogueFile = "catalogue.json"

// KeepCatalogue saves that copy, in a broadcast's folder under root. One that has no counts needs none.
func KeepCatalogue(root, broadcast string, c archive.Catalogue) error {
	return store.Replace(store.Peek(filepath.Join(root, broadcast)), catalogueFile, encode(c))
}

// KeptCatalogue returns it, if it is there and undamaged.
func KeptCatalogue(root, broadcast string) (c archive.Catalogue, ok bool) {
	data, _ := os.ReadFile(filepath.Join(root, broadcast, catalogueFile))
	ok = decode(data, &c)
	return c, ok
}
