package ledger

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/programme"
)

// state is what the log has decided up to some entry. It has no video. Its
// slices are shared with earlier states, so they are replaced, and never changed.
type state struct {
	// Epoch counts the times that one origin has gone on alone, or has ceased to be alone. A disk from
	// before either may hold a log that no majority of today's members has seen, so it yields to any of a later epoch.
	Epoch   uint32
	Lineage uint64 `json:",omitzero"` // see lineage.go
	Least   int    `json:",omitzero"` // the earliest [version] that can follow this log
	Members []string
	Former  []string      `json:",omitzero"` // members that have been removed, or given up for lost
	Novices []string      `json:",omitzero"` // members that have not yet been seen running
	Joining string        `json:",omitzero"` // one that is to be added next, in place of the last that was removed
	Format  stream.Format // once there has been a segment
	At      mesh.Time     // of the last entry

	Last   stream.Mark // the furthest place that the broadcast is known to have reached
	Breaks uint32
	Run    stream.Run
	Turn   turn
	Recent []record // in order

	Floor  mesh.Time // nothing new may be due before this
	Paused mesh.Time // when the last notice was given, if no segment has come since

	Doubt   bool   // numbers after Last may have been used
	Claimed bool   `json:",omitzero"` // but the operator or an encoder has since shown that this log is the one in use
	Jumped  uint32 // the first number after the last jump
	Doubts  uint32 `json:",omitzero"` // how often the log has been found to be blank, a copy or old

	Bulletins []Bulletin
	Programme programme.Programme `json:",omitzero"`
	Started   mesh.Time           `json:",omitzero"` // when the operator last put the channel on air
	Renumber  bool                `json:",omitzero"` // matches' IDs after the programme's last may have been used
	Restated  mesh.Time           `json:",omitzero"` // when a leader last gave the others its own programme

	Done []Once `json:",omitzero"` // the operator's changes that could still be repeated
}

// turn describes the feed of the last new segment.
type turn struct {
	Feed   string
	Index  int64         // or -1 if it does not count its segments
	Handed mesh.Time     // when that segment was ready
	Late   time.Duration `json:",omitzero"` // what its [pace] owed
	Lags   int           `json:",omitzero"` // for how many segments in a row its line has not kept up
	Source Source        `json:",omitzero"`
	Making time.Duration `json:",omitzero"` // how long before it was ready its first picture was made, by the source or else by the pace
	Taken  mesh.Time     // when it was taken
}

// made returns when the segment's first picture was.
func (t turn) made() mesh.Time { return t.Handed - t.Making }

// record is all that a segment's manifest depends on, apart from the video and the settings.
type record struct {
	stream.Mark
	ID, Sum string // digests of the encoder's name for the segment, and of its bytes
	Sizes   []int
	Annexed int   `json:",omitzero"` // as in [Handover]
	Ladder  []int `json:",omitzero"` // or none, in a log of release 0.3, while it is the state's
	Began   mesh.Time
	Clock   uint32
	Breaks  uint32 `json:",omitzero"`
	Run     stream.Run
	stream.Filing
	After  *Receipt `json:",omitzero"` // if set, the places between that and this have no video
	Extras []byte   `json:",omitzero"`
	Ahead  bool     `json:",omitzero"` // it may have been committed together with the one before
}

