package decision

import (
	"testing"
	"time"

	"layermesh/internal/ledger/store"
)

func never(string, string) bool { return false }

func TestAnEditThatOtherMembersDisputeCountsOnlyIfItIsSeenToBeMade(t *testing.T) {
	w, off := Open(Place{Folder: new(store.Mem)}, "note"), Set{"rollout": {"0", 8}}
	was, is := Settings{Values: map[string]Setting{"rollout": {Value: "0"}}}, Settings{Values: map[string]Setting{"rollout": {Value: "50"}}}
	if err := w.Saw(off, was, func() bool { return false }); err != nil {
		t.Fatal(err)
	}
	disputed := func(string, string) bool { return true }
	live, _ := w.Judge(off, is, disputed, never)
	found, _ := Open(w.place, "note").Judge(off, is, disputed, never)
	if len(live) != 1 || len(found) != 0 {
		t.Errorf("it lets through %v while it runs, and %v at a start", live, found)
	}
}

func TestAnEditCountsOnlyIfItIsShownToBeTheLater(t *testing.T) {
	noon := time.Unix(1_800_000_000, 0)
	saying := func(value string, depth int, written time.Duration) Settings {
		return Settings{map[string]Setting{"rollout": {value, depth}}, noon.Add(written)}
	}
	off, was, edited := Set{"rollout": {"0", 7}}, saying("0", 2, 0), saying("100", 2, time.Minute)
	for name, c := range map[string]struct {
		decided Set
		is      Settings
		place   Place
		counts  bool
	}{
		"an edit":                             {decided: off, is: edited, counts: true},
		"of what nobody has decided":          {is: edited, counts: true},
		"whose date an old member dropped":    {decided: Set{"rollout": {Value: "0"}}, is: edited, counts: true},
		"for another broadcast":               {decided: off, is: edited, place: Place{Broadcast: "next", Blank: true}, counts: true},
		"no edit":                             {decided: off, is: was},
		"a decision since":                    {decided: Set{"rollout": {"50", 8}}, is: edited},
		"the same decision again":             {decided: Set{"rollout": {"0", 8}}, is: edited},
		"a decision by an old member":         {decided: Set{"rollout": {Value: "50"}}, is: edited},
		"a restored file":                     {decided: off, is: saying("100", 2, -time.Minute)},
		"a deleted line":                      {decided: off, is: Settings{Written: edited.Written}},
		"a deleted line that hid another":     {decided: off, is: saying("100", 1, time.Minute)},
		"a note that has outlived its ledger": {decided: off, is: edited, place: Place{Blank: true}},
	} {
		c.place.Folder = new(store.Mem)
		if err := Open(Place{Folder: c.place.Folder}, "note").Saw(off, was, func() bool { return false }); err != nil {
			t.Fatal(err)
		}
		if later, _ := Open(c.place, "note").Judge(c.decided, c.is, never, never); len(later) > 0 != c.counts {
			t.Errorf("%s: it lets through %v", name, later)
		}
	}
}

func TestAnEditThatIsWaitingToBeReadIsNotLaterThanADecisionMeanwhile(t *testing.T) {
	w, off := Open(Place{Folder: new(store.Mem)}, "note"), Set{"rollout": {"0", 8}}
	was, is := Settings{Values: map[string]Setting{"rollout": {Value: "100"}}}, Settings{Values: map[string]Setting{"rollout": {Value: "50"}}}
	w.Assume(Set{"rollout": {"100", 7}}, was)
	if err := w.Saw(off, was, func() bool { return true }); err != nil {
		t.Fatal(err)
	}
	if later, overruled := w.Judge(off, is, never, never); len(later) > 0 || len(overruled) != 1 {
		t.Errorf("it lets through %v, and overrules %v", later, overruled)
	}
}
