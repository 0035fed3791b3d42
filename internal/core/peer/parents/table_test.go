package parents_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

const (
	ms  = time.Millisecond
	now = script.Start
)

// table returns parents that are each the share that it reports, and any traits. Unless
// those say otherwise, it is a viewer that was chosen, has served and is still heard.
func table(story string) *parents.Table {
	t := parents.New()
	for i, parent := range strings.Split(story, "|") {
		words := strings.Fields(parent)
		is := func(trait string) bool { return slices.Contains(words, trait) }
		addr, via, m := script.Crowd+mesh.Addr(i), mesh.Tracker(0), wire.Advert{HasReport: true, Report: wire.Report{Supply: 1, Aim: 1}}
		m.Report.Share, _ = strconv.ParseFloat(words[0], 64)
		switch {
		case is("origin"):
			addr = mesh.Origin
		case is("stranger"):
			via = 0
		case is("queued"):
			m.Report.Aim = 0
		}
		q := t.At(t.Add(now-time.Minute, addr, via))
		q.Advertised(now, &m)
		if !is("quiet") {
			q.Hear(now)
		}
		if !is("new") && !is("stranger") {
			q.Deliver()
		}
	}
	return t
}

func TestNoLiarAddsMuchToTheSupply(t *testing.T) {
	for _, c := range []struct {
		why, parents string
		supply       float64
	}{
		{"shares add up", "10 | 20 | 30", 60},
		{"a boast counts for a few usual shares", "10 | 10 | 10 | 9999", 70},
		{"for one, if nothing has been served", "10 | 10 | 10 | 9999 new", 40},
		{"or if the parent is queued", "10 | 10 | 10 | 9999 queued", 40},
		{"and for none, if it invited itself", "10 | 9999 stranger | 9999 stranger", 10},
		{"the origin is believed", "10 | 10 | 10 | 500 origin", 530},
		{"a newcomer goes by those that it chose", "10 new | 30 new", 40},
		{"one that has probably gone gives nothing", "10 | 10 | 10 quiet", 20},
	} {
		if got := table(c.parents).Supply(now); got != c.supply {
			t.Errorf("%s: the supply is %v, want %v", c.why, got, c.supply)
		}
	}
}

func TestAnInviterAddsNoMoreThanAUsualShare(t *testing.T) {
	if got := table("10 | 10 new | 5 stranger | 30 stranger | 9999 stranger | 10 stranger quiet").Invited(now); got != 15 {
		t.Errorf("they add %v", got)
	}
}

func TestStrangersAndQueuedParentsDoNotFillAViewersPlaces(t *testing.T) {
	tb := table("1 | 1 new | 1 stranger | 1 stranger | 1 queued")
	if tb.Want(5); tb.Short() != 3 {
		t.Errorf("it is %d short", tb.Short())
	}
	if tb.At(2).Deliver(); tb.Short() != 2 {
		t.Errorf("once a stranger has served, it is %d short", tb.Short())
	}
}

func TestAPlaceThatIsFreedGoesToTheNextWithACleanRecord(t *testing.T) {
	tb := table("1" + strings.Repeat("| 1", parents.Max-1))
	if tb.Add(now, script.Ann, 0) >= 0 || tb.Has(script.Ann) {
		t.Fatal("a full table took another")
	}
	tb.At(3).Discredit(now)
	tb.Remove(3)
	if tb.Has(script.Crowd+3) || tb.Has(0) || tb.Index(script.Crowd+4) != 4 {
		t.Error("it is still there, or another has moved")
	}
	if i := tb.Add(now, script.Ann, 0); i != 3 || tb.At(i).Proven() || tb.Discredited(now) != 0 {
		t.Errorf("the next got place %d, and the record %+v", i, *tb.At(3))
	}
}

func TestSilenceCountsForMoreThanRefusalAndABlockMakesUpForBoth(t *testing.T) {
	q := table("1").At(0)
	if q.Refuse(); q.Unreliable() {
		t.Error("one refusal made it unreliable")
	}
	if q.TimeOut(); !q.Unreliable() || q.Failing() {
		t.Error("one silence should make it unreliable, and no worse")
	}
	for range 3 {
		q.TimeOut()
	}
	if !q.Failing() {
		t.Error("it is worth keeping after four")
	}
	if q.Deliver(); q.Unreliable() {
		t.Error("a block did not clear its record")
	}
}

func TestLatenessIsMeasuredAgainstTheQuickestAdvertWhateverTheParentsClock(t *testing.T) {
	for _, skew := range []time.Duration{0, 20 * time.Second, -1000 * time.Hour} {
		tb := parents.New()
		q := tb.At(tb.Add(now, script.Ann, 0))
		for i, c := range []struct{ took, late time.Duration }{{80 * ms, 0}, {380 * ms, 300 * ms}, {30 * ms, 0}, {380 * ms, 350 * ms}} {
			at := now + time.Duration(i)*time.Second
			if late, _ := q.Advertised(at, &wire.Advert{Sent: wire.StampAt(at - c.took + skew)}); max(late, 0) != c.late {
				t.Errorf("with a clock %v ahead, advert %d is %v late", skew, i, late)
			}
		}
	}
}

func TestParentsWithNoBlockToOfferCannotOutvoteOneThatHasSentOne(t *testing.T) {
	tb := table("10 | 1 new | 1 new | 10 new")
	tb.At(3).Advertised(now, &wire.Advert{Holdings: []wire.Holding{{Seq: 1, Pieces: 2}}})
	if got := tb.Trusted(); got != parents.Only(0)|parents.Only(3) {
		t.Errorf("it listens to %b", got)
	}
}
