package tracks

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/streamlink"
)

var (
	key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	id  = stream.Identity{Key: key.Public().(ed25519.PublicKey), Name: "final"}
)

func sample() List {
	l := List{CDN: "https://cdn.example/a", Head: Head{Rollout: 25, Edition: 1799060126919, Again: 5 * time.Second, InUse: true, Note: "parts & more\nare not shared"}}
	for _, p := range []Pattern{{"v1/seg", ".m4s"}, {"v1/seg-hd", ".m4s"}, {"Köln ", "/part.ts"}, {"all.mp4", ""}} {
		link := streamlink.Link{Stream: stream.Identity{Key: id.Key, Name: "final~abc"}, Trackers: []string{"https://live.example.org/channels/abc/"}}
		l.Tracks = append(l.Tracks, Track{Name: p.Begins, Pattern: p, Kbps: 3000, Segment: 1920 * time.Millisecond, Delay: 3 * time.Second, Link: link})
	}
	return l
}

func TestAListOpensOnlyAsItWasSigned(t *testing.T) {
	raw := sample().Sign(key, id.Name)
	if got, err := Open(id, raw); err != nil || !reflect.DeepEqual(got, sample()) {
		t.Fatalf("got %+v, %v", got, err)
	}
	if _, err := Open(stream.Identity{Key: id.Key, Name: "semi"}, raw); err == nil {
		t.Error("it opened as another broadcast's")
	}
	for i := range len(raw) - 2 { // the signature's last letter has bits to spare
		changed := bytes.Clone(raw)
		changed[i] ^= 1
		_, errChanged := Open(id, changed)
		if _, errCut := Open(id, raw[:i]); errChanged == nil || errCut == nil {
			t.Fatalf("it opened though changed or cut at byte %d", i)
		}
	}
}

func TestTheRolloutIncludesItsShare(t *testing.T) {
	for _, percent := range []int{0, 1, 25, 100} {
		included := 0
		for i := range 1000 {
			if DecodeHead(Head{Rollout: percent}.Encode()).Includes((float64(i) + 0.5) / 1000) {
				included++
			}
		}
		if included != 10*percent || (Head{}).Includes(0) {
			t.Errorf("%d%% included %d of 1000", percent, included)
		}
	}
}

func TestAFileIsKnownByTheEndOfItsPath(t *testing.T) {
	for _, c := range []struct {
		address     string
		offset      int64
		track, name string
	}{
		{"https://a.example/live/v1/seg5.m4s?token=x/y", Whole, "v1/seg", "v1/seg5.m4s"},
		{"https://b.example/TOKEN/v1/seg-hd5.m4s", Whole, "v1/seg-hd", "v1/seg-hd5.m4s"},
		{"https://a.example/K%C3%B6ln%205/part.ts", Whole, "Köln ", "Köln 5/part.ts"},
		{"https://a.example/all.mp4", 0, "all.mp4", "all.mp4@0"},
		{"https://a.example/live/av1/seg5.m4s", Whole, "", ""},
		{"https://a.example/live/v1/seg5.vtt", Whole, "", ""},
		{"%", Whole, "", ""},
	} {
		if track, name, found := sample().Find(c.address, c.offset); track.Name != c.track || name != c.name || found != (c.name != "") {
			t.Errorf("%s: got %q of %q", c.address, name, track.Name)
		}
	}
}

