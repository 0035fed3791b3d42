package schedule_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/peer/schedule"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/script"
)

const blockSize = 10_000

// traits is words such as "doubtful" or "age=0.5".
type traits []string

func (ts traits) has(word string) bool { return slices.Contains(ts, word) }

func (ts traits) number(name string, otherwise float64) float64 {
	for _, word := range ts {
		if value, ok := strings.CutPrefix(word, name+"="); ok {
			otherwise, _ = strconv.ParseFloat(value, 64)
		}
	}
	return otherwise
}

func (ts traits) seconds(name string, otherwise float64) time.Duration {
	return time.Duration(ts.number(name, otherwise) * float64(time.Second))
}

// solve puts a problem to the default scheduler, and returns its requests in
// order. The wants are called a, b, c and so on. Each parent is its name, the
// wants that it holds, and any traits; it has one slot unless they say otherwise.
func solve(wants, parents string, viewer ...string) string {
	r := schedule.Round{Haste: 1, Format: script.Final().Format, Rand: script.Rand(1, 2)}
	r.Allowance, r.Starting = traits(viewer).number("room", 100)*blockSize, traits(viewer).has("starting")
	r.CatchingUp = traits(viewer).has("catching-up")
	for i, want := range strings.Split(wants, "|") {
		ts := traits(strings.Fields(want))
		w := schedule.Want{Size: blockSize, Layer: int(ts.number("layer", 0)), Age: ts.number("age", 0.3), Endangered: ts.has("endangered")}
		w.Seq, w.Piece = uint32(i), 1
		w.Progress = ts.number("progress", 0)
		w.Left = time.Duration((1 - w.Age) * float64(r.Format.Delay))
		if ts.has("manifest") {
			w.Piece = stream.ManifestPiece
		}
		r.Wants = append(r.Wants, w)
	}
	var names []string
	for i, parent := range strings.Split(parents, "|") {
		ts := traits(strings.Fields(parent))
		names = append(names, ts[0])
		for _, want := range ts[1] {
			r.Wants[want-'a'].Holders |= 1 << i
			r.Wants[want-'a'].Free |= 1 << i
		}
		r.Sources = append(r.Sources, schedule.Source{
			Slots: int(ts.number("slots", 1)), RTT: ts.seconds("rtt", 0.05), Wait: ts.seconds("wait", 0),
			Upload: ts.number("upload", 1e6), Origin: ts[0] == "origin", Mainstay: ts.has("mainstay"), Doubtful: ts.has("doubtful"),
		})
	}

	schedule.Greedy{}.Schedule(&r)
	var asks []string
	for _, a := range r.Asks {
		asks = append(asks, fmt.Sprintf("%c from %s", 'a'+a.Seq, names[a.Source]))
	}
	return strings.Join(asks, ", ")
}

func TestWhatIsAskedOfWhom(t *testing.T) {
	for _, c := range []struct{ why, wants, parents, asks string }{
		{"a manifest comes before anything", "age=0.9 endangered | manifest", "ann ab slots=2", "b from ann, a from ann"},
		{"a rare piece gets its only holder", "age=0.2 | age=0.2", "ann ab | bob a | cat a wait=1", "b from ann, a from bob"},
		{"of common pieces, the older first", "age=0.2 | age=0.7", "ann ab | bob ab slots=0 | cat ab slots=0", "b from ann"},
		{"near the deadline, the base first", "age=0.8 layer=2 | age=0.8", "ann ab | bob ab slots=0", "b from ann"},
		{"from the origin, the base first", "age=0.1 layer=1 | age=0.1", "origin ab", "b from origin"},
		{"a layer that is nearly whole is finished first", "age=0.3 layer=1 | age=0.5 layer=1 progress=0.8", "ann ab", "b from ann"},
		{"but not before a base that is in danger", "age=0.8 endangered | age=0.95 layer=1 progress=0.9", "ann ab | bob a slots=0 wait=1 | cat a slots=0 wait=1", "a from ann"},
		{"a block that another can send makes way for one that none can", "age=0.9 | age=0.3", "ann ab | bob a wait=0.1", "b from ann, a from bob"},
		{"the shorter queue", "", "ann a wait=0.5 | bob a", "a from bob"},
		{"the nearer parent", "", "ann a rtt=0.3 | bob a", "a from bob"},
		{"the faster parent", "", "ann a upload=20000 | bob a", "a from bob"},
		{"each request lengthens its queue", "age=0.7 | age=0.3", "ann ab slots=9 upload=50000 | bob ab upload=40000", "a from ann, b from bob"},
		{"the origin is spared", "", "origin a | ann a wait=1", "a from ann"},
		{"unless nobody else has it", "", "origin a", "a from origin"},
		{"or it is much of the supply", "", "origin a mainstay | ann a wait=1", "a from origin"},
		{"a block that has spread waits for those who have it", "age=0.4", "origin a | ann a slots=0 | bob a slots=0", ""},
		{"until it is a late one of the base", "age=0.7", "origin a | ann a slots=0 | bob a slots=0", "a from origin"},
		{"a doubtful parent is tried on a young block", "age=0.1", "ann a wait=0.5 | eve a doubtful", "a from eve"},
		{"but not on an old one", "age=0.8", "ann a wait=0.5 | eve a doubtful", "a from ann"},
		{"nothing that would come too late", "age=0.95", "ann a upload=5000", ""},
		{"a busy parent is left alone", "", "ann a slots=0", ""},
		{"except to save the base", "age=0.9 endangered", "ann a slots=0", "a from ann"},
	} {
		if got := solve(c.wants, c.parents); got != c.asks {
			t.Errorf("%s: asked %q, want %q", c.why, got, c.asks)
		}
	}
}

