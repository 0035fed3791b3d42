package tidy

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const (
	module = "layermesh/"
	root   = "../.."
)

// core gives the height of each package of the protocol. One may import only
// those below it, and nothing else of the module.
var core = map[string]int{
	"internal/mesh":            0,
	"internal/stream":          1,
	"internal/wire":            2,
	"internal/pacer":           3,
	"internal/supply":          4,
	"internal/peer/tide":       2,
	"internal/peer/quality":    2,
	"internal/peer/downlink":   2,
	"internal/peer/admission":  1,
	"internal/peer/clock":      2,
	"internal/peer/visit":      1,
	"internal/peer/congestion": 1,
	"internal/peer/thrift":     1,
	"internal/peer/timetable":  3,
	"internal/peer/status":     4,
	"internal/peer/playout":    5,
	"internal/peer":            6,
	"internal/origin":          6,
	"internal/tracker":         6,
}

// productCommands share a package with the lab's commands, but not its code.
var productCommands = []string{"main.go", "encode.go", "keygen.go", "origin.go", "tracker.go", "watch.go", "watch_video.go", "player.go"}

// ignored matches the folders that hold none of our packages.
var ignored = regexp.MustCompile(`^([._].+|testdata|node_modules)$`)

// sources parses the heads of all Go files but tests, whatever they are built for.
func sources(t *testing.T) map[string]*ast.File {
	files, tree := map[string]*ast.File{}, os.DirFS(root)
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && ignored.MatchString(entry.Name()) {
			return fs.SkipDir
		}
		if strings.HasSuffix(name, ".go") && !strings.HasSuffix(name, "_test.go") {
			files[name], err = parser.ParseFile(token.NewFileSet(), path.Join(root, name), nil, parser.ImportsOnly|parser.ParseComments)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

// floors reads the table of packages in the architecture's document, and returns
// the row of each folder under internal, counting from the top.
func floors(t *testing.T) map[string]int {
	_, table, _ := strings.Cut(read(t, "docs/architecture.md"), "| packages, under `internal/` |")
	table, _, _ = strings.Cut(table, "\n\n")
	rows := map[string]int{}
	for i, row := range strings.Split(table, "\n")[1:] {
		for _, name := range regexp.MustCompile("`(\\w+)").FindAllStringSubmatch(strings.Split(row, "|")[2], -1) {
			rows[name[1]] = i
		}
	}
	return rows
}

// family returns the folder under internal that a package is in, or "".
func family(dir string) string {
	if parts := strings.Split(dir, "/"); len(parts) > 1 && parts[0] == "internal" {
		return parts[1]
	}
	return ""
}

// forbids says why a file may not import a package of the module, if it may not.
func forbids(floors map[string]int, file, imported string) string {
	dir := path.Dir(file)
	if height, ok := core[dir]; ok {
		if below, ok := core[imported]; !ok || below >= height {
			return "the core imports only the core below it"
		}
	}
	if family(imported) != "" && floors[family(imported)] < floors[family(dir)] {
		return "that is above it in docs/architecture.md"
	}
	labCommand := dir == "cmd/layermesh" && !slices.Contains(productCommands, path.Base(file))
	if family(imported) == "lab" && family(dir) != "lab" && !labCommand {
		return "the product never imports the lab"
	}
	return ""
}

func TestImportsPointDown(t *testing.T) {
	floors := floors(t)
	for name, file := range sources(t) {
		if f := family(name); f != "" && floors[f] == 0 {
			t.Errorf("%s is in no package of the table in docs/architecture.md", name)
		}
		for _, spec := range file.Imports {
			imported, _ := strconv.Unquote(spec.Path.Value)
			if own, ok := strings.CutPrefix(imported, module); ok && forbids(floors, name, own) != "" {
				t.Errorf("%s imports %s: %s", name, own, forbids(floors, name, own))
			}
		}
	}
}

func TestUpwardImportsWouldBeCaught(t *testing.T) {
	for file, imported := range map[string]string{
		"internal/wire/x.go":     "internal/peer",
		"internal/origin/x.go":   "internal/tracker",
		"internal/peer/x.go":     "internal/node",
		"internal/rtc/x.go":      "internal/media/encode",
		"internal/node/x.go":     "internal/lab/link",
		"cmd/layermesh/watch.go": "internal/lab/scenario",
	} {
		if forbids(floors(t), file, imported) == "" {
			t.Errorf("%s could import %s", file, imported)
		}
	}
}

func TestEveryPackageStatesItsJob(t *testing.T) {
	documented := map[string]bool{}
	for name, file := range sources(t) {
		dir := path.Dir(name)
		documented[dir] = documented[dir] || file.Doc.Text() != ""
	}
	for dir, ok := range documented {
		if !ok {
			t.Errorf("%s has no package comment", dir)
		}
	}
}
