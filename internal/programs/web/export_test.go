package web

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAnExportReplacesOnlyAnEarlierOne(t *testing.T) {
	dir := t.TempDir()
	front, script := filepath.Join(dir, index), filepath.Join(dir, "built", "a.js")
	try := func(release string, wantOK bool, wantFront, wantScript string) {
		t.Helper()
		err := export(dir, map[string][]byte{index: []byte(release), "built/a.js": []byte(release)})
		gotFront, _ := os.ReadFile(front)
		gotScript, _ := os.ReadFile(script)
		if (err == nil) != wantOK || string(gotFront) != wantFront || string(gotScript) != wantScript {
			t.Fatalf("exporting %q gave %v, and left %q and %q", release, err, gotFront, gotScript)
		}
	}
	os.WriteFile(front, []byte("the site's own"), 0o644)
	try("old", false, "the site's own", "")
	os.Remove(front)
	try("old", true, "old", "old")
	try("new", true, "new", "new")
	os.WriteFile(front, []byte("edited"), 0o644)
	try("newer", false, "edited", "new")
}
