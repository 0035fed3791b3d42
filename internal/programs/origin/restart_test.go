package origin

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/ledger/publish"
	"layermesh/internal/network/node"
	"layermesh/internal/programs/dashboard"
)

// handIn makes one request, as the named encoder, for a segment that is ready now.
func handIn(t *testing.T, r running, feed string, index int, receipt string) (ingest.Ack, error) {
	c := must(ingest.NewClient(r.admin.url, must(r.folder.token(ingestTokenFile))))
	return c.Put(t.Context(), ingest.Segment{Feed: feed, Index: index, Ready: time.Now(), Layers: [][]byte{fmt.Append(nil, feed, index), nil}}, receipt)
}

// bearOut has a tracker agree with a receipt, so that it does not matter how long an origin with no disk took to start.
func (r running) bearOut(place publish.Receipt) {
	held := must(stream.Sign(r.broadcast.Key, r.broadcast.Name, r.broadcast.Format, place.Seq, place.Due, make([][]byte, 2)))
	r.announcer.writing.Lock()
	defer r.announcer.writing.Unlock()
	r.announcer.publisher.Vouch(node.Now(), held.Manifest)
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
		}
	}
	return acks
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
	cfg := testConfig(t)
	cfg.HistoryS, cfg.DelayMs = 0, 400 // so that the backup's segments are soon gone from the folder
	backup := filepath.Join(t.TempDir(), "backup")
	first := start(t, cfg, false)
	handInRun(t, first, "a", 0, 3)
	if err := os.CopyFS(backup, os.DirFS(cfg.Data)); err != nil {
		t.Fatal(err)
	}
	used := handInRun(t, first, "a", 3, 10)[9].Seq
	first.stop()

	restoreInPlace(t, backup, cfg.Data)
	if got := handInRun(t, start(t, cfg, false), "b", 0, 1)[0].Seq; got <= used {
		t.Fatalf("%d numbers had been used, and the restored folder went on with %d", used, got)
	}
}

// The disk is whole, and has only had its permissions set to what they were, as a
// deployment's `chmod -R` or `chown -R` does at every start.
func TestRestartAfterChmodLeavesNoGap(t *testing.T) {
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

// After a restart the standby may ask first. It must not gain the floor by being refused.
func TestStandbyDoesNotSilenceTheReceipt(t *testing.T) {
	cfg := testConfig(t)
	cfg.Key, cfg.Name, cfg.SegmentMs = filepath.Join(t.TempDir(), "key"), "final", 1000
	must(CreateKey(cfg.Key))
	first := start(t, cfg, true)
	last := handInRun(t, first, "main", 0, 2)[1]
	first.stop()

	cfg.Data = t.TempDir()
	second := start(t, cfg, false)
	second.bearOut(publish.Receipt{Seq: last.Seq, Due: time.Duration(last.DueMs) * time.Millisecond})
	if _, err := handIn(t, second, "standby", 0, ""); !ingest.Passing(err) {
		t.Fatalf("the standby got %v", err)
	}
	time.Sleep(time.Second)
	if ack := patiently(func() (ingest.Ack, error) { return handIn(t, second, "main", 2, last.Receipt) }); ack.Seq != last.Seq+1 {
		t.Fatalf("with the receipt for %d, the encoder got %d", last.Seq, ack.Seq)
	}
}

// The same with an old image of the disk, where the outcome is a reuse.
func TestStandbyDoesNotCauseAReuse(t *testing.T) {
	cfg := testConfig(t)
	cfg.DelayMs = 400
	first := start(t, cfg, false)
	handInRun(t, first, "main", 0, 3)
	// A hard link brings back the very file, as an image does, once its bytes are put back too.
	record, image := must(filepath.Glob(filepath.Join(cfg.Data, broadcastsDir, "*", "furthest")))[0], filepath.Join(cfg.Data, "image")
	linked, was := os.Link(record, image), must(os.ReadFile(record))
	last := handInRun(t, first, "main", 3, 7)[6]
	first.stop()
	if err := errors.Join(linked, os.WriteFile(image, was, 0o600), os.Rename(image, record)); err != nil {
		t.Fatal(err)
	}
	files := must(filepath.Glob(filepath.Join(cfg.Data, broadcastsDir, "*", "*.seg")))
	for _, file := range files[3:] {
		os.Remove(file)
	}
	time.Sleep(time.Second)

	second, receipt := start(t, cfg, false), last.Receipt
	for index := 10; index < 200; index++ {
		for _, feed := range []string{"standby", "main"} {
			ack, err := handIn(t, second, feed, index, map[string]string{"main": receipt}[feed])
			if refusal, ok := errors.AsType[*ingest.Refusal](err); ok && refusal.Status == http.StatusGone && feed == "main" {
				receipt = "" // as an encoder may
			}
			if err == nil && ack.Seq <= last.Seq {
				t.Fatalf("the origin was shown the receipt for %d, and then gave %d to the %s", last.Seq, ack.Seq, feed)
			} else if err == nil {
				return
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
	t.Fatal("nothing was taken")
}

// An encoder that was last told 429, and then stopped, leaves a sound origin with no feed.
func TestEncoderThatStopsWhileEarlyIsNoFeed(t *testing.T) {
	s := start(t, testConfig(t), false)
	for index, err := 0, error(nil); err == nil; index++ {
		_, err = handIn(t, s, "a", index, "")
	}
	time.Sleep(3 * time.Second)
	if code, body := get(http.DefaultClient, s.admin.url+"/healthz"); s.announcer.condition().status != dashboard.NoFeed {
		t.Fatalf("/healthz answers %d %s%s", code, body, s.announcer.condition().problem)
	}
}

// The guide lets the folder under broadcasts/ be deleted when it is over.
func TestNewDoesNotBeginANameThatTheFolderRemembers(t *testing.T) {
	cfg := testConfig(t)
	cfg.Name = "final"
	first := start(t, cfg, true)
	handInRun(t, first, "a", 0, 3)
	first.stop()
	os.RemoveAll(filepath.Join(cfg.Data, broadcastsDir))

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
	cfg := testConfig(t)
	cfg.URL = "http://live.example.org"
	first := start(t, cfg, false)
	first.stop()
	taken := must(net.Listen("tcp", "127.0.0.1:0"))
	defer taken.Close()
	clash := cfg
	clash.Listen = taken.Addr().String()
	refused(t, clash, true, "--listen")
	if noted := must(ReadLink(cfg.Data)); noted.String() != first.Link().String() {
		t.Errorf("the folder's link is %v, and not %v", noted, first.Link())
	}
	if again := start(t, cfg, false).Link(); again.String() != first.Link().String() {
		t.Errorf("the origin resumes %v, and not %v", again, first.Link())
	}
}
