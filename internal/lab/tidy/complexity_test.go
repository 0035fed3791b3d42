package tidy

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fzipp/gocyclo"
)

const (
	// mostPaths is the cyclomatic complexity past which a function is hard to read, and to test on every path.
	mostPaths = 15
	// offendersFile lists the functions that were over it when it was set.
	offendersFile = "internal/lab/tidy/testdata/complexity.txt"
)

var tighten = flag.Bool("tighten", false, "lower the list of complex functions to match the code")

// paths holds the cyclomatic complexity of functions, by folder and name.
type paths map[string]int

func measured(t *testing.T) paths {
	found := paths{}
	for name := range sources(t) {
		for _, f := range gocyclo.Analyze([]string{filepath.Join(root, name)}, nil) {
			function := path.Dir(name) + ":" + f.FuncName
			found[function] = max(found[function], f.Complexity) // it may be written once for each system
		}
		if strings.Contains(read(t, name), "gocyclo:ignore") {
			t.Errorf("%s hides a function from the count", name)
		}
	}
	return found
}

func offenders(t *testing.T) paths {
	listed := paths{}
	for line := range strings.Lines(read(t, offendersFile)) {
		function, n := "", 0
		if _, err := fmt.Sscan(line, &function, &n); err != nil {
			t.Fatalf("%s: %q: %v", offendersFile, line, err)
		}
		listed[function] = n
	}
	return listed
}

// over returns the functions that have more paths than they are allowed.
func (p paths) over(listed paths) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(p)), func(function string) bool {
		return p[function] <= max(mostPaths, listed[function])
	})
}

// lowered returns the text of the list, with nothing raised and nothing added.
func (p paths) lowered(listed paths) string {
	var text strings.Builder
	for _, function := range slices.Sorted(maps.Keys(listed)) {
		if n := min(listed[function], p[function]); n > mostPaths {
			fmt.Fprintln(&text, function, n)
		}
	}
	return text.String()
}

func TestNoFunctionHasTooManyPaths(t *testing.T) {
	found, listed := measured(t), offenders(t)
	for _, function := range found.over(listed) {
		t.Errorf("%s has %d paths, and may have %d; split it", function, found[function], max(mostPaths, listed[function]))
	}
	if !*tighten {
		return
	}
	if err := os.WriteFile(filepath.Join(root, offendersFile), []byte(found.lowered(listed)), 0o644); err != nil {
		t.Fatal(err)
	}
}

func TestComplexityMayOnlyFall(t *testing.T) {
	listed := paths{"deleted": 30, "mended": 30, "simpler": 30, "same": 30, "worse": 30}
	found := paths{"mended": 15, "simpler": 20, "same": 30, "worse": 31, "new": 16, "short": 15}
	if got := found.over(listed); !slices.Equal(got, []string{"new", "worse"}) {
		t.Errorf("%v are over the limit", got)
	}
	if got := found.lowered(listed); got != "same 30\nsimpler 20\nworse 30\n" {
		t.Errorf("the list became:\n%s", got)
	}
}
