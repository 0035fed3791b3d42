package tidy

import (
	"go/ast"
	"go/types"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
)

func load(t *testing.T, patterns ...string) []*packages.Package {
	mode := packages.NeedName | packages.NeedSyntax | packages.NeedTypes | packages.NeedTypesInfo
	loaded, err := packages.Load(&packages.Config{Mode: mode}, patterns...)
	if err != nil || packages.PrintErrors(loaded) > 0 {
		t.Fatalf("loading %v: %v", patterns, err)
	}
	return loaded
}

// Exported fields are of the values that parts hand to each other. The rest are state.
func TestOnlyItsOwnMethodsWriteTheStateOfAViewersPart(t *testing.T) {
	for _, p := range load(t, module+corePath+"peer/...") {
		for _, file := range p.Syntax {
			for _, decl := range file.Decls {
				if f, ok := decl.(*ast.FuncDecl); ok && !strings.HasPrefix(f.Name.Name, "New") {
					for _, field := range foreignWrites(f, p.TypesInfo) {
						t.Errorf("%v: %s is another's", p.Fset.Position(field.Pos()), types.ExprString(field))
					}
				}
			}
		}
	}
}

// foreignWrites returns the unexported fields that a function sets, other than its receiver's own.
func foreignWrites(f *ast.FuncDecl, info *types.Info) (fields []ast.Expr) {
	var own types.Object
	if f.Recv != nil && len(f.Recv.List[0].Names) > 0 {
		own = info.Defs[f.Recv.List[0].Names[0]]
	}
	for node := range ast.Preorder(f) {
		var targets []ast.Expr
		switch node := node.(type) {
		case *ast.AssignStmt:
			targets = node.Lhs
		case *ast.IncDecStmt:
			targets = []ast.Expr{node.X}
		}
		for _, target := range targets {
			if index, ok := target.(*ast.IndexExpr); ok {
				target = index.X
			}
			field, ok := target.(*ast.SelectorExpr)
			if ok && !field.Sel.IsExported() && (own == nil || !holds(own.Type(), info.TypeOf(field.X))) {
				fields = append(fields, field)
			}
		}
	}
	return fields
}

// holds reports whether a type is the receiver's, or is a plain record with no methods to write it by.
func holds(receiver, t types.Type) bool {
	if pointer, ok := t.(*types.Pointer); ok {
		t = pointer.Elem()
	}
	return types.Identical(receiver, types.NewPointer(t)) || types.NewMethodSet(types.NewPointer(t)).Len() == 0
}
