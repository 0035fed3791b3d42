package library

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/programme"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
)

// A command asks again every askAgainEvery for a segment that is out of reach, until outOfReachAfter. That outlasts a restart.
const (
	askAgainEvery   = 200 * time.Millisecond
	outOfReachAfter = 10 * time.Second
)

// closedWithin is longer than the last pictures of a match take to come from a live playlist.
const closedWithin = 30 * time.Second

// Kept is a broadcast's archive, as a command sees it: what the data folder has, and if the origin is running, all that it and the other members have.
type Kept struct {
	Label archive.Label
	archive.Stock
	// Partial is why there may be more than that, or nil.
	Partial error

	source  archive.Source
	running bool // its origin has answered, and has a ledger that vouches for it
}

// Read is as [archive.Source.Read].
func (k Kept) Read(ctx context.Context, seq uint32) (stream.Segment, error) {
	return k.source.Read(ctx, k.Label, seq)
}

// Match returns the one with a number, or if that is 0, the live one if it has video, or else the last. It refuses one that has had no video.
// A broadcast with no programme has only the zero Match.
func (k Kept) Match(id uint32) (programme.Match, error) { return ChooseMatch(k.Catalogue, id) }

// ChooseMatch is [Kept.Match] for any catalogue.
func ChooseMatch(c archive.Catalogue, id uint32) (programme.Match, error) {
	all := c.Whole()
	live, _ := all.Live()
	last, ended := all.Latest()
	if live.First == 0 && ended { // it has only just been started
		live = last
	}
	m, listed := all.Find(cmp.Or(id, live.ID))
	if !listed || m.First > 0 || id == 0 && c.Unplanned { // a ledger that has lost the programme broadcasts whatever it is fed
		return airedMatch(c.Programme(), id)
	}
	had := "has had no video yet"
	if m.State == programme.Ended && !m.Closing {
		had = "had no video"
	}
	return m, fmt.Errorf("match %d, %q, %s; for another, give its number from `layermesh match list`", m.ID, m.Title, had)
}

// airedMatch chooses among those that have had video: by its number, or else the latest.
func airedMatch(p programme.Programme, id uint32) (programme.Match, error) {
	for _, m := range slices.Backward(p.Matches) {
		if m.First > 0 && (id == 0 || id == m.ID) {
			return m, nil
		}
	}
	if id != 0 {
		return programme.Match{}, fmt.Errorf("there is no match %d with video; see `layermesh match list`", id)
	} else if p.Count > 0 {
		return programme.Match{}, errors.New("the match has had no video yet")
	}
	return programme.Match{}, nil
}

// OpenArchive returns that of the named broadcast, or else of the current one. The address, if not empty, is that of the admin port.
func OpenArchive(ctx context.Context, cfg settings.Config, name, address string) (Kept, error) {
	var running archive.Remote
	var elsewhere archive.Inventory
	client, unasked := control.NewClient(cfg, address)
	if unasked == nil {
		running = Remote(client)
		elsewhere, unasked = running.List(ctx)
	}
	k, err := openKept(ctx, cfg, name, elsewhere)
	k.running = elsewhere[k.Label].Fresh
	if elsewhere != nil {
		k.source, k.Partial = archive.Union{k.source, &patient{Source: running}}, cmp.Or(unasked, k.Partial)
	} else if k.Shared || len(cfg.Members) > 1 || address != "" {
		k.Partial = fmt.Errorf("this origin could not be asked: %w", unasked)
	}
	return k, err
}

// Remote returns all that a running origin and the other members have.
func Remote(c *control.Client) archive.Remote {
	return archive.Remote{Client: &http.Client{Transport: c}, Server: c.Address()}
}

// OpenFolder is [OpenArchive] for only what the data folder has.
func OpenFolder(ctx context.Context, cfg settings.Config, name string) (Kept, error) {
	return openKept(ctx, cfg, name, nil)
}

// OpenMatch is [OpenArchive], but gives a match that has just been ended the time to take its last pictures.
func OpenMatch(ctx context.Context, cfg settings.Config, name, address string, id uint32) (Kept, error) {
	for limit := time.Now().Add(closedWithin); ; time.Sleep(askAgainEvery) {
		k, err := OpenArchive(ctx, cfg, name, address)
		open, _ := k.Whole().Open()
		named, _ := k.Whole().Find(cmp.Or(id, open.ID)) // it may be closing behind another
		awaited := k.running && named.Closing
		if !awaited || time.Now().After(limit) || ctx.Err() != nil {
			return k, err
		}
	}
}

