package main

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"
)

const deadLink = "http://127.0.0.1:1/#name=final&key=AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8"

// runFor runs a command line for at most a time, and returns its status and all that it said.
func runFor(t *testing.T, limit time.Duration, args ...string) (int, string) {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	var out bytes.Buffer
	return run(ctx, args, &out, &out), out.String()
}

// keepFile writes a file, and returns a check that it is still as written.
func keepFile(t *testing.T, path string, data []byte) (check func(after string)) {
	t.Helper()
	if err := os.WriteFile(path, data, 0o644); err != nil {
		t.Fatal(err)
	}
	return func(after string) {
		t.Helper()
		if now, err := os.ReadFile(path); !bytes.Equal(now, data) {
			t.Errorf("%s: %s had %d bytes, and now has %d others (%v)", after, filepath.Base(path), len(data), len(now), err)
		}
	}
}

func TestWatchKeepsAnEarlierRecording(t *testing.T) {
	for name, more := range map[string][]string{"a bad flag": {"--udp", "nonsense"}, "a broadcast that is over": nil} {
		file := filepath.Join(t.TempDir(), "match.mp4")
		kept := keepFile(t, file, []byte("the first half"))
		runFor(t, time.Second, append([]string{"watch", deadLink, "--quiet", "-o", file}, more...)...)
		kept("watch -o, with " + name)
	}
}

func TestPreviewKeepsItsOwnInput(t *testing.T) {
	clip, err := os.ReadFile(twoSeconds(t))
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	input := filepath.Join(dir, "1.mp4")
	kept := keepFile(t, input, clip)
	runFor(t, time.Minute, "encode", input, "--preview", dir, "--size", "128x128")
	kept("encode 1.mp4 --preview .")

	kept = keepFile(t, filepath.Join(dir, "2.mp4"), clip)
	runFor(t, time.Minute, "encode", filepath.Join(dir, "misspelt.mp4"), "--preview", dir, "--size", "128x128")
	kept("a preview of a file that is not there")
}
