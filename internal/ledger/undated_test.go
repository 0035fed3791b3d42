package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/programme"
)

// undatedLog returns random orders as release 0.4 logged them, a few seconds apart.
func undatedLog(rng *rand.Rand) (pages []page) {
	const noon = 1_800_000_000 * time.Second
	var s state
	for at := noon; len(pages) < 12; at += 5 * time.Second {
		id, title, planned := 1+rng.Uint32N(s.Programme.Count+1), fmt.Sprint("Match ", len(pages)), at+time.Duration(1+rng.IntN(99))*time.Hour
		orders := []programme.Order{
			{Action: programme.Schedule, Title: title, Planned: planned},
			{Action: programme.Change, Match: id, Title: title},
			{Action: programme.Change, Match: id, Planned: planned},
			{Action: programme.Cancel, Match: id},
			{Action: programme.Start},
			{Action: programme.End},
		}
		e := &entry{At: at, Order: &obeyed{Order: orders[rng.IntN(len(orders))], At: at}}
		if _, err := s.after(e.Order); err == nil {
			s, pages = s.apply(e, 0), append(pages, page{Term: 1, Entry: e})
		}
	}
	return pages
}

// undated returns a state as release 0.4 kept it.
func undated(s state) state {
	s.Programme.Changed, s.Programme.Matches = 0, slices.Clone(s.Programme.Matches)
	for i := range s.Programme.Matches {
		s.Programme.Matches[i].Changed = 0
	}
	return s
}

// upgraded returns the programme of a member of that release which had a log, and had folded the first of its entries into the base.
func upgraded(pages []page, folded int) programme.Programme {
	b := book{BaseIndex: 1 + uint64(folded), Pages: slices.Clone(pages[folded:]), Commit: 1 + uint64(len(pages))}
	for _, p := range pages[:folded] {
		b.Base = undated(b.Base.apply(p.Entry, 0))
	}
	b.open(0, nil)
	return b.now.Programme
}

func TestAMemberThatMissedOrdersOfRelease04UndoesNoneOfThem(t *testing.T) {
	type listed struct {
		id       uint32
		title    string
		state    programme.State
		planned  mesh.Time
		restored bool
	}
	list := func(p programme.Programme) (all []listed) {
		for _, m := range p.Matches {
			all = append(all, listed{m.ID, m.Title, m.State, m.Planned, m.Restored})
		}
		return all
	}
	for seed := range uint64(500) {
		rng := rand.New(rand.NewPCG(seed, 0))
		pages := undatedLog(rng)
		had := 1 + rng.IntN(len(pages))
		current, stale := upgraded(pages, rng.IntN(len(pages)+1)), upgraded(pages[:had], rng.IntN(had+1))
		for _, archived := range []programme.Programme{stale, stale.Merge(current), current.Merge(stale)} {
			if got := current.Recall(archived); !got.Equal(current) {
				t.Fatalf("seed %d: an archive turns\n%v into\n%v", seed, list(current), list(got))
			}
		}
		if got := stale.Merge(current); !slices.Equal(list(got), list(current)) {
			t.Fatalf("seed %d: the archive has\n%v, and not\n%v", seed, list(got), list(current))
		}
	}
}

func TestAMemberOfRelease04KeepsTheTailThatALaterLeaderTook(t *testing.T) {
	const noon = 1_800_000_000 * time.Second
	var pages []page
	add := func(e entry) {
		e.At = noon + time.Duration(len(pages))*time.Second
		if e.Order != nil {
			e.Order.At = e.At
		}
		pages = append(pages, page{Term: 1, Entry: &e})
	}
	order := func(action programme.Action, title string) {
		add(entry{Order: &obeyed{Order: programme.Order{Action: action, Title: title}}}) // it has dropped Seals
	}
	feed := func(seqs ...uint32) {
		for _, seq := range seqs {
			add(entry{Segment: &record{Mark: stream.Mark{Seq: seq, Due: noon + time.Duration(len(pages))*time.Second}}, Turn: &turn{}})
		}
	}
	for i, title := range []string{"one", "two"} {
		order(programme.Start, title)
		feed(uint32(3*i+1), uint32(3*i+2))
		order(programme.End, "")
		feed(uint32(3*i + 3))
	}
	for folded := range len(pages) + 1 {
		b := book{BaseIndex: 1 + uint64(folded), Pages: pages[folded:], Commit: 1 + uint64(len(pages))}
		for _, p := range pages[:folded] {
			before := b.Base.Programme
			if b.Base = undated(b.Base.apply(p.Entry, 0)); p.Entry.Turn != nil && !before.OnAir() {
				b.Base.Programme = before
			}
		}
		b.open(0, nil)
		if got := b.now.Programme.Matches; got[0].First != 1 || got[0].Last != 3 || got[1].First != 4 || got[1].Last != 6 {
			t.Errorf("with %d entries folded, it has %+v", folded, got)
		}
	}
}
