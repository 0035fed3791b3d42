package hls

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/objects"
	"layermesh/internal/video/clip"
	"layermesh/internal/video/media"
)

const (
	folder   = "/hls/0000000000000000/"
	kickOff  = 1798761600 * time.Second // the start of 2027
	noneOfIt = -1                       // not even the manifest
)

var signer = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// broadcast returns what an origin signs, a segment for each letter of a story, after so many that followed on:
// v is video, l is video at 29.97 frames a second, e an empty place, p video after a pause, and j after a jump in the numbers.
func broadcast(before uint32, story string) (all []stream.Segment) {
	f := stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: clip.Ladder()}
	last := stream.Heading{Seq: before, Due: kickOff + time.Duration(before-1)*time.Second, Run: stream.Run{Count: before, Due: kickOff}}
	if before == 0 {
		last.Due = kickOff - time.Second
	}
	for _, letter := range story {
		h := stream.Heading{Seq: last.Seq + 1, Due: last.Due + last.Length(), Format: f}
		if last.Format.Segment == 0 {
			h.Due += time.Second
		}
		layers := clip.Segment(int(h.Seq), f.Ladder) // whose own times start again every twelve
		switch letter {
		case 'l':
			layers = at2997(layers)
		case 'e':
			layers = make([][]byte, len(layers))
		case 'p':
			h.Due += 20 * time.Second
		case 'j':
			h.Seq += 1000
		}
		h = h.After(last, stream.Contents{Empty: letter == 'e', Long: media.IsLong(layers[0], f.Segment), Breaks: letter == 'p'})
		all, last = append(all, must(h.Sign(signer, "final", layers))), h
	}
	return all
}

func steady(n int) []stream.Segment { return broadcast(0, strings.Repeat("v", n)) }

// at2997 returns layers as an encoder would make them from a feed of 29.97 frames a second.
func at2997(usual [][]byte) (layers [][]byte) {
	for _, raw := range usual {
		var layer []byte
		for r := media.NewReader(bytes.NewReader(raw)); ; {
			track, err := r.Next()
			if err != nil {
				break
			}
			for _, s := range track.Samples {
				if track.Scale == media.VideoScale {
					s.Duration, s.PTSOffset = s.Duration+s.Duration/1000, s.PTSOffset+s.PTSOffset/1000
				}
			}
			layer = must(track.Append(layer, 1))
		}
		layers = append(layers, layer)
	}
	return layers
}

// site is a server, or a cache in front of some.
type site struct {
	*Server
	handler http.Handler
}

// newSite returns a server that got all of some segments, but for so many layers of those that are numbered.
func newSite(segments []stream.Segment, got map[uint32]int) site {
	s := NewServer(objects.Names{})
	return site{s, s}.play(segments, got)
}

func (s site) play(segments []stream.Segment, got map[uint32]int) site {
	for _, seg := range segments {
		layers, odd := got[seg.Seq]
		if !odd {
			layers = len(seg.Sizes)
		}
		if layers != noneOfIt {
			if s.Learn(seg.Heading); s.Add(seg, layers) != nil {
				panic("the clip cannot be packaged")
			}
		}
		s.SetTime(seg.Due+lag, true)
	}
	return s
}

// ask makes one request, with some headers' names and values.
func (s site) ask(name string, headers ...string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest("GET", folder+name, nil)
	for pair := range slices.Chunk(headers, 2) {
		r.Header.Set(pair[0], pair[1])
	}
	s.handler.ServeHTTP(w, r)
	return w
}

func (s site) asCache(name string) *httptest.ResponseRecorder {
	return s.ask(name, "Via", "1.1 cache", resortHeader, "0")
}

func (s site) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	s.handler.ServeHTTP(w, r)
	answer := w.Result()
	answer.Request = r
	return answer, nil
}

// get follows redirections, as a player does.
func (s site) get(name string) (*http.Response, []byte) {
	resp := must((&http.Client{Transport: s}).Get("http://site" + folder + name))
	defer resp.Body.Close()
	return resp, must(io.ReadAll(resp.Body))
}

// list returns the addresses in a playlist.
func (s site) list(playlist string) []string {
	_, body := s.get(playlist)
	return slices.DeleteFunc(strings.Fields(string(body)), func(line string) bool { return line[0] == '#' })
}

// joined returns all that a playlist lists.
func (s site) joined(t *testing.T, playlist string) (all []byte) {
	for _, name := range s.list(playlist) {
		resp, body := s.get(name)
		if all = append(all, body...); resp.StatusCode != 200 {
			t.Fatal(name, "is listed, and draws", resp.Status)
		}
	}
	return all
}

// behindCache returns a site that asks some servers as the guide says, and keeps nothing.
func behindCache(servers ...site) site {
	ask := func(name string) (answer *httptest.ResponseRecorder) {
		for _, resort := range []string{"0", "1", "2"} {
			for _, s := range servers {
				answer = s.ask(name, "Via", "1.1 cache", resortHeader, resort)
				if answer.Code != 404 && answer.Code != 503 {
					return answer
				}
			}
		}
		return answer
	}
	return site{handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := ask(strings.TrimPrefix(r.URL.RequestURI(), folder))
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		answer.Body.WriteTo(w)
	})}
}

// decode returns the pictures and packets of sound that ffmpeg finds in a transport stream. It must have no complaint.
func decode(t *testing.T, data []byte) (pictures, packets int) {
	t.Helper()
	var complaints strings.Builder
	cmd := exec.Command("ffmpeg", "-v", "warning", "-i", "-", "-map", "0", "-fps_mode", "passthrough", "-enc_time_base:v", "1:90000", "-f", "framecrc", "-")
	cmd.Stdin, cmd.Stderr = bytes.NewReader(data), &complaints
	out, err := cmd.Output()
	if err != nil || complaints.Len() > 0 {
		t.Error(err, &complaints)
	}
	return bytes.Count(out, []byte("\n0,")), bytes.Count(out, []byte("\n1,"))
}

func admitGood(query url.Values) (string, error) {
	if query.Get("token") != "good" {
		return "", errors.New("no ticket")
	}
	return "token=good", nil
}
