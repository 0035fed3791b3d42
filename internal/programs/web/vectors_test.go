package web

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/stream"
)

var update = flag.Bool("update", false, "write the test vectors afresh")

// The browsers' tests hold player/verify.js to the same file.
const vectorsFile = "testdata/vectors.json"

// A vector is a segment as a server gave it, and a reading of the time. Times are in ms.
type vector struct {
	What, Name          string
	Key, Manifest, Base []byte
	Reading             struct{ Clock, Earliest, Latest, Sent, Answered int64 }
	Now                 int64
	// Verdict is the first check to fail, or "play".
	Verdict string
}

func vectors(t *testing.T) (all []vector) {
	const name, due = "Cup final ⚽", 1_800_000_000_000
	key, other := ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))
	format := stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{100, 200}, Clock: 0xfedcba98}
	heading := stream.Heading{Seq: 70_000, Due: due * time.Millisecond, Format: format}
	short, long := []byte("one short block"), bytes.Repeat([]byte("two blocks "), 420)
	sign := func(h stream.Heading, key ed25519.PrivateKey, name string, base []byte) []byte {
		s, err := h.Sign(key, name, [][]byte{base, []byte("the upper layer")})
		if err != nil {
			t.Fatal(err)
		}
		return s.Raw
	}
	signAgain := func(key ed25519.PrivateKey, text []byte) []byte {
		return slices.Concat(text, ed25519.Sign(key, append([]byte("layermesh manifest\x00"), text...)))
	}
	text := func(v *vector) []byte { return v.Manifest[:len(v.Manifest)-ed25519.SignatureSize] }
	shift := func(v *vector, by int64) {
		v.Reading.Earliest, v.Reading.Latest = v.Reading.Earliest+by, v.Reading.Latest+by
	}
	add := func(verdict, what string, change func(v *vector)) {
		v := vector{What: what, Name: name, Key: key.Public().(ed25519.PublicKey), Manifest: sign(heading, key, name, short), Base: slices.Clone(short), Verdict: verdict}
		// So the origin's clock shows due-299 at the latest.
		v.Reading.Clock, v.Reading.Earliest, v.Reading.Latest, v.Reading.Sent, v.Reading.Answered, v.Now = int64(format.Clock), due-510, due-500, 50_000, 50_060, 50_200
		change(&v)
		all = append(all, v)
	}

	add("play", "nothing is wrong", func(*vector) {})
	add("play", "two blocks", func(v *vector) { v.Manifest, v.Base = sign(heading, key, name, long), long })
	add("play", "extras", func(v *vector) { h := heading; h.Extras = []byte("a cue"); v.Manifest = sign(h, key, name, short) })
	add("play", "of a match", func(v *vector) { h := heading; h.Match = 7; v.Manifest = sign(h, key, name, short) })
	for match, what := range []string{"in a group", "in a group, and of a match"} {
		add("play", what, func(v *vector) {
			h := heading
			h.Match, h.Run.Coding = uint32(match), stream.Grouped(format, 1, 0)
			v.Manifest = sign(h, key, name, short)
		})
	}

	add("manifest", "empty", func(v *vector) { v.Manifest = []byte{} })
	add("manifest", "cut short", func(v *vector) { v.Manifest = v.Manifest[:len(v.Manifest)-1] })
	add("manifest", "a byte too long", func(v *vector) { v.Manifest = append(v.Manifest, 0) })
	add("manifest", "its due time changed", func(v *vector) { v.Manifest[18]++ })
	add("manifest", "its signature changed", func(v *vector) { v.Manifest[len(v.Manifest)-40]++ })
	add("manifest", "signed by another key", func(v *vector) { v.Manifest = signAgain(other, text(v)) })
	add("manifest", "of the same key's other broadcast", func(v *vector) { v.Manifest = sign(heading, key, "rehearsal", short) })
	add("manifest", "signed, of another version", func(v *vector) { v.Manifest[0] += 4; v.Manifest = signAgain(key, text(v)) })
	add("manifest", "signed, with a digest too many", func(v *vector) { v.Manifest = signAgain(key, append(text(v), make([]byte, stream.DigestLen)...)) })
	add("manifest", "signed, with no layers", func(v *vector) { v.Manifest[29] = 0; v.Manifest = signAgain(key, v.Manifest[:54]) })

	add("base", "a byte changed", func(v *vector) { v.Base[3]++ })
	add("base", "a byte short", func(v *vector) { v.Base = v.Base[1:] })
	add("base", "a byte long", func(v *vector) { v.Base = append(v.Base, 0) })
	add("base", "empty", func(v *vector) { v.Base = []byte{} })
	add("base", "the layer above", func(v *vector) { v.Base = []byte("the upper layer") })
	add("base", "its second block changed", func(v *vector) {
		v.Manifest, v.Base = sign(heading, key, name, long), append(slices.Clone(long[:len(long)-1]), '!')
	})

	add("play", "just in time", func(v *vector) { v.Now += 298 })
	add("time", "just too late", func(v *vector) { v.Now += 300 })
	add("time", "an hour old", func(v *vector) { shift(v, 3_600_000) })
	add("time", "late if the answer was held up on its way", func(v *vector) { v.Reading.Sent -= 300 })
	add("time", "late if the local clock has drifted", func(v *vector) { shift(v, -1_000_000); v.Now += 1_000_250 })
	add("play", "the local clock is years out", func(v *vector) { v.Reading.Sent += 9e10; v.Reading.Answered += 9e10; v.Now += 9e10 })
	add("time", "a reading of another clock", func(v *vector) { v.Reading.Clock = 0x12345678 })
	add("play", "a reading that is nearly a segment wide", func(v *vector) { v.Reading.Earliest -= 900 })
	add("time", "a reading that is over a segment wide", func(v *vector) { v.Reading.Earliest -= 1000 })
	add("play", "only just made", func(v *vector) { shift(v, -8700) })
	add("time", "not yet made, by a reading that a cache has kept", func(v *vector) { shift(v, -8900) })
	return all
}

