// Package library is a broadcast's archive, and all that is served from it: to the other members, to viewers who rewind, and to the operator's commands.
package library

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/ledger/keeper"
	"layermesh/internal/ledger/store"
	"layermesh/internal/programs/chore"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/seat"
	"layermesh/internal/programs/origin/settings"
)

const (
	// The ledger's reserve and exports leave spareDisk free. With less, the operator is warned, half an hour at 4 Mbps before the archive stops at leastFree.
	spareDisk = 1e9
	leastFree = 128e6
	// The ledger reserves leastReserve bytes, and its history up to mostReserve. What it has used of that is taken again within reserveEvery.
	leastReserve = 32 << 20
	mostReserve  = 1 << 30
	reserveEvery = time.Second
	// A member that is catching up may ask the others for catchUpShare of its own upload, for all its channels together.
	catchUpShare = 1.0 / 6
)

// Library keeps what the ledger signs.
type Library struct {
	cfg       settings.Config
	broadcast ledger.Config
	saved     folder.Folder // the ledger's
	log       *slog.Logger
	limits    archive.Config
	archive   *archive.Archive

	seat    *seat.Seat
	kept    *archive.Archivist
	members *archive.Members
}

// New must come before the ledger is opened, since that deletes no segment without asking [Library.Owes].
func New(cfg settings.Config, b ledger.Config, saved folder.Folder, log *slog.Logger) *Library {
	l := &Library{cfg: cfg, broadcast: b, saved: saved, log: log}
	l.limits = archive.Config{Root: cfg.ArchiveRoot(), Current: archive.LabelOf(b.Identity()), Spare: leastFree, Low: spareDisk}
	if !cfg.Synthetic {
		l.limits.Limit = int64(cfg.ArchiveGB * 1e9)
	}
	l.archive = archive.New(l.limits)
	return l
}

// Place returns where an origin keeps video, or "" if it keeps none, and the bytes that it leaves free there.
func Place(c settings.Config) (root string, spare float64) {
	if c.Synthetic || c.ArchiveGB == 0 {
		return "", 0
	}
	return c.ArchiveRoot(), spareDisk
}

// Owes returns the ledger's [ledger.Config.Owes].
func (l *Library) Owes() func(seq uint32) bool {
	if l.limits.Limit == 0 {
		return nil
	}
	return l.archive.Owed
}

// Follow names the ledger, once that is open. It must come before the methods below.
func (l *Library) Follow(at *seat.Seat) {
	l.seat, l.members = at, &archive.Members{Now: l.others}
	l.kept = archive.NewArchivist(l.archive, archive.Sources{
		Ledgers: lazy(sync.OnceValue(l.ledgers)), Movable: l.movable, Members: l.members, Rate: catchUpShare * l.cfg.Part(), Lines: func() archive.Lines { return linesOf(at.Status()) },
	})
	if l.limits.Limit > 0 {
		_ = l.saved.Mkdir(string(l.limits.Current)) // which tells the key, if the archive has no folder that does; the ledger reports its disk
	}
	at.Handle(archive.Path, archive.Handler(l.kept.Own()))
}

// Run keeps segments until the context ends.
func (l *Library) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { l.kept.Run(ctx) })
	tasks.Go(func() { l.keepRecalling(ctx) })
	tasks.Go(func() { l.reserve(ctx) })
	tasks.Go(func() { l.settleEarlier(ctx) })
	if l.seat.CanBeJoined() {
		tasks.Go(func() { l.members.Run(ctx) })
	}
	tasks.Wait()
}

// Wake says that a segment has been signed.
func (l *Library) Wake() { l.kept.Wake() }

// Status says how the archive is faring.
func (l *Library) Status() archive.Status { return l.kept.Status() }

// ledgers returns the running one, and those of the folder's earlier broadcasts.
func (l *Library) ledgers() archive.Source {
	all := archive.Union{l.seat.History(l.broadcast.Identity())}
	labels, _ := broadcastsIn(l.cfg, l.broadcast.Key) // the archive reports a folder that cannot be read
	for _, label := range labels {
		if label != l.limits.Current {
			all = append(all, peekLedger(l.cfg, label, l.broadcast.Key))
		}
	}
	return all
}

// lazy is a source that is found when it is first used, so that no start waits for the archive's disk.
type lazy func() archive.Source

func (l lazy) List(ctx context.Context) (archive.Inventory, error) { return l().List(ctx) }

func (l lazy) Read(ctx context.Context, label archive.Label, seq uint32) (stream.Segment, error) {
	return l().Read(ctx, label, seq)
}

// broadcastsIn returns those that a data folder may have anything of. The key, which may be nil, finds any that only a ledger knows.
func broadcastsIn(cfg settings.Config, key ed25519.PrivateKey) ([]archive.Label, error) {
	labels, err := archive.Labels(cfg.ArchiveRoot())
	entries, _ := os.ReadDir(filepath.Join(cfg.Data, folder.BroadcastsDir)) // the operator may have deleted it
	for _, entry := range entries {
		noted, _ := archive.Labels(filepath.Join(cfg.Data, folder.BroadcastsDir, entry.Name())) // by [Library.Follow]
		labels = append(labels, noted...)
		if key != nil && settings.IsName(entry.Name()) {
			labels = append(labels, archive.LabelOf(ledger.Config{Key: key, Name: entry.Name()}.Identity()))
		}
	}
	slices.Sort(labels)
	return slices.Compact(labels), err
}

func peekLedger(cfg settings.Config, label archive.Label, key ed25519.PrivateKey) archive.Source {
	return keeper.Peek(ledgerOf(cfg, label), label.Identity(), key)
}

