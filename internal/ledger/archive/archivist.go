package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"layermesh/internal/core/stream"
)

const (
	// lookEvery is how often the sources are looked at, if no segment comes.
	lookEvery = 250 * time.Millisecond
	// A new segment is left alone for lull, in which it is acknowledged and its first copies leave. On one core, copying it at once delayed those by 2.5 ms.
	lull = 50 * time.Millisecond
	// Up to batchLen segments are synced together, so a disk that is slow to answer delays the archive, but does not leave it ever further behind.
	batchLen = 32
	// After each batch, the disk is left to the ledger for easyRatio times as long as that took, up to longestRest. The ledger needs
	// nearly all of a disk whose flush takes 150 ms. With a backlog, and between checks, the rest is busyRatio times as long.
	easyRatio   = 15
	busyRatio   = 3
	longestRest = 15 * time.Second
	// On a disk with no room to spare, movedAtOnce segments are moved at a time, if that leaves roomToMove bytes.
	movedAtOnce = 4
	roomToMove  = 8 << 20
	// What has been fetched from other members is saved within saveWithin.
	saveWithin = 2 * time.Second
	// Other members may be asked for catchUpRate times the stream's rate, if that is more than [Sources.Rate].
	catchUpRate = 3
	// Every file is checked after a start, and again each checkEvery. One that is damaged may be mended by the operator, so it is each recheckEvery.
	recheckEvery = 10 * time.Second
	checkEvery   = 24 * time.Hour
	// What has failed is tried again after retryEvery.
	retryEvery = time.Second
)

// Sources are where an [Archivist] copies from.
type Sources struct {
	Ledgers Source
	// Movable, if set, returns the segments that take no more room in the archive, since a ledger on the same disk then deletes them.
	Movable func() Inventory
	Members *Members
	Rate    float64 // the bytes a second that the members may be asked for, which cross the same lines as the live video
	// Lines says how those lines are faring with that video.
	Lines func() Lines
}

// Lines is how much of the lines between members the live video needs.
type Lines int

// Copying always gives way to it.
const (
	Idle     Lines = iota // nothing is being broadcast
	Carrying              // copying takes at most a quarter of their time, however narrow they are
	Behind                // the live video is late, so nothing is copied
)

// Archivist keeps an archive up with the ledgers and with the other members, and checks what it holds.
type Archivist struct {
	*Archive
	from         Sources
	began        time.Time
	wake, listed chan struct{}

	// These are under the archive's lock.
	inLedgers Inventory       // when they were last asked, or nil before that
	spoilt    map[Label]Spans // what they have failed to read
	copying   time.Time       // since when a batch from the ledgers has been under way
	problems  struct{ following, catchingUp error }
}

// NewArchivist returns one that does nothing until it is run.
func NewArchivist(a *Archive, from Sources) *Archivist {
	return &Archivist{Archive: a, from: from, began: time.Now(), wake: make(chan struct{}, 1), listed: make(chan struct{}, 1), spoilt: map[Label]Spans{}}
}

// Wake says that the ledger has just saved a segment, which is when its disk is least needed. It never waits.
func (k *Archivist) Wake() { signal(k.wake) }

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// pause waits for a time, or for a signal, and reports whether that came.
func pause(ctx context.Context, d time.Duration, early <-chan struct{}) bool {
	if d <= 0 {
		return false // under testing/synctest, timers that have already expired can crash the race detector
	}
	select {
	case <-early:
		return true
	case <-time.After(d):
	case <-ctx.Done():
	}
	return false
}

func rest(ctx context.Context, began time.Time, ratio time.Duration) {
	pause(ctx, min(ratio*time.Since(began), longestRest), nil)
}

// Own returns all that this member has on its disks.
// The archive comes twice, since the ledger lets go of a segment as soon as that has it.
func (k *Archivist) Own() Source { return Union{k.Archive, ledgers{k}, k.Archive} }

// ledgers is [Sources.Ledgers], less what they have failed to read.
type ledgers struct{ k *Archivist }

func (l ledgers) List(ctx context.Context) (Inventory, error) {
	all, err := l.k.from.Ledgers.List(ctx)
	return l.k.readable(all), err
}

func (l ledgers) Read(ctx context.Context, label Label, seq uint32) (stream.Segment, error) {
	k := l.k
	seg, err := k.from.Ledgers.Read(ctx, label, seq)
	k.locked(func() {
		spoilt := k.spoilt[label]
		if spoilt.Remove(seq); err != nil && k.inLedgers[label].Held.Has(seq) {
			spoilt.Add(seq)
		}
		k.spoilt[label] = spoilt
	})
	return seg, err
}

// Run goes on until the context ends, and then takes the ledger's last segments. Each job has a goroutine, so that a hung disk or member holds up no other.
func (k *Archivist) Run(ctx context.Context) {
	var jobs sync.WaitGroup
	for _, job := range []func(context.Context){k.watch, k.follow, k.catchUp, k.check} {
		jobs.Go(func() {
			for ctx.Err() == nil {
				job(ctx)
			}
		})
	}
	jobs.Wait()
	if last, _ := k.from.Ledgers.List(ctx); k.learn(last, 0) == nil {
		k.copyBatch(ctx, last) // the rest waits in the ledger's folder
	}
}

// watch notes what the ledgers hold.
func (k *Archivist) watch(ctx context.Context) {
	all, _ := k.from.Ledgers.List(ctx) // a ledger reports its own troubles
	k.locked(func() { k.inLedgers = Inventory{}.With(all) })
	if signal(k.listed); pause(ctx, lookEvery, k.wake) {
		pause(ctx, lull, nil)
	}
}

