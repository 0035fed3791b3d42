package web

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"testing"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/video/clip"
	"layermesh/internal/video/timed"
)

// pagesParsers runs the page's JavaScript parsers in Node, so that they can be fuzzed against those in Go. One that throws ends Node, and fails the test.
func pagesParsers(f *testing.F) (ask func(t *testing.T, answer any, question ...any)) {
	node := exec.Command("node", "testdata/parsers.mjs")
	node.Stderr = os.Stderr
	in, _ := node.StdinPipe()
	out, _ := node.StdoutPipe()
	if err := node.Start(); err != nil {
		f.Fatal(err, "; `make npm-tools` installs it")
	}
	f.Cleanup(func() { in.Close(); node.Wait() })
	questions, answers := json.NewEncoder(in), json.NewDecoder(out)
	return func(t *testing.T, answer any, question ...any) {
		if err := cmp.Or(questions.Encode(question), answers.Decode(answer)); err != nil {
			t.Fatal("the page's parser gave no answer:", err)
		}
	}
}

func FuzzThePageFindsThePeersKeyInALink(f *testing.F) {
	const link = "https://live.example.org/#key=UfURjt3rDJr0XSCK7dfTdWathLXCKRoLgxm2M4oocpc&name=final"
	f.Add(link)
	f.Add(link + "&tracker=https://a.example.org&tracker=https://b.example.org&members=1&relay=https://r.example.org&amp;key=tV-MuiOZQij242DK1XoOvMkZEpufgCz3ObhV-L8GykQ.")
	ask := pagesParsers(f)
	f.Fuzz(func(t *testing.T, text string) {
		var key []byte
		ask(t, &key, "link", text)
		if l, err := streamlink.Parse(text); err == nil && len(key) > 0 && !bytes.Equal(key, l.Stream.Key) || text == link && len(key) == 0 {
			t.Errorf("the page found the key %x, and the peer %x", key, l.Stream.Key)
		}
	})
}

func FuzzThePageChecksASegmentAsThePeerDoes(f *testing.F) {
	all := vectors(f)
	for _, v := range all {
		f.Add(v.Manifest, v.Base, false)
	}
	id, key, ask := stream.Identity{Key: all[0].Key, Name: all[0].Name}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), pagesParsers(f)
	f.Fuzz(func(t *testing.T, manifest, base []byte, signAgain bool) {
		v := all[0]
		v.Manifest, v.Base = manifest, base
		if text := manifest[:max(len(manifest)-ed25519.SignatureSize, 0)]; signAgain {
			v.Manifest = slices.Concat(text, ed25519.Sign(key, append([]byte("layermesh manifest\x00"), text...)))
		}
		type reading struct {
			Seq   uint32
			Due   int64
			Whole bool
		}
		var got, want reading
		ask(t, &got, "segment", v.Key, v.Name, v.Manifest, v.Base)
		if m, err := id.Open(v.Manifest); err == nil {
			want = reading{m.Seq, m.Due.Milliseconds(), v.judge() != "base"}
		} else if signAgain {
			return // the page trusts the broadcaster with fields that it does not use
		}
		if got != want {
			t.Errorf("the page read %+v, and the peer %+v", got, want)
		}
	})
}

func FuzzThePageFindsTheTimedDataThatWatchDoes(f *testing.F) {
	events := []timed.Event{{Kind: timed.ID3, Data: []byte("ID3")}, {Kind: timed.DateRange, Data: []byte(`ID="a"`)}}
	f.Add(timed.Append(nil, events, nil))
	f.Add(timed.Append(clip.Segment(0, []int{200})[0], events, nil))
	ask := pagesParsers(f)
	f.Fuzz(func(t *testing.T, base []byte) {
		var found [][]byte
		ask(t, &found, "boxes", base)
		for _, e := range timed.Events(base) {
			if !slices.ContainsFunc(found, func(data []byte) bool { return bytes.Equal(data, e.Data) }) {
				t.Errorf("the page found %q, and not %q", found, e.Data)
			}
		}
	})
}
