package source

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"layermesh/internal/video/playlist"
)

func TestFFmpegIsNotLeftToDecryptALadderThatItLoops(t *testing.T) {
	dir := t.TempDir()
	os.WriteFile(filepath.Join(dir, "all.m3u8"), []byte("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\na.m3u8\n"), 0o600)
	os.WriteFile(filepath.Join(dir, "a.m3u8"), []byte("#EXTM3U\n#EXT-X-KEY:METHOD=AES-128,URI=\"k\"\n#EXTINF:1,\na.ts\n#EXT-X-ENDLIST\n"), 0o600)
	for _, decrypt := range []bool{false, true} {
		s, _ := New(Config{Input: filepath.Join(dir, "all.m3u8"), Options: []string{"-stream_loop", "-1"}, Decrypt: decrypt})
		_, err := s.Open(t.Context())
		if refusal, _ := errors.AsType[Refusal](err); (refusal.error == playlist.ErrEncrypted) == decrypt {
			t.Errorf("with Decrypt %v, it got %v", decrypt, err)
		}
	}
}
