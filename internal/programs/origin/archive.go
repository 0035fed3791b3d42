package origin

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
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
)

const (
	// archiveDir, in the data folder, has a folder for each broadcast that has been kept.
	archiveDir = "archive"
	// The ledger's reserve and exports leave spareDisk free. With less, the operator is warned, half an hour at 4 Mbps before the archive stops at leastFree.
	spareDisk = 1e9
	leastFree = 128e6
	// The ledger reserves leastReserve bytes, and its history up to mostReserve. What it has used of that is taken again within reserveEvery.
	leastReserve = 32 << 20
	mostReserve  = 1 << 30
	reserveEvery = time.Second
	// A member that is catching up may ask the others for catchUpShare of its own upload.
	catchUpShare = 1.0 / 6
)

// library is the origin's archive, and all that is served from it.
type library struct {
	server  *Server
	limits  archive.Config
	archive *archive.Archive
	kept    *archive.Archivist
	members *archive.Members
}

func (c Config) archiveRoot() string { return filepath.Join(c.Data, archiveDir) }

// newLibrary must come before the ledger is opened, since that deletes no segment without asking the archive.
func newLibrary(s *Server) *library {
	l := &library{server: s, limits: archive.Config{Root: s.cfg.archiveRoot(), Current: archive.LabelOf(s.broadcast.Identity()), Spare: leastFree, Low: spareDisk}}
	if !s.cfg.Synthetic {
		l.limits.Limit = int64(s.cfg.ArchiveGB * 1e9)
	}
	if l.archive = archive.New(l.limits); l.limits.Limit > 0 {
		s.broadcast.Owes = l.archive.Owed
	}
	return l
}

// open starts keeping segments, once the ledger is open.
func (l *library) open() {
	s := l.server
	ledgers := lazy(sync.OnceValue(func() archive.Source {
		all := archive.Union{s.keeper.History(s.broadcast.Identity())}
		labels, _ := broadcastsIn(s.cfg, s.broadcast.Key) // the archive reports a folder that cannot be read
		for _, label := range labels {
			if label != l.limits.Current {
				all = append(all, peekLedger(s.cfg, label, s.broadcast.Key))
			}
		}
		return all
	}))
	l.members = &archive.Members{Now: l.others}
	l.kept = archive.NewArchivist(l.archive, archive.Sources{
		Ledgers: ledgers, Movable: l.movable, Members: l.members, Rate: catchUpShare * s.cfg.upload(), Lines: func() archive.Lines { return linesOf(s.keeper.Status()) },
	})
	s.tasks.Go(func() { l.kept.Run(s.ctx) })
	if l.limits.Limit > 0 {
		_ = s.saved.Mkdir(string(l.limits.Current)) // which tells the key, if the archive has no folder that does; the ledger reports its disk
	}
	s.tasks.Go(l.keepRecalling)
	s.tasks.Go(l.reserve)
	s.tasks.Go(l.settleEarlier)
	if s.group != nil {
		s.membersMux.Handle(archive.Path, archive.Handler(l.kept.Own()))
		s.tasks.Go(func() { l.members.Run(s.ctx) })
	}
}

// lazy is a source that is found when it is first used, so that no start waits for the archive's disk.
type lazy func() archive.Source

func (l lazy) List(ctx context.Context) (archive.Inventory, error) { return l().List(ctx) }

func (l lazy) Read(ctx context.Context, label archive.Label, seq uint32) (stream.Segment, error) {
	return l().Read(ctx, label, seq)
}

// broadcastsIn returns those that a data folder may have anything of. The key, which may be nil, finds any that only a ledger knows.
func broadcastsIn(cfg Config, key ed25519.PrivateKey) ([]archive.Label, error) {
	labels, err := archive.Labels(cfg.archiveRoot())
	folders, _ := os.ReadDir(filepath.Join(cfg.Data, broadcastsDir)) // the operator may have deleted it
	for _, folder := range folders {
		noted, _ := archive.Labels(filepath.Join(cfg.Data, broadcastsDir, folder.Name())) // by [library.open]
		labels = append(labels, noted...)
		if key != nil && namePattern.MatchString(folder.Name()) {
			labels = append(labels, archive.LabelOf(ledger.Config{Key: key, Name: folder.Name()}.Identity()))
		}
	}
	slices.Sort(labels)
	return slices.Compact(labels), err
}

func peekLedger(cfg Config, label archive.Label, key ed25519.PrivateKey) archive.Source {
	return keeper.Peek(ledgerOf(cfg, label), label.Identity(), key)
}

func ledgerOf(cfg Config, label archive.Label) store.FS {
	return store.Peek(filepath.Join(cfg.Data, broadcastsDir, label.Identity().Name))
}

