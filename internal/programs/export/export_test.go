package export

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/video/clip"
	"layermesh/internal/video/media/mediatest"
)

var (
	key     = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	id      = stream.Identity{Key: key.Public().(ed25519.PublicKey), Name: "channel"}
	kickOff = time.Date(2027, 3, 6, 15, 0, 0, 0, time.UTC)
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// broadcast makes an archive from a letter for each second: video, video that was not kept, a place with none, noise, or a pause.
func broadcast(t testing.TB, story string, video func(n int) [][]byte) *archive.Archive {
	a, f := must(archive.Open(archive.Config{Root: t.TempDir(), Stream: id, Limit: 1 << 40})), stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: clip.Ladder()}
	var last stream.Heading
	for n, letter := range story {
		if letter == 'p' {
			continue
		}
		h := stream.Heading{Seq: last.Seq + 1, Due: time.Duration(kickOff.UnixNano()) + time.Duration(n+1)*f.Segment + f.Delay, Format: f}
		switch last = h.After(last, stream.Contents{Empty: letter == '_'}); letter {
		case 'v':
			must(0, a.Put(must(last.Sign(key, id.Name, video(n)))))
		case 'n':
			must(0, a.Put(must(last.Sign(key, id.Name, [][]byte{{1}, {2}, {3}}))))
		}
	}
	return a
}

func theClip(n int) [][]byte { return clip.Segment(n, clip.Ladder()) }

func write(t testing.TB, s *Selection, layer int) (Result, string) {
	file := must(os.Create(filepath.Join(t.TempDir(), "match.mp4")))
	defer file.Close()
	return must(s.Write(t.Context(), layer, file)), file.Name()
}

// pictures decodes a whole file, and counts them.
func pictures(t testing.TB, path string) int {
	return strings.Count(string(mediatest.FFmpeg(t, nil, "-xerror", "-i", path, "-fps_mode", "passthrough", "-f", "framecrc", "-")), "\n0,")
}

func TestEveryHoleIsNamedWithItsCause(t *testing.T) {
	t.Parallel()
	a := broadcast(t, "xxvvxxxv__vpppvnvvvx", theClip)
	must(0, os.Truncate(must(filepath.Glob(a.Path + "/*/*15.segment"))[0], 5000))
	got, path := write(t, must(Select(t.Context(), a.Folder, archive.Span{First: 1, Last: 17})), 3)
	var holes []string
	for _, hole := range got.Holes {
		holes = append(holes, hole.String())
	}
	if want := []string{
		"at 0:00:00, 2s is missing (segments 1 to 2, not in the archive)",
		"at 0:00:02, 3s is missing (segments 5 to 7, not in the archive)",
		"at 0:00:03, 2s is missing (segments 9 to 10, never broadcast)",
		"at 0:00:04, 3s is missing (the feed paused)",
		"at 0:00:05, 1s is missing (segment 13, not video)",
		"at 0:00:06, 1s is missing (segment 15, damaged in the archive)",
		"at 0:00:07, 1s is missing (segment 17, not in the archive)",
	}; !slices.Equal(holes, want) {
		t.Errorf("the holes are\n%s", strings.Join(holes, "\n"))
	}
	_, one := write(t, must(Select(t.Context(), a.Folder, archive.Span{First: 3, Last: 3})), 1)
	if n := pictures(t, path); got.Segments != 7 || n == 0 || n != 7*pictures(t, one) {
		t.Errorf("it has %d segments, and %d pictures", got.Segments, n)
	}
}

func TestAPartIsChosenByTheMatchsTimeOrTheClocks(t *testing.T) {
	t.Parallel()
	a := broadcast(t, "vvxvvvppvvxxxvvv", theClip) // the match is from segment 3, two seconds after 15:00
	for _, c := range []struct{ from, to, want string }{
		{"", "", "{3 14}"},
		{"2s", "0:04", "{5 6}"},
		{"0:00:05", "", "{7 14}"},
		{"9s", "1h", "{10 14}"},
		{"2027-03-06T16:00:04+01:00", "2027-03-06T15:00:09Z", "{5 7}"},
		{"1h", "", ErrEmpty.Error()},
		{"", "0:00", ErrEmpty.Error()},
		{"7s", "2s", ErrEmpty.Error()},
	} {
		var moments [2]Moment
		for i, text := range []string{c.from, c.to} {
			if text != "" {
				must(0, moments[i].UnmarshalText([]byte(text)))
			}
		}
		s := must(Select(t.Context(), a.Folder, archive.Span{First: 3}))
		if err := s.Trim(t.Context(), moments[0], moments[1]); fmt.Sprint(s.want) != c.want && fmt.Sprint(err) != c.want {
			t.Errorf("%q to %q is %v (%v), want %s", c.from, c.to, s.want, err, c.want)
		}
	}
}

func TestAnExportStopsWhenItIsToldTo(t *testing.T) {
	t.Parallel()
	s := must(Select(t.Context(), broadcast(t, "vv", theClip), archive.Span{}))
	ctx, stop := context.WithCancel(t.Context())
	stop()
	if _, err := s.Write(ctx, 1, nil); !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
}

func FuzzMoment(f *testing.F) {
	for _, text := range []string{"45:30", "1:02:03", "90m", "-1s", "2027-03-06 15:45", "9999-01-01T00:00:00Z", "45"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var m Moment
		if m.UnmarshalText([]byte(text)) == nil && (m == Moment{} || m.due(time.Duration(kickOff.UnixNano()), stream.Format{}) < 0) {
			t.Fatalf("%q is %v", text, m)
		}
	})
}
