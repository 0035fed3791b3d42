package swarms

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/tracks"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/seat"
)

const (
	// A swarm's segments are of one length, so it is replaced once its files differ from that by lengthSlack.
	lengthSlack = 0.02
	// A rate is noted again once it has changed by a factor of rateSlack, as after a slate. Two encoders never differ by so much.
	rateSlack = 2
	// A difference is dated differsSlack late, so that an encoder which repeats it does not change the plan.
	differsSlack = 5 * time.Second
	// A note stands for notedFor.
	notedFor = 30 * time.Second
	// keptCounts is how many of the encoders' counts are remembered, in case one is sent again, and keptNames for how many tracks.
	keptCounts, keptNames = 16, 4 * tracks.Most
)

// plan is the memo of the channel's [stream.Tracks] bulletin. So every member has the same, and finds it again after a restart.
type plan struct {
	Edition uint64
	Rollout int
	Decided uint64 `json:",omitzero"` // as in [decision.Decision]
	// Doubts is the ledger's count, as it was last applied. Forgotten says that it has risen since the rollout was set.
	Doubts    uint32 `json:",omitzero"`
	Forgotten bool   `json:",omitzero"`
	// Settings has each member's rollout_percent, as it was last read. It is empty until there is a rollout.
	Settings map[string]int
	Tracks   []Track
	Note     string    `json:",omitzero"`
	Noted    mesh.Time `json:",omitzero"`
	Differs  string    `json:",omitzero"` // as in [ingest.Offer],
	Differed mesh.Time `json:",omitzero"` // and when it last did
	Break    mesh.Time `json:",omitzero"` // when an advert break began, while it lasts
	// Unsigned adds up the encoders' counts, as in [ingest.Unsigned]. Counted has the latest ones' IDs.
	Unsigned map[string]int64 `json:",omitempty"`
	Counted  []string         `json:",omitempty"`
}

func (p plan) isInUse() bool { return len(p.Tracks) > 0 || p.Differs != "" || p.Note != "" }

// Track is a rendition, and its swarm.
type Track struct {
	Name string
	tracks.Pattern
	Kbps           int
	Segment, Delay time.Duration
	// Swarm is a name that is drawn for it, and never used again. Members are those who run it.
	Swarm   string
	Members []string
}

// readPlan returns an empty one for a channel that has none.
func readPlan(b ledger.Bulletin) (p plan) {
	_ = json.Unmarshal(b.Memo, &p)
	if p.Settings == nil {
		p.Settings = map[string]int{}
	}
	return p
}

func (p plan) head() tracks.Head {
	h := tracks.Head{Edition: p.Edition, InUse: p.isInUse(), Note: p.Note}
	if p.Differs != "" {
		h.Note = tracks.Withheld + p.Differs
	} else if len(p.Tracks) > 0 {
		h.Rollout = p.Rollout
	}
	return h
}

// amendment replaces a bulletin with the plan. That is a new edition if viewers would see a change.
func (p *plan) amendment(from ledger.Bulletin, now mesh.Time) ledger.Amendment {
	was := readPlan(from)
	same := func(a, b Track) bool { return a.Swarm == b.Swarm && a.Pattern == b.Pattern }
	if p.head() != was.head() || !slices.EqualFunc(p.Tracks, was.Tracks, same) {
		p.Edition = max(p.Edition+1, uint64(max(now.Milliseconds(), 0))) // so that it rises after a lost disk too
	}
	memo, _ := json.Marshal(p) // it has nothing that can fail
	return ledger.Amendment{Topic: stream.Tracks, Body: p.head().Encode(), Memo: memo, Replaces: from.Version}
}

func (p *plan) named(name string) *Track {
	if i := slices.IndexFunc(p.Tracks, func(t Track) bool { return t.Name == name }); i >= 0 {
		return &p.Tracks[i]
	}
	return nil
}

func (p plan) runs(swarm string) bool {
	return slices.ContainsFunc(p.Tracks, func(t Track) bool { return t.Swarm == swarm })
}

