package wire_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// examples reads the examples in the protocol's document. On each line the bytes
// come first, and two spaces or more set off the commentary.
func examples(t *testing.T) map[string][]byte {
	document, err := os.ReadFile("../../../docs/developers/protocol.md")
	if err != nil {
		t.Fatal(err)
	}
	found := map[string][]byte{}
	for _, block := range regexp.MustCompile("(?s)```example (\\w+)(.*?)```").FindAllStringSubmatch(string(document), -1) {
		for line := range strings.Lines(block[2]) {
			fields, _, _ := strings.Cut(line, "  ")
			for field := range strings.FieldsSeq(fields) {
				digits, times, _ := strings.Cut(field, "×")
				n, _ := strconv.Atoi(times)
				b, err := hex.DecodeString(digits)
				if err != nil {
					t.Fatalf("%q: %v", line, err)
				}
				found[block[1]] = append(found[block[1]], bytes.Repeat(b, max(n, 1))...)
			}
		}
	}
	return found
}

func TestTheDocumentsExamplesAreWhatTheCodeSends(t *testing.T) {
	const nonce, stamp, upload, share, viewer = 0x0123456789abcdef, 0x1234, 128_000, 40_000, 1 << 63
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	tag := stream.Identity{Key: key.Public().(ed25519.PublicKey), Name: "final"}.Tag()
	base, more := wire.Ref{Seq: 300, Piece: 1}, wire.Ref{Seq: 300, Piece: 2}
	messages := map[string]script.Message{
		"panel":        &wire.Panel{Key: [wire.PanelKeyLen]byte([]byte("a secret for two")), Cutoff: 27, Floor: 27},
		"tally":        &wire.Tally{Cutoff: 27, Returns: []wire.Return{{Addr: viewer | 0xb0b, Source: 0x5eed5eed, Floor: 27, State: mesh.Playing, Layers: 2, Room: 0.4, Means: wire.Means{Supply: 400_000, Tide: 400_000}}}},
		"bulletin":     new(wire.Bulletin(stream.Bulletin{Version: uint64(script.Start.Milliseconds()), Body: servers.List{Servers: []servers.Server{{Slot: 2, Role: servers.Member, ID: 7, Address: "https://a.tv"}}}.Encode()}.Sign(key, "final"))),
		"hello":        &wire.Hello{Stream: tag, Nonce: nonce, Upload: upload, Parent: 0x8000000000000a11, Floor: 27, State: mesh.Playing, Layers: 2, Room: 0.4, Means: wire.Means{Supply: 400_000, Tide: 400_000}, Experience: seen},
		"introduction": &wire.Introduction{Nonce: nonce, Clock: 0xc10c4a3e, Time: script.Start, Spread: 40 * time.Millisecond, ComeBack: 7 * time.Second, OnPanel: true, Floor: 27, Newest: stream.Mark{Seq: 300, Due: script.Start + 8*time.Second}, Contacts: []mesh.Addr{mesh.Origin, viewer | 0xa11}},
		"subscribe":    &wire.Subscribe{Stream: tag, Aim: 2, Upload: upload, Beyond: 300},
		"notice":       new(wire.Notice(stream.Notice{At: script.Start + 7*time.Second, Until: script.Start + 10*time.Second, Clock: 0xc10c4a3e, Newest: stream.Mark{Seq: 300, Due: script.Start + 8*time.Second}}.Sign(key, "final"))),
		"lanes":        &wire.Request{Aim: 1, Upload: upload, HasLanes: true, Lanes: wire.Lanes{Turn: 5, Stripes: 0b101, From: 301, Reach: wire.ByStripe{2: 7}}, Wants: []wire.Want{{Ref: base, Cancel: true}}},
		"grant":        &wire.Advert{Sent: stamp, HasReport: true, Report: wire.Report{Upload: upload, Share: share, Supply: 400_000, Yield: 0.75, Aim: 1}, HasGrant: true, Grant: wire.Grant{Turn: 5, Stripes: 0b101, Room: 1, Load: 0.8, Ages: wire.ByStripe{40, 0, 60}}},
		"invite":       &wire.Invite{Stream: tag, Share: share},
		"contacts":     &wire.Contacts{Parents: []mesh.Addr{viewer | 0xb0b}, Children: []mesh.Addr{viewer | 0xca7}},
		"advert": &wire.Advert{
			Sent: stamp, Wait: 48 * time.Millisecond,
			HasReport: true, Report: wire.Report{Upload: upload, Share: share, Supply: 400_000, Yield: 0.75, Aim: 2},
			Holdings: []wire.Holding{{Seq: 300, Pieces: 0b111}, {Seq: 301, Pieces: 0b1}},
		},
		"request": &wire.Request{
			Aim: 2, Upload: upload, HasReceipt: true, Receipt: wire.Receipt{Sent: stamp, Delay: 25 * time.Millisecond},
			Wants: []wire.Want{{Ref: base, Priority: 200}, {Ref: more, Priority: 100}},
		},
		"credential": wire.NewCredential(key, nonce, viewer),
		"needs":      &wire.Needs{Standing: upload, Holdings: []wire.Holding{{Seq: 300, Pieces: 0b100}}},
		"piece":      &wire.Piece{Ref: base, Sent: stamp, Wait: 48 * time.Millisecond},
		"refusal":    &wire.Refusal{Wait: 512 * time.Millisecond, Refs: []wire.Ref{more}},
	}

	documented := examples(t)
	want := func(name string, sent []byte) {
		if !bytes.Equal(sent, documented[name]) {
			t.Errorf("the document's %s is\n%x, but the code's is\n%x", name, documented[name], sent)
		}
		delete(documented, name)
	}
	for name, m := range messages {
		wantBack(t, wire.Split(documented[name]), m)
		want(name, encode(m))
	}
	format := stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{400, 500}, Clock: 0xc10c4a3e}
	format.Began = script.Start + format.Delay - 299*time.Second
	seg, err := stream.Sign(key, "final", format, 300, script.Start+format.Delay, [][]byte{[]byte("base"), []byte("more")})
	if err != nil {
		t.Fatal(err)
	}
	want("manifest", seg.Raw)
	if len(documented) > 0 {
		t.Errorf("these examples are not checked: %x", documented)
	}

	if bare := slices.Concat(encode(wire.KindUnsubscribe), encode(wire.KindDismiss), encode(wire.KindAskContacts)); !bytes.Equal(bare, []byte{7, 8, 9}) {
		t.Errorf("the messages that are only a kind are %v", bare)
	}
}

var seen = wire.Experience{
	Number: 1, Kind: 0x29, Sent: 0x1234, Span: 7 * time.Second, FirstPicture: time.Second,
	Watched: [stream.MaxLayers]time.Duration{time.Second, 5 * time.Second}, Bytes: [wire.Carriers]int64{wire.ByViewers: 900_000, wire.ByCDN: 100_000},
}
