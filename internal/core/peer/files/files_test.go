package files_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/peer/files"
	"layermesh/internal/core/peer/window"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
)

const (
	ms   = time.Millisecond
	s    = time.Second
	size = 750_000
	trip = 40 * ms
	rate = 20 * mesh.Mbps
)

var format = stream.Format{Segment: 2 * s, Delay: 6 * s, Ladder: stream.SlicedLadder(3000), Sliced: true}

// home is a shelf, a CDN and a player. The test plays the mesh.
type home struct {
	*testing.T
	*files.Shelf
	now    mesh.Time
	seq    uint32
	tail   int // of the next file
	cdn    map[string][]byte
	answer func(r files.Range) (files.Outcome, []byte)
	open   map[files.Range]mesh.Time
	asked  []files.Range
	done   map[string]files.Result
	viewer files.Viewer
}

func newHome(t *testing.T) *home {
	h := &home{T: t, now: script.Start, cdn: map[string][]byte{}, open: map[files.Range]mesh.Time{}, done: map[string]files.Result{}}
	h.answer = func(r files.Range) (files.Outcome, []byte) {
		if r.Last() {
			return files.Partial, h.cdn[r.Name][r.From:]
		}
		return files.Partial, h.cdn[r.Name][r.From:r.To]
	}
	h.viewer.Fed = true
	c := new(clock.Clock)
	c.SetSegment(format.Segment)
	c.SetDelay(format.Delay)
	c.ObserveRange(mesh.Tracker(0), h.now-trip, h.now, 0, h.now, h.now)
	h.Shelf = files.New(files.Config{
		Driver: h, Verifier: script.Final().Identity, Rand: rand.New(rand.NewPCG(1, 2)), Clock: c, Window: window.New(new(serving.Cache)),
		Fetched: func(_, _ mesh.Time, _ []byte) {},
	})
	return h
}

// proven returns a home whose first file has come from the CDN.
func proven(t *testing.T) *home {
	h := newHome(t)
	h.get(h.sign(size), s)
	h.asked = nil
	return h
}

// sign has the CDN and the origin publish a file.
func (h *home) sign(bytes int) stream.Segment {
	h.seq++
	name, file := fmt.Sprint(h.seq, ".m4s"), make([]byte, bytes)
	rand.NewChaCha8([32]byte{byte(h.seq)}).Read(file)
	h.cdn[name] = slices.Clone(file)
	heading := stream.Heading{Seq: h.seq, Due: (h.now + format.Delay).Truncate(ms), Format: format, Extras: []byte(stream.FileExtras(name, h.tail))}
	seg, err := heading.Sign(script.Final().PrivateKey(), "final", format.Slice(file))
	if err != nil {
		h.Fatal(err)
	}
	if !h.Window.IsOpen() {
		h.Window.Open(seg.Manifest)
	}
	h.Window.MoveTo(h.seq)
	h.Window.Add(seg.Manifest, stream.Slices)
	h.Add(h.now, seg.Manifest)
	return seg
}

// bring has the mesh bring some blocks.
func (h *home) bring(seg stream.Segment, blocks stream.Set) stream.Segment {
	for piece := range (blocks & seg.Upto(stream.Slices)).All() {
		h.Window.Put(seg.Seq, piece, seg.Pieces[piece])
	}
	return seg
}

// get asks for a file, and returns its result and how long that took.
func (h *home) get(seg stream.Segment, within time.Duration) (files.Result, time.Duration) {
	return h.getName(seg.File(), within)
}

func (h *home) getName(name string, within time.Duration) (files.Result, time.Duration) {
	h.Helper()
	began := h.now
	delete(h.done, name)
	for h.Want(h.now, name, h.now+within); h.now < began+time.Minute; h.now += 10 * ms {
		for _, r := range h.asked {
			if at, open := h.open[r]; open && at <= h.now {
				delete(h.open, r)
				outcome, body := h.answer(r)
				h.Answer(h.now, r, outcome, body)
			}
		}
		h.Round(h.now, h.viewer)
		if r, ok := h.done[name]; ok {
			if r.Blocks != nil && !bytes.Equal(slices.Concat(r.Blocks...), h.cdn[name]) {
				h.Errorf("%s is not what the CDN has", name)
			}
			return r, h.now - began
		}
	}
	h.Fatalf("%s had no result", name)
	return files.Result{}, 0
}

