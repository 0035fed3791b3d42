package summary

// Two sums cannot be joined, since they share some reports. So each member keeps, in memory, the reports that another may have missed,
// and hands them over when that is back. Any majority therefore has a member whose count is whole. See journal/bugs/summary-9.md.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"net/http"
	"slices"
	"sync"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
)

const (
	// LatePath is where a member takes the reports that it may have missed.
	LatePath = "/reports"

	// Members' trackers talk four times a second, so one that is silent for outOfTouch is cut off or down.
	outOfTouch = time.Second
	// A member may be cut off for noticeWithin before it knows.
	noticeWithin = 5 * time.Second
	// A report can be handed over for keptFor, which is too short for its viewer to have used its number again.
	keptFor = 10 * time.Minute
	// No more than lateEachSecond are handed to a member, to leave the upload to the video.
	lateEachSecond = 2000
)

// report is a viewer's, or else a relay's, which has only the testimony's times.
type report struct {
	tracker.Testimony
	Relay *Relayed
}

func (r report) heardAt() mesh.Time { return r.Until + r.Age }

// receipt says when a report was counted, and what was counted in its place if it has only been guessed at.
type receipt struct {
	at    mesh.Time
	guess *entry
}

// backlog is the reports that the other members may have missed. It has its own lock, which is never held for the disk.
type backlog struct {
	mu      sync.Mutex
	met     map[string]time.Time // when each other member was last heard
	reports []report             // oldest first
}

func (b *backlog) add(r report) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reports = append(b.reports, r)
}

// since drops the reports that were heard before a time, and returns the rest.
func (b *backlog) since(from mesh.Time) []report {
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.reports) > 0 && b.reports[0].heardAt() < from {
		b.reports = b.reports[1:]
	}
	return b.reports
}

func (b *backlog) inTouch(member string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Since(b.met[member]) < outOfTouch
}

// Met notes that another member's tracker has just been heard. It never waits.
func (c *Clerk) Met(member string) {
	c.backlog.mu.Lock()
	defer c.backlog.mu.Unlock()
	c.backlog.met[member] = time.Now()
}

// HandOver gives each other member what this one has heard, each time that they are back in touch, until the context ends.
// Their addresses are those given to [Clerk.Met], and are those for the client.
func (c *Clerk) HandOver(ctx context.Context, client *http.Client, others func() []string) {
	var sending sync.WaitGroup
	defer sending.Wait()
	c.inGroup.Store(true)
	contacts := map[string]*contact{}
	for ticks := time.Tick(outOfTouch / 4); ctx.Err() == nil; {
		now := c.air().Now
		reports, settled := c.backlog.since(now-keptFor), now
		for _, member := range others() {
			with, patience := cmp.Or(contacts[member], new(contact)), keptFor
			if with.is { // regular deliveries must not pile up at a member that refuses them
				patience = noticeWithin
			}
			if missed := with.missed(now, c.backlog.inTouch(member), reports); len(missed) > 0 {
				sending.Go(func() { deliver(ctx, client, member+LatePath, missed, patience) })
			}
			contacts[member], settled = with, min(settled, with.last)
		}
		c.backlog.since(settled - 2*noticeWithin)
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

// contact is how another member has been in touch.
type contact struct {
	is           bool
	last, handed mesh.Time
}

// missed returns those of some reports that it is to be handed now, newest first, since whole minutes can be copied.
// A restart may be too quick to notice. Viewers then repeat their last reports, but relays do not, so theirs are handed over regularly.
func (c *contact) missed(now mesh.Time, inTouch bool, reports []report) (some []report) {
	was := *c
	if c.is = inTouch; inTouch {
		c.last = now
	}
	if !inTouch || was.is && now < c.handed+noticeWithin {
		return nil
	}
	c.handed = now
	for _, r := range slices.Backward(reports) {
		if r.heardAt() >= was.last-2*noticeWithin && (!was.is || r.Relay != nil) {
			some = append(some, r)
		}
	}
	return some
}

// deliver tries until the reports are taken, or are too late.
func deliver(ctx context.Context, client *http.Client, address string, reports []report, patience time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for ticks := time.Tick(time.Second); len(reports) > 0 && ctx.Err() == nil; {
		if n := min(len(reports), lateEachSecond); send(ctx, client, address, reports[:n]) {
			reports = reports[n:]
		}
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

func send(ctx context.Context, client *http.Client, address string, reports []report) (taken bool) {
	var body bytes.Buffer
	return gob.NewEncoder(&body).Encode(reports) == nil && post(ctx, client, address, body.Bytes(), nil) == nil
}

// Late returns the handler for [LatePath]. The caller must keep strangers from it.
func (c *Clerk) Late() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var reports []report
		impossible := func(t report) bool { return t.Span < 0 || t.Span > wire.LongestExperience }
		if gob.NewDecoder(r.Body).Decode(&reports) != nil || slices.ContainsFunc(reports, impossible) {
			http.Error(w, "those are not viewers' reports", http.StatusBadRequest)
			return
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		a, matches := c.fileWaiting()
		if a.Stale {
			http.Error(w, "this member has yet to catch up", http.StatusServiceUnavailable)
			return
		}
		for _, r := range reports {
			if r.Viewers > 0 && r.heardAt() >= a.Now-keptFor {
				c.file(a, matches, r.entry(a))
			}
		}
	})
}
