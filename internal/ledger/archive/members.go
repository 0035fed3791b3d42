package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"layermesh/internal/core/stream"
)

const (
	// The other members are asked what they hold every surveyEvery, or every hailEvery while one that is in touch has not said.
	surveyEvery = 2 * time.Second
	hailEvery   = 50 * time.Millisecond
	// One that is in touch and has never said is waited for until scanWithin has passed. Its disk is then taken to have hung.
	scanWithin = 30 * time.Second
)

// Member is another member of the group.
type Member struct {
	Address string
	InTouch bool // with the ledger
	Source
}

// Members is the other members' archives as one [Source]. It remembers what each has, so that it never waits twice for one that is away.
type Members struct {
	// Now returns them as they are now, with the one that can best spare its upload first.
	Now func() []Member

	mu      sync.Mutex
	answers map[string]answer
}

// answer is the last that a member has said.
type answer struct {
	holds   Inventory // nil if it has never said
	answers bool      // it did when it was last asked
	problem error     // why it may have more
	failed  time.Time // when it last did not send a segment
	asked   time.Time
	inTouch time.Time // since when it has been
}

// Run keeps asking them what they hold, until the context ends.
func (m *Members) Run(ctx context.Context) {
	for ctx.Err() == nil {
		m.Survey(ctx)
		for began := time.Now(); ctx.Err() == nil && time.Since(began) < surveyEvery; {
			pause(ctx, hailEvery, nil)
			if m.outdated() != nil {
				break
			}
		}
	}
}

// Survey asks them once, and all at once, so that those who are away cost only one wait.
func (m *Members) Survey(ctx context.Context) {
	limited, cancel := context.WithTimeout(ctx, surveyWithin)
	defer cancel()
	members, asked := m.Now(), time.Now()
	var all sync.WaitGroup
	for _, member := range members {
		all.Go(func() {
			holds, err := member.List(limited)
			m.note(member.Address, func(a *answer) {
				if ctx.Err() != nil || asked.Before(a.asked) {
					return
				} else if a.asked, a.problem = asked, err; holds != nil {
					a.holds = holds
				}
				if a.inTouch = cmp.Or(a.inTouch, asked); !member.InTouch {
					a.inTouch = time.Time{}
				}
				a.answers = holds != nil
			})
		})
	}
	all.Wait()
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.answers, func(address string, a answer) bool {
		return a.asked.Before(asked) && !slices.ContainsFunc(members, func(member Member) bool { return member.Address == address })
	})
}

func (m *Members) note(address string, change func(*answer)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.answers == nil {
		m.answers = map[string]answer{}
	}
	a := m.answers[address]
	change(&a)
	m.answers[address] = a
}

func (m *Members) last(address string) answer {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.answers[address]
}

// remembered returns what some of them last said that they hold. It fails while any that is in touch has yet to say.
func (m *Members) remembered(which func(Member) bool) (all Inventory, err error) {
	for _, member := range m.Now() {
		a := m.last(member.Address)
		if member.InTouch && a.holds == nil && a.awaited() {
			err = fmt.Errorf("%s has yet to say what its archive holds", member.Address)
		} else if which(member) {
			all = all.With(a.holds)
		}
	}
	return all, err
}

// outdated fails while what is remembered of any member is from before this one was frozen, or cut off from it.
func (m *Members) outdated() error { return m.outdatedBeyond(0) }

// mostlyOutdated fails unless the rest, with this member, are a majority, one of whom has each segment.
func (m *Members) mostlyOutdated() error { return m.outdatedBeyond(len(m.Now()) / 2) }

func (m *Members) outdatedBeyond(spare int) (err error) {
	for _, member := range m.Now() {
		if a := m.last(member.Address); !member.InTouch {
			spare--
		} else if !a.answers && a.awaited() || time.Since(a.asked) > surveyEvery+2*surveyWithin {
			spare, err = spare-1, fmt.Errorf("%s has yet to say what its archive holds now", member.Address)
		}
	}
	if spare >= 0 {
		return nil
	}
	return err
}

func (a answer) awaited() bool { return a.inTouch.IsZero() || time.Since(a.inTouch) < scanWithin }

// List implements [Source], by the last survey.
func (m *Members) List(context.Context) (all Inventory, err error) {
	for _, member := range m.Now() {
		a := m.last(member.Address)
		if !a.answers {
			// What it knew of the matches is still true.
			all, err = all.With(a.holds.without(func(Label) Spans { return Spans{All} })), fmt.Errorf("%s does not answer", member.Address)
		} else if all = all.With(a.holds); a.problem != nil {
			err = fmt.Errorf("%s: %w", member.Address, a.problem)
		}
	}
	return all, err
}

// Read implements [Source].
func (m *Members) Read(ctx context.Context, label Label, seq uint32) (stream.Segment, error) {
	worst, members := os.ErrNotExist, m.Now()
	// One whose disk has hung still says what it holds, so whoever failed last is asked last.
	slices.SortStableFunc(members, func(a, b Member) int { return m.last(a.Address).failed.Compare(m.last(b.Address).failed) })
	for _, member := range members {
		a := m.last(member.Address)
		newer := member.InTouch && seq > a.holds[label].Last.Seq && (a.answers || a.awaited()) // than anything that it has told of
		if a.holds != nil && !a.holds[label].Held.Has(seq) && !newer {
			continue
		} else if !a.answers {
			worst = ErrAway
			continue
		}
		seg, err := member.Read(ctx, label, seq)
		if err == nil || errors.Is(ctx.Err(), context.Canceled) {
			return seg, err
		}
		m.note(member.Address, func(a *answer) {
			if errors.Is(err, ErrAway) {
				a.answers, a.failed = false, time.Now()
				return
			}
			a.holds = a.holds.without(func(l Label) Spans { return map[Label]Spans{label: {{seq, seq}}}[l] })
		})
		if worst = worse(worst, err); ctx.Err() != nil {
			break
		}
	}
	return stream.Segment{}, worst
}

// twice returns the segments of a broadcast that at least two of those in touch hold.
func (m *Members) twice(label Label) (twice Spans) {
	var once Spans
	for _, member := range m.Now() {
		if a := m.last(member.Address); member.InTouch && a.answers {
			held := a.holds[label].Held
			once, twice = unite(slices.Concat(once, held)), unite(slices.Concat(twice, held.Without(held.Without(once))))
		}
	}
	return twice
}
