package mediatest

import (
	"context"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"layermesh/internal/network/ports"
)

// FreeAddress returns a loopback address at which to listen with a scheme, such as "srt" or "rtmp".
func FreeAddress(t testing.TB, scheme string) string {
	t.Helper()
	return scheme + "://" + ports.Loopback() + map[string]string{"rtmp": "/live/key"}[scheme]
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

// JustWritten dates an answer so that a live playlist in it shows its packager to be running, however long the test is held up.
func JustWritten(h http.Header) http.Header {
	h.Set("Last-Modified", "Fri, 01 Jan 2100 00:00:00 GMT")
	return h
}