// entry is one step of the log. The leader makes each from the state that all before it have left, so none can fail.
type entry struct {
	Least  int           `json:",omitzero"` // the state's, from now on
	At     mesh.Time     // when it was made, or if the leader did not have the time, one that had surely passed
	Format stream.Format `json:",omitzero"` // from now on, with a new segment
	Rename *uint32       `json:",omitzero"` // the clock's name from now on, without one

	Segment *record `json:",omitzero"`
	Turn    *turn   `json:",omitzero"` // absent if the segment was signed before, and is being taken back

	Pause mesh.Time `json:",omitzero"` // until when
	Doubt *doubt    `json:",omitzero"`

	Add      string               `json:",omitzero"`
	Remove   string               `json:",omitzero"`
	Settled  []string             `json:",omitzero"` // novices no longer
	Then     string               `json:",omitzero"` // the next entry is to add this one
	Bulletin *Bulletin            `json:",omitzero"`
	Order    *obeyed              `json:",omitzero"`
	Learned  *programme.Programme `json:",omitzero"` // from the archive
	Restated bool                 `json:",omitzero"` // or else it is the leader's own, so no ID has been lost
	Close    *time.Duration       `json:",omitzero"` // the match that is closing, which is short by so much
	Claim    bool                 `json:",omitzero"` // by an encoder
	Once     Once                 `json:",omitzero"`
}

// doubt is proof that something was signed which the log does not have.
type doubt struct {
	Shown   Receipt
	Reused  uint32 // a number that is known to have been signed twice
	Started bool   `json:",omitzero"` // the live match was started after that
	Rival   bool   // whoever signed it is still at work
}

// apply returns the state after an entry, with at most so many recent segments.
func (s state) apply(e *entry, keep int) state {
	s.At = max(s.At, e.At)
	s.Claimed = s.Claimed || e.Claim || e.Once != Once{}
	s.noteDone(e.Once)
	s.applyProgramme(e)
	if e.Segment != nil {
		s.take(*e.Segment, keep)
	}
	if e.Turn != nil {
		if s.Doubt {
			s.Doubt, s.Jumped = false, e.Segment.Seq
		}
		s.changeLadder(e.Format.Ladder)
		s.Format, s.Turn, s.Paused = e.Format, *e.Turn, 0
		s.Last, s.Breaks, s.Run = e.Segment.Mark, e.Segment.Breaks, e.Segment.Run
	}
	if e.Rename != nil {
		s.Format.Clock = *e.Rename
	}
	if e.Pause != 0 {
		s.Floor, s.Paused = max(s.Floor, e.Pause), e.At
	}
	if e.Doubt != nil {
		s.distrust(e.At, e.Doubt)
	}
	s.Novices = slices.DeleteFunc(slices.Clone(s.Novices), func(m string) bool { return m == e.Remove || slices.Contains(e.Settled, m) })
	if e.Add != "" {
		s.Novices = append(s.Novices, e.Add)
		if len(s.Members) == 1 {
			s.Epoch++
		}
		s.Members, s.Joining = slices.Sorted(slices.Values(append(slices.Clone(s.Members), e.Add))), ""
	}
	if e.Remove != "" {
		s.Former, s.Joining = append(slices.Clone(s.Former), e.Remove), e.Then
		s.Members = slices.DeleteFunc(slices.Clone(s.Members), func(m string) bool { return m == e.Remove })
	}
	if e.Bulletin != nil {
		s.replace(*e.Bulletin)
	}
	return s
}

// replace puts a bulletin in the place of the last on its topic.
func (s *state) replace(b Bulletin) {
	before := s.bulletin(b.Topic)
	before.Before, b.Before = nil, &before
	s.Bulletins = append(slices.DeleteFunc(slices.Clone(s.Bulletins), func(old Bulletin) bool { return old.Topic == b.Topic }), b)
}

// noteDone remembers a change of the operator's, if there is one, and forgets those that no leader would now make again.
func (s *state) noteDone(change Once) {
	s.Done = slices.DeleteFunc(slices.Clone(s.Done), func(o Once) bool { return o.Until <= s.At })
	if change != (Once{}) {
		s.Done = append(s.Done, change)
	}
}

// changeLadder gives the broadcast another, and leaves each segment its own.
func (s *state) changeLadder(ladder []int) {
	if slices.Equal(ladder, s.Format.Ladder) {
		return
	}
	s.Recent = slices.Clone(s.Recent)
	for i, r := range s.Recent {
		s.Recent[i].Ladder = r.receipt(s.Format).Format.Ladder
	}
	s.Format.Ladder = ladder
}