// movable returns the segments that are past the ledger's history, if that shares the archive's disk.
func (l *library) movable() archive.Inventory {
	s := l.server
	last := int64(s.keeper.Status().Last.Seq) - int64(max(s.broadcast.Keep, ledger.LeastKept(s.broadcast.Format)))
	if last < 1 || !store.SameDisk(s.saved.path, l.limits.Root) {
		return nil
	}
	return archive.Inventory{l.limits.Current: {Held: archive.Spans{{First: 1, Last: uint32(last)}}}}
}

// settleEarlier deletes the backlogs of earlier broadcasts, as the archive copies them.
func (l *library) settleEarlier() {
	s := l.server
	labels, _ := broadcastsIn(s.cfg, s.broadcast.Key) // the archive reports a folder that cannot be read
	labels = slices.DeleteFunc(labels, func(label archive.Label) bool {
		_, err := ledger.PeekHistory(ledgerOf(s.cfg, label), label.Identity(), nil)
		return err != nil || label == l.limits.Current
	})
	for ticks := time.Tick(reserveEvery); len(labels) > 0 && l.limits.Limit > 0; {
		select {
		case <-ticks:
		case <-s.ctx.Done():
			return
		}
		labels = slices.DeleteFunc(labels, func(label archive.Label) bool {
			return !ledger.Settle(ledgerOf(s.cfg, label), func(seq uint32) bool { return l.archive.OwedOf(label, seq) })
		})
	}
}

// reserve keeps room for the ledger, so that the broadcast goes on when another program fills the disk.
func (l *library) reserve() {
	s := l.server
	var warned sync.Once
	for ticks := time.Tick(reserveEvery); ; {
		history := ledger.WithLadder(s.keeper.Status().Format).Rate(stream.MaxLayers) * float64(s.cfg.HistoryS)
		if err := s.saved.Reserve(leastReserve+int64(min(history, mostReserve)), spareDisk); err != nil && !errors.Is(err, errors.ErrUnsupported) {
			warned.Do(func() { s.log.Warn("cannot reserve room on the disk for the ledger", "error", err) })
		}
		select {
		case <-ticks:
		case <-s.ctx.Done():
			return
		}
	}
}

// others returns the other members, with the leader last, since its upload carries the live video.
func (l *library) others() (all []archive.Member) {
	s := l.server
	var leader []archive.Member
	for _, m := range s.keeper.Status().Members {
		if s.group == nil || m.Address == s.cfg.Member {
			continue
		}
		one := archive.Member{Address: m.Address, InTouch: m.InTouch, Source: archive.Remote{Client: s.group.Client(), Server: "http://" + m.Address}}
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

// otherMembers returns the addresses at which the group's client reaches them.
func otherMembers(s *Server) (servers []string) {
	for _, address := range addresses(s.keeper.Status()) {
		if s.group != nil && address != s.cfg.Member {
			servers = append(servers, "http://"+address)
		}
	}
	return servers
}

// catalogue returns the current broadcast's matches, with those that the ledger has lost or forgotten, and whether the ledger vouches for that.
func (l *library) catalogue() archive.Stock {
	archived := l.archive.Catalogue()
	logged := l.server.keeper.Catalogue()
	return archive.Stock{Catalogue: archived.Merge(logged), Fresh: vouches(logged, archived)}
}

// lacks says what this member has yet to copy from the others, or returns nil.
func (l *library) lacks() error { return l.kept.Lacks() }

// onlyAt says what would be lost if a member were retired now, or returns nil.
func (l *library) onlyAt(member string) error {
	if l.members.Survey(l.server.ctx); member == l.server.cfg.Member {
		member = ""
	}
	err := l.kept.OnlyAt(member)
	if err != nil && !errors.Is(err, archive.ErrAway) {
		return invalid("%v", err)
	}
	return err
}

// exports serves the operator whatever any member has.
func (l *library) exports() http.Handler { return archive.Handler(l) }

// List implements [archive.Source] for the whole group. There may be more unless every member answers, and this one is up to date.
func (l *library) List(ctx context.Context) (archive.Inventory, error) {
	stale := l.server.keeper.Confirm()
	l.members.Survey(ctx)
	all, err := archive.Union{l.kept.Own(), l.members}.List(ctx)
	if stock := all[l.limits.Current]; stale == nil {
		stock.Fresh = l.catalogue().Fresh
		all[l.limits.Current] = stock
	}
	return all, cmp.Or(stale, err)
}

// Read implements [archive.Source] for the whole group. Only a member that is up to date says that there is no such segment.
func (l *library) Read(ctx context.Context, label archive.Label, seq uint32) (stream.Segment, error) {
	all := archive.Union{l.kept.Own(), l.members}
	if seg, err := all.Read(ctx, label, seq); !errors.Is(err, os.ErrNotExist) {
		return seg, err
	} else if stale := l.server.keeper.Confirm(); stale != nil {
		return seg, fmt.Errorf("%w: %w", archive.ErrAway, stale)
	}
	return all.Read(ctx, label, seq)
}
