package output

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"layermesh/internal/video/media"
)

var fragment = media.Fragment{Init: []byte("init "), Data: []byte("data")}

func TestANamedPipeWaitsForItsPlayerAndEndsWithIt(t *testing.T) {
	name := filepath.Join(t.TempDir(), "pipe")
	if err := syscall.Mkfifo(name, 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := Create(name)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	p := NewPipe(file)
	if p.Ready(100 * time.Millisecond) {
		t.Error("a segment would be reported as played, and kept for a player that has yet to start")
	}
	player, err := os.Open(name)
	if err != nil {
		t.Fatal(err)
	}
	if !p.Ready(time.Minute) || p.Write(t.Context(), fragment) != nil {
		t.Fatal("the player was given nothing")
	}
	player.Close()
	if !p.Ready(10 * time.Second) {
		t.Fatal("a player that has gone is taken to be paused")
	}
	if err := p.Write(t.Context(), fragment); !errors.Is(err, syscall.EPIPE) {
		t.Errorf("with the player gone, a write gives %v", err)
	}
}

func TestAPausedPlayerIsNoticedThroughASocket(t *testing.T) {
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	ours, player := os.NewFile(uintptr(ends[0]), "ours"), os.NewFile(uintptr(ends[1]), "player")
	defer ours.Close()
	defer player.Close()
	p := NewPipe(ours)
	if p.Write(t.Context(), fragment); p.Ready(100 * time.Millisecond) {
		t.Error("a segment would be written behind one that is unread")
	}
	if io.CopyN(io.Discard, player, int64(len(fragment.Init)+len(fragment.Data))); !p.Ready(10 * time.Second) {
		t.Error("the player has read it all, and is given no more")
	}
}

func TestRecordingsThatBeginTogetherAreNotMixed(t *testing.T) {
	for range 1000 {
		path, start := filepath.Join(t.TempDir(), "match.mp4"), make(chan struct{})
		var viewers sync.WaitGroup
		for range 4 {
			file, err := Create(path)
			if err != nil {
				t.Fatal(err)
			}
			viewers.Go(func() {
				defer file.Close()
				<-start
				file.Write([]byte("video"))
			})
		}
		close(start)
		viewers.Wait()
		if got, _ := os.ReadFile(path); string(got) != "video" {
			t.Fatalf("the file holds %q", got)
		}
	}
}