func (s *state) take(r record, keep int) {
	if i, held := s.find(r.Seq); !held {
		s.Recent = slices.Concat(s.Recent[:i], []record{r}, s.Recent[i:])
		s.Recent = s.Recent[max(len(s.Recent)-keep, 0):]
	}
}

// distrust takes in a place that was signed without this log's knowledge.
func (s *state) distrust(now mesh.Time, d *doubt) {
	shown := d.Shown
	// A channel with no programme that has been on air since then is not held, or a replay could stop it.
	goesOn := d.Started || s.Programme.Count == 0 && shown.Due < s.Last.Due
	if s.Last.Seq == 0 {
		s.Format, s.Programme = shown.Format, s.Programme.Hold()
	} else if shown.Seq > s.Last.Seq {
		s.Format.Clock = cmp.Or(shown.Format.Clock, s.Format.Clock)
		s.changeLadder(shown.Format.Ladder)
	}
	s.Format.Began = min(began(s.Format, shown.Mark), began(shown.Format, shown.Mark))
	s.Last = stream.Mark{Seq: max(s.Last.Seq, shown.Seq), Due: max(s.Last.Due, shown.Due)}
	if s.Renumber = true; !s.Doubt {
		s.suspect()
		s.Programme = s.Programme.Doubt(shown.Due - shown.Format.Delay) // an image may have sealed a match since
		s.Programme.Held = s.Programme.Held && !goesOn
	}
	s.Floor, s.Paused = max(s.Floor, horizon(s.Format, now)), 0
}

// suspect takes in that the log may have missed entries.
func (s *state) suspect() {
	s.Doubts++
	s.Doubt, s.Claimed, s.Renumber, s.Paused = true, false, true, 0
	if s.Last.Seq > 0 || s.Programme.Count > 0 {
		s.Programme = s.Programme.Doubt(mesh.Never).Hold()
	}
}

// unclaimed reports whether this may be an idle copy, beside the origin that is in use. It must then sign nothing, and take no viewers.
func (s *state) unclaimed() bool { return s.Doubt && !s.Claimed }

// lost reports whether nobody has shown how far the broadcast had got.
func (s *state) lost() bool { return s.Doubt && s.Last.Seq == 0 }

// find returns where a number is, or would be, among the recent segments.
func (s *state) find(seq uint32) (i int, held bool) {
	return slices.BinarySearchFunc(s.Recent, seq, func(r record, seq uint32) int { return cmp.Compare(r.Seq, seq) })
}

// live returns the recent segments that can be other than overdue.
func (s *state) live() []record {
	if len(s.Recent) == 0 {
		return nil
	}
	return s.Recent[max(len(s.Recent)-s.Format.Window()-2, 0):]
}

func (s *state) bulletin(topic stream.Topic) Bulletin {
	if i := slices.IndexFunc(s.Bulletins, func(b Bulletin) bool { return b.Topic == topic }); i >= 0 {
		return s.Bulletins[i]
	}
	return Bulletin{Topic: topic}
}

// format returns the broadcast's at a time, or before its first segment that of the settings. Between matches it has their ladder.
func (s *state) format(t mesh.Time, settings stream.Format) stream.Format {
	f := s.Format
	if s.Last.Seq == 0 {
		return settings
	} else if s.Programme.Between() && (s.Doubt || t > s.Last.Due+f.Segment) { // the last match has left the screens
		f.Ladder = settings.Ladder
	}
	return f
}

// describe starts the record of a segment.
func describe(id string, layers [][]byte, extras []byte) record {
	r := record{ID: id, Extras: extras}
	for _, layer := range layers {
		r.Sizes = append(r.Sizes, len(layer))
	}
	r.Sum = r.sum(layers...)
	return r
}