// follow copies a batch from the ledgers.
func (k *Archivist) follow(ctx context.Context) {
	var all Inventory
	k.locked(func() { all = k.inLedgers })
	began, copied := time.Now(), 0
	var err error
	if all != nil { // or else a match might be taken for untitled video
		k.locked(func() { k.copying = began })
		if err = k.Learn(all); err == nil {
			copied, err = k.copyBatch(ctx, all)
		}
		k.locked(func() { k.problems.following, k.copying = err, time.Time{} })
	}
	if err != nil {
		pause(ctx, retryEvery, nil)
	} else if copied < batchLen {
		rest(ctx, began, easyRatio)
		pause(ctx, lookEvery, k.listed)
	} else {
		rest(ctx, began, busyRatio)
	}
}

func (k *Archivist) copyBatch(ctx context.Context, all Inventory) (copied int, err error) {
	label, batch := k.nextBatch(ctx, all)
	if err = k.Put(label, batch...); !errors.Is(err, ErrNoRoom) || k.from.Movable == nil {
		return len(batch), err
	}
	// Otherwise the backlog itself could keep the disk too full for ever.
	movable := k.from.Movable()
	label, batch = k.nextBatch(ctx, all.without(func(label Label) Spans { return Spans{All}.Without(movable[label].Held) }))
	for some := range slices.Chunk(batch, movedAtOnce) {
		if k.put(label, some, roomToMove) != nil {
			break
		}
	}
	return 0, err
}

func (k *Archivist) nextBatch(ctx context.Context, all Inventory) (_ Label, batch []stream.Segment) {
	for _, l := range k.wants(all) {
		for seq := range l.Numbers {
			if seg, err := (ledgers{k}).Read(ctx, l.label, seq); err == nil {
				batch = append(batch, seg)
			}
			if len(batch) == batchLen {
				break
			}
		}
		if len(batch) > 0 {
			return l.label, batch
		}
	}
	return k.cfg.Current, nil
}

// readable returns what the ledgers hold, less what they have failed to read.
func (k *Archivist) readable(all Inventory) Inventory {
	k.mu.Lock()
	defer k.mu.Unlock()
	return all.without(func(label Label) Spans { return k.spoilt[label] })
}

// catchUp copies a batch from the other members. It takes the newest, since viewers rewind to those first, and the limit takes them last.
func (k *Archivist) catchUp(ctx context.Context) {
	offered, _ := k.from.Members.List(ctx) // those who are away are asked again
	var own Inventory
	if k.locked(func() { own = k.inLedgers }); own == nil || len(offered) == 0 {
		k.locked(func() { k.problems.catchingUp = nil })
		pause(ctx, lookEvery, nil)
		return
	}
	own = k.readable(own)
	began, cost := time.Now(), time.Duration(0)
	err := k.Learn(offered.With(own))
	if lots := k.wants(k.settled(offered, own).without(func(label Label) Spans { return own[label].Held })); err == nil && len(lots) > 0 {
		cost, err = k.fetchBatch(ctx, lots[0])
	}
	if k.locked(func() { k.problems.catchingUp = err }); err != nil {
		cost = retryEvery + busyRatio*cost
	}
	pause(ctx, cmp.Or(cost, lookEvery)-time.Since(began), nil)
}

func (k *Archivist) fetchBatch(ctx context.Context, l lot) (cost time.Duration, _ error) {
	if err := k.roomFor(blockLen, k.cfg.Spare); err != nil {
		return 0, err
	}
	var batch []stream.Segment
	for i, began := l.Len()-1, time.Now(); i >= 0 && len(batch) < batchLen && time.Since(began) < saveWithin && ctx.Err() == nil; i-- {
		pause(ctx, cost-time.Since(began), nil)
		lines, asked := k.from.Lines(), time.Now()
		if lines == Behind {
			break
		}
		if seg, err := k.from.Members.Read(ctx, l.label, l.At(i)); err == nil {
			if batch, cost = append(batch, seg), cost+k.cost(seg); lines == Carrying {
				cost = max(cost, time.Since(began)+min(busyRatio*time.Since(asked), longestRest))
			}
		}
	}
	defer rest(ctx, time.Now(), busyRatio)
	return cost, k.Put(l.label, batch...)
}

// cost returns the time that must pass for each segment that is taken from another member.
func (k *Archivist) cost(seg stream.Segment) time.Duration {
	size := len(seg.Raw)
	for _, n := range seg.Sizes {
		size += n
	}
	return min(seg.Format.Segment/catchUpRate, time.Duration(float64(size)/max(k.from.Rate, 1)*float64(time.Second)))
}

// check reads every file that has not been read since the start, or for a day, the most valuable first.
func (k *Archivist) check(ctx context.Context) {
	for round, rechecked := time.Now(), time.Now(); time.Since(round) < checkEvery && ctx.Err() == nil; pause(ctx, lookEvery, nil) {
		k.checkAll(ctx, func(s *shelf) Spans { return s.files.Without(s.sound).Without(s.damaged) })
		if time.Since(rechecked) > recheckEvery {
			k.checkAll(ctx, func(s *shelf) Spans { return s.damaged })
			rechecked = time.Now()
		}
	}
	k.checkAll(ctx, func(s *shelf) Spans { return s.files })
}

func (k *Archivist) checkAll(ctx context.Context, which func(*shelf) Spans) {
	var lots []lot
	k.locked(func() {
		for _, rank := range k.ranks() {
			lots = append([]lot{{rank.label, which(k.shelves[rank.label]).Among(rank.Spans)}}, lots...)
		}
	})
	for _, l := range lots {
		for i := l.Len() - 1; i >= 0 && ctx.Err() == nil; i-- {
			began := time.Now()
			k.Read(ctx, l.label, l.At(i)) // which notes what it finds
			rest(ctx, began, busyRatio)
		}
	}
}
