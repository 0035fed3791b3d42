package feed

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"layermesh/internal/lab/known"
	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/timed"
)

func TestSoundInItsOwnPlaylistGoesOnThoughOnlyItsClockJumps(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "feed-213", `the sound is lost after its jump`) {
		return
	}
	dir := t.TempDir()
	files := map[string][]byte{"all.m3u8": []byte("#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"x\",NAME=\"x\",URI=\"a.m3u8\"\n#EXT-X-STREAM-INF:BANDWIDTH=9,AUDIO=\"x\"\nv.m3u8\n")}
	film := mediatest.Restamp(clapperFilm(t, 48000, 0, 12, 1, ""), func(isSound bool, at int64) int64 {
		return timed.Second * (100 + map[bool]int64{true: -50}[isSound && at > 3*timed.Second])
	})
	for name, other := range map[string]int{"v": 0x101, "a": 0x100} {
		files[name+".m3u8"] = []byte("#EXTM3U\n#EXTINF:12,\n" + name + ".ts\n#EXT-X-ENDLIST\n")
		for p := range slices.Chunk(film, 188) {
			if pid := int(p[1]&0x1f)<<8 | int(p[2]); pid != other {
				files[name+".ts"] = append(files[name+".ts"], p...)
			}
		}
	}
	for name, data := range files {
		os.WriteFile(filepath.Join(dir, name), data, 0o600)
	}
	frames := allFrames(t, config(filepath.Join(dir, "all.m3u8")))
	if len(frames) < 275 || !slices.ContainsFunc(frames[:75], loud) {
		t.Fatalf("there are %d frames, or no sound at first", len(frames))
	} else if !slices.ContainsFunc(frames[200:275], loud) {
		t.Error("the sound is lost after its jump")
	}
}
