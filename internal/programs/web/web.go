// Package web is the player page: a viewer that runs in a browser, as static
// files that can be served from here or exported to any host.
package web

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"
)

//go:generate go run ./pack

//go:embed all:static
var embedded embed.FS

// Script is the path of the player's script, for a site that embeds it.
const Script = "built/layermesh-player.js"

// LoaderScript is that of the loader, for a site that keeps its own player.
const LoaderScript = "built/layermesh-loader.js"

const (
	index = "index.html"
	peer  = "built/mesh.bin"
	// loaderPeer is the loader's build of it.
	loaderPeer = "built/loader.bin"
)

// ErrNotBuilt says that the program was built without running go generate.
var ErrNotBuilt = errors.New("the player page was not built into this program; build it with `make`")

// kinds is fixed here because a system's own table may be wrong or missing.
var kinds = map[string]string{
	".html": "text/html; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".bin":  "application/octet-stream",
}

type file struct {
	kind, etag    string
	plain, zipped []byte // zipped is nil if it would be no use
	brotli        []byte // from a file of the same name with .br added, as web servers have it
}

// ready returns the file with all that is needed to serve it.
func (f file) ready() file {
	f.etag = fmt.Sprintf(`W/"%.8x"`, sha256.Sum256(f.plain))
	if strings.HasPrefix(f.kind, "text/") {
		var b bytes.Buffer
		z := gzip.NewWriter(&b)
		z.Write(f.plain) // to memory, which cannot fail
		z.Close()
		f.zipped = b.Bytes()
	}
	return f
}

func load() (site, error) {
	if !Built() {
		return nil, ErrNotBuilt
	}
	files := site{}
	err := fs.WalkDir(embedded, "static", func(name string, _ fs.DirEntry, err error) error {
		kind := kinds[path.Ext(name)]
		if err != nil || kind == "" {
			return err
		}
		data, err := embedded.ReadFile(name)
		f := file{kind: kind, plain: data}
		f.brotli, _ = embedded.ReadFile(name + ".br") // most have none
		files[strings.TrimPrefix(name, "static/")] = f
		return err
	})
	files.nameByContent()
	return files, err
}

// Built reports whether the program has the page's WebAssembly in it.
func Built() bool {
	_, err := fs.Stat(embedded, "static/"+peer)
	return err == nil
}