func TestTheListIsAskedOfTheCDNAndThenOfTheMembers(t *testing.T) {
	link := streamlink.Link{Stream: id, Trackers: []string{"https://a/channels/north/", "https://b?utm=1", "https://lone"}, Members: 2, CDN: "https://cdn"}
	if got, want := Addresses(link), []string{"https://cdn" + Path(id), "https://a/channels/north" + Path(id), "https://b" + Path(id)}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestAnyPartOfAFileCanBeLockedAlone(t *testing.T) {
	for _, size := range []int{1, recordLen - 1, recordLen, recordLen + 1, 3 * recordLen, 10_000} {
		plain, f := bytes.Repeat([]byte("0123456789"), 2000)[:size], File{"v1/seg5.m4s", `"a"`, size}
		for _, tailAt := range []int{0, size / 2, size - 1, size / recordLen * recordLen % size} {
			locked, extras := f.Lock(plain, tailAt)
			if got := PlainOffset(len(locked) - stream.FileTail([]byte(extras))); got != tailAt || stream.FileName([]byte(extras)) != f.Name {
				t.Fatalf("of %d bytes, the tail at %d is said by %q to be at %d", size, tailAt, extras, got)
			}
			k := f.Key(plain[tailAt:])
			if opened, err := k.Open(locked); err != nil || !bytes.Equal(opened, plain) {
				t.Fatalf("%d bytes did not open: %v", size, err)
			}
			edges := []int{0, 1, recordLen, sealedLen - 1, sealedLen, sealedLen + 1, 2 * sealedLen, len(locked) - 1, len(locked)}
			for _, from := range edges {
				for _, to := range edges {
					if from < to && to <= len(locked) {
						if a, b, spare := Records(from, to, len(locked)); !bytes.Equal(k.Seal(plain[a:b], a)[spare:][:to-from], locked[from:to]) {
							t.Errorf("of %d bytes, those from %d to %d differ", size, from, to)
						}
					}
				}
			}
		}
	}
}

// The digest is from Python's package cryptography, given docs/developers/protocol.md.
func TestTheLockIsAsDocumented(t *testing.T) {
	locked, extras := File{"v1/seg5.m4s", `"a"`, 10_000}.Lock(bytes.Repeat([]byte("0123456789"), 1000), 5000)
	if sum := sha256.Sum256(locked); hex.EncodeToString(sum[:16]) != "c73d9a0c737df4a27ea083dcce85ec69" || extras != "v1/seg5.m4s\x005032\x00" {
		t.Errorf("got %x and %q", sum, extras)
	}
}

func TestAFileOpensOnlyToItsOwnNameETagSizeAndTail(t *testing.T) {
	plain := bytes.Repeat([]byte("0123456789"), 1000)
	f, tail := File{"5.ts", `"a"`, len(plain)}, plain[5000:]
	locked, _ := f.Lock(plain, 5000)
	for i, k := range []Key{File{"6.ts", f.ETag, f.Size}.Key(tail), File{f.Name, `"b"`, f.Size}.Key(tail), File{f.Name, f.ETag, f.Size + 1}.Key(tail), f.Key(tail[1:])} {
		if _, err := k.Open(locked); err == nil {
			t.Errorf("key %d opens it", i)
		}
	}
}

func FuzzOpen(f *testing.F) {
	f.Add(sample().Sign(key, id.Name))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if h := DecodeHead(raw); h.Rollout < 0 || h.Rollout > 100 || h.Again < 0 {
			t.Errorf("got %+v", h)
		}
		if l, err := Open(id, raw); err == nil && !reflect.DeepEqual(l, sample()) {
			t.Errorf("opened %+v", l)
		}
		sample().Find(string(raw), Whole)
	})
}

func TestAHashedPatternFitsTheSameFiles(t *testing.T) {
	plain := Pattern{"360/sesame/seg", ".ts"}
	hashed := plain.Hashed()
	for _, path := range []string{"/a/360/sesame/seg7.ts", "/360/sesame/seg.ts", "/720/sesame/seg7.ts", "/360/sesamf/seg7.ts", "/360/sesame/seg7.mp4", "/s", ""} {
		_, want := plain.Name(path, Whole)
		name, got := hashed.Name(path, 5)
		if got != want || strings.Contains(hashed.Begins+hashed.Ends+name, "ses") || !strings.HasSuffix(name, "@5") {
			t.Errorf("%s: got %s, %v", path, name, got)
		}
	}
}