func TestAFullDownlinkGetsOnlyWhatMattersMost(t *testing.T) {
	if got := solve("layer=2 | age=0.9 endangered | layer=1", "ann abc slots=9", "room=1"); got != "b from ann" {
		t.Errorf("asked %q", got)
	}
}

func TestANewcomerFinishesItsOldestBaseBeforeItHelpsToSpreadARareOne(t *testing.T) {
	for viewer, want := range map[string]string{"starting": "a from ann", "watching": "b from ann"} {
		if got := solve("age=0.4 | age=0.1", "ann ab | bob a slots=0 | cat a slots=0", viewer); got != want {
			t.Errorf("while %s, asked %q", viewer, got)
		}
	}
}

func TestInABacklogTheBaseThatIsDueFirstComesFirstThoughAllAreRare(t *testing.T) {
	if got := solve("age=0.6 | age=0.2", "ann ab", "catching-up"); got != "a from ann" {
		t.Errorf("asked %q", got)
	}
}

// A lone parent sends a little over a base a second. Were that divided between two, both would be skipped.
func finishesTheOlderBaseFirst(t *testing.T, older, younger string) {
	base := func(age string) string { return strings.Repeat("age="+age+" endangered |", 8) }
	got := solve(base(older)+base(younger), "ann abcdefghijklmnop slots=7")
	if strings.Count(got, "from") != 8 || strings.ContainsAny(strings.ReplaceAll(got, "from ann", ""), "ijklmnop") {
		t.Errorf("asked %q", got)
	}
}

func TestOfTwoBasesInDangerTheOneThatIsDueFirstIsFinishedFirst(t *testing.T) {
	finishesTheOlderBaseFirst(t, "0.92", "0.795")
}

// These are a quarter of a second apart, in a delay of 8 s.
func TestOfTwoShortBasesInDangerTheOneThatIsDueFirstIsFinishedFirst(t *testing.T) {
	finishesTheOlderBaseFirst(t, "0.92", "0.889")
	finishesTheOlderBaseFirst(t, "0.92", "0.91") // and these, a hundredth of it
}

// A parent ranks its children's requests by these figures.
func TestInARoomyMeshOneViewersBaseComesBeforeAnothersUpperLayer(t *testing.T) {
	round := schedule.Round{Haste: 1, Format: script.Final().Format, Sources: make([]schedule.Source, 3)}
	for _, age := range []float64{0.05, 0.2, 0.5, 0.9} {
		for _, base := range []schedule.Want{{Holders: 0b1}, {Holders: 0b111}} {
			base.Piece, base.Age = 1, age
			upper := base
			upper.Layer = 1
			if b, u := (schedule.Greedy{}).Priority(&round, &base), (schedule.Greedy{}).Priority(&round, &upper); b <= u {
				t.Errorf("at an age of %v, with %d holders, its base has %d and the upper layer %d", age, base.Holders.Len(), b, u)
			}
		}
	}
}
