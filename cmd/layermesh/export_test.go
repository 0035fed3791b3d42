package main

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/programme"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/library"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/video/clip"
)

func TestAnExportReplacesNothingAndLeavesNothingUnfinished(t *testing.T) {
	data, out := t.TempDir(), t.TempDir()
	key, err := folder.CreateKey(filepath.Join(data, "origin.key"))
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	check(err)
	for name, layers := range map[string][][]byte{"final": clip.Segment(0, clip.Ladder()), "noise": {{1}, {2}, {3}}} {
		a := archive.New(archive.Config{Root: filepath.Join(data, "archive"), Limit: 1e9})
		seg, err := stream.Sign(key, name, stream.Format{Segment: time.Second, Delay: time.Second, Ladder: clip.Ladder()}, 1, time.Hour, layers)
		check(err)
		check(a.Put(archive.LabelOf(stream.Identity{Key: key.Public().(ed25519.PublicKey), Name: name}), seg))
	}
	check(os.WriteFile(filepath.Join(out, "own.mp4"), []byte("the only copy"), 0o600))
	free, err := store.Free(out)
	check(err)
	if err := (&exportCmd{Out: filepath.Join(out, "new.mp4")}).checkRoom(max(free-1e6, 1), settings.Config{Data: data}); err == nil || !strings.Contains(err.Error(), "can spare") {
		t.Errorf("a file that would leave the origin no room is answered with %v", err)
	}
	check(os.WriteFile(filepath.Join(data, "full.toml"), []byte("archive_gb = 1"), 0o600))
	defer func() { roomIn = library.RoomIn }()
	roomIn = func(dir string, cfg settings.Config) (float64, error) {
		if cfg.ArchiveGB == 1 {
			return 0, nil
		}
		return library.RoomIn(dir, cfg)
	}

	for args, want := range map[string]string{
		"new.mp4 --broadcast final -c " + data + "/full.toml": "can spare 0",
		"good.mp4 --broadcast final":                          "segments 1 to 1\nnot known to be whole",
		"own.mp4 --broadcast final":                           "already exists",
		"new.mp4 --broadcast noise":                           "does not carry H.264",
		"new.mp4 --broadcast semi":                            "one of final, noise",
		"new.mp4 --broadcast final --layer 4":                 "use 1 to 3",
		"new.mp4 --broadcast final --match 2":                 "there is no match 2",
		"new.mp4 --broadcast final --from 45":                 "is not a time",
		"new.mp4 --broadcast final --from 45:00":              "between --from and --to",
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

func TestAStoppedMembersExportIsCalledWholeOnlyIfItsMatchHadEnded(t *testing.T) {
	t.Parallel()
	data, f := t.TempDir(), stream.Format{Segment: time.Second, Delay: time.Second, Ladder: clip.Ladder()}
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	label := archive.LabelOf(stream.Identity{Key: key.Public().(ed25519.PublicKey), Name: "final"})
	c := archive.NewCatalogue(f, stream.Mark{Seq: 2}, time.Hour, programme.Programme{Count: 2, Matches: []programme.Match{
		{ID: 1, State: programme.Ended, Start: time.Hour - f.Delay - f.Segment, Stop: time.Hour, First: 1, Last: 1}, {ID: 2, State: programme.Live, First: 2},
	}})
	c.Shared = true
	a := archive.New(archive.Config{Root: filepath.Join(data, "archive"), Limit: 1e9})
	for n := range 2 {
		seg, err := stream.Sign(key, "final", f, uint32(n+1), time.Hour+time.Duration(n)*f.Segment, clip.Segment(n, f.Ladder))
		if err := errors.Join(err, a.Learn(archive.Inventory{label: {Catalogue: c}}), a.Put(label, seg)); err != nil {
			t.Fatal(err)
		}
	}
	for what, whole := range map[string]bool{"--match=1": true, "--match=2": false, "--match=3": false, "--all": false} {
		var said bytes.Buffer
		run(t.Context(), []string{"export", "--data", data, "--broadcast", "final", "-o", filepath.Join(t.TempDir(), "new.mp4"), what}, &said, &said)
		if strings.Contains(said.String(), "no holes") != whole || strings.Contains(said.String(), "other members may have more") == whole {
			t.Errorf("%s says %s", what, &said)
		}
	}
}
