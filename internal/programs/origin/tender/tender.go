// Package tender keeps a broadcast's list of servers, its link and its data folder up with the ledger. It may wait for the disk, or for other members.
package tender

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"layermesh/internal/ledger"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/chore"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/roster"
	"layermesh/internal/programs/origin/seat"
	"layermesh/internal/programs/origin/shelf"
)

const (
	// listedWithin is how long the link waits for a member to list itself. After that, a link that lacks one is better than none.
	listedWithin = 5 * time.Second
	// tendEvery is how often the list of servers and the data folder are brought up to date.
	tendEvery = 100 * time.Millisecond
)

// Tender is safe for concurrent use, but for Update and Run, of which only one may run at a time.
type Tender struct {
	broadcast ledger.Config
	folder    folder.Folder
	seat      *seat.Seat
	roster    *roster.Roster

	link    atomic.Pointer[streamlink.Link]
	hasLink chan struct{}

	adopted    bool
	linked     string    // the list of servers that the folder's link was made from
	incomplete time.Time // since when a member has been missing from the list
}

// New returns one that has no link yet.
func New(b ledger.Config, f folder.Folder, at *seat.Seat, r *roster.Roster) *Tender {
	return &Tender{broadcast: b, folder: f, seat: at, roster: r, hasLink: make(chan struct{})}
}

// Linked is closed once there is a link. An origin that is alone has it from the first update, and a member once it has caught up.
func (t *Tender) Linked() <-chan struct{} { return t.hasLink }

// Link returns what a viewer needs to watch, with the servers as they are now. It must not be called until [Tender.Linked].
func (t *Tender) Link() streamlink.Link { return *t.link.Load() }

// Text returns the link, or "" if there is none yet.
func (t *Tender) Text() string {
	if link := t.link.Load(); link != nil {
		return link.String()
	}
	return ""
}

// Run goes on until the context ends. It calls lost while an origin that is alone has no trace of the broadcast.
func (t *Tender) Run(ctx context.Context, lost func(), log *slog.Logger) {
	failed := ""
	chore.Every(ctx, tendEvery, func() {
		st := t.seat.Status()
		err := cmp.Or(t.Update(ctx, st), t.folder.NotePlanned(st))
		err = cmp.Or(t.settle(st, log), err)
		if err != nil && err.Error() != failed {
			failed = err.Error()
			log.Warn("cannot bring the data folder or the list of servers up to date", "error", err)
		}
		if errors.Is(st.Problem, ledger.ErrLost) && t.seat.IsAlone(st) {
			lost()
		}
	})
	if err := t.adopt(t.seat.Status()); err != nil { // it may have been found since the last tick
		log.Warn("cannot save the broadcast's name in the data folder", "error", err)
	}
}

// settle brings the signed list up to date, and returns any error that will not pass.
func (t *Tender) settle(st ledger.Status, log *slog.Logger) error {
	if !st.Serving {
		return nil
	}
	overruled, err := t.roster.Settle()
	if errors.Is(err, ledger.ErrInvalid) {
		return err
	} else if len(overruled) > 0 {
		log.Warn("these settings may be older than the last change to the servers, or a command has named them; use `layermesh group`", "servers", overruled)
	}
	return nil
}

// adopt makes the broadcast the folder's own, once it has been found. Until then, its name may be a slip of the finger.
func (t *Tender) adopt(st ledger.Status) error {
	if found := (t.seat.HasCaughtUp(st) || t.seat.IsAlone(st)) && (st.Serving || st.Last.Seq > 0); t.adopted || !found {
		return nil
	}
	err := t.folder.Adopt(t.broadcast)
	t.adopted = err == nil
	return err
}

// Update makes the broadcast the folder's own, and leaves the link there, as soon as each can be done.
func (t *Tender) Update(ctx context.Context, st ledger.Status) error {
	if !t.seat.HasCaughtUp(st) && !t.seat.IsAlone(st) {
		return nil
	}
	if err := t.adopt(st); err != nil {
		return err
	}
	list, version := t.roster.Current()
	if t.seat.IsAlone(st) {
		list = t.roster.Wanted(st)
	} else if t.roster.Complete(list, st) {
		t.incomplete = time.Time{}
	} else {
		t.incomplete = cmp.Or(t.incomplete, time.Now())
		if time.Since(t.incomplete) < listedWithin {
			return nil
		}
	}
	if encoded := fmt.Sprint(version, list.Encode()); encoded != t.linked && ctx.Err() == nil { // a ledger that has stopped has no list
		link, err := t.roster.Link(list)
		if err != nil {
			return nil // this member has yet to list itself
		}
		// The link is given out even if the disk is full.
		err = cmp.Or(t.folder.Note(folder.PullFile, strings.TrimRight(lineup.Address(t.roster.URL(), lineup.Main), "/")+shelf.CDNPath(t.broadcast.Key)), t.folder.Note(folder.LinkFile, link.String()), t.roster.Carry(t.folder))
		if t.link.Swap(&link) == nil {
			close(t.hasLink)
		}
		if err != nil {
			return err
		}
		t.linked = encoded
	}
	return nil
}
