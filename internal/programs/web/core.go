package web

import (
	"bytes"
	"path"
	"strings"
)

// Core returns the path and contents of the file that speaks the mesh's protocol. It is empty unless the page is [Built].
func Core() (name string, data []byte) {
	files, _ := load()
	name = files.nameOf(peer)
	return name, files[name].plain
}

// Needs returns the files without which a page cannot play, if its HTML shows that it was exported, and whether that was by another release.
func Needs(html []byte) (names []string, other bool) {
	files, err := load()
	stem := func(attribute, name string) []byte {
		return []byte(attribute + `="` + strings.TrimSuffix(name, path.Ext(name)))
	}
	if err != nil || !bytes.Contains(html, stem("href", Script)) || !bytes.Contains(html, stem("src", "page.js")) {
		return nil, false
	}
	return []string{files.nameOf("page.js"), files.nameOf(Script), files.nameOf(peer)}, !bytes.Contains(html, []byte(files.nameOf(Script)))
}
