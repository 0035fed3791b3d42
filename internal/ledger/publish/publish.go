// Package publish turns what an encoder hands over into the broadcast: it
// numbers each segment, gives it a due time, saves it, and only then signs it.
//
// It has no clock or goroutine, and reaches the disk through [store.FS], so the
// simulator runs the same code as a real origin.
package publish

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/store"
)

// Reasons that a segment was not published. After the first three, the encoder
// should drop the segment; after any other error, hand it over again.
var (
	ErrInvalid  = errors.New("unusable segment")
	ErrConflict = errors.New("this id was already used for different bytes")
	ErrStale    = errors.New("the segment's place in the timetable may already be taken")
	ErrShown    = fmt.Errorf("%w: another encoder has shown this moment", ErrStale)

	ErrMissing   = errors.New("the origin has lost segments that were acknowledged; hand them over again")
	ErrFormat    = errors.New("this broadcast was begun with other settings")
	ErrEarly     = errors.New("the feed is ahead of the clock")
	ErrListening = errors.New("waiting for viewers or the encoder to show how far the broadcast had got")
	ErrDisk      = errors.New("cannot save segments, so none are being announced")
	ErrRival     = errors.New("another origin is signing this broadcast; stop one of the two, then restart the other")
)

// Config describes a broadcast.
type Config struct {
	Key    ed25519.PrivateKey
	Name   string
	Format stream.Format // with no ladder, if the first segment is to bring it
	// Keep is how many segments stay on disk, and so how long a retry is
	// recognised. Those that are not yet due always stay.
	Keep int
	// New is the caller's word that a disk with no segments means a name that
	// has never been used. Without it, a blank disk is taken for a lost one.
	New bool
	// Trackers says that there are lone ones, which are sent each new manifest.
	Trackers bool
	// Clock, if set, returns the name of the clock that the caller is reading.
	Clock func() uint32
}

// Identity returns what viewers know the broadcast by.
func (c Config) Identity() stream.Identity {
	return stream.Identity{Key: c.Key.Public().(ed25519.PublicKey), Name: c.Name}
}

// Receipt is the place in the broadcast that a segment was given. Numbers start
// at 1, so the zero Receipt stands for none.
type Receipt stream.Mark

// Handover is a segment as the encoder gives it. An encoder hands over one at
// a time, and repeats it until it gets a receipt or is told to drop it.
type Handover struct {
	ID     string    // the encoder's name for the segment, never used for another
	Handed mesh.Time // when the encoder first had it ready, on the origin's clock
	Layers [][]byte  // base first; never written to again
	Ladder []int     // the rates that they were made for, if the encoder says
	Acked  Receipt   // that of the segment which this encoder handed over just before

	Earlier   Receipt       // in place of Acked, the last that it has of any other segment
	Again     Receipt       // this very segment's, if it is one that was acknowledged
	Format    stream.Format // that those receipts were given in, if they say
	Skew      time.Duration // of the broadcast's clock ahead of the origin's, if the encoder has kept it
	Resumed   bool          // Acked is from the encoder's disk, which may be as old as the origin's
	Unheard   bool          // a standby was waiting when Acked was given, and has not called on this origin
	Contested bool          // or it has, but not shown that it was still waiting: its first answer may have been lost
	TakesOver bool          // the last segment is known to have been another feed's
	Keeps     bool          // the encoder can hand over again what is not yet due
	Leftover  bool          // it is not the feed's next, but is kept from before, or was in flight when a run died
}

// Result is a segment that is safe on disk.
type Result struct {
	Receipt
	Segment stream.Segment
	// Fresh says to announce the segment. It is false if it has been returned before,
	// by Publish or Saved, or if a later one has and this is overdue.
	Fresh bool
}

// Publisher numbers one broadcast. It is not safe for concurrent use.
type Publisher struct {
	cfg      Config
	fs       store.FS
	store    *store.Store
	unsaved  bool     // the ladder is neither in the settings nor yet on the disk
	returned []uint32 // the latest segments given out to be announced, in order

	manifests map[uint32]*stream.Manifest // of segments on the disk

	// What the disk and the witnesses have shown.
	furthest Receipt
	shown    *stream.Manifest // the audience's newest
	vouched  uint32           // and a lone tracker's
	whole    bool             // nothing suggests that the disk has missed a segment
	forked   bool             // the disk and a witness disagree about the past
	watched  bool
	reused   uint32
	fault    error

	opened    mesh.Time // since when no other origin is taken to have signed
	restarted bool      // opened has had to be moved
	reserved  mesh.Time // until when the encoder with the furthest receipt is waited for
	handed    mesh.Time // when the last segment that was placed on this disk was ready, which may be later than its place says
	signing   bool      // the witnesses have been heard
	guessed   uint32    // the first number that this origin gave, unless it has jumped
}

