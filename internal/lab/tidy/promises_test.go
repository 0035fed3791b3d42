package tidy

import (
	"regexp"
	"strings"
	"testing"
)

func TestTheChecksThatThePromisesNameExist(t *testing.T) {
	promises := read(t, "docs/promises.md")
	for _, kind := range []struct {
		named, defined string
		files          []string
	}{
		{`(Test\w+)`, `\nfunc (Test\w+)`, glob("cmd/*/*_test.go", "internal/*/*_test.go", "internal/*/*/*_test.go", "internal/*/*/*/*_test.go")},
		{`([a-z-]+)`, `(?:&plan\{name: |\w+Plan\()"([a-z-]+)"`, glob("internal/lab/audit/plan_*.go")},
		{`make ([a-z-]+)`, `\n([a-z-]+):`, glob("Makefile", "make/*.mk")},
	} {
		defined, definition := map[string]bool{}, regexp.MustCompile(kind.defined)
		for _, file := range kind.files {
			for _, m := range definition.FindAllStringSubmatch(read(t, file), -1) {
				defined[m[1]] = true
			}
		}
		for _, m := range regexp.MustCompile("`"+kind.named+"`").FindAllStringSubmatch(promises, -1) {
			if !defined[m[1]] {
				t.Errorf("docs/promises.md names %s, which is not in %s", m[0], strings.Join(kind.files, " "))
			}
		}
	}
}