// ReadCatalogue returns the matches of the named broadcast, or else of the current one, as the data folder has them.
func ReadCatalogue(cfg settings.Config, name string) (stream.Identity, archive.Stock, error) {
	k, err := OpenFolder(context.Background(), cfg, name)
	return k.Label.Identity(), k.Stock, err
}

// openKept finds a broadcast in the data folder, or among those that are known to be elsewhere.
func openKept(ctx context.Context, cfg settings.Config, name string, elsewhere archive.Inventory) (k Kept, _ error) {
	f := folder.Peek(cfg.Data)
	key, _ := folder.ReadKey(f.KeyPath(cfg)) // without it, only what has been archived can be read
	labels, err := broadcastsIn(cfg, key)
	labels = append(labels, slices.Sorted(maps.Keys(elsewhere))...)
	if len(labels) == 0 && err != nil {
		return k, fmt.Errorf("%w; run this as the origin's user", err)
	} else if len(labels) == 0 {
		return k, fmt.Errorf("%s has no archive; give the origin's --config or --data", cfg.Data)
	}
	if name == "" {
		if name, err = f.Broadcast(cfg); err != nil {
			return k, err
		}
	}
	var names []string
	var ledgers archive.Union
	labels = slices.DeleteFunc(labels, func(label archive.Label) bool {
		names = append(names, label.Identity().Name)
		return label.Identity().Name != name
	})
	if slices.Sort(names); len(labels) == 0 {
		return k, fmt.Errorf("the archive has no broadcast %q; give --broadcast with one of %s", name, strings.Join(slices.Compact(names), ", "))
	}
	for _, label := range labels {
		ledgers = append(ledgers, peekLedger(cfg, label, key))
	}
	disk := archive.Disk(cfg.ArchiveRoot())
	all, err := listFolder(ctx, ledgers, disk)
	all = all.With(elsewhere)
	// One name may have been used with several keys.
	label := slices.MaxFunc(labels, func(a, b archive.Label) int { return cmp.Compare(all[a].Last.Due, all[b].Last.Due) })
	if i := slices.IndexFunc(labels, func(l archive.Label) bool { return key != nil && l.Identity().Key.Equal(key.Public()) && all[l].At > 0 }); i >= 0 {
		label = labels[i]
	}
	return Kept{Label: label, Stock: all[label], Partial: err, source: archive.Union{disk, ledgers, disk}}, nil
}

// listFolder returns what a data folder's ledgers and archive have together. A ledger that is behind the archive is an image, and vouches for nothing.
func listFolder(ctx context.Context, ledgers, disk archive.Source) (archive.Inventory, error) {
	logged, unread := ledgers.List(ctx)
	archived, unlisted := disk.List(ctx)
	all := logged.With(archived)
	for label, stock := range all {
		stock.Fresh = !stock.Shared && vouches(logged[label].Catalogue, archived[label].Catalogue)
		all[label] = stock
	}
	return all, cmp.Or(unread, unlisted)
}

// RoomIn returns the bytes that may be written in a folder, and still leave an origin on the same disk room to record.
func RoomIn(dir string, cfg settings.Config) (float64, error) {
	free, err := store.Free(dir)
	for _, name := range append(folder.Peek(cfg.Home()).Channels(), lineup.Main) {
		own, _ := cfg.Origin().Channel(name) // only its folders matter
		if store.SameDisk(dir, own.Data) || store.SameDisk(dir, own.ArchiveRoot()) {
			return free - spareDisk, err
		}
	}
	return free, err
}

// patient is a source that is given time to come back.
type patient struct {
	archive.Source
	away time.Time // since when it has been
	gone bool
}

func (p *patient) Read(ctx context.Context, label archive.Label, seq uint32) (stream.Segment, error) {
	for p.away.IsZero() || time.Since(p.away) < outOfReachAfter {
		asked := time.Now()
		if seg, err := p.Source.Read(ctx, label, seq); !errors.Is(err, archive.ErrAway) || ctx.Err() != nil {
			p.away = time.Time{}
			return seg, err
		}
		p.away = cmp.Or(p.away, asked)
		time.Sleep(askAgainEvery)
	}
	// The origin may still have other segments, unless it is itself the one that has gone.
	if !p.gone {
		seg, err := p.Source.Read(ctx, label, seq)
		p.gone = errors.As(err, new(net.Error))
		return seg, err
	}
	return stream.Segment{}, archive.ErrAway
}
