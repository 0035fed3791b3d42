package feed

import (
	"log/slog"
	"strings"
	"testing"

	"layermesh/internal/video/media"
)

func TestAnEncoderThatFallsBehindSaysSoAndCatchesUp(t *testing.T) {
	var log strings.Builder
	b := newBacklog(30, slog.New(slog.NewTextHandler(&log, nil)))
	for i := range 61 {
		b.add(media.Frame{Picture: []byte{byte(i)}})
	}
	if next := (<-b.frames).Picture[0]; next != 30 || strings.Count(log.String(), "FALLEN BEHIND") != 1 {
		t.Errorf("the next frame is number %d, and the log says: %s", next, &log)
	}
}