// sum returns what Sum is if the chunks, joined, are the record's video.
func (r record) sum(chunks ...[]byte) string {
	return digest(append([][]byte{fmt.Appendf(nil, "%v %x\n", r.Sizes, r.Extras)}, chunks...)...)
}

// isRepeatedBy reports whether a record and its layers have the same video. A member of another version may have given that other extras.
func (r record) isRepeatedBy(other record, layers [][]byte) bool {
	return r.Sum == other.Sum || slices.Equal(r.Sizes, other.Sizes) && r.Sum == r.sum(layers...)
}

// sign returns the record's segment, under a heading that lacks only the extras.
func (r record) sign(cfg Config, h stream.Heading, video []byte) (stream.Segment, error) {
	parts, _ := cut(video, r.Sizes)
	layers := min(max(len(parts)-r.Annexed, 0), len(parts))
	h.Extras = r.Extras
	seg, err := h.Sign(cfg.Key, cfg.Name, parts[:layers])
	seg.Annex = append(seg.Annex, parts[layers:]...)
	return seg, err
}

// file names the file that holds the video.
func (r record) file() string { return fmt.Sprintf("%010d-%s%s", r.Seq, r.Sum, videoSuffix) }

// receipt returns the record's, in a broadcast of the given settings.
func (r record) receipt(f stream.Format) Receipt {
	if f.Began, f.Clock = r.Began, r.Clock; r.Ladder != nil {
		f.Ladder = r.Ladder
	}
	return Receipt{Mark: r.Mark, Format: f, Breaks: r.Breaks, Run: r.Run, Filing: r.Filing}
}

// place gives the record a heading's place.
func (r *record) place(h stream.Heading) {
	r.Mark, r.Ladder, r.Began, r.Clock, r.Breaks, r.Run = h.Mark(), h.Format.Ladder, h.Format.Began, h.Format.Clock, h.Breaks, h.Run
	r.Filing = h.Filing
}

func (r Receipt) heading() stream.Heading {
	return stream.Heading{Seq: r.Seq, Due: r.Due, Format: r.Format, Breaks: r.Breaks, Run: r.Run, Filing: r.Filing}
}

// voids returns the headings of the places between a receipt and a number.
func (r Receipt) voids(f stream.Format, until uint32) (all []stream.Heading) {
	for h := r.heading(); h.Seq+1 < until && len(all) < mostVoids; all = append(all, h) {
		h = stream.Heading{Seq: h.Seq + 1, Due: h.Due + f.Segment, Format: f}.After(h, stream.Contents{Empty: true})
	}
	return all
}

// SegmentID returns the digest by which a ledger knows an encoder's name for a segment.
func SegmentID(feed, index string) string { return digest([]byte(feed + "/" + index)) }

// digest returns 128 bits of the chunks' SHA-256, in hexadecimal.
func digest(chunks ...[]byte) string {
	h := sha256.New()
	for _, chunk := range chunks {
		h.Write(chunk)
	}
	return fmt.Sprintf("%x", h.Sum(nil)[:16])
}

// cut splits bytes into layers, which alias them. It reports whether the sizes add up.
func cut(video []byte, sizes []int) (layers [][]byte, ok bool) {
	for _, n := range sizes {
		if n < 0 || n > len(video) {
			return nil, false
		}
		layers, video = append(layers, video[:n:n]), video[n:]
	}
	return layers, len(video) == 0
}

// valid reports whether a state that was read can be worked with.
func (s *state) valid() bool {
	return s.Least <= version && len(s.Members) > 0 && (s.Last.Seq == 0 && len(s.Recent) == 0 || s.Format.Validate() == nil)
}

// valid reports whether an entry that was read can be applied. A new leader's first, which is nil, can.
func (e *entry) valid() bool {
	return e == nil || e.Least <= version && (e.Turn == nil || e.Segment != nil && e.Format.Validate() == nil) && (e.Doubt == nil || e.Doubt.Shown.Format.Validate() == nil)
}