func ledgerOf(cfg settings.Config, label archive.Label) store.FS {
	return store.Peek(filepath.Join(cfg.Data, folder.BroadcastsDir, label.Identity().Name))
}

// movable returns the segments that are past the ledger's history, if that shares the archive's disk.
func (l *Library) movable() archive.Inventory {
	last := int64(l.seat.Status().Last.Seq) - int64(max(l.broadcast.Keep, ledger.LeastKept(l.broadcast.Format)))
	if last < 1 || !store.SameDisk(l.saved.Path, l.limits.Root) {
		return nil
	}
	return archive.Inventory{l.limits.Current: {Held: archive.Spans{{First: 1, Last: uint32(last)}}}}
}

// settleEarlier deletes the backlogs of earlier broadcasts, as the archive copies them.
func (l *Library) settleEarlier(ctx context.Context) {
	labels, _ := broadcastsIn(l.cfg, l.broadcast.Key) // the archive reports a folder that cannot be read
	labels = slices.DeleteFunc(labels, func(label archive.Label) bool {
		_, err := ledger.PeekHistory(ledgerOf(l.cfg, label), label.Identity(), nil)
		return err != nil || label == l.limits.Current
	})
	for ticks := time.Tick(reserveEvery); len(labels) > 0 && l.limits.Limit > 0; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		labels = slices.DeleteFunc(labels, func(label archive.Label) bool {
			return !ledger.Settle(ledgerOf(l.cfg, label), func(seq uint32) bool { return l.archive.OwedOf(label, seq) })
		})
	}
}

// reserve keeps room for the ledger, so that the broadcast goes on when another program fills the disk.
func (l *Library) reserve(ctx context.Context) {
	var warned sync.Once
	chore.Every(ctx, reserveEvery, func() {
		history := ledger.WithLadder(l.seat.Status().Format).Rate(stream.MaxLayers) * float64(l.cfg.HistoryS)
		err := l.saved.Reserve(leastReserve+int64(min(history, mostReserve)), spareDisk)
		if err != nil && !errors.Is(err, errors.ErrUnsupported) {
			warned.Do(func() { l.log.Warn("cannot reserve room on the disk for the ledger", "error", err) })
		}
	})
}

// others returns the other members, with the leader last, since its upload carries the live video.
func (l *Library) others() (all []archive.Member) {
	var leader []archive.Member
	for _, m := range l.seat.Status().Members {
		if !l.seat.CanBeJoined() || m.Address == l.seat.Self() {
			continue
		}
		one := archive.Member{Address: m.Address, InTouch: m.InTouch, Source: archive.Remote{Client: l.seat.Client(), Server: "http://" + m.Address}}
		if m.Leads {
			leader = append(leader, one)
		} else {
			all = append(all, one)
		}
	}
	return append(all, leader...)
}

// linesOf takes the live video to be late once the newest segment has lost half of the time that it would have had left.
func linesOf(st ledger.Status) archive.Lines {
	switch {
	case errors.Is(st.Problem, ledger.ErrCatchingUp):
		return archive.Behind
	case errors.Is(st.Problem, ledger.ErrDisk): // so it cannot tell
		return archive.Carrying
	case st.Problem != nil || st.Paused || st.Fed == 0:
		return archive.Idle
	case st.Last.Due-st.Time < (st.Format.Delay-st.Format.Segment)/2:
		return archive.Behind
	}
	return archive.Carrying
}

// Catalogue returns the current broadcast's matches, with those that the ledger has lost or forgotten, and whether the ledger vouches for that.
func (l *Library) Catalogue() archive.Stock {
	archived := l.archive.Catalogue()
	logged := l.seat.Catalogue()
	return archive.Stock{Catalogue: archived.Merge(logged), Fresh: vouches(logged, archived)}
}

// Lacks says what this member has yet to copy from the others, or returns nil.
func (l *Library) Lacks() error { return l.kept.Lacks() }

// OnlyAt says what would be lost if a member were retired now, or returns nil.
func (l *Library) OnlyAt(ctx context.Context, member string) error {
	l.members.Survey(ctx)
	if member == l.seat.Self() {
		member = ""
	}
	err := l.kept.OnlyAt(member)
	if err != nil && !errors.Is(err, archive.ErrAway) {
		return seat.Invalid("%v", err)
	}
	return err
}

// Exports serves the operator whatever any member has.
func (l *Library) Exports() http.Handler { return archive.Handler(l) }

// List implements [archive.Source] for the whole group. There may be more unless every member answers, and this one is up to date.
func (l *Library) List(ctx context.Context) (archive.Inventory, error) {
	stale := l.seat.Confirm()
	l.members.Survey(ctx)
	all, err := archive.Union{l.kept.Own(), l.members}.List(ctx)
	if stock := all[l.limits.Current]; stale == nil {
		stock.Fresh = l.Catalogue().Fresh
		all[l.limits.Current] = stock
	}
	return all, cmp.Or(stale, err)
}

// Read implements [archive.Source] for the whole group. Only a member that is up to date says that there is no such segment.
func (l *Library) Read(ctx context.Context, label archive.Label, seq uint32) (stream.Segment, error) {
	all := archive.Union{l.kept.Own(), l.members}
	if seg, err := all.Read(ctx, label, seq); !errors.Is(err, os.ErrNotExist) {
		return seg, err
	} else if stale := l.seat.Confirm(); stale != nil {
		return seg, fmt.Errorf("%w: %w", archive.ErrAway, stale)
	}
	return all.Read(ctx, label, seq)
}
