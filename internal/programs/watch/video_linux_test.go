package watch

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"layermesh/internal/core/peer"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/node"
	"layermesh/internal/video/clip"
	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/output"
)

// narrow returns the two ends of a pipe, or of a socket, that holds under a second of the clip.
func narrow(t *testing.T, socket bool) (p *output.Pipe, player, ours *os.File) {
	var ends [2]int
	var err error
	if socket {
		ends, err = unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	} else {
		err = unix.Pipe2(ends[:], unix.O_CLOEXEC)
	}
	if err != nil {
		t.Fatal(err)
	}
	player, ours = os.NewFile(uintptr(ends[0]), "player"), os.NewFile(uintptr(ends[1]), "ours")
	t.Cleanup(func() { player.Close() })
	p = output.NewPipe(ours)
	unix.FcntlInt(uintptr(ends[1]), unix.F_SETPIPE_SZ, 16<<10)
	unix.SetsockoptInt(ends[1], unix.SOL_SOCKET, unix.SO_SNDBUF, 8<<10)
	return p, player, ours
}

// Promise 2: what is reported as skipped is not played.
func TestAPlayerThatPausesWithinAFragmentGetsNoFurtherChunk(t *testing.T) {
	for _, socket := range []bool{false, true} {
		pipe, player, ours := narrow(t, socket)
		v, format := Video{Pipe: pipe}, stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: clip.Ladder()}
		const left = 2 * time.Second
		give := func(n int) (played, overdue bool) {
			seg, _ := stream.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), "final", format, uint32(n+1), time.Hour, clip.Segment(n, format.Ladder))
			at := node.Now()
			p, err := v.play(t.Context(), at, peer.Play{Seq: seg.Seq, Layers: 3, Segment: seg, Left: left})
			if err != nil {
				t.Fatal(err)
			}
			return p.Layers > 0, node.Now() > at+left+output.Patience
		}
		var file bytes.Buffer
		resume, ended := make(chan struct{}), make(chan struct{})
		go func() {
			io.CopyN(&file, player, 1)
			<-resume
			io.Copy(&file, player)
			close(ended)
		}()
		first, _ := give(0)
		close(resume)
		// A player that has run dry is given a segment only just before it is due, so a busy computer may rightly find one too late.
		second, overdue := give(1)
		for n := 2; !second && overdue && n < 20; n++ {
			second, overdue = give(n)
		}
		if first || !second || !pipe.Ready(time.Minute) {
			t.Errorf("the first was reported as played: %v; and the second: %v", first, second)
		}
		ours.Close()
		<-ended
		times := mediatest.Times(t, file.Bytes(), "v")
		if late := len(times) - 30; late < 0 || late > 8 {
			t.Errorf("on a socket: %v. The player got %d pictures of the segment that was skipped", socket, late)
		}
		if span := times[len(times)-1] - times[0]; span > float64(len(times)+1)/30 {
			t.Errorf("%d pictures take %.2f s, so there is a hole", len(times), span)
		}
	}
}

// Nothing takes the player's events, as while a recording's disk is frozen.
func TestHLSDoesNotWaitForARecording(t *testing.T) {
	p, format := newPlayer(func(error) {}), stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: clip.Ladder()}
	p.video.HLS = output.NewHLS()
	for n := range mostWaiting + 2 {
		seg, _ := stream.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), "final", format, uint32(n+1), time.Hour, clip.Segment(n, format.Ladder))
		p.Play(node.Now(), peer.Play{Seq: seg.Seq, Layers: 1, Segment: seg})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		playlist := httptest.NewRecorder()
		p.video.HLS.ServeHTTP(playlist, httptest.NewRequestWithContext(ctx, "GET", "http://127.0.0.1"+output.PlaylistPath, nil))
		cancel()
		if !strings.HasSuffix(playlist.Body.String(), fmt.Sprintf("\n%d.m4s\n", n)) {
			t.Fatalf("after %d segments the playlist is %q", n+1, playlist.Body)
		}
	}
}
