package mediatest

import (
	"context"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// FreeAddress returns a loopback address at which to listen for "srt" or "rtmp".
func FreeAddress(t testing.TB, scheme string) string {
	t.Helper()
	if scheme == "srt" {
		c, err := net.ListenPacket("udp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		return "srt://" + c.LocalAddr().String()
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	return "rtmp://" + l.Addr().String() + "/live/key"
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
