// Package tally counts how each of a broadcast's matches went, together with the other members, and serves the summaries.
package tally

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/programme"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/origin/library"
	"layermesh/internal/programs/origin/seat"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/summary"
)

const (
	// summariesDir, in the data folder, has a folder for each broadcast's counts.
	summariesDir = "summaries"
	// Path is where the admin port serves how a match went.
	Path = "/summary"
)

func summariesIn(cfg settings.Config) string { return filepath.Join(cfg.Data, summariesDir) }

// earlierShowings returns those of a broadcast that release 0.5 kept, in a file that is no longer written.
func earlierShowings(cfg settings.Config, id stream.Identity) []summary.Showing {
	return summary.ReadEarlier(filepath.Join(cfg.Data, "showings"), streamlink.Link{Stream: id}.TagText())
}

// countsOf returns the name of a broadcast's folder of counts. Until [labelCounts] has run, that lacks the key.
func countsOf(cfg settings.Config, id stream.Identity) string {
	if _, err := os.Stat(filepath.Join(summariesIn(cfg), id.Name)); err == nil {
		return id.Name
	}
	return string(archive.LabelOf(id))
}

// labelCounts adds the key to the names of release 0.3's folders, since a name may be used again with another key.
func labelCounts(cfg settings.Config) (failure error) {
	names, _ := store.Peek(summariesIn(cfg)).List() // there is none before the first viewer
	for _, name := range names {
		if !settings.IsName(name) {
			continue
		} else if id, _, err := library.ReadCatalogue(cfg, name); err == nil {
			failure = cmp.Or(failure, summary.Refile(summariesIn(cfg), name, string(archive.LabelOf(id))))
		}
	}
	return failure
}

// airOf goes by the catalogue, which has the matches that a lost or restored ledger has forgotten.
func airOf(now mesh.Time, c archive.Stock) summary.Air {
	a := summary.Air{Now: now, Format: c.Format, Last: c.Last, Programme: c.Programme(), Skipped: c.Skipped(), Doubted: c.Restores(), Unvouched: !c.Fresh}
	if live, _ := c.Whole().Live(); live.First == 0 {
		a.Awaited = live
	}
	return a
}

// Tally is one member's counts.
type Tally struct {
	*summary.Clerk

	cfg       settings.Config
	stream    stream.Identity
	seat      *seat.Seat
	catalogue func() archive.Stock
	compare   func(context.Context) // nil if there can be no other members
	log       *slog.Logger

	run    string // names this one of the member
	began  time.Time
	looked time.Duration // since then, at the last total
	sent   int64
}

// Open starts counting. The catalogue is [library.Library.Catalogue].
func Open(cfg settings.Config, id stream.Identity, at *seat.Seat, catalogue func() archive.Stock, log *slog.Logger) *Tally {
	if err := labelCounts(cfg); err != nil {
		log.Warn("the summaries' folders cannot be renamed, so other members will not copy them; check the disk, and restart", "error", err)
	}
	t := &Tally{cfg: cfg, stream: id, seat: at, catalogue: catalogue, log: log, run: rand.Text(), began: time.Now()}
	t.Clerk = summary.NewClerk(summariesIn(cfg), countsOf(cfg, id), t.air)
	t.TakeEarlier(earlierShowings(cfg, id))
	if at.CanBeJoined() {
		at.Handle("POST "+summary.SharePath, t.Shares())
		at.Handle("POST "+summary.LatePath, t.Late())
		at.Handle("POST "+summary.HeirPath, t.Heir(at.Client(), at.Others))
		t.compare = t.Comparer(at.Client(), at.Others)
	}
	return t
}

// Run saves the counts, and compares them with the other members', until the context ends.
func (t *Tally) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { t.Clerk.Run(ctx, t.log) })
	tasks.Go(func() { t.keepCatalogues(ctx) })
	if t.seat.CanBeJoined() {
		tasks.Go(func() { t.HandOver(ctx, t.seat.Client(), t.seat.Others) })
		tasks.Go(func() { t.compare(ctx) })
	}
	tasks.Wait()
}

func (t *Tally) air() summary.Air {
	st, c := t.seat.Status(), t.catalogue()
	if c.Last.Seq == 0 { // the catalogue has no format yet
		c.Format = st.Format
	}
	a := airOf(st.Time, c)
	a.Stale = !t.seat.IsAlone(st) && st.Time > c.At+st.Format.Delay
	return a
}

