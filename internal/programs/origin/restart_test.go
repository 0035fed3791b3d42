package origin

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
)

// handIn makes one request, as the named encoder, for a segment that is ready now.
func handIn(t *testing.T, r running, feed string, index int, receipt string) (ingest.Ack, error) {
	return r.encoder().Put(t.Context(), ingest.Segment{Feed: feed, Index: index, Ready: time.Now(), Layers: [][]byte{fmt.Append(nil, feed, index), nil}}, receipt)
}

// handInRun has n segments of an encoder accepted, and returns their acknowledgements.
func handInRun(t *testing.T, r running, feed string, from, n int) (acks []ingest.Ack) {
	t.Helper()
	receipt := ""
	for index, limit := from, time.Now().Add(30*time.Second); len(acks) < n; time.Sleep(50 * time.Millisecond) {
		ack, err := handIn(t, r, feed, index, receipt)
		switch {
		case err == nil:
			acks, receipt, index = append(acks, ack), ack.Receipt, index+1
		case time.Now().After(limit):
			t.Fatal(err)
		case strings.Contains(err.Error(), "may have gone out"): // an encoder drops such a one
			index++
		}
	}
	return acks
}

func TestRestoredBackupReusesNoNumber(t *testing.T) {
	memnet.Test(t, testRestoredBackupReusesNoNumber)
}

func testRestoredBackupReusesNoNumber(t *testing.T) {
	cfg := testConfig(t)
	backup := cfg
	backup.Data = filepath.Join(t.TempDir(), "backup")
	// live runs an origin, with a new encoder, for one segment.
	live := func(cfg settings.Config) uint32 {
		s := start(t, cfg, false)
		defer s.stop()
		return handInRun(t, s.released(t), rand.Text(), 0, 1)[0].Seq
	}
	live(cfg)
	if err := os.CopyFS(backup.Data, os.DirFS(cfg.Data)); err != nil {
		t.Fatal(err)
	}
	live(cfg)
	used, restored, next := live(cfg), live(backup), live(backup)
	if used != 3 || restored <= used || next != restored+1 {
		t.Fatalf("after %d, the backup went on with %d and %d", used, restored, next)
	}
}

// An image passes for the original, so only a witness can give it away. Here that is the main encoder, whose segment is not wanted.
func TestAReceiptShowsThatADiskIsAnOldImage(t *testing.T) {
	memnet.Test(t, testAReceiptShowsThatADiskIsAnOldImage)
}

func testAReceiptShowsThatADiskIsAnOldImage(t *testing.T) {
	cfg := testConfig(t)
	cfg.DelayMs = 400
	first := start(t, cfg, false)
	handInRun(t, first, "main", 0, 3)
	first.stop()
	head := filepath.Join(first.saved.Path, ledger.HeadFile)
	image, marker := must(os.ReadFile(head)), must(filepath.Glob(filepath.Join(first.saved.Path, "saves-*")))[0]
	first = start(t, cfg, false)
	last := handInRun(t, first, "main", 3, 7)[6]
	first.stop()
	if err := errors.Join(os.WriteFile(head, image, 0o600), os.Rename(must(filepath.Glob(filepath.Join(first.saved.Path, "saves-*")))[0], marker)); err != nil {
		t.Fatal(err)
	}

	must(0, os.RemoveAll(cfg.ArchiveRoot())) // or that would give it away
	warnings := &counted{text: "the disk is an old one"}
	second := startWith(t, cfg, Options{Log: slog.New(slog.NewTextHandler(warnings, nil))})
	if st := second.seat.Status(); !st.Serving || st.Last.Seq != 3 {
		t.Fatalf("the image did not pass for the original: %+v", st)
	}
	await(t, "the receipt is heeded", func() bool {
		handIn(t, second, "main", 10, last.Receipt)
		return second.seat.Status().Last.Seq >= last.Seq
	})
	if got := handInRun(t, second.released(t), "standby", 0, 1)[0].Seq; got <= last.Seq {
		t.Fatalf("the origin was shown the receipt for %d, and then gave %d", last.Seq, got)
	}
	if got := warnings.lines.Load(); got != 1 {
		t.Errorf("it warned %d times", got)
	}
}

// restoreInPlace does what `rsync -a --delete from/ to/` does: it leaves alone the files that have not changed.
func restoreInPlace(t *testing.T, from, to string) {
	fs.WalkDir(os.DirFS(to), ".", func(name string, d fs.DirEntry, _ error) error {
		if _, err := os.Stat(filepath.Join(from, name)); errors.Is(err, os.ErrNotExist) {
			os.Remove(filepath.Join(to, name))
		}
		return nil
	})
	fs.WalkDir(os.DirFS(from), ".", func(name string, d fs.DirEntry, _ error) error {
		if d.IsDir() {
			return os.MkdirAll(filepath.Join(to, name), 0o700)
		}
		want, err := os.ReadFile(filepath.Join(from, name))
		if have, missing := os.ReadFile(filepath.Join(to, name)); err == nil && (missing != nil || !bytes.Equal(have, want)) {
			path, at := filepath.Join(to, name), must(d.Info()).ModTime()
			if err := errors.Join(os.WriteFile(path+"~", want, 0o600), os.Chtimes(path+"~", at, at), os.Rename(path+"~", path)); err != nil {
				t.Fatal(err)
			}
		}
		return nil
	})
}

