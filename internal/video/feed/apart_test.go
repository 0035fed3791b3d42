package feed

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/timed"
)

func TestSoundInItsOwnPlaylistGoesOnThoughOnlyItsClockJumps(t *testing.T) {
	t.Parallel()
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

// restampMP4 moves a segment's tracks, given by how many ticks for each in turn.
func restampMP4(segment []byte, by ...int64) {
	for _, ticks := range by {
		_, segment, _ = bytes.Cut(segment, []byte("tfdt\x01\x00\x00\x00"))
		binary.BigEndian.PutUint64(segment, binary.BigEndian.Uint64(segment)+uint64(ticks))
	}
}

func TestSoundInMP4SegmentsStaysInStepWhicheverClockJumps(t *testing.T) {
	t.Parallel()
	film, made := clapperFilm(t, 48000, 0, 12, 8, ""), t.TempDir()
	const options = "-i - -map 0 -c:v libx264 -preset ultrafast -g 25 -c:a copy -bsf:a aac_adtstoasc -hls_time 1 -hls_list_size 0 -hls_segment_type fmp4 "
	mediatest.FFmpeg(t, film, append(strings.Fields(options), filepath.Join(made, "both.m3u8"))...)
	mediatest.FFmpeg(t, film, append(strings.Fields(options), "-var_stream_map", "v:0,agroup:x,name:v a:0,agroup:x,name:a", "-master_pl_name", "apart.m3u8", filepath.Join(made, "%v.m3u8"))...)
	for name, by := range map[string]struct{ pictures, sound int64 }{
		"the sound's on": {0, 3600}, "the sound's back": {0, -50}, "the pictures' back": {-50, 0}, "both back": {-50, -50}, "both on": {30, 30}, "both far on": {3600, 3600},
	} {
		dir := t.TempDir()
		os.CopyFS(dir, os.DirFS(made))
		for n := range int64(12) {
			pictures, sound := 12800*(100+min(n/3, 1)*by.pictures), 48000*(100+min(n/3, 1)*by.sound)
			for track, ticks := range map[string][]int64{"both": {pictures, sound}, "v": {pictures}, "a": {sound}} {
				path := filepath.Join(dir, fmt.Sprint(track, n, ".m4s"))
				segment, _ := os.ReadFile(path)
				restampMP4(segment, ticks...)
				os.WriteFile(path, segment, 0o600)
			}
		}
		for _, list := range []string{"both", "apart"} {
			t.Run(name+" "+list, func(t *testing.T) { inStepAt(t, filepath.Join(dir, list+".m3u8")) })
		}
	}
}
