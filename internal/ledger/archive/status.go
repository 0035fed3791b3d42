package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"layermesh/internal/network/programme"
)

// nearlyFull is the part of the limit at which the operator is warned. With the default settings, the rest lasts an hour.
const nearlyFull = 0.9

// hungAfter is longer than a batch takes on any disk that works.
const hungAfter = 10 * time.Second

// Status is how an archive is faring.
type Status struct {
	Segments int   // of this broadcast
	Bytes    int64 // of all broadcasts
	Damaged  int   // files that have yet to be replaced
	Problem  error // why segments are not being kept
	Low      bool  // its disk has little room left

	// Stranded counts the segments that the archive lacks and a ledger cannot give, since they are damaged or its key has gone.
	Stranded int
	// Backlog is the video that the ledger holds, and the archive has yet to copy.
	Backlog time.Duration
	// NextToGo describes the video that the limit will take first, once the archive is nearly full.
	NextToGo string
}

// Status never waits for the disk.
func (k *Archivist) Status() (st Status) {
	var inLedgers Inventory
	k.locked(func() {
		st = Status{Bytes: k.used, Problem: cmp.Or(k.problems.following, k.problems.catchingUp, k.unread), Low: k.low}
		for label, s := range k.shelves {
			if st.Damaged += s.damaged.Len(); label == k.cfg.Current {
				st.Segments = s.files.Len() - s.damaged.Len()
			}
		}
		if k.inLedgers == nil && time.Since(k.began) > hungAfter || k.scanned && !k.copying.IsZero() && time.Since(k.copying) > hungAfter {
			st.Problem = errors.New("its disk does not answer")
		}
		if k.scanned || time.Since(k.began) > scanWithin {
			inLedgers = k.inLedgers
		}
		if k.cfg.Limit > 0 && (k.trimmed || float64(k.used) >= nearlyFull*float64(k.cfg.Limit)) {
			if s, seq, _ := k.nextToGo(); s != nil {
				st.NextToGo = s.describe(seq)
			}
		}
	})
	readable := k.readable(inLedgers)
	for _, l := range k.wants(inLedgers) {
		st.Stranded += l.Without(readable[l.label].Held).Len()
	}
	st.Backlog = length(k.wants(readable), readable)
	return st
}

func (s *shelf) describe(seq uint32) string {
	for _, m := range s.catalogue.Programme().Matches {
		if m.Has(seq) && m.Title != "" {
			return fmt.Sprintf("match %d, %q, of the broadcast %s", m.ID, m.Title, s.Stream.Name)
		}
	}
	return "untitled video of the broadcast " + s.Stream.Name
}

func length(lots []lot, of Inventory) (all time.Duration) {
	for _, l := range lots {
		all += time.Duration(l.Len()) * cmp.Or(of[l.label].Format.Segment, time.Second)
	}
	return all
}

// Catalogue returns the current broadcast's, as the archive has it. It reads the disk only if that has yet to be done.
func (a *Archive) Catalogue() Catalogue {
	all, _ := a.List(context.Background()) // one that cannot be read knows nothing
	return all[a.cfg.Current].Catalogue
}

// Known returns what any member is known to have of the current broadcast, those that are now away too. It fails until they have had time to say. It never waits for a disk.
func (k *Archivist) Known() (Stock, error) {
	own, err := k.own()
	others, unheard := k.from.Members.remembered(func(Member) bool { return true })
	return own[k.cfg.Current].With(others[k.cfg.Current]), cmp.Or(err, unheard, k.from.Members.mostlyOutdated())
}

// own returns what this member was last found to have.
func (k *Archivist) own() (Inventory, error) {
	var inLedgers Inventory
	var problem error
	k.locked(func() { inLedgers, problem = k.inLedgers, k.problems.following })
	kept, scanned := k.known()
	if inLedgers == nil || !scanned && problem == nil {
		return nil, errors.New("this origin has yet to read its archive")
	}
	return kept.With(k.readable(inLedgers)), nil
}

