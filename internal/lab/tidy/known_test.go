package tidy

import (
	"flag"
	"os"
	"path"
	"testing"

	"layermesh/internal/lab/known/issues"
)

var rewrite = flag.Bool("rewrite", false, "make docs/known-issues.md afresh from the source")

func TestTheKnownIssuesAreThoseThatTheSourceRecords(t *testing.T) {
	const name = "docs/known-issues.md"
	open, err := issues.Gather(os.DirFS(root))
	if err != nil {
		t.Fatal(err)
	}
	page := issues.Page(open)
	if *rewrite {
		if err := os.WriteFile(path.Join(root, name), []byte(page), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if read(t, name) != page {
		t.Errorf("%s is out of date: run `make known-issues`", name)
	}
}