// take adds what an encoder offers. A track that needs a swarm is left with none.
func (p *plan) take(o ingest.Offer, now mesh.Time) {
	for _, offered := range o.Tracks {
		if p.named(offered.Name) == nil {
			p.Tracks = append(p.Tracks, Track{Name: offered.Name, Kbps: offered.Kbps})
		}
		t, length := p.named(offered.Name), time.Duration(offered.SegmentMs)*time.Millisecond
		if offered.Kbps > rateSlack*t.Kbps || t.Kbps > rateSlack*offered.Kbps {
			t.Kbps = offered.Kbps
		}
		if !t.suits(offered) {
			t.Pattern = tracks.Pattern{Begins: offered.Begins, Ends: offered.Ends}
		}
		if float64((t.Segment - length).Abs()) > lengthSlack*float64(length) {
			t.Segment, t.Swarm = length, ""
		}
	}
	slices.SortStableFunc(p.Tracks, func(a, b Track) int { return cmp.Compare(a.Kbps, b.Kbps) })
	if len(o.Tracks) > 0 || o.Note != "" { // or the encoder has only just started
		p.hear(o, now)
	}
	p.withhold(o, now)
	p.count(o.Unsigned)
}

// count adds what an encoder has fetched in vain.
func (p *plan) count(u ingest.Unsigned) {
	if u.ID == "" || slices.Contains(p.Counted, u.ID) {
		return
	}
	p.Counted = append(p.Counted[max(len(p.Counted)+1-keptCounts, 0):], u.ID)
	if p.Unsigned == nil || len(p.Unsigned) > keptNames { // only their rises are of use
		p.Unsigned = map[string]int64{}
	}
	for name, bytes := range u.Bytes {
		p.Unsigned[name] += max(bytes, 0)
	}
}

// hear takes an encoder's word on what is not shared. Each new note reaches every viewer, so two encoders that disagree must not keep changing that.
func (p *plan) hear(o ingest.Offer, now mesh.Time) {
	if o.Note != p.Note && now > p.Noted+notedFor {
		p.Note, p.Noted = o.Note, now
	}
	if p.Break = cmp.Or(p.Break, now); !o.InBreak {
		p.Break = 0
	}
}

// withhold takes an encoder's word on whether the stream differs between viewers.
func (p *plan) withhold(o ingest.Offer, now mesh.Time) {
	at := now
	if o.DiffersMs > 0 && o.DiffersMs < ingest.WithheldFor.Milliseconds() {
		at -= ingest.WithheldFor - time.Duration(o.DiffersMs)*time.Millisecond
	}
	if o.Differs != "" && (p.Differs == "" || at > p.Differed) {
		p.Differs, p.Differed = cmp.Or(p.Differs, o.Differs), at+differsSlack
	} else if o.Differs == "" && len(o.Tracks) > 0 && now > p.Differed+ingest.WithheldFor {
		p.Differs, p.Differed = "", 0
	}
}

// suits reports whether a track's pattern is as good as an encoder's. Two of those need not have found the same, and must not undo each other's work.
func (t Track) suits(offered ingest.Track) bool {
	_, fits := t.Pattern.Name(offered.Newest, tracks.Whole)
	return fits && len(t.Begins+t.Ends) >= len(offered.Begins+offered.Ends)
}

// answer returns the plan as an encoder needs it.
func (p plan) answer(now mesh.Time) ingest.Offer {
	o := ingest.Offer{Tracks: []ingest.Track{}, Differs: p.Differs, Note: p.Note}
	if p.Differs != "" { // so that every encoder can remind an origin that loses its disk
		o.DiffersMs = max(p.Differed-differsSlack+ingest.WithheldFor-now, 0).Milliseconds()
	}
	for _, t := range p.Tracks {
		o.Tracks = append(o.Tracks, ingest.Track{
			Name: t.Name, Begins: t.Begins, Ends: t.Ends, Kbps: t.Kbps, SegmentMs: t.Segment.Milliseconds(), DelayMs: t.Delay.Milliseconds(), Channel: t.Swarm,
		})
	}
	return o
}

// check refuses an offer that cannot be carried.
func check(o ingest.Offer) error {
	if len(o.Tracks) > tracks.Most {
		return seat.Invalid("the stream has %d renditions; offer at most %d", len(o.Tracks), tracks.Most)
	} else if max(len(o.Differs), len(o.Note), len(o.Unsigned.ID)) > ingest.LongestText {
		return seat.Invalid("keep differs, note and id to %d bytes", ingest.LongestText)
	}
	for i, t := range o.Tracks {
		if err := t.Check(); err != nil {
			return seat.Invalid("the track %.80q: %v", t.Name, err)
		} else if slices.ContainsFunc(o.Tracks[:i], func(u ingest.Track) bool { return u.Name == t.Name }) {
			return seat.Invalid("give each track a name of its own")
		}
	}
	return nil
}

// drawName returns one for a swarm. It is all that keeps the swarm of an unlisted stream from strangers' visits.
func drawName() string { return lineup.TrackPrefix + strings.ToLower(rand.Text()[:12]) }