func (h *home) GetRange(r files.Range) {
	h.asked, h.open[r] = append(h.asked, r), h.now+trip+time.Duration(float64(r.To-r.From)/rate*float64(s))
}

func (*home) Cost(r files.Range) int { return r.To - r.From }

func (h *home) CancelRange(r files.Range) { delete(h.open, r) }

func (h *home) Done(r files.Result) {
	if _, twice := h.done[r.Name]; twice {
		h.Errorf("%s had two results", r.Name)
	}
	h.done[r.Name] = r
}

const all = ^stream.Set(0)

func TestTheFirstFileComesWholeFromTheCDNAndThenOnlyTheEndOfEach(t *testing.T) {
	h := newHome(t)
	if r, took := h.get(h.bring(h.sign(size), all), 5*s); r.Verdict != files.Whole || r.FromCDN != size || r.FromMesh != 0 || took > s/2 {
		t.Errorf("the first took %v: %d from the CDN", took, r.FromCDN)
	}
	r, took := h.get(h.bring(h.sign(size), all), 5*s)
	if r.Verdict != files.Whole || r.FromCDN < 4096 || r.FromCDN > size/40 || r.FromMesh+r.FromCDN != size || took > 2*trip {
		t.Errorf("the second took %v: %d from the CDN", took, r.FromCDN)
	}
	if d := h.Stats().Drawn; int(d.Files-d.Base) != r.FromMesh {
		t.Errorf("it reports %+v, and saved %d", d, r.FromMesh)
	}
}

func TestOneRangeHasAllOfALongTailHoweverMuchTheMeshBrings(t *testing.T) {
	h := proven(t)
	h.tail = size / 3
	for _, blocks := range []stream.Set{all, all &^ 0b110, all &^ (1 << 45), 0} {
		h.asked = nil
		r, _ := h.get(h.bring(h.sign(size), blocks), s)
		if r.Verdict != files.Whole || !slices.ContainsFunc(h.asked, func(r files.Range) bool { return r.Last() && r.Tail == h.tail && r.From <= size-h.tail }) {
			t.Errorf("it asked for %v", h.asked)
		}
	}
}

func TestOnlyTheTailIsBoughtOfAFileThatTheMeshBrings(t *testing.T) {
	h := proven(t)
	for _, h.tail = range []int{stream.LeastTail, 16_400, 40_000} {
		for bytes := size / 4; bytes < 2*size; bytes += size / 7 {
			if r, _ := h.get(h.bring(h.sign(bytes), all), 5*s); r.Verdict != files.Whole || r.FromCDN != h.tail {
				t.Errorf("of %d bytes with a tail of %d, it bought %d", bytes, h.tail, r.FromCDN)
			}
		}
	}
}

func TestTheRestOfTheTailsFirstBlockIsBoughtIfTheMeshFailsToBringIt(t *testing.T) {
	for _, tail := range []int{stream.LeastTail, 30_000} {
		h := proven(t)
		h.tail = tail
		seg := h.sign(size)
		if r, _ := h.get(h.bring(seg, seg.Upto(7)), 3*s); r.Verdict != files.Whole || r.FromCDN != size/8 || h.asked[0].From != size-tail {
			t.Errorf("it had %d from the CDN, having asked for %v", r.FromCDN, h.asked)
		}
		// Whichever part of that block is another, it shows.
		for _, at := range []int{size - tail - 1, size - tail} {
			h := proven(t)
			h.tail = tail
			seg := h.sign(size)
			h.cdn[seg.File()][at]++
			if r, _ := h.get(h.bring(seg, seg.Upto(7)), 3*s); r.Verdict != files.Differs {
				t.Errorf("with another byte at %d, the verdict is %d", at, r.Verdict)
			}
		}
	}
}

func TestADifferenceInOneTailEndsEveryWaitOnce(t *testing.T) {
	h := proven(t)
	first, second := h.bring(h.sign(size), all), h.bring(h.sign(size), all)
	h.Keep(first.Seq)
	h.cdn[second.File()][size-stream.LeastTail]++
	h.Want(h.now, second.File(), h.now+s)
	if r, _ := h.get(first, s); r.Verdict != files.NotCarried || h.done[second.File()].Verdict != files.Differs {
		t.Errorf("their verdicts were %d and %d", r.Verdict, h.done[second.File()].Verdict)
	}
}