// LeastKept is how many segments stay on disk, however few are asked for.
func LeastKept(f stream.Format) int { return 2*f.Window() + 2 }

// Open begins or resumes the broadcast on a disk.
func Open(now mesh.Time, cfg Config, fs store.FS) (*Publisher, error) {
	f := cfg.Format
	if err := WithLadder(f).Validate(); err != nil {
		return nil, err
	}
	label := fmt.Sprintf("%s by key %x, %v segments of %v kbit/s, %v delay", cfg.Name, cfg.Identity().Key[:8], f.Segment, f.Ladder, f.Delay)
	s, err := store.Open(fs, label, max(cfg.Keep, LeastKept(f)))
	if err != nil {
		return nil, err
	}
	if len(f.Ladder) == 0 {
		if cfg.Format.Ladder, err = savedLadder(fs); err != nil {
			return nil, err
		}
	}
	names, err := fs.List()
	if err != nil {
		return nil, err
	}
	record := s.Record()
	cfg.Format.Began = record.Began
	cfg.Format.Began = began(cfg.Format, Receipt(record.Mark))
	p := &Publisher{
		cfg: cfg, fs: fs, store: s, opened: now, unsaved: len(cfg.Format.Ladder) == 0, manifests: map[uint32]*stream.Manifest{},
		furthest: Receipt(record.Mark), whole: record.Whole, forked: record.Forked, handed: record.Handed,
		watched: slices.Contains(names, watchedFile),
	}
	if record.Seq > 0 && record.Handed == 0 { // as after a crash between a save's two new names
		p.handed = min(record.Due-f.Delay+Patience(f), now).Truncate(time.Millisecond)
	}
	if cfg.New && record.Seq == 0 {
		p.signing, p.whole = true, true
		if err := s.Claim(); err != nil {
			return nil, err
		}
		return p, p.note()
	}
	return p, nil
}

// note brings the disk's record up to date. Nothing is announced before it is.
func (p *Publisher) note() error {
	// The format comes first: a restart that knew the place would not learn that from the same witness.
	var err error
	if p.unsaved && len(p.cfg.Format.Ladder) > 0 {
		err = saveLadder(p.fs, p.cfg.Format.Ladder)
		p.unsaved = err != nil
	}
	if err == nil && p.furthest.Seq > 0 {
		err = p.store.Claim()
	}
	if err == nil {
		err = p.store.Note(store.Record{Mark: stream.Mark(p.furthest), Began: p.cfg.Format.Began, Handed: p.handed, Forked: p.forked, Whole: p.whole})
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDisk, err)
	}
	return nil
}

// Saved returns the segments on disk that are not yet due, to be announced
// again after a restart. The error lists any that had to be left out as
// damaged; their numbers stay used, and the broadcast can go on.
func (p *Publisher) Saved(now mesh.Time) (segments []stream.Segment, damage error) {
	for _, e := range p.store.Entries() {
		if e.Due <= now {
			continue
		}
		layers, err := p.store.Read(e)
		if err == nil && e == p.store.Last() {
			err = p.note() // the origin may have died between the two
		}
		var r Result
		if err == nil {
			r, err = p.sign(now, Receipt{e.Seq, e.Due}, layers)
		}
		if r.Fresh {
			segments = append(segments, r.Segment)
		}
		damage = errors.Join(damage, err)
	}
	return segments, damage
}

// Format returns the broadcast's, with no ladder while it has none.
func (p *Publisher) Format() stream.Format { return p.cfg.Format }

// Last returns the furthest place that the broadcast is known to have reached.
func (p *Publisher) Last() Receipt { return p.furthest }

// Whole reports whether the disk is taken to have missed nothing.
func (p *Publisher) Whole() bool { return p.whole }

// Newest returns the number of the newest segment that the disk has.
func (p *Publisher) Newest() uint32 { return p.store.Last().Seq }

