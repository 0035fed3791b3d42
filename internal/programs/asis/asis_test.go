package asis

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"unicode/utf8"

	"layermesh/internal/ledger/ingest"
	"layermesh/internal/video/playlist"
)

func reading(t *testing.T, address string, credentials ...string) *carrier {
	u, err := url.Parse(address)
	if err != nil {
		t.Fatal(err)
	}
	s := playlist.NewSession(&playlist.Client{}, u)
	return newCarrier(Config{Sessions: [2]*playlist.Session{s, s}, Credentials: credentials})
}

func TestANoteIsCutToWhatAnOriginTakes(t *testing.T) {
	note := reading(t, "https://cdn.example/a.m3u8").noteOf([]string{strings.Repeat("語", 400)}, false)
	if len(note) > ingest.LongestText || len(note) < ingest.LongestText-utf8.UTFMax || !utf8.ValidString(note) {
		t.Errorf("it has %d bytes", len(note))
	}
}

func TestANameIsHiddenOnlyIfItMayHaveASecret(t *testing.T) {
	c := reading(t, "https://me:hunter2@cdn.example/exp=9~hmac=a1b2c3/ab-cd-ef/live/stream.m3u8?t=qu%65ried", "Cookie: id=biscuit")
	for name, want := range map[string]bool{
		"hunter2/1.ts": true, "a1b2c3_1.ts": true, "ab-cd-ef/1.ts": true, "queried1.ts": true, "biscuit/1.ts": true,
		"360/9f1c2b7e-5d3a-4c8f-b6e1-427d90c4e713/1.ts": true, "360/804113/1.ts": true, "seg1_k3x9.ts": true,
		"360/9f86d081884c7d65/1.ts": true, "360/Zq7w-Kx4Pb_N8vLm-2RtY6c/1.ts": true,
		"live/stream1.ts": false, "chunk-stream0-00012.m4s": false, "720p/seg1799060126919.ts": false, "index_video_1_0_123456.mp4": false,
	} {
		if c.secrets.areIn(name) != want {
			t.Errorf("%s: got %v", name, !want)
		}
	}
}

func TestAnyWayOfTellingViewersApartCountsAsAToken(t *testing.T) {
	const open = "https://cdn.example/live/a.m3u8"
	plain := playlist.File{Path: "/live/1.ts"}
	if reading(t, open).hasTokens(plain, plain) {
		t.Error("an open stream has tokens")
	}
	for _, folder := range []string{"championship", "WorldCupFinal2027", "tidewatersports/720p5000kbps"} {
		if named := (playlist.File{Path: "/" + folder + "/live1799060126919.ts"}); reading(t, open).hasTokens(named, named) {
			t.Errorf("%s is taken for a token", folder)
		}
	}
	signed, asked := playlist.File{Path: "/9f86d081884c7d65/1.ts"}, playlist.File{Path: plain.Path, Query: "t=1"}
	for name, has := range map[string]bool{
		"the address":    reading(t, open+"?t=1").hasTokens(plain, plain),
		"a header":       reading(t, open, "X-Key: 1").hasTokens(plain, plain),
		"a file's query": reading(t, open).hasTokens(asked, asked),
		"a file's path":  reading(t, open).hasTokens(signed, signed),
		"two paths":      reading(t, open).hasTokens(plain, playlist.File{Path: "/2/live/1.ts"}),
	} {
		if !has {
			t.Errorf("%s does not count", name)
		}
	}
}

func TestAnETagFollowsTheContentOnlyIfItHasItsDigest(t *testing.T) {
	data := []byte("a file")
	sum := sha1.Sum(data)
	for etag, want := range map[string]bool{
		fmt.Sprintf(`"%x"`, md5.Sum(data)): true, fmt.Sprintf(`"%X:1799060126.9"`, md5.Sum(data)): true, fmt.Sprintf(`"%x"`, sha256.Sum256(data)): true,
		`"6-` + base64.RawStdEncoding.EncodeToString(sum[:]) + `"`: true,
		`"6b3f1a2c-6"`: false, fmt.Sprintf(`"%x"`, md5.Sum([]byte("/its/path"))): false,
	} {
		if followsContent(etag, data) != want {
			t.Errorf("%s: got %v", etag, !want)
		}
	}
}
