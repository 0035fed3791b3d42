package mediatest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"
)

// FreeAddress returns a loopback address at which to listen with a scheme, such as "srt" or "rtmp".
func FreeAddress(t testing.TB, scheme string) string {
	t.Helper()
	host := "127.0.0.1:0"
	if runtime.GOOS == "linux" { // where it can have a host of its own, so that no other test's connection takes its port
		host = fmt.Sprintf("127.%d.%d.%d:0", 1+rand.N(250), rand.N(250), 1+rand.N(250))
		syscall.ForkLock.RLock() // or a process that is being started could hold the port for a moment after it is closed
		defer syscall.ForkLock.RUnlock()
	}
	if scheme == "srt" || scheme == "udp" {
		c, err := net.ListenPacket("udp", host)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		return scheme + "://" + c.LocalAddr().String()
	}
	l, err := net.Listen("tcp", host)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	return scheme + "://" + l.Addr().String() + map[string]string{"rtmp": "/live/key"}[scheme]
}

// Send streams a small picture and a tone to an address, as OBS would, trying
// again whenever it is refused. It is killed when ctx is done.
func Send(ctx context.Context, address string) {
	format := "flv"
	if strings.HasPrefix(address, "srt") {
		format = "mpegts"
	}
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		// Any failure shows at the other end, as a feed that never comes.
		_ = exec.CommandContext(ctx, "ffmpeg", "-re", "-f", "lavfi", "-i", "testsrc2=s=320x180:r=25[out0];sine=r=44100[out1]",
			"-c:v", "libx264", "-preset", "ultrafast", "-tune", "zerolatency", "-g", "25", "-c:a", "aac", "-f", format, address).Run()
	}
}
