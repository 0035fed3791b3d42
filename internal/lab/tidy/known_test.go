package tidy

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

var (
	testFunction = regexp.MustCompile(`(?ms)^func (Test\w+)\(.*?^}`)
	bugMark      = regexp.MustCompile(`known\.Bug\(t, "|known\.Rate\{Bug: "`)
	namedTest    = regexp.MustCompile(`\x60(Test\w+)\x60`)
)

func TestTheKnownIssuesAreTheExpectedFailures(t *testing.T) {
	issues := read(t, "docs/known-issues.md")
	listed := map[string]bool{}
	for _, m := range namedTest.FindAllStringSubmatch(issues, -1) {
		listed[m[1]] = true
	}
	err := fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && ignored.MatchString(entry.Name()):
			return fs.SkipDir
		case !strings.HasSuffix(name, "_test.go"):
			return nil
		}
		for _, m := range testFunction.FindAllStringSubmatch(read(t, name), -1) {
			if test := m[1]; bugMark.MatchString(m[0]) {
				if !listed[test] {
					t.Errorf("%s is expected to fail, but the known issues do not name it", test)
				}
				delete(listed, test)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	for test := range listed {
		t.Errorf("the known issues name %s, but no such test is expected to fail", test)
	}
}
