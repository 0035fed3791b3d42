package tracks

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"reflect"
	"slices"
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
	l := List{Head: Head{Rollout: 25, Edition: 1799060126919, Again: 5 * time.Second, InUse: true, Note: "parts & more\nare not shared"}}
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

// The expected bytes are those of sha256sum and `openssl enc -aes-128-ctr`.
func TestAnyPartOfAFileCanBeLockedAlone(t *testing.T) {
	file := bytes.Repeat([]byte("0123456789"), 1000)
	k := NewKey("v1/seg5.m4s", len(file), file)
	locked := bytes.Clone(file)
	k.XOR(locked, 0)
	if got := hex.EncodeToString(k[:]) + " " + hex.EncodeToString(locked[9992:]); got != "5d77777e9c8d5992c53ec06e3667a66a ab7b28a936fd7c9b" {
		t.Errorf("got %s", got)
	}
	for _, offset := range []int{1, 15, 16, 17, 5000, 9999} {
		part := bytes.Clone(file[offset:])
		if k.XOR(part, offset); !bytes.Equal(part, locked[offset:]) {
			t.Errorf("from %d, it differs", offset)
		}
	}
	if tail := file[len(file)-TailLen:]; NewKey("v1/seg5.m4s", len(file), tail) != k || NewKey("v1/seg5.m4s", len(file)+1, tail) == k || NewKey("v1/seg6.m4s", len(file), tail) == k {
		t.Error("the key is not of the name, the size and the tail")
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