// Publish numbers, saves and signs a segment. One that was handed over before
// gets the same number, due time and manifest again.
func (p *Publisher) Publish(now mesh.Time, h Handover) (Result, error) {
	p.Overhear(now, h)
	f, err := Agree(p.cfg.Format, h)
	if err = cmp.Or(p.fault, err, p.check(h)); err != nil {
		return Result{}, err
	}
	// Not even a repeat is answered by the wrong clock, since the encoder takes the time from that.
	if p.Skew(now, h) != 0 {
		return Result{}, ErrListening
	}
	if e, ok := p.store.Find(h.ID); ok {
		if !p.store.Holds(e, h.Layers) {
			return Result{}, fmt.Errorf("segment %q: %w", h.ID, ErrConflict)
		}
		if err := p.store.Repair(e, h.Layers); err != nil {
			return Result{}, fmt.Errorf("%w: %w", ErrDisk, err)
		}
		return p.release(now, Receipt{e.Seq, e.Due}, h.Layers)
	}
	if p.Lacks(now, h) {
		return Result{}, ErrMissing
	}
	// To sign the same bytes in the same place again is always safe, and settles nothing.
	r, again := p.signedAs(h)
	if again && !p.wants(now, r) {
		return Result{}, ErrStale
	} else if !again {
		if r, err = p.place(now, h); err != nil {
			return Result{}, err
		}
	}
	p.cfg.Format = f
	p.reckon(f, r)
	if err := p.note(); err != nil {
		return Result{}, err
	}
	handed := min(h.Handed, now).Truncate(time.Millisecond)
	if again {
		err = p.store.Append(r.Seq, r.Due, h.ID, h.Layers)
	} else {
		err = p.store.Advance(store.Record{Mark: stream.Mark(r), Began: p.cfg.Format.Began, Handed: handed, Whole: true}, h.ID, h.Layers)
	}
	if err != nil {
		return Result{}, fmt.Errorf("%w: %w", ErrDisk, err)
	}
	if !again {
		if p.guessed = cmp.Or(p.guessed, r.Seq); r.Seq > p.furthest.Seq+1 {
			p.guessed = 0
		}
		p.furthest, p.signing, p.whole, p.forked = r, true, true, false
		p.handed = handed
	}
	return p.release(now, r, h.Layers)
}

// Lacks reports whether an encoder is to hand over again what it keeps: the last of that is not on the disk, nor yet due.
func (p *Publisher) Lacks(now mesh.Time, h Handover) bool {
	last := cmp.Or(h.Acked, h.Earlier)
	return h.Keeps && last.Due > now && p.wants(now, last)
}

// wants reports whether a segment that was signed before can be put back. Each
// encoder brings its own, so those of one may come after later ones of another.
func (p *Publisher) wants(now mesh.Time, r Receipt) bool {
	return r.Seq > p.Newest() || r.Due > now && p.store.Fits(r.Seq, r.Due)
}

// release signs a segment that is on the disk.
func (p *Publisher) release(now mesh.Time, r Receipt, layers [][]byte) (Result, error) {
	if err := p.note(); err != nil {
		return Result{}, err
	}
	oldest := p.store.Entries()[0].Seq
	maps.DeleteFunc(p.manifests, func(seq uint32, _ *stream.Manifest) bool { return seq < oldest })
	p.returned = slices.DeleteFunc(p.returned, func(seq uint32) bool { return seq < oldest })
	return p.sign(now, r, layers)
}

// check refuses what could be saved but never signed, which would leave a gap.
func (p *Publisher) check(h Handover) error {
	switch {
	case h.ID == "":
		return fmt.Errorf("%w: it has no id", ErrInvalid)
	case max(h.Acked.Seq, h.Again.Seq) >= stream.MaxSeq:
		return fmt.Errorf("%w: its receipt leaves it no number", ErrInvalid)
	case h.Handed+p.cfg.Format.Delay < 0:
		return fmt.Errorf("%w: it would be due before 1970", ErrInvalid)
	}
	return nil
}

func (p *Publisher) sign(now mesh.Time, r Receipt, layers [][]byte) (Result, error) {
	f := p.cfg.Format
	if p.cfg.Clock != nil {
		f.Clock = p.cfg.Clock()
	}
	seg, err := stream.Sign(p.cfg.Key, p.cfg.Name, f, r.Seq, r.Due, layers)
	if err != nil {
		return Result{}, err
	}
	p.manifests[r.Seq] = seg.Manifest
	i, before := slices.BinarySearch(p.returned, r.Seq)
	fresh := !before && (i == len(p.returned) || r.Due > now)
	if fresh {
		p.returned = slices.Insert(p.returned, i, r.Seq)
	}
	return Result{r, seg, fresh}, nil
}
