package archive

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
)

func FuzzPart(f *testing.F) {
	genuine, folder := segment("final", 7), Folder{Path: f.TempDir(), Stream: identity("final")}
	must(0, os.Mkdir(filepath.Dir(folder.file(7)), 0o700))
	for layer := range uint8(4) {
		whole := encode(genuine)
		f.Add(whole, layer)
		f.Add(whole[:1], layer)
		f.Add(bytes.ReplaceAll(whole, bytes.Repeat([]byte{2}, 50), make([]byte, 50)), layer)
		f.Add(encode(segment("final", 8)), layer)
	}
	f.Fuzz(func(t *testing.T, file []byte, layer uint8) {
		must(0, os.WriteFile(folder.file(7), file, 0o600))
		part, sound := folder.Part(7, int(layer))
		if sound && (layer == 0 && !bytes.Equal(part, genuine.Raw) || layer > 0 && !bytes.Equal(part, bytes.Join(genuine.Layer(int(layer)-1), nil))) ||
			!sound && layer <= 2 && bytes.Equal(file, encode(genuine)) {
			t.Errorf("a file of %d bytes gave %d as part %d", len(file), len(part), layer)
		}
	})
}

// answers is a server that says the same to every request.
type answers string

func (a answers) RoundTrip(*http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	w.WriteString(string(a))
	return w.Result(), nil
}

func FuzzList(f *testing.F) {
	f.Add(`[{"first":7,"last":9},{"first":1,"last":6},{"first":20,"last":20}]`)
	f.Add(`[{"first":0,"last":4294967295},{"first":9,"last":3},{"first":5,"last":6}]`)
	f.Fuzz(func(t *testing.T, answer string) {
		answer = `{"Holds":{"` + string(final) + `":{"Held":` + answer + `}}}`
		held := heldBy(Remote{Client: &http.Client{Transport: answers(answer)}, Server: "http://member.invalid"}, final)
		for i, s := range held {
			if s.First < All.First || s.Last < s.First || s.Last > All.Last || i > 0 && s.First <= held[i-1].Last+1 {
				t.Fatalf("%v is not a set of numbers", held)
			}
		}
	})
}