func TestADifferenceInTheTailShowsBeforeTheOtherBlocksCome(t *testing.T) {
	h := proven(t)
	seg := h.sign(size)
	h.cdn[seg.File()][size-1]++
	if r, took := h.get(h.bring(seg, all&^0b100), 3*s); r.Verdict != files.Differs || took > s/2 {
		t.Errorf("after %v, the verdict is %d", took, r.Verdict)
	}
}

func TestFilesOfEverySizeComeWhole(t *testing.T) {
	h := proven(t)
	for _, bytes := range []int{1, 9, 5000, 5_250_000, stream.MaxSegmentBytes} {
		seg := h.sign(bytes)
		if r, _ := h.get(h.bring(seg, seg.Upto(3)), 3*s); r.Verdict != files.Whole {
			t.Errorf("%d bytes: verdict %d", bytes, r.Verdict)
		}
	}
}

func TestTheMeshIsWaitedForUntilTheRestOnlyJustComesInTime(t *testing.T) {
	h := proven(t)
	seg := h.sign(size)
	r, took := h.get(h.bring(seg, seg.Upto(4)), 2500*ms)
	if r.Verdict != files.Whole || len(h.asked) > 2 || r.FromMesh+r.FromCDN != size || took < 2*s || took > 2500*ms {
		t.Errorf("after %v and %v, it had %d from the CDN", took, h.asked, r.FromCDN)
	}
}

func TestACDNThatStandsStillDuringTheWaitDelaysNothingThatTheMeshBrings(t *testing.T) {
	for _, aim := range []int{3, stream.Slices} {
		h := proven(t)
		seg := h.sign(size)
		h.Window.SetAim(seg.Seq, aim)
		h.Want(h.now, seg.File(), h.now+3*s)
		h.Round(h.now, h.viewer)
		h.now += s
		for _, r := range h.asked {
			outcome, body := h.answer(r)
			h.Answer(h.now, r, outcome, body)
		}
		h.bring(seg, seg.Upto(aim))
		if h.Round(h.now, h.viewer); h.done[seg.File()].Blocks == nil || len(h.asked) != 1 {
			t.Errorf("with an aim of %d, it is still waiting for the CDN, having asked for %v", aim, h.asked)
		}
	}
}

// Known issue late-range (loader): Where upload is short, part of some files is bought with as little as 1 s in hand.
// If a CDN that has been prompt stands still just then, the player stalls where it would not have.
func TestTheRestOfAFileIsAskedForInTimeToOutlastAStandstill(t *testing.T) {
	if known.Bug(t, "late-range", `would run dry`) {
		return
	}
	const inHand, reserve, standstill = 4 * s, s, 2500 * ms
	h := proven(t)
	seg := h.sign(size)
	if _, took := h.get(h.bring(seg, seg.Upto(4)), inHand-reserve); took+standstill > inHand+s {
		t.Errorf("the player would run dry for %v", took+standstill-inHand)
	}
}

func TestTwoRangesLeaveOutTheLongestRunThatIsHeld(t *testing.T) {
	h := proven(t)
	seg := h.sign(size)
	if r, _ := h.get(h.bring(seg, seg.Upto(7)&^0b10100), 0); r.Verdict != files.Whole || len(h.asked) != 2 || r.FromCDN > size/5 {
		t.Errorf("it asked for %v", h.asked)
	}
}

func TestAViewerIsNeverGivenWhatItsCDNWouldNotGiveIt(t *testing.T) {
	for name, change := range map[string]func([]byte) []byte{
		"another end": func(b []byte) []byte { b[len(b)-4000]++; return b },
		"longer":      func(b []byte) []byte { return append(b, 0) },
		"shorter":     func(b []byte) []byte { return b[:len(b)-1] },
	} {
		h := proven(t)
		seg := h.bring(h.sign(size), all)
		h.cdn[seg.File()] = change(h.cdn[seg.File()])
		if r, _ := h.get(seg, 5*s); r.Verdict != files.Differs || r.Blocks != nil {
			t.Errorf("%s: verdict %d", name, r.Verdict)
		}
		if r, took := h.get(h.bring(h.sign(size), all), 5*s); r.Verdict != files.NotCarried || took > 0 {
			t.Errorf("%s: the next had verdict %d, after %v", name, r.Verdict, took)
		}
	}
	h := newHome(t)
	seg := h.bring(h.sign(size), all)
	h.cdn[seg.File()][size/2]++
	if r, _ := h.get(seg, 5*s); r.Verdict != files.Differs {
		t.Errorf("a mark amid the first file had verdict %d", r.Verdict)
	}
}

