package main

import (
	"bytes"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/programs/origin"
	"layermesh/internal/video/clip"
)

func TestAnExportReplacesNothingAndLeavesNothingUnfinished(t *testing.T) {
	t.Parallel()
	data, out := t.TempDir(), t.TempDir()
	key, err := origin.CreateKey(filepath.Join(data, "origin.key"))
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	check(err)
	for name, layers := range map[string][][]byte{"final": clip.Segment(0, clip.Ladder()), "noise": {{1}, {2}, {3}}} {
		a, err := archive.Open(archive.Config{Root: filepath.Join(data, "archive"), Stream: stream.Identity{Key: key.Public().(ed25519.PublicKey), Name: name}, Limit: 1e9})
		check(err)
		seg, err := stream.Sign(key, name, stream.Format{Segment: time.Second, Delay: time.Second, Ladder: clip.Ladder()}, 1, time.Hour, layers)
		check(err)
		check(a.Put(seg))
	}
	check(os.WriteFile(filepath.Join(out, "own.mp4"), []byte("the only copy"), 0o600))
	check(os.WriteFile(filepath.Join(data, "long.toml"), []byte("history_s = 2000000000"), 0o600))

	for args, want := range map[string]string{
		"good.mp4 --broadcast final":                          "segments 1 to 1\nno holes\n",
		"own.mp4 --broadcast final":                           "already exists",
		"new.mp4 --broadcast noise":                           "does not carry H.264",
		"new.mp4 --broadcast semi":                            "one of final, noise",
		"new.mp4 --broadcast final --layer 4":                 "use 1 to 3",
		"new.mp4 --broadcast final --match 2":                 "there is no match 2",
		"new.mp4 --broadcast final --from 45":                 "is not a time",
		"new.mp4 --broadcast final --from 45:00":              "between --from and --to",
		"new.mp4 --broadcast final -c " + data + "/long.toml": "can spare 0",
	} {
		var said bytes.Buffer
		file, rest, _ := strings.Cut(args, " ")
		status := run(t.Context(), append([]string{"export", "--data", data, "-o", filepath.Join(out, file)}, strings.Fields(rest)...), &said, &said)
		if !strings.Contains(said.String(), want) || (status == 0) != (file == "good.mp4") {
			t.Errorf("%s ended with %d: %s", args, status, &said)
		}
	}
	own, _ := os.ReadFile(filepath.Join(out, "own.mp4"))
	if files, _ := os.ReadDir(out); len(files) != 2 || string(own) != "the only copy" {
		t.Errorf("it left %v", files)
	}
}
