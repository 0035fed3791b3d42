package tidy

import (
	"fmt"
	"go/ast"
	"go/types"
	"slices"
	"strings"
	"testing"
)

// outsideWorld is the packages, with all those under them, through which
// something other than its inputs could reach a machine.
var outsideWorld = []string{"context", "crypto/rand", "io/fs", "log", "net", "os", "runtime", "sync", "syscall"}

// impureFunctions are the doors to the outside in packages that are otherwise safe.
var impureFunctions = map[string][]string{
	"time": {"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTicker", "NewTimer"},
	"maps": {"All", "Keys", "Values"},
	"fmt":  {"Print", "Printf", "Println"},
}

// impurities lists whatever could make two runs of a package differ.
func impurities(t *testing.T, patterns ...string) (found []string) {
	for _, p := range load(t, patterns...) {
		for _, file := range p.Syntax {
			for node := range ast.Preorder(file) {
				if what := impurity(node, p.TypesInfo); what != "" {
					found = append(found, fmt.Sprintf("%v: %s", p.Fset.Position(node.Pos()), what))
				}
			}
		}
	}
	return found
}

func impurity(node ast.Node, info *types.Info) string {
	switch node := node.(type) {
	case *ast.GoStmt:
		return "a goroutine"
	case *ast.ChanType, *ast.SelectStmt:
		return "a channel"
	case *ast.RangeStmt:
		if _, ok := info.TypeOf(node.X).Underlying().(*types.Map); ok {
			return "the order of a map"
		}
	case *ast.ImportSpec:
		imported := info.PkgNameOf(node).Imported().Path()
		if slices.ContainsFunc(outsideWorld, func(p string) bool { return strings.HasPrefix(imported+"/", p+"/") }) {
			return "package " + imported
		}
	case *ast.Ident:
		f, ok := info.Uses[node].(*types.Func)
		if !ok || f.Signature().Recv() != nil {
			break
		}
		globalRandom := strings.HasPrefix(f.Pkg().Path(), "math/rand") && !strings.HasPrefix(f.Name(), "New")
		if globalRandom || slices.Contains(impureFunctions[f.Pkg().Path()], f.Name()) {
			return f.FullName()
		}
	}
	return ""
}

func TestCoreIsDeterministic(t *testing.T) {
	for _, impurity := range impurities(t, module+corePath+"...") {
		t.Errorf("%s has no place in the core", impurity)
	}
}

func TestImpuritiesWouldBeCaught(t *testing.T) {
	found := strings.Join(impurities(t, "./testdata/impure"), "\n")
	for _, want := range []string{"package sync/atomic", "time.Now", "math/rand/v2.IntN", "a goroutine", "a channel", "the order of a map", "maps.Keys"} {
		if !strings.Contains(found, want) {
			t.Errorf("%s went unnoticed among:\n%s", want, found)
		}
	}
}
