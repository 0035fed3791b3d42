package export

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/network/programme"
	"layermesh/internal/video/clip"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/timed"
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

// recording is an archived broadcast.
type recording struct {
	archive.Folder
	archive.Stock
}

func (r recording) choose(t testing.TB, span archive.Span) *Selection {
	m := programme.Match{First: span.First, Last: span.Last}
	if i := slices.IndexFunc(r.Matches, func(m programme.Match) bool { return m.First == span.First }); i >= 0 {
		m = r.Matches[i]
	}
	return must(Select(t.Context(), r.Stock, func(_ context.Context, seq uint32) (stream.Segment, error) { return r.Read(seq) }, m))
}

// broadcast makes an archive from a letter for each second: video, video that was not kept, a place with none, noise, a pause, or a jump after a lost disk.
// An m is video that begins a match, and so a run. An M is signed as that match's too.
func broadcast(t testing.TB, story string, video func(n int) [][]byte) recording {
	root, label := t.TempDir(), archive.LabelOf(id)
	a, f := archive.New(archive.Config{Root: root, Limit: 1 << 40}), stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: clip.Ladder()}
	var last stream.Heading
	var witnessed archive.Spans
	for n, letter := range story {
		if letter == 'j' {
			witnessed.Add(last.Seq)
			last = stream.Heading{Seq: last.Seq + 100, Breaks: last.Seq + 100}
		}
		if letter == 'p' || letter == 'j' {
			continue
		}
		h := stream.Heading{Seq: last.Seq + 1, Due: time.Duration(kickOff.UnixNano()) + time.Duration(n+1)*f.Segment + f.Delay, Format: f}
		if h.Match = last.Match; letter == 'M' {
			h.Match, letter = h.Match+1, 'm'
		}
		var layers [][]byte
		if letter == 'v' || letter == 'x' || letter == 'm' {
			layers = video(n)
		}
		switch last = h.After(last, stream.Contents{Empty: letter == '_', Breaks: letter == 'm' || n > 0 && story[n-1] == 'p', Coding: must(media.ReadCoding(layers))}); letter {
		case 'v', 'm':
			last.Format.Ladder = append(clip.Ladder(), 100)[:len(layers)]
			must(0, a.Put(label, must(last.Sign(key, id.Name, layers))))
		case 'n':
			must(0, a.Put(label, must(last.Sign(key, id.Name, [][]byte{{1}, {2}, {3}}))))
		}
	}
	r := recording{archive.FolderOf(root, label), must(archive.Disk(root).List(t.Context()))[label]}
	r.Witnessed = witnessed
	return r
}

func wantHoles(t *testing.T, got Result, want ...string) {
	t.Helper()
	var holes []string
	for _, hole := range got.Holes {
		holes = append(holes, hole.String())
	}
	if !slices.Equal(holes, want) {
		t.Errorf("the holes are\n%s", strings.Join(holes, "\n"))
	}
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
	got, path := write(t, a.choose(t, archive.Span{First: 1, Last: 17}), 3)
	wantHoles(t, got,
		"at 0:00:00, 2s is missing (segments 1 to 2, not in the archive)",
		"at 0:00:02, 3s is missing (segments 5 to 7, not in the archive)",
		"at 0:00:03, 2s is missing (segments 9 to 10, never broadcast)",
		"at 0:00:04, 3s is missing (the feed paused)",
		"at 0:00:05, 1s is missing (segment 13, not video)",
		"at 0:00:06, 1s is missing (segment 15, damaged in the archive)",
		"at 0:00:07, 1s is missing (segment 17, not in the archive)",
	)
	_, one := write(t, a.choose(t, archive.Span{First: 3, Last: 3}), 1)
	if n := pictures(t, path); got.Segments != 7 || n == 0 || n != 7*pictures(t, one) {
		t.Errorf("it has %d segments, and %d pictures", got.Segments, n)
	}
}

func TestPicturesThatTheFeedLostAreAHole(t *testing.T) {
	t.Parallel()
	part := func(end, length time.Duration) timed.Event {
		e := timed.GapEvent(length * time.Millisecond)
		e.At = end * time.Millisecond
		return e
	}
	gaps := map[int][]timed.Event{1: {part(500, 250), part(900, 400)}, 2: {part(750, 850)}, 3: {part(400, 200)}}
	a := broadcast(t, "vvvv", func(n int) [][]byte {
		layers := theClip(n)
		layers[0] = timed.Append(slices.Clone(layers[0]), gaps[n], slog.Default())
		return layers
	})
	got, _ := write(t, a.choose(t, archive.Span{First: 1, Last: 4}), 1)
	wantHoles(t, got,
		"at 0:00:01, 1.5s is missing (the feed lost pictures, so the last one stands still)",
		"at 0:00:03, 200ms is missing (the feed lost pictures, so the last one stands still)",
	)
}

