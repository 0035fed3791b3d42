package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/programme"
)

func ended(id uint32, title string, first, last uint32) programme.Match {
	return programme.Match{ID: id, Title: title, State: programme.Ended, First: first, Last: last, Start: time.Duration(first), Stop: time.Duration(last), End: time.Duration(last) * format.Segment}
}

func live(id uint32, title string, first uint32) programme.Match {
	return programme.Match{ID: id, Title: title, State: programme.Live, First: first, Start: time.Duration(first)}
}

// told returns what a ledger says once it has reached a number.
func told(last uint32, matches ...programme.Match) Catalogue {
	at := time.Duration(last) * format.Segment
	return NewCatalogue(format, stream.Mark{Seq: last, Due: at}, at, programme.Programme{Matches: matches, Count: uint32(len(matches))}.Reaching(programme.Air{Last: last, Until: at}))
}

func listed(c Catalogue) string {
	var all []string
	for _, m := range c.Programme().Matches {
		all = append(all, fmt.Sprintf("%s %v %d-%d", m.Title, m.State, m.First, m.Last))
	}
	return strings.Join(all, ", ")
}

func TestNoLedgerTakesAMatchFromTheCatalogue(t *testing.T) {
	one, two := ended(1, "One", 1, 10), ended(2, "Two", 11, 20)
	for name, c := range map[string]struct {
		before, after Catalogue
		want          string
	}{
		"ends and renames": {told(5, live(1, "Won", 1)), told(12, one, live(2, "Two", 11)), "One ended 1-10, Two live 11-0"},
		"is copied later":  {told(5, live(1, "One", 1)).filing(segment("final", 15).Manifest), told(20, one, two), "One ended 1-10, Two ended 11-20"},
		"resumes one":      {told(15, one, live(2, "Two", 11)), told(90, ended(2, "Two", 70, 90)), "One ended 1-10, Two ended 11-90"},
		"forgets":          {told(10, one), told(20, two), "One ended 1-10, Two ended 11-20"},
		"is restored":      {told(20, one, two), told(5, live(1, "One", 1)), "One ended 1-10, Two ended 11-20"},
		"goes on with it":  {told(20, one, two), told(90, live(1, "One", 1)), "Two ended 11-20, One ended 1-90"},
		"is lost in one":   {told(15, one, live(2, "Two", 11)), told(90), "One ended 1-10, Two live 11-0"},
		"is lost after":    {told(10, one), told(90), "One ended 1-10,  live 11-0"},
		"begins afresh":    {told(15, one, live(2, "Two", 11)), told(90, ended(8, "", 1, 80), live(9, "Nine", 81)), "One ended 1-10, Two ended 11-15,  ended 16-80, Nine live 81-0"},
	} {
		for _, merged := range []Catalogue{c.before.Merge(c.after), c.after.Merge(c.before), c.before.Merge(c.after).Merge(c.before).Merge(c.after)} {
			if listed(merged) != c.want {
				t.Errorf("when the ledger %s, the matches are %s", name, listed(merged))
			}
		}
	}
}

func TestTheCatalogueIsOnTheDiskAndIsMadeAgainIfDamaged(t *testing.T) {
	t.Parallel()
	cfg, c := config(t.TempDir(), "final", 100), told(3, ended(1, "One", 1, 2), live(2, "Two", 3))
	onDisk := func() Catalogue { return must(Disk(cfg.Root).List(t.Context()))[cfg.Current].Catalogue }
	record(t, cfg, c, Span{1, 6})
	if got := onDisk(); listed(got) != listed(c) || got.Last.Seq != 6 {
		t.Fatalf("the disk has %+v", got)
	}
	file := filepath.Join(cfg.Root, string(cfg.Current), catalogueFile)
	must(0, os.WriteFile(file, []byte(strings.Replace(string(must(os.ReadFile(file))), "One", "Ono", 1)), 0o600))
	if got := onDisk(); got.At != 0 {
		t.Fatalf("a damaged catalogue is believed: %+v", got)
	}
	if record(t, cfg, c); listed(onDisk()) != listed(c) {
		t.Errorf("the disk has %+v", onDisk())
	}
}

func TestOnlyNumbersBeyondEveryWitnessCountAsSkipped(t *testing.T) {
	restored, resumed := told(10), told(105)
	restored.At, restored.Witnessed, resumed.Jumped = 50*format.Segment, Spans{{10, 10}}, Spans{{100, 100}}
	if got := told(20).Merge(restored).Merge(resumed).Skipped(); !slices.Equal(got, Spans{{21, 99}}) {
		t.Errorf("it skipped %v", got)
	}
}

// filed returns a segment that is signed as a match's.
func filed(match, seq uint32) stream.Segment {
	h := segment("final", seq).Heading
	h.Match, h.Due = match, h.Due+time.Hour
	return must(h.Sign(key, "final", [][]byte{{1}, {2}}))
}

func TestSegmentsAreFiledByTheMatchThatTheyNameWhateverTheCatalogueLacks(t *testing.T) {
	t.Parallel()
	one := live(1, "One", 1)
	one.Changed = 1
	for want, c := range map[string]Catalogue{"One ended 1-6,  live 7-0": told(3, one), " ended 1-6,  live 7-0": {}} {
		cfg := config(t.TempDir(), "final", 100)
		a := record(t, cfg, c)
		for seq := range uint32(11) {
			must(0, a.Put(final, filed(1+seq/6, seq+1)))
		}
		for _, source := range []Source{a, a.disk()} {
			got := must(source.List(t.Context()))[final]
			if listed(got.Catalogue) != want || got.untitled() != nil || got.Matches[0].Unproved(true) == nil || got.Matches[1].Unproved(true) == nil {
				t.Errorf("the matches are %s, and %v would go first", listed(got.Catalogue), got.untitled())
			}
		}
	}
}

func TestALedgerThatKnowsOfNoMatchMakesNoTitledVideoUntitled(t *testing.T) {
	c := told(20, ended(1, "One", 5, 10), ended(2, "Two", 11, 20)).Merge(told(90, ended(8, "", 1, 90)))
	if got := c.untitled(); !slices.Equal(got, Spans{{21, 90}}) {
		t.Errorf("%v would go first", got)
	}
}

// Otherwise all that is broadcast afterwards would rank below it, and a full archive would record nothing more.
func TestARestoreMakesNoUntitledVideoTitled(t *testing.T) {
	for name, c := range map[string]Catalogue{"no programme": told(90), "an untitled match": told(90, live(1, "", 1))} {
		c.Witnessed = Spans{{20, 20}}
		if got := c.untitled(); !slices.Equal(got, Spans{{1, 90}}) {
			t.Errorf("with %s, %v would go first", name, got)
		}
	}
}
