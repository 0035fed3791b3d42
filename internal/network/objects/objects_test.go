package objects

import (
	"strings"
	"testing"
	"time"
)

var (
	open, closed = Names{Tag: 0xabc}, Names{Tag: 0xabc, Secret: []byte("secret")}
	examples     = map[string]Object{
		"/objects/0000000000000abc/1234.manifest":     {Kind: Manifest, Seq: 1234},
		"/objects/0000000000000abc/2/1234.layer":      {Kind: Layer, Seq: 1234, Layer: 2},
		"/hls/0000000000000abc/v1/2/1234-myc87pc0.ts": {Kind: HLS, Seq: 1234, Layer: 2, Run: 1798761600000 * time.Millisecond},
	}
)

func address(n Names, o Object) string { return n.Folder(o.Kind) + n.Name(o) }

func TestAnObjectHasOneAddress(t *testing.T) {
	for want, o := range examples {
		if got := address(open, o); got != want {
			t.Errorf("%+v is at %s", o, got)
		}
		for _, n := range []Names{open, closed} {
			own := address(n, o)
			if got, ok := n.Parse(own); !ok || got != o {
				t.Errorf("%s was read as %+v", own, got)
			}
			for _, change := range [][2]string{{"/1234", "/01234"}, {"/1234", "/+1234"}, {"/1234", "//1234"}, {"/1234", "/9/1234"}, {"abc", "ABC"}, {"abc", "abd"}, {".", ".."}} {
				other := strings.Replace(own, change[0], change[1], 1)
				if _, ok := n.Parse(other); ok {
					t.Errorf("%s is also at %s", own, other)
				}
			}
		}
	}
}

func TestAClosedBroadcastsAddressesCannotBeMadeFromOthers(t *testing.T) {
	for plain, o := range examples {
		own := address(closed, o)
		for _, guess := range []string{plain, address(Names{closed.Tag, []byte("guess")}, o), strings.Replace(own, "/1234", "/1235", 1), strings.Replace(own, "/2/", "/3/", 1)} {
			if _, ok := closed.Parse(guess); ok && guess != own {
				t.Error(guess, "was taken")
			}
		}
	}
}

func TestAPassCoversOnlyItsOwnNumbers(t *testing.T) {
	pass := closed.Pass(PassSegments)
	for seq := range uint32(3 * PassSegments) {
		o := Object{Kind: Manifest, Seq: seq}
		if _, ok := closed.Parse(closed.Folder(Manifest) + pass.Name(o)); ok != (seq == PassSegments) {
			t.Errorf("segment %d: %v", seq, ok)
		}
	}
}

func FuzzParse(f *testing.F) {
	for seed := range examples {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if o, ok := open.Parse(text); ok && (address(open, o) != text || o.Run < 0) {
			t.Fatalf("%q was read as %+v", text, o)
		}
	})
}
