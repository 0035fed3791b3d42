// Package swarms runs a swarm for each rendition of a stream that a channel carries as it is. An encoder names the renditions,
// the channel's ledger keeps them, and every member runs what that says.
//
// The CDN has all that a swarm has. So one that cannot go on, as after a lost disk, is not mended: another takes its place, under a new name.
//
//	plan.go    what the ledger keeps
//	swarms.go  changes to that, by encoders
//	rollout.go and by the operator
//	tend.go    starting, stopping and replacing the swarms
//	view.go    what the operator is told
//	list.go    what viewers are told
package swarms

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/tracks"
	"layermesh/internal/programs/origin/decision"
	"layermesh/internal/programs/origin/roster"
	"layermesh/internal/programs/origin/seat"
	"layermesh/internal/programs/origin/settings"
)

// A track that an encoder leaves out is dropped once no other has fed it for droppedAfter.
const droppedAfter = 30 * time.Second

// Config is what a keeper needs of its channel.
type Config struct {
	Key    ed25519.PrivateKey
	Name   string // of the broadcast
	Folder string // which has one for each swarm
	Seat   *seat.Seat
	Roster *roster.Roster
	Log    *slog.Logger

	Last     ledger.Bulletin // the last plan that this member's disk had at the start, of any broadcast
	Settings func() settings.Current
	Delay    func(segment time.Duration) time.Duration
	// Start runs a track's swarm. It is new if its name has surely never been used.
	Start func(t Track, isNew bool) Swarm
}

// Keeper is one member's. It is safe for concurrent use.
type Keeper struct {
	cfg   Config
	view  atomic.Pointer[view]
	nudge chan struct{}
	turns turns

	witness *decision.Witness

	changing chan struct{} // is full while this member waits for a change
	drawn    sync.Map      // the names that this process has drawn, and has yet to start
}

// view is the plan as it was last read, and the swarms that are running.
type view struct {
	plan
	current bool // the member was serving the broadcast as it stands
	running map[string]*running
}

// New returns one that runs nothing until [Keeper.Run].
func New(cfg Config) *Keeper {
	k := &Keeper{cfg: cfg, nudge: make(chan struct{}, 1), changing: make(chan struct{}, 1)}
	k.witness = decision.Open(cfg.Roster.Notes, noteFile)
	k.assume(cfg.Last)
	k.view.Store(&view{plan: readPlan(cfg.Seat.Bulletin(stream.Tracks))})
	return k
}

// IsInUse reports whether the channel is carrying a stream as it is.
func (k *Keeper) IsInUse() bool { return k.view.Load().isInUse() }

// IsFed reports whether files are coming, or have lately been. The channel then takes no layers.
func (k *Keeper) IsFed() bool {
	v := k.view.Load()
	return len(v.Tracks) > 0 && k.isInBreak(v) || slices.ContainsFunc(v.Tracks, func(t Track) bool {
		p := v.running[t.Swarm].parts()
		return p != nil && p.sinceFed() < droppedAfter
	})
}

// Withheld says why no file may be signed, or returns "".
func (k *Keeper) Withheld() string { return k.view.Load().Differs }

// Take takes an encoder's offer, and returns where it is to send each track's files.
func (k *Keeper) Take(o ingest.Offer) (ingest.Offer, error) {
	if err := check(o); err != nil {
		return o, err
	} else if hasLayers(k.cfg.Seat.Status()) {
		return o, seat.Invalid("another encoder is feeding this channel in layers; stop it and wait for viewers to see its last segment, or give this one another --channel")
	}
	p, err := k.change(true, func(p *plan, st ledger.Status) error {
		p.Tracks = slices.DeleteFunc(p.Tracks, func(t Track) bool {
			offered := slices.ContainsFunc(o.Tracks, func(other ingest.Track) bool { return other.Name == t.Name })
			return !offered && len(o.Tracks) > 0 && k.view.Load().running[t.Swarm].isUnfed()
		})
		if p.take(o, st.Time); len(p.Tracks) > tracks.Most {
			return errCrowded
		}
		return nil
	})
	return p.answer(k.cfg.Seat.Status().Time), err
}

var errCrowded = errors.New("the channel still has an earlier stream's renditions, and drops them once they have not been fed for half a minute")

// hasLayers reports whether the channel itself is being fed.
func hasLayers(st ledger.Status) bool { return st.Fed != 0 && st.Last.Due > st.Time }

// change edits the plan, gives a swarm to each track that then has none, and returns the result once the group has it.
// An encoder claims a disk that may be a copy, since it shows that to be the one in use.
func (k *Keeper) change(claims bool, edit func(*plan, ledger.Status) error) (plan, error) {
	k.changing <- struct{}{}
	defer func() { <-k.changing }()
	d := k.draft()
	st := d.status
	if err := edit(&d.plan, st); err != nil {
		return d.plan, err
	}
	for i := range d.Tracks {
		k.provide(&d.Tracks[i], st)
	}
	a := d.amendment(d.from, st.Time)
	understood, _ := json.Marshal(readPlan(d.from))                       // so that it leaves alone what a later release adds
	unused := d.from.Version == 0 && !claims && !d.edited && !d.overruled // most channels never need a plan
	if st.Serving && (unused || bytes.Equal(a.Memo, understood)) {
		k.witnessed(d)
		return d.plan, nil
	} else if claims {
		a.Once = ledger.Once{ID: rand.Uint64(), Until: st.Time + ledger.LongestHold, Offer: true}
	} else if !st.Serving {
		return d.plan, ledger.ErrCatchingUp
	}
	err := k.cfg.Seat.Amend(a)
	select {
	case k.nudge <- struct{}{}:
	default:
	}
	if err == nil {
		k.witnessed(d)
	}
	return d.plan, err
}

// provide gives a track a swarm, unless it has one. A swarm cannot begin until all its members answer, so it has only those that are running.
func (k *Keeper) provide(t *Track, st ledger.Status) {
	if t.Swarm != "" {
		return
	}
	t.Swarm, t.Delay, t.Members = drawName(), k.delay(t.Segment), nil
	k.drawn.Store(t.Swarm, true)
	for _, m := range st.Members {
		if m.Running && m.Unfit == nil {
			t.Members = append(t.Members, m.Address)
		}
	}
}

func (k *Keeper) delay(segment time.Duration) time.Duration {
	return min(k.cfg.Delay(segment), stream.MaxWindow*segment)
}
