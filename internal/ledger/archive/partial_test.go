package archive

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"time"
)

func TestASegmentThatIsNewerThanTheLastSurveyIsAskedFor(t *testing.T) {
	simulated(t, func(t *testing.T) {
		other := record(t, config(t.TempDir(), "final", 100), told(3), Span{1, 3})
		members := &Members{Now: func() []Member { return []Member{{"other", true, other}} }}
		members.Survey(t.Context())
		must(0, other.Put(final, segment("final", 4)))
		if _, err := members.Read(t.Context(), final, 4); err != nil {
			t.Error(err)
		}
	})
}

func TestAMemberThatWakesDoesNotGoByItsLastSurvey(t *testing.T) {
	simulated(t, func(t *testing.T) {
		other := record(t, config(t.TempDir(), "final", 100), told(3), Span{1, 3})
		members := &Members{Now: func() []Member { return []Member{{"a", true, other}, {"b", true, other}} }}
		k := NewArchivist(fill(t, config(t.TempDir(), "final", 100)), Sources{Members: members})
		k.inLedgers = Inventory{}
		members.Survey(t.Context())
		must(k.Known())
		time.Sleep(20 * time.Second)
		if known, err := k.Known(); err == nil {
			t.Errorf("it knows only of %v", known.Held)
		}
	})
}

// history is a ledger's.
func history(t *testing.T, held Span) Source {
	return record(t, config(t.TempDir(), "final", 100), told(held.Last), held).disk()
}

func TestAMemberWithNoArchiveRetiresNoneThatHasTheOnlyOne(t *testing.T) {
	simulated(t, func(t *testing.T) {
		keeps := &fickle{Source: record(t, config(t.TempDir(), "final", 100), told(30), Span{11, 30})}
		k := run(t, config(t.TempDir(), "final", 0), history(t, Span{11, 30}), keeps, history(t, Span{1, 30}))
		time.Sleep(5 * time.Second)
		if k.OnlyAt("member0") == nil || k.OnlyAt("member1") != nil {
			t.Errorf("it says %v of the one with an archive, and %v of the other", k.OnlyAt("member0"), k.OnlyAt("member1"))
		}
		keeps.silent.Store(true)
		time.Sleep(5 * time.Second)
		if err := k.OnlyAt("member0"); !errors.Is(err, ErrAway) {
			t.Errorf("of one that does not answer, it says %v", err)
		}
	})
}

func TestAMemberIsNotRetiredWithVideoThatTheOthersHaveNoRoomFor(t *testing.T) {
	simulated(t, func(t *testing.T) {
		k := run(t, config(t.TempDir(), "final", 10), Union{}, fill(t, config(t.TempDir(), "final", 100), Span{1, 50}))
		time.Sleep(time.Minute)
		if err := k.OnlyAt("member0"); err == nil || !strings.Contains(err.Error(), "archive_gb") || k.OnlyAt("") != nil {
			t.Errorf("with %v, it says %v", heldBy(k, final), err)
		}
	})
}

func TestWhatOneSmallArchiveHasDroppedIsStillMissedWhateverTheOthersLimits(t *testing.T) {
	for advice, limit := range map[string]int64{"wait until": 100, "raise archive_gb": 0} {
		t.Run(advice, func(t *testing.T) {
			simulated(t, func(t *testing.T) {
				third := fill(t, config(t.TempDir(), "final", limit))
				must(0, third.Learn(Inventory{final: {Catalogue: told(50)}}))
				k := run(t, config(t.TempDir(), "final", 10), history(t, Span{41, 50}), fill(t, config(t.TempDir(), "final", 100), Span{1, 50}), third)
				time.Sleep(time.Minute)
				if err := k.OnlyAt("member0"); err == nil || !strings.Contains(err.Error(), advice) {
					t.Errorf("beside a member with room for %d, it says %v", limit, err)
				}
			})
		})
	}
}

// unreadable is an archive that can list only some of what it has.
type unreadable struct{ Source }

func (u unreadable) List(context.Context) (Inventory, error) { return Inventory{}, os.ErrPermission }

func TestAMemberIsNotRetiredUntilItsWholeArchiveHasBeenRead(t *testing.T) {
	simulated(t, func(t *testing.T) {
		cfg := config(t.TempDir(), "final", 100)
		whole := fill(t, cfg, Span{1, 50})
		k := run(t, config(t.TempDir(), "final", 0), history(t, Span{41, 50}), New(cfg), unreadable{whole})
		time.Sleep(5 * time.Second)
		if unscanned, unread := k.OnlyAt("member0"), k.OnlyAt("member1"); unscanned == nil || unread == nil {
			t.Errorf("it says %v of one that has just started, and %v of one that cannot read its disk", unscanned, unread)
		}
	})
}

// A restored backup resumes a broadcast that is older than another in the archive.
func TestTheLimitTakesTheOldestMatchThoughItsBroadcastHasBeenResumed(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	record(t, config(root, "final", 10), told(104, ended(1, "Yesterday", 101, 104)), Span{101, 104})
	resumed := told(204, ended(1, "Last season", 1, 4), ended(2, "Today", 201, 204))
	record(t, config(root, "semi", 10), resumed, Span{1, 4}, Span{201, 204})
	wantHeld(t, Disk(root), semi, Span{3, 4}, Span{201, 204})
	wantHeld(t, Disk(root), final, Span{101, 104})
	fill(t, config(root, "semi", 10), Span{205, 208})
	wantHeld(t, Disk(root), semi, Span{201, 208})
	wantHeld(t, Disk(root), final, Span{103, 104})
}
