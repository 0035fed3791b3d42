//go:build browser && install

package e2e

import (
	"bufio"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"layermesh/internal/network/streamlink"
)

func runIn(t *testing.T, dir string, command ...string) string {
	t.Helper()
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%q: %v\n%s", command, err, out)
	}
	return strings.TrimSpace(string(out))
}

// freshClone returns a checkout of the last commit, with nothing beside it.
func freshClone(t *testing.T) string {
	dir := t.TempDir()
	runIn(t, dir, "git", "clone", "file://"+must(filepath.Abs("../../../..")), "checkout")
	return filepath.Join(dir, "checkout")
}

func wantAPicture(t *testing.T, link streamlink.Link) {
	t.Helper()
	if v := open(t, link).watch(5); slices.Contains(v.Layers, 0) {
		t.Error("it skipped:", v.Layers)
	}
}

func TestAFreshClonePlaysTheDemo(t *testing.T) {
	demo := exec.Command("make", "-C", freshClone(t), "demo")
	greeting := bufio.NewScanner(must(demo.StdoutPipe()))
	start(t, demo)
	for greeting.Scan() && !strings.Contains(greeting.Text(), "://") {
	}
	link, err := streamlink.Parse(greeting.Text())
	if err != nil {
		t.Fatal(err)
	}
	wantAPicture(t, link)
}

func TestAFreshCloneInstallsAProgramThatBroadcastsWithoutIt(t *testing.T) {
	checkout, root := freshClone(t), t.TempDir()
	places := []string{"DESTDIR=" + root, "PREFIX=/my programs"}
	commit := runIn(t, checkout, "git", "rev-parse", "--short", "HEAD")
	runIn(t, checkout, append([]string{"make", "install"}, places...)...)
	must(0, os.RemoveAll(checkout))

	defer func(built string) { layermesh = built }(layermesh)
	layermesh = filepath.Join(root, "my programs/bin/layermesh")
	if version := runIn(t, root, layermesh, "version"); !strings.HasSuffix(version, "(commit "+commit+")") {
		t.Errorf("the program of commit %s says %q", commit, version)
	}
	o := startOrigin(t, nil, 0, "PAGE=")
	if strings.HasPrefix(o.link.String(), site) {
		t.Fatal("the page is not the installed program's:", o.link)
	}
	o.encode("test", "--size", "320x176", "--layers-kbps", "200,300")
	wantAPicture(t, o.link)

	runIn(t, "../../../..", append([]string{"make", "uninstall"}, places...)...)
	must(0, filepath.WalkDir(root, func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			t.Error("make uninstall left", path)
		}
		return err
	}))
}
