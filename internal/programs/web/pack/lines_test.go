package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestAModuleWithoutLinesRunsAndNamesWhereItPanics(t *testing.T) {
	file := filepath.Join(t.TempDir(), "deep.wasm")
	goTool("build", "-o", file, "./testdata/deep")
	whole, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	small, err := joinData(whole, dropLines)
	if err != nil || bytes.Contains(small, []byte("deep/main.go")) {
		t.Fatalf("the file's name is still there; error %v", err)
	}
	if err := os.WriteFile(file, small, 0o644); err != nil {
		t.Fatal(err)
	}
	run := exec.Command("node", filepath.Join(goTool("env", "GOROOT"), "lib", "wasm", "wasm_exec_node.js"), file)
	run.Env = []string{} // the module has room for only a few kB of it
	out, err := run.CombinedOutput()
	for _, want := range []string{"sum: 500500", "recovered: true", "panic: enough", "main.giveUp("} {
		if !strings.Contains(string(out), want) {
			t.Fatalf("it ended with %v, and without %q:\n%s", err, want, out)
		}
	}
}