// A tool that skips unchanged files leaves the lock, and all else that it can, as it was.
func TestBackupRestoredInPlaceReusesNoNumber(t *testing.T) {
	memnet.Test(t, testBackupRestoredInPlaceReusesNoNumber)
}

func testBackupRestoredInPlaceReusesNoNumber(t *testing.T) {
	cfg := testConfig(t)
	cfg.HistoryS, cfg.DelayMs = 0, 400 // so that the backup's segments are soon gone from the folder
	backup := filepath.Join(t.TempDir(), "backup")
	first := start(t, cfg, false)
	handInRun(t, first, "a", 0, 3)
	first.stop()
	if err := os.CopyFS(backup, os.DirFS(cfg.Data)); err != nil {
		t.Fatal(err)
	}
	first = start(t, cfg, false)
	used := handInRun(t, first, "a", 3, 10)[9].Seq
	first.stop()

	restoreInPlace(t, backup, cfg.Data)
	if got := handInRun(t, start(t, cfg, false).released(t), "b", 0, 1)[0].Seq; got <= used {
		t.Fatalf("%d numbers had been used, and the restored folder went on with %d", used, got)
	}
}

// The disk is whole, and has only had its permissions set to what they were, as a
// deployment's `chmod -R` or `chown -R` does at every start.
func TestRestartAfterChmodLeavesNoGap(t *testing.T) {
	memnet.Test(t, testRestartAfterChmodLeavesNoGap)
}

func testRestartAfterChmodLeavesNoGap(t *testing.T) {
	cfg := testConfig(t)
	first := start(t, cfg, false)
	used := handInRun(t, first, "a", 0, 3)[2].Seq
	first.stop()
	time.Sleep(time.Second)
	filepath.WalkDir(cfg.Data, func(path string, d fs.DirEntry, _ error) error { return os.Chmod(path, must(d.Info()).Mode()) })
	if got := handInRun(t, start(t, cfg, false), "b", 0, 1)[0].Seq; got != used+1 {
		t.Fatalf("after %d came %d", used, got)
	}
}

// The guide lets the folder under broadcasts/ be deleted when it is over.
func TestNewDoesNotBeginANameThatTheFolderRemembers(t *testing.T) {
	memnet.Test(t, testNewDoesNotBeginANameThatTheFolderRemembers)
}

func testNewDoesNotBeginANameThatTheFolderRemembers(t *testing.T) {
	cfg := testConfig(t)
	cfg.Name = "final"
	first := start(t, cfg, true)
	handInRun(t, first, "a", 0, 3)
	first.stop()
	os.RemoveAll(filepath.Join(cfg.Data, folder.BroadcastsDir))

	s, err := Start(t.Context(), cfg, Options{New: true, Log: quiet})
	if err != nil {
		return
	}
	defer func() { s.fail(nil); s.Wait() }()
	if got := handInRun(t, running{Server: s}, "b", 0, 1)[0].Seq; got <= 3 && s.Link().Stream.Tag() == first.Link().Stream.Tag() {
		t.Fatalf("number %d was used again, under the same key and name", got)
	}
}

func TestANewBroadcastThatFailsToStartKeepsTheLastLink(t *testing.T) {
	memnet.Test(t, testANewBroadcastThatFailsToStartKeepsTheLastLink)
}

func testANewBroadcastThatFailsToStartKeepsTheLastLink(t *testing.T) {
	cfg := testConfig(t)
	cfg.URL = "http://live.example.org"
	first := start(t, cfg, false)
	first.stop()
	taken := memnet.Listen(t)
	defer taken.Close()
	clash := cfg
	clash.Listen = taken.Addr().String()
	refused(t, clash, true, "--listen")
	if noted := must(folder.ReadLink(cfg.Data)); noted.String() != first.Link().String() {
		t.Errorf("the folder's link is %v, and not %v", noted, first.Link())
	}
	if again := start(t, cfg, false).Link(); again.String() != first.Link().String() {
		t.Errorf("the origin resumes %v, and not %v", again, first.Link())
	}
}

// counted is a log's output, of which it counts the lines that have a text.
type counted struct {
	text  string
	lines atomic.Int32
}

func (c *counted) Write(line []byte) (int, error) {
	c.lines.Add(int32(strings.Count(string(line), c.text)))
	return len(line), nil
}

func TestAnOriginThatIsHeldDoesNotKeepFindingItsDiskOld(t *testing.T) {
	memnet.Test(t, testAnOriginThatIsHeldDoesNotKeepFindingItsDiskOld)
}

func testAnOriginThatIsHeldDoesNotKeepFindingItsDiskOld(t *testing.T) {
	cfg := testConfig(t)
	first := start(t, cfg, true)
	handInRun(t, first, "main", 0, 3)
	first.stop()
	backup, warnings := cfg, &counted{text: "the disk is an old one"}
	backup.Data = filepath.Join(t.TempDir(), "backup")
	must(0, os.CopyFS(backup.Data, os.DirFS(cfg.Data)))
	held := startWith(t, backup, Options{Log: slog.New(slog.NewTextHandler(warnings, nil))})
	for index := range 10 {
		handIn(t, held, "standby", index, "")
		time.Sleep(time.Second)
	}
	if st := held.seat.Status(); !st.Serving || !st.Programme.Held || warnings.lines.Load() > 0 {
		t.Errorf("it warned %d times, and is %+v", warnings.lines.Load(), st)
	}
}
