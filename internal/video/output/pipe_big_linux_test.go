package output

import (
	"bytes"
	"io"
	"os"
	"testing"
	"time"

	"layermesh/internal/video/media"
)

// big returns a fragment that no pipe holds.
func big(fill byte) media.Fragment {
	return media.Fragment{Init: []byte("init "), Data: bytes.Repeat([]byte{fill}, pipeLen+pipeLen/4), Length: time.Second}
}

func withPlayer(t *testing.T) (p *Pipe, player *os.File) {
	player, ours, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		player.Close()
		ours.Close()
	})
	return NewPipe(ours), player
}

// give writes a fragment that is due after a time, and fails if that holds its caller up for long beyond then.
func give(t *testing.T, p *Pipe, f media.Fragment, left time.Duration) error {
	p.due = time.Now().Add(left)
	done := make(chan error, 1)
	go func() { done <- p.Write(t.Context(), f) }()
	select {
	case err := <-done:
		return err
	case <-time.After(left + 10*time.Second):
		t.Fatal("the write waits for the player, and every report with it")
		return nil
	}
}

// Promise 2: a late segment is skipped and reported, never played.
func TestAPausedPlayerGetsNoneOfAFragmentThatThePipeCannotHold(t *testing.T) {
	p, player := withPlayer(t)
	if err := give(t, p, big('a'), 100*time.Millisecond); err != ErrWithdrawn {
		t.Fatalf("the write gave %v", err)
	}
	next := big('b')
	want := append(next.Init, next.Data...)
	got := make(chan []byte)
	go func() {
		data, _ := io.ReadAll(io.LimitReader(player, int64(len(want))))
		got <- data
	}()
	if !p.Ready(time.Minute) || give(t, p, next, time.Minute) != nil {
		t.Fatal("the player is back, and is given nothing")
	}
	if !bytes.Equal(<-got, want) {
		t.Error("the player did not get just the header and the later fragment")
	}
}

// Promise 2 again: what is reported as skipped is not played.
func TestAPlayerThatReadsOnlyAsFastAsItPlaysLosesNothing(t *testing.T) {
	t.Parallel()
	p, player := withPlayer(t)
	f := big('a')
	f.Data = bytes.Repeat(f.Data, 4)
	want := append(f.Init, f.Data...)
	reported, got := make(chan struct{}), make(chan []byte, 1)
	go func() {
		var all bytes.Buffer
		for left := len(want); left > 0; left = len(want) - all.Len() {
			if _, err := io.CopyN(&all, player, int64(min(left, 4096))); err != nil {
				break
			}
			select {
			case <-reported:
			case <-time.After(10 * time.Millisecond):
			}
		}
		got <- all.Bytes()
	}()
	err := give(t, p, f, time.Second)
	if close(reported); err != nil {
		t.Errorf("the write gave %v", err)
	}
	if !bytes.Equal(<-got, want) || !p.Ready(time.Minute) {
		t.Error("the player did not get it all, or is given no more")
	}
}

// pauseWithin has a player stop just after the start of a fragment.
func pauseWithin(t *testing.T) (p *Pipe, player *os.File) {
	p, player = withPlayer(t)
	go player.Read(make([]byte, 1))
	if err := give(t, p, big('a'), 2*time.Second); err != ErrUnfinished {
		t.Fatalf("the write gave %v", err)
	}
	return p, player
}

func TestAPlayerThatPausesWithinAFragmentHoldsUpNoReport(t *testing.T) {
	t.Parallel()
	p, player := pauseWithin(t)
	if p.Ready(100 * time.Millisecond) {
		t.Error("another fragment would be mixed with it")
	}
	io.CopyN(io.Discard, player, int64(len(big(0).Init)+len(big(0).Data)-1))
	if !p.Ready(time.Minute) {
		t.Error("the player has read it all, and is given no more")
	}
}

// A chunk whose length the player has read cannot be left unfinished. Any other is taken back.
func TestAPlayerThatPausesGetsNoChunkThatItHasNotBegun(t *testing.T) {
	t.Parallel()
	for read, want := range map[int64]int{2000: 2000, 2001: 3000} {
		p, player := withPlayer(t)
		go io.CopyN(io.Discard, player, read)
		if err := give(t, p, inChunks(), 5*time.Second); err != ErrUnfinished {
			t.Fatalf("the write gave %v", err)
		}
		<-p.written
		if unread, _ := look(p.w); int(read)+unread != want || p.Cut().At != want {
			t.Errorf("it read %d bytes, and has %d more", read, unread)
		}
	}
}

// Only Linux says what a pipe holds.
func TestAPipeThatCannotBeLookedIntoIsGivenChunks(t *testing.T) {
	if _, w := io.Pipe(); NewPipe(w).Holds(inChunks()) {
		t.Error("a player that paused would get all of a skipped segment")
	}
}

// inChunks returns four seconds, in forty chunks of a thousand bytes.
func inChunks() media.Fragment {
	f := media.Fragment{Data: make([]byte, 40_000), Length: 4 * time.Second}
	for i := 1; i < 40; i++ {
		f.Cuts = append(f.Cuts, media.Cut{At: i * 1000, After: time.Duration(i) * 100 * time.Millisecond})
	}
	return f
}

// ffplay does so when it has run dry. To cut it short would make it run dry again.
func TestAPlayerThatIsAheadMayRest(t *testing.T) {
	t.Parallel()
	p, player := withPlayer(t)
	go io.CopyN(io.Discard, player, 35_000)
	if err := give(t, p, inChunks(), time.Second); err != nil {
		t.Fatalf("the write gave %v", err)
	}
	player.SetReadDeadline(time.Now().Add(10 * time.Second))
	if n, _ := io.CopyN(io.Discard, player, 5000); n != 5000 || !p.Ready(time.Minute) || p.Cut() != nil {
		t.Errorf("it got %d of the last 5000 bytes", n)
	}
}

// What is reported as played is written, however long the player then takes.
func TestAPlayerThatPausesAfterTheReportGetsEveryChunk(t *testing.T) {
	t.Parallel()
	p, player := withPlayer(t)
	go io.CopyN(io.Discard, player, 10_000)
	if err := give(t, p, inChunks(), time.Second); err != nil {
		t.Fatalf("the write gave %v", err)
	}
	time.Sleep(2 * time.Second) // until its next chunk is well past due
	player.SetReadDeadline(time.Now().Add(10 * time.Second))
	if n, _ := io.CopyN(io.Discard, player, 30_000); n != 30_000 || !p.Ready(time.Minute) || p.Cut() != nil {
		t.Errorf("it got %d of the last 30000 bytes", n)
	}
}
