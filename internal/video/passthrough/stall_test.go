package passthrough

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"layermesh/internal/video/media/mediatest"
)

func TestALadderThatStallsIsPlayedOut(t *testing.T) {
	t.Parallel()
	dir := filepath.Dir(recipe{video: "-g 25", hls: "-hls_time 1", seconds: 3}.make(t))
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		file, _ := os.ReadFile(filepath.Join(dir, r.URL.Path))
		mediatest.JustWritten(w.Header())
		w.Write([]byte(strings.TrimSuffix(string(file), "#EXT-X-ENDLIST\n")))
	}))
	defer site.Close()
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	l, segments := must(Open(ctx, Config{Input: site.URL + "/master.m3u8"}, slog.New(slog.DiscardHandler))), 0
	defer l.Close()
	l.Run(ctx, func([][]byte) error {
		if segments++; segments == 3 {
			stop()
		}
		return nil
	})
	if segments != 3 {
		t.Errorf("%d of its 3 segments went out", segments)
	}
}