// Lacks says what this member has yet to copy from those that are in touch, or returns nil. It never waits for a disk.
func (k *Archivist) Lacks() error {
	offered, err := k.from.Members.remembered(func(m Member) bool { return m.InTouch })
	if err = cmp.Or(err, k.from.Members.outdated()); err != nil || len(offered) == 0 {
		return err
	}
	own, err := k.own()
	if err != nil {
		return err
	}
	offered = k.settled(offered, own)
	if errors.Is(k.Status().Problem, ErrNoRoom) { // to wait would not help, and the next replacement leaves a copy
		offered = offered.without(k.from.Members.twice)
	}
	if lacking := length(k.wants(offered.without(func(label Label) Spans { return own[label].Held })), offered); lacking > 0 {
		err := fmt.Errorf("this member has yet to copy %v of the archive from the others", lacking)
		if problem := k.Status().Problem; problem != nil {
			return fmt.Errorf("%w, and cannot: %w", err, problem)
		}
		return err
	}
	for label, stock := range offered {
		for _, m := range stock.Matches {
			if _, listed := own[label].Whole().Find(m.ID); m.State == programme.Ended && !listed {
				return errors.New("this member has yet to copy the list of matches from the others")
			}
		}
	}
	return nil
}

// settled leaves out of what a member holds the live segments that are beyond another's ledger, which that is about to be sent.
func (k *Archivist) settled(held, other Inventory) Inventory {
	return held.without(func(label Label) Spans {
		stock := held[label]
		if label != k.cfg.Current || stock.Format.Validate() != nil {
			return nil
		}
		overdue := stock.Last.Seq - min(stock.Last.Seq, uint32(stock.Format.Window()))
		return unite([]Span{{max(overdue, other[label].Last.Seq) + 1, All.Last}})
	})
}

// OnlyAt says what would be lost with a member that is in touch, or returns nil. This member's address is "".
func (k *Archivist) OnlyAt(address string) error {
	own, err := k.own()
	if err != nil {
		return err
	}
	if err := k.unlisted(address); err != nil {
		return fmt.Errorf("that member cannot read all of its archive: %w; put that right, or stop it first to give that up", err)
	}
	holdings := map[string]Inventory{"": own}
	for _, m := range k.from.Members.Now() {
		if a := k.from.Members.last(m.Address); m.InTouch && a.answers {
			holdings[m.Address] = a.holds
		} else if m.InTouch && m.Address == address {
			return fmt.Errorf("%w: it has not said what its archive holds; try again, or stop it first to give that up", ErrAway)
		}
	}
	going, staying := holdings[address].lasting(), Inventory{}
	delete(holdings, address)
	for _, holds := range holdings {
		staying = staying.With(holds.lasting())
	}
	going = k.settled(going, staying).without(func(label Label) Spans { return staying[label].Held })
	return onlyIn(going, slices.Collect(maps.Values(holdings)))
}

// unlisted returns why a member that answers may hold more than it has said, or nil.
func (k *Archivist) unlisted(address string) (err error) {
	if address == "" {
		k.locked(func() {
			if err = k.unread; !k.scanned {
				err = k.problems.following
			}
		})
	} else if a := k.from.Members.last(address); a.answers {
		err = a.problem
	}
	return err
}

// onlyIn says why the others lack the video that only one member has. It asks each by its own limit.
func onlyIn(going Inventory, staying []Inventory) error {
	var uncopied, dropped []lot
	for label, stock := range going {
		only, noRoom := stock.Held, Spans{All}
		for _, holds := range staying {
			other := holds[label]
			if other.Limit == addsNothing {
				continue
			} else if other.Limit >= stock.Limit { // so the one that is going is about to drop those too
				only = only.Without(other.Dropped)
			}
			noRoom = noRoom.Among(other.Dropped)
		}
		uncopied, dropped = append(uncopied, lot{label, only.Without(noRoom)}), append(dropped, lot{label, only.Among(noRoom)})
	}
	if only := length(dropped, going); only > 0 {
		return fmt.Errorf("that member has %v of the archive that the others have no room for; raise archive_gb on one of them, or export it and stop that member to give it up", only)
	} else if only := length(uncopied, going); only > 0 {
		return fmt.Errorf("that member has %v of the archive that no other has copied yet; wait until they have, or stop it first to give that up", only)
	}
	return nil
}