func TestAPauseThatIsShorterThanASegmentIsAHole(t *testing.T) {
	f := stream.Format{Segment: 4 * time.Second, Delay: 8 * time.Second, Ladder: []int{1}}
	signed := func(seq uint32, due time.Duration) *stream.Manifest {
		return must(stream.Sign(key, id.Name, f, seq, time.Hour+due, [][]byte{{1}})).Manifest
	}
	for late, want := range map[time.Duration][]string{8 * time.Millisecond: nil, 3 * time.Second: {"at 0:00:00, 3s is missing (the feed paused)"}} {
		w := writer{length: f.Segment, next: 2}
		w.explainGap(signed(1, 0), signed(2, f.Segment+late))
		wantHoles(t, w.Result, want...)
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
		{"2027-03-06 16:00:04 +0100", "2027-03-06 15:01 UTC", "{5 14}"},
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
		s := a.choose(t, archive.Span{First: 3})
		if err := s.Trim(t.Context(), moments[0], moments[1]); fmt.Sprint(s.want) != c.want && fmt.Sprint(err) != c.want {
			t.Errorf("%q to %q is %v (%v), want %s", c.from, c.to, s.want, err, c.want)
		}
	}
}

func TestNoHoleHidesAnother(t *testing.T) {
	t.Parallel()
	a := broadcast(t, "xvxxpppvvpppvxxjppvvx", theClip)
	unreadable := must(filepath.Glob(a.Path + "/*/*06.segment"))[0]
	must(0, errors.Join(os.Remove(unreadable), os.Mkdir(unreadable, 0o700)))
	a.Last.Seq++
	got, _ := write(t, a.choose(t, archive.Span{}), 1)
	wantHoles(t, got,
		"at 0:00:00, 1s is missing (segment 1, not in the archive)",
		"at 0:00:01, 2s is missing (segments 3 to 4, not in the archive)",
		"at 0:00:01, 3s is missing (the feed paused)",
		"at 0:00:02, 1s is missing (segment 6, damaged in the archive)",
		"at 0:00:02, 3s is missing (the feed paused)",
		"at 0:00:03, 2s is missing (segments 8 to 9, not in the archive)",
		"at 0:00:03, 3s is missing (segments 10 to 109, skipped after a lost disk)",
		"at 0:00:05, 1s is missing (segment 112, not in the archive)",
	)
	a.Jumped.Add(110)
	got, _ = write(t, a.choose(t, archive.Span{First: 9, Last: 111}), 1)
	wantHoles(t, got, "at 0:00:00, 1s is missing (segment 9, not in the archive)", "at 0:00:00, 1m40s is missing (segments 10 to 109, skipped after a lost disk)")
}

func TestTimeThatIsMissingAtEitherEndIsAHole(t *testing.T) {
	t.Parallel()
	s := broadcast(t, "vppppvvppppv", theClip).choose(t, archive.Span{})
	must(0, s.Trim(t.Context(), Moment{given: true, into: 2 * time.Second}, Moment{given: true, into: 9 * time.Second}))
	got, _ := write(t, s, 1)
	wantHoles(t, got, "at 0:00:00, 3s is missing (the feed paused)", "at 0:00:02, 2s is missing (the feed paused)")

	a := broadcast(t, "xxxxxxxxxxxjvv", theClip)
	a.Matches = []programme.Match{{ID: 1, State: programme.Ended, Start: time.Duration(kickOff.UnixNano()), First: 112, Last: 113}}
	got, _ = write(t, a.choose(t, archive.Span{First: 112}), 1)
	wantHoles(t, got, "at 0:00:00, 12s is missing (lost with a disk, or never made)")
}