// judge checks a vector as a peer would.
func (v vector) judge() string {
	id := stream.Identity{Key: v.Key, Name: v.Name}
	m, err := id.Open(v.Manifest)
	if err != nil {
		return "manifest"
	}
	rest := bytes.NewBuffer(v.Base)
	for piece := range (m.Upto(1) &^ stream.Only(stream.ManifestPiece)).All() {
		if !id.Check(m, piece, rest.Next(m.Len(piece))) {
			return "base"
		}
	}
	if rest.Len() > 0 {
		return "base"
	}
	var c clock.Clock
	ms, r := func(n int64) mesh.Time { return mesh.Time(n) * time.Millisecond }, v.Reading
	c.SetSegment(m.Format.Segment)
	c.SetDelay(m.Format.Delay)
	c.ObserveRange(mesh.Origin, ms(r.Sent), ms(r.Answered), uint32(r.Clock), ms(r.Earliest), ms(r.Latest))
	if c.Witness(ms(v.Now), m); !c.InTime(ms(v.Now), m.Due) {
		return "time"
	}
	return "play"
}

func TestThePeerAgreesWithTheVectorsThatThePageIsHeldTo(t *testing.T) {
	var lines [][]byte
	for _, v := range vectors(t) {
		if got := v.judge(); got != v.Verdict {
			t.Errorf("%s: the verdict is %s, want %s", v.What, got, v.Verdict)
		}
		line, _ := json.Marshal(v) // which has only plain fields
		lines = append(lines, line)
	}
	want := slices.Concat([]byte("[\n"), bytes.Join(lines, []byte(",\n")), []byte("\n]\n"))
	if *update {
		if err := os.WriteFile(vectorsFile, want, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(vectorsFile); !bytes.Equal(got, want) {
		t.Errorf("%s is out of date (%v); run this test with -update, and bring player/verify.js into line", vectorsFile, err)
	}
}
