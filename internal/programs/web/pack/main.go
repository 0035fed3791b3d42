// Pack builds the player's WebAssembly and scripts into static/built, which is also
// what the npm package holds. It is run in the folder above, by go generate.
package main

import (
	"bytes"
	"cmp"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"

	"github.com/andybalholm/brotli"
	"github.com/evanw/esbuild/pkg/api"
)

const (
	built = "static/built/"
	// The best quality takes twice as long as the next, to save 3%. The window, in bits, holds the whole module.
	brotliQuality, brotliWindow = 11, 23
)

// These take little of a tab's time, and pack smaller without inlining. The runtime, the hashes and the parts that choose and serve blocks keep it.
var notInlined = []string{
	"fmt", "math/big", "net/...", "os", "reflect", "strconv", "syscall", "time", "layermesh/internal/network/...", "layermesh/internal/programs/...",
	peer + "admission", peer + "neighbours", peer + "playout", peer + "sharing", peer + "status", peer + "timetable", peer + "visit",
	"encoding/...", "internal/bisect", "internal/fmtsort", "internal/strconv", "strings", "layermesh/internal/core/servers", peer + "cdn", peer + "clock", peer + "quality", peer + "tide",
	"layermesh/internal/core/peer", "layermesh/internal/core/wire", peer + "site", peer + "downlink",
	peer + "congestion", peer + "lanes", peer + "fetch", "layermesh/internal/core/pacer",
}

const peer = "layermesh/internal/core/peer/"

// product is a script, and the build of the peer that it runs.
type product struct {
	entries      []api.EntryPoint
	module, tags string
}

// The loader is built and bundled apart, so that the page has none of its bytes.
var products = []product{
	{[]api.EntryPoint{{InputPath: "player/element.js", OutputPath: "layermesh-player"}, {InputPath: "player/timer-worker.js", OutputPath: "timer-worker"}}, "mesh.bin", ""},
	{[]api.EntryPoint{{InputPath: "player/loader/index.js", OutputPath: "layermesh-loader"}}, "loader.bin", "loader"},
}

// firstVisit has no peer. It is bundled apart, so that it shares no file with the player, and comes in one flight.
var firstVisit = product{entries: []api.EntryPoint{{InputPath: "player/first-visit.js", OutputPath: "layermesh-visit"}}}

func main() {
	// The glue must come from the same release as the compiler.
	glue, err := os.ReadFile(filepath.Join(goTool("env", "GOROOT"), "lib", "wasm", "wasm_exec.js"))
	check(err)
	sizes := make([]int, len(products))
	var compiling sync.WaitGroup
	for i, p := range products {
		compiling.Go(func() { sizes[i] = p.compile() })
	}
	compiling.Wait()
	stale, _ := filepath.Glob(built + "*.js") // fails only on a malformed pattern
	for _, name := range stale {
		check(os.Remove(name))
	}
	for i, p := range products {
		check(p.bundle(string(glue), sizes[i]))
	}
	check(firstVisit.bundle("", 0))
}

// compile writes the module, and returns its size before packing.
func (p product) compile() int {
	file := built + p.module
	raw := file + ".wasm"
	build := []string{"build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w", "-tags", p.tags, "-o", raw}
	for _, pattern := range notInlined {
		build = append(build, "-gcflags="+pattern+"=-l")
	}
	goTool(append(build, "./wasm")...)
	wasm, err := os.ReadFile(raw)
	check(err)
	check(os.Remove(raw))
	wasm, err = joinData(wasm, dropLines)
	check(err)

	// Packing takes many seconds.
	if old, _ := os.ReadFile(file); !unzipsTo(old, wasm) || missing(file+".br") {
		// The page unzips it, so that it is small on any host, however that is set up.
		zipped := make(chan []byte)
		go func() { zipped <- zip(wasm) }()
		// A host that can will send this in its place, for the browser to unpack.
		var small bytes.Buffer
		br := brotli.NewWriterOptions(&small, brotli.WriterOptions{Quality: brotliQuality, LGWin: brotliWindow})
		_, err = br.Write(wasm)
		check(cmp.Or(err, br.Close()))
		check(os.WriteFile(file+".br", small.Bytes(), 0o644))
		packed := <-zipped
		if !unzipsTo(packed, wasm) {
			log.Fatal("cannot build the player: what was zipped does not unzip")
		}
		check(os.WriteFile(file, packed, 0o644))
	}
	return len(wasm)
}

func missing(name string) bool {
	_, err := os.Stat(name)
	return err != nil
}

func goTool(args ...string) string {
	cmd := exec.Command("go", args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "GOOS=js", "GOARCH=wasm", "CGO_ENABLED=0"), os.Stderr
	out, err := cmd.Output()
	check(err)
	return strings.TrimSpace(string(out))
}

func check(err error) {
	if err != nil {
		log.Fatal("cannot build the player: ", err)
	}
}