func TestAMarkThatBeginsAmidABroadcastAndAmidEachFileIsFound(t *testing.T) {
	for _, before := range []int{0, 1, 62, 63, 64, 200} {
		h, whole := proven(t), 0
		for range before {
			if r, _ := h.get(h.bring(h.sign(size), all), 5*s); r.FromMesh == 0 {
				whole++
			}
		}
		if whole > before/64 {
			t.Errorf("%d of %d files came whole from the CDN", whole, before)
		}
		for unmarked := 0; ; unmarked++ {
			seg := h.bring(h.sign(size), all)
			h.answer = func(r files.Range) (files.Outcome, []byte) {
				file := slices.Clone(h.cdn[r.Name])
				file[size/2]++
				return files.Partial, file[r.From:r.To]
			}
			if r, _ := h.get(seg, 5*s); r.Verdict == files.Differs {
				break
			} else if unmarked == 63 {
				t.Fatalf("after %d files, 64 more were handed over without the viewer's mark", before)
			}
		}
	}
}

func TestEachWantNeedsTheCDNsConsent(t *testing.T) {
	h := proven(t)
	seg := h.bring(h.sign(size), all)
	h.get(seg, s)
	h.answer = func(files.Range) (files.Outcome, []byte) { return files.Failed, nil }
	if r, _ := h.get(seg, s); r.Verdict != files.Unanswered || r.Blocks != nil {
		t.Errorf("verdict %d", r.Verdict)
	}
}

func TestAnAnswerToARangeThatIsSaidToBeTheWholeFileIsNotHandedOver(t *testing.T) {
	for _, onlyTheRange := range []bool{false, true} {
		h := proven(t)
		h.answer = func(r files.Range) (files.Outcome, []byte) {
			if onlyTheRange {
				return files.Entire, h.cdn[r.Name][r.From:]
			}
			return files.Entire, h.cdn[r.Name]
		}
		if r, _ := h.get(h.bring(h.sign(size), all), s); r.Verdict != files.NoRanges || r.Blocks != nil {
			t.Errorf("verdict %d, with %d blocks", r.Verdict, len(r.Blocks))
		}
	}
}

func TestAPlayerThatAsksForFilesWhichTheMeshLacksWaitsOnlyForTheFirst(t *testing.T) {
	h := proven(t)
	for i := range 4 {
		h.sign(size)
		if _, took := h.getName(fmt.Sprint("advert", i), 5*s); (took > 0) != (i == 0) {
			t.Errorf("file %d took %v", i, took)
		}
	}
	// It turns out only to be ahead of the mesh.
	h.getName(fmt.Sprint(h.seq+1, ".m4s"), 5*s)
	h.sign(size)
	if _, took := h.getName(fmt.Sprint(h.seq+1, ".m4s"), 5*s); took == 0 {
		t.Error("it no longer waits for a manifest")
	}
}

func TestFilesAreKeptForAPlayerThatIsBehindAsFarAsMemoryAllows(t *testing.T) {
	for _, c := range []struct {
		bytes, later int
		want         files.Verdict
	}{{size, 15, files.Whole}, {size / 10, 25, files.NotCarried}, {4 * size, 15, files.NotCarried}} {
		h := proven(t)
		seg := h.bring(h.sign(c.bytes), all)
		h.Keep(seg.Seq)
		for range c.later {
			h.sign(c.bytes)
		}
		if r, _ := h.get(seg, 5*s); r.Verdict != c.want {
			t.Errorf("after %d more files of %d bytes: verdict %d", c.later, c.bytes, r.Verdict)
		}
	}
}

func TestNothingIsBoughtUnlessThePlayerAsks(t *testing.T) {
	h := proven(t)
	seg := h.sign(size)
	h.Want(h.now, seg.File(), h.now+5*s)
	h.Unwant(seg.File())
	if h.Round(h.now+5*s, h.viewer); len(h.asked) > 0 || len(h.done) > 1 {
		t.Errorf("it asked for %v", h.asked)
	}
}

func TestAPlayerThatAsksLateStillHasWhatTheMeshBrought(t *testing.T) {
	h := proven(t)
	seg := h.bring(h.sign(size), all)
	h.Keep(seg.Seq)
	h.sign(size)
	if r, took := h.get(seg, 5*s); r.FromCDN > size/40 || took > 2*trip {
		t.Errorf("it took %v: %d from the CDN", took, r.FromCDN)
	}
}