func TestAMatchThatHadNoFeedAtItsStartOrItsEndHasHoles(t *testing.T) {
	t.Parallel()
	a, start := broadcast(t, "pppppvv", theClip), time.Duration(kickOff.UnixNano())
	a.Matches = []programme.Match{{ID: 1, State: programme.Ended, Start: start, End: start + 37*time.Second, Stop: start + 37*time.Second, Short: 30 * time.Second, First: 1, Last: 2}}
	got, _ := write(t, a.choose(t, archive.Span{First: 1, Last: 2}), 1)
	wantHoles(t, got, "at 0:00:00, 5s is missing (the feed paused)", "at 0:00:02, 30s is missing (the feed paused)")

	a.Matches[0].Restored = true
	got, _ = write(t, a.choose(t, archive.Span{First: 1, Last: 2}), 1)
	wantHoles(t, got, "at 0:00:00, 5s is missing (lost with a disk, or never made)", "at 0:00:02, 30s is missing (lost with a disk, or never made)")

	a.Matches[0].Start, a.Matches[0].Short = start+4*time.Second, 0
	got, _ = write(t, a.choose(t, archive.Span{First: 1, Last: 2}), 1)
	wantHoles(t, got)

	a.Matches[0].Start, a.Matches[0].Lag = start-16*time.Second, 20*time.Second // as with a live playlist
	got, _ = write(t, a.choose(t, archive.Span{First: 1, Last: 2}), 1)
	wantHoles(t, got)
}

func TestATimeIntoAMatchIsRefusedIfItsStartIsUnknown(t *testing.T) {
	t.Parallel()
	s := broadcast(t, "vxxppppxvvvv", theClip).choose(t, archive.Span{First: 2})
	if err := s.Trim(t.Context(), Moment{given: true, into: 5 * time.Second}, Moment{}); !errors.Is(err, ErrNoStart) {
		t.Errorf("it chose %v (%v)", s.want, err)
	}
	if err := s.Trim(t.Context(), Moment{given: true, at: kickOff.Add(9 * time.Second)}, Moment{}); err != nil || s.want.First != 6 {
		t.Errorf("by the clock, it chose %v (%v)", s.want, err)
	}
}

func TestEachMatchIsMeasuredByItsOwnLadder(t *testing.T) {
	t.Parallel()
	a := broadcast(t, "vvvv", func(n int) [][]byte { return theClip(n)[:1+n/2*2] })
	a.Matches = []programme.Match{{ID: 1, State: programme.Ended, First: 1, Last: 2}, {ID: 2, State: programme.Ended, First: 3, Last: 4}}
	_, thin := a.choose(t, archive.Span{First: 1, Last: 2}).Measure(t.Context(), 3)
	_, rich := a.choose(t, archive.Span{First: 3, Last: 4}).Measure(t.Context(), 3)
	if layers, both := a.choose(t, archive.Span{}).Measure(t.Context(), 3); layers != 3 || both != thin+rich || rich <= thin {
		t.Errorf("matches of %v and %v bytes come to %v, in %d layers", thin, rich, both, layers)
	}
}

func TestAnExportStopsWhenItIsToldTo(t *testing.T) {
	t.Parallel()
	s := broadcast(t, "vv", theClip).choose(t, archive.Span{})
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

// One member's catalogue has the newest segments, and the others said what they held a moment before.
func TestASegmentThatCameWhileTheMembersWereAskedIsNoHole(t *testing.T) {
	t.Parallel()
	a := broadcast(t, "vvvvvx", theClip)
	a.Last.Seq, a.Held = 6, archive.Spans{{First: 1, Last: 2}, {First: 4, Last: 4}}
	got, _ := write(t, a.choose(t, archive.Span{First: 1}), 1)
	wantHoles(t, got, "at 0:00:05, 1s is missing (segment 6, not in the archive)")
}

func TestTheTimeBetweenTwoMatchesIsBlamedOnTheFeedOnlyIfOneLackedIt(t *testing.T) {
	a := broadcast(t, "MvppvppppMv", theClip)
	read := func(_ context.Context, seq uint32) (stream.Segment, error) { return a.Read(seq) }
	start := a.Matches[1].Start
	for _, c := range []struct {
		short, early time.Duration
		want         Cause
	}{{0, 0, Between}, {3 * time.Second, 0, Pause}, {0, 3 * time.Second, Pause}} {
		a.Matches = []programme.Match{
			{ID: 1, State: programme.Ended, Stop: start - 3*time.Second, First: 1, Last: 3, Short: c.short},
			{ID: 2, State: programme.Live, Start: start - c.early, First: 4},
		}
		got, _ := write(t, must(Select(t.Context(), a.Stock, read, programme.Match{})), 1)
		wantHoles(t, got, "at 0:00:02, 2s is missing (the feed paused)", "at 0:00:03, 4s is missing ("+string(c.want)+")")
	}
}
