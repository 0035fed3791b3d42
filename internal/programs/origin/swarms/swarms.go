// Package swarms runs a swarm for each rendition of a stream that a channel carries as it is. An encoder names the renditions,
// the channel's ledger keeps them, and every member runs what that says.
//
// The CDN has all that a swarm has. So one that cannot go on, as after a lost disk, is not mended: another takes its place, under a new name.
//
//	plan.go    what the ledger keeps
//	swarms.go  changes to that, by encoders and the operator
//	tend.go    starting, stopping and replacing the swarms
//	view.go    what the operator is told
//	list.go    what viewers are told
package swarms

import (
	"bytes"
	"crypto/ed25519"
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
	"layermesh/internal/programs/origin/roster"
	"layermesh/internal/programs/origin/seat"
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

	Rollout func() int                                // by the settings, as they are now
	Delay   func(segment time.Duration) time.Duration // likewise
	// Start runs a track's swarm. It is new if its name has surely never been used.
	Start func(t Track, isNew bool) Swarm
}

// Keeper is one member's. It is safe for concurrent use.
type Keeper struct {
	cfg   Config
	view  atomic.Pointer[view]
	nudge chan struct{}
	turns turns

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
	return p.answer(), err
}

var errCrowded = errors.New("the channel still has an earlier stream's renditions, and drops them once they have not been fed for half a minute")

// hasLayers reports whether the channel itself is being fed.
func hasLayers(st ledger.Status) bool { return st.Fed != 0 && st.Last.Due > st.Time }

// Roll drafts the operator's change of the rollout.
func (k *Keeper) Roll(percent int) ledger.Amendment {
	p, from, st := k.draft()
	p.roll(percent)
	return p.amendment(from, st.Time)
}

// draft returns the plan with this member's settings applied, and what that was made from.
func (k *Keeper) draft() (plan, ledger.Bulletin, ledger.Status) {
	from, st := k.cfg.Seat.Bulletin(stream.Tracks), k.cfg.Seat.Status()
	p := readPlan(from)
	p.apply(k.cfg.Seat.Self(), k.cfg.Rollout(), st.Doubts)
	return p, from, st
}

// change edits the plan, gives a swarm to each track that then has none, and returns the result once the group has it.
// An encoder claims a disk that may be a copy, since it shows that to be the one in use.
func (k *Keeper) change(claims bool, edit func(*plan, ledger.Status) error) (plan, error) {
	k.changing <- struct{}{}
	defer func() { <-k.changing }()
	p, from, st := k.draft()
	if err := edit(&p, st); err != nil {
		return p, err
	}
	for i := range p.Tracks {
		k.provide(&p.Tracks[i], st)
	}
	a := p.amendment(from, st.Time)
	if bytes.Equal(a.Memo, from.Memo) && st.Serving {
		return p, nil
	} else if claims {
		a.Once = ledger.Once{ID: rand.Uint64(), Until: st.Time + ledger.LongestHold}
	}
	err := k.cfg.Seat.Amend(a)
	select {
	case k.nudge <- struct{}{}:
	default:
	}
	return p, err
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