func TestNothingIsWaitedForOnceManifestsHaveStopped(t *testing.T) {
	h := proven(t)
	if _, took := h.get(h.sign(size), 20*s); took > 3*format.Segment/2+s/2 {
		t.Errorf("a signed file took %v", took)
	}
	if r, took := h.getName("later.m4s", 20*s); r.Verdict != files.NotCarried || took > 0 {
		t.Errorf("the next had verdict %d, after %v", r.Verdict, took)
	}
}

func TestAFileThatIsNotYetSignedIsWaitedForBriefly(t *testing.T) {
	h := proven(t)
	h.Want(h.now, "2.m4s", h.now+5*s)
	h.Round(h.now, h.viewer)
	if r, _ := h.get(h.bring(h.sign(size), all), 5*s); r.FromMesh == 0 {
		t.Errorf("verdict %d", r.Verdict)
	}
	if r, took := h.getName("advert.m4s", s); r.Verdict != files.NotCarried || took > 700*ms {
		t.Errorf("an advert had verdict %d, after %v", r.Verdict, took)
	}
	h.viewer.Fed = false
	if _, took := h.get(h.sign(size), 5*s); took > s/2 {
		t.Errorf("with no parent, a file took %v", took)
	}
}

func TestAPlayerThatIsAlwaysAheadOfTheManifestsStillProvesItsCDN(t *testing.T) {
	h := newHome(t)
	h.sign(size)
	h.Want(h.now, "2.m4s", h.now+5*s)
	if h.Round(h.now, h.viewer); len(h.done) > 0 {
		t.Errorf("it did not wait: %v", h.done)
	}
}

func TestAViewerBuysAtOnceWhatItWillNotAskOfTheMesh(t *testing.T) {
	for _, c := range []struct {
		name   string
		viewer files.Viewer
		lag    time.Duration
		from   int // the first slice that is bought at once
	}{
		{"a prompt one seeds", files.Viewer{Shares: true, Tide: format.Rate(3)}, 0, 0},
		{"a late one", files.Viewer{Shares: true, Tide: format.Rate(3)}, s, 3},
		{"a child of the origin", files.Viewer{Shares: true, Upstream: true, Tide: format.Rate(3)}, 0, 3},
		{"with upload to spare", files.Viewer{Shares: true, Tide: format.Rate(8)}, 0, 3},
		{"one that shares nothing", files.Viewer{Tide: format.Rate(3)}, 0, 3},
	} {
		h := proven(t)
		seg := h.sign(size)
		h.Window.SetAim(seg.Seq, 3)
		h.now, c.viewer.Fed = h.now+c.lag, true
		h.Want(h.now, seg.File(), h.now+5*s)
		h.Round(h.now, c.viewer)
		from := size
		for _, r := range h.asked {
			from = min(from, r.From)
		}
		if from != c.from*size/stream.Slices || h.Seeds() != (c.from == 0) {
			t.Errorf("%s: it asked for %v", c.name, h.asked)
		}
	}
}

func TestAViewerIsAtEaseOnlyWhileTheMeshBringsWholeFilesEarly(t *testing.T) {
	for story, press := range map[string]func(h *home){
		"it has bought a slice": func(h *home) {
			seg := h.sign(size)
			h.get(h.bring(seg, seg.Upto(7)), s)
		},
		"a block has come late": func(h *home) {
			seg := h.sign(size)
			h.Want(h.now, h.bring(seg, all&^0b10).File(), h.now+time.Minute)
			h.now += format.Delay * 85 / 100
			h.Round(h.now, h.viewer)
			h.get(h.bring(seg, all), s)
		},
	} {
		h := proven(t)
		prompt := func(files int) bool {
			for range files {
				h.now += format.Segment
				h.get(h.bring(h.sign(size), all), 5*s)
			}
			return h.AtEase(h.now)
		}
		for prompt(3); h.seq < 70; { // one of them is bought whole
			if !prompt(1) {
				t.Fatalf("one that lacks nothing is not, after %d files", h.seq)
			}
		}
		if press(h); prompt(2) {
			t.Errorf("it is, though %s", story)
		} else if !prompt(2) {
			t.Errorf("it is never again, once %s", story)
		}
	}
	if h := newHome(t); h.AtEase(h.now) {
		t.Error("a newcomer is")
	}
}
