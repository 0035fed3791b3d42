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
	root   = "../../.."
)

// core gives the height of each package of the protocol. One may import only
// those below it, and nothing else of the module.
var core = map[string]int{
	"mesh":    0,
	"stream":  1,
	"bounds":  1,
	"wire":    2,
	"servers": 2,
	"door":    2,
	"pacer":   3,
	"ladder":  4,
	"serving": 4,
	"seeder":  5,
	"tracker": 5,
	"member":  6,

	"peer/admission":  5,
	"peer/clock":      5,
	"peer/downlink":   5,
	"peer/parents":    5,
	"peer/sharing":    5,
	"peer/schedule":   6,
	"peer/timetable":  6,
	"peer/window":     6,
	"peer/lanes":      7,
	"peer/congestion": 7,
	"peer/status":     7,
	"peer/cdn":        8,
	"peer/fetch":      8,
	"peer/files":      8,
	"peer/neighbours": 8,
	"peer/playout":    8,
	"peer/quality":    8,
	"peer/site":       8,
	"peer/tide":       8,
	"peer/visit":      8,
	"peer":            9,
}

// beneath holds, within a folder, packages that may not import others.
var beneath = [][2]*regexp.Regexp{
	{under("core/peer/(admission|clock|downlink|sharing|status|timetable)"), under("core/(pacer|serving)")},
	{under("ledger/store"), under("ledger/(group|ingest)")},
	{under("programs/(dashboard|web)"), under("programs/(doctor|origin|relay|replica|watch)")},
	{under("programs/version"), under(".*")},
	{under("lab/(sim|swarm|link|scenario|score|record)"), under("lab/(audit|e2e|tidy)")},
}

func under(folders string) *regexp.Regexp {
	return regexp.MustCompile("^internal/" + folders + "(/|$)")
}

const corePath = "internal/core/"

// productCommands share a package with the lab's commands, but not its code.
var productCommands = []string{"main.go", "doctor.go", "encode.go", "group.go", "keygen.go", "ticket.go", "origin.go", "port.go", "tracker.go", "relay.go", "watch.go", "watch_video.go", "player.go"}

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

// layering reads the table of folders in the architecture's document, and returns
// for each folder under internal the others that it may import.
func layering(t *testing.T) map[string][]string {
	_, table, _ := strings.Cut(read(t, "docs/developers/architecture.md"), "| under `internal/` |")
	table, _, _ = strings.Cut(table, "\n\n")
	may := map[string][]string{}
	for _, row := range strings.Split(table, "\n")[2:] {
		cells := strings.Split(row, "|")
		folder := strings.Trim(cells[1], " `")
		may[folder] = append(strings.Split(strings.TrimSpace(cells[3]), ", "), folder)
	}
	return may
}

// family returns the folder under internal that a package is in, or "".
func family(dir string) string {
	if parts := strings.Split(dir, "/"); len(parts) > 1 && parts[0] == "internal" {
		return parts[1]
	}
	return ""
}

// forbids says why a file may not import a package of the module, if it may not.
func forbids(may map[string][]string, file, imported string) string {
	dir := path.Dir(file)
	for _, rule := range beneath {
		if rule[0].MatchString(dir) && rule[1].MatchString(imported) {
			return "that is above it in its folder"
		}
	}
	switch from, to := family(dir), family(imported); {
	case dir == "internal/lab/rig" || dir == "internal/lab/audit" && imported != "internal/lab/rig":
		return "the audit and its rig may share none of the product's code"
	case from == "core":
		below, listed := core[strings.TrimPrefix(imported, corePath)]
		if !listed || below >= core[strings.TrimPrefix(dir, corePath)] {
			return "the core imports only the core below it"
		}
	case from != "" && to != "" && !slices.Contains(may[from], to):
		return "the table in docs/developers/architecture.md does not allow it"
	case to == "lab" && (dir == "kit" || dir == "cmd/layermesh" && slices.Contains(productCommands, path.Base(file))):
		return "the product never imports the lab"
	}
	return ""
}

func TestImportsPointDown(t *testing.T) {
	may := layering(t)
	for name, file := range sources(t) {
		if f := family(name); f != "" && may[f] == nil {
			t.Errorf("%s is in no folder of the table in docs/developers/architecture.md", name)
		}
		for _, spec := range file.Imports {
			imported, _ := strconv.Unquote(spec.Path.Value)
			if own, ok := strings.CutPrefix(imported, module); ok && forbids(may, name, own) != "" {
				t.Errorf("%s imports %s: %s", name, own, forbids(may, name, own))
			}
		}
	}
}

func TestUpwardImportsWouldBeCaught(t *testing.T) {
	for file, imported := range map[string]string{
		"internal/core/wire/x.go":    "internal/core/peer",
		"internal/core/seeder/x.go":  "internal/core/tracker",
		"internal/core/peer/x.go":    "internal/network/node",
		"internal/network/rtc/x.go":  "internal/video/encode",
		"internal/network/node/x.go": "internal/lab/link",
		"internal/ledger/store/x.go": "internal/ledger/ingest",
		"internal/programs/web/x.go": "internal/programs/origin",
		"internal/lab/rig/x.go":      "internal/programs/watch",
		"internal/lab/audit/x.go":    "internal/core/wire",
		"kit/kit.go":                 "internal/lab/sim",
		"cmd/layermesh/watch.go":     "internal/lab/scenario",
	} {
		if forbids(layering(t), file, imported) == "" {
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