// Relayed counts what a relay has sent between two of its reports.
func (t *Tally) Relayed(before, after dashboard.Relay, heard time.Time) {
	sent := summary.Relayed{
		Run: after.Server, Uptime: time.Duration(before.UptimeMS) * time.Millisecond,
		Span: time.Duration(after.UptimeMS-before.UptimeMS) * time.Millisecond, Age: time.Since(heard),
		HLS: max(after.HLSBytes-before.HLSBytes, 0), Mesh: max(after.MeshBytes-before.MeshBytes, 0),
	}
	for j := range sent.Segments {
		sent.Segments[j] = max(after.HLSSegments[j]-before.HLSSegments[j], 0)
	}
	t.HearRelay(sent)
}

// Sent counts what this member has sent to all but the others, given its total so far. Only one goroutine may call it.
func (t *Tally) Sent(total int64) {
	uptime := time.Since(t.began)
	if total > t.sent {
		t.HearRelay(summary.Relayed{Run: t.run, Uptime: t.looked, Span: uptime - t.looked, Origin: total - t.sent})
	}
	t.looked, t.sent = uptime, total
}

// Rescue has another member save whatever one has counted, if that is running.
func (t *Tally) Rescue(ctx context.Context, member string) (err error) {
	if !t.seat.CanBeJoined() || !seat.IsRunning(t.seat.Status(), member) {
		return nil
	} else if member == t.seat.Self() {
		err = summary.Bequeath(ctx, t.seat.Client(), "http://"+member, t.seat.Others())
	} else {
		err = t.Inherit(ctx, t.seat.Client(), "http://"+member)
	}
	if err != nil {
		return fmt.Errorf("that member's summaries cannot be copied: %w; try again, or stop it first to give up any that only it has", err)
	}
	return nil
}

// sum returns how a match or a showing went, or else the status with which to refuse.
func (t *Tally) sum(ctx context.Context, wanted Choice) (summary.Summary, int, error) {
	status := http.StatusNotFound
	sum, err := wanted.of(t.catalogue(), func(m programme.Match) (summary.Summary, error) {
		var silent []string
		if status = http.StatusServiceUnavailable; t.seat.CanBeJoined() {
			silent = t.Gather(ctx, t.seat.Client(), t.seat.Others(), m.First)
		}
		sum, err := t.Sum(m)
		return unasked(sum, silent), err
	}, func(number uint32) (summary.Summary, error) {
		sum, err := t.SumShowing(number)
		if !t.seat.CanBeJoined() || errors.Is(err, summary.ErrNoShowing) { // a member copies the others' before it serves
			return sum, err
		}
		silent := t.GatherShowing(ctx, t.seat.Client(), t.seat.Others(), number)
		sum, err = t.SumShowing(number)
		return unasked(sum, silent), err
	})
	return sum, status, err
}

// unasked adds a doubt for each member that was silent.
func unasked(sum summary.Summary, silent []string) summary.Summary {
	for _, member := range silent {
		const text = "The member %s could not be asked, and may have counted more."
		sum.Doubts = append(sum.Doubts, fmt.Sprintf(text, strings.TrimPrefix(member, "http://")))
	}
	return sum
}

// ServeHTTP serves the operator a page, or its figures as JSON.
func (t *Tally) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	query, air := r.URL.Query(), t.air()
	id, err := strconv.ParseUint(cmp.Or(query.Get("match"), "0"), 10, 32)
	showing, unreadable := strconv.ParseUint(cmp.Or(query.Get("showing"), "0"), 10, 32)
	if format := query.Get("format"); cmp.Or(err, unreadable) != nil || format != "" && format != "json" {
		http.Error(w, "give a match's number, as in ?match=3, and format=json if you want no page", http.StatusBadRequest)
		return
	} else if !slices.Contains([]string{"", t.stream.Name, string(archive.LabelOf(t.stream))}, query.Get("broadcast")) {
		http.Error(w, "this origin is running another broadcast", http.StatusMisdirectedRequest)
		return
	}
	sum, status, err := t.sum(r.Context(), Choice{Match: uint32(id), Showing: uint32(showing)})
	others := slices.DeleteFunc(air.Matches(), func(m programme.Match) bool { return m.ID == 0 || m.ID == sum.Match && sum.AsIs == nil })
	slices.Reverse(others)
	w.Header().Set("Cache-Control", "no-store")
	switch {
	case err != nil:
		http.Error(w, err.Error(), status)
	case query.Has("format"):
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(sum)
	default:
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		if sum.Live {
			w.Header().Set("Refresh", "15")
		}
		sum.WritePage(w, others) // a browser that has gone needs no answer
	}
}
