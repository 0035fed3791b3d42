package feed

import (
	"slices"
	"strings"
	"testing"

	"layermesh/internal/lab/known"
	"layermesh/internal/video/media/mediatest"
)

// inTwoCodecs returns two seconds of black, and then two of white in H.264.
func inTwoCodecs(t *testing.T, format, first string) (black, white []byte) {
	half := func(options string) []byte {
		return mediatest.FFmpeg(t, nil, strings.Fields("-f lavfi -i color=s=128x72:r=25:d=2:c="+options+" -g 10 -bf 0 -f "+format+" -")...)
	}
	return half("black -c:v " + first), half("white -c:v libx264 -output_ts_offset 2")
}

func wantWhite(t *testing.T, c Config) {
	t.Helper()
	if white := slices.DeleteFunc(brightness(allFrames(t, c)), func(level byte) bool { return level < 230 }); len(white) < 48 {
		t.Errorf("only %d pictures of the second codec were shown", len(white))
	}
}

func TestAChangeOfCodecIsFollowedInFLV(t *testing.T) {
	t.Parallel()
	const headLen = 13
	black, white := inTwoCodecs(t, "flv", "flv")
	wantWhite(t, config(written(t, "film.flv", slices.Concat(black, white[headLen:]))))
}

func TestAChangeOfCodecIsFollowedAfterASeek(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "feed-235", `pictures of the second codec|no video|ffmpeg`) {
		return
	}
	black, white := inTwoCodecs(t, "mpegts", "mpeg2video")
	c := config(written(t, "film.ts", slices.Concat(black, white)))
	c.Options = []string{"-ss", "1"}
	wantWhite(t, c)
}
