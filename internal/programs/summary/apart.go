package summary

// A member that is cut off from the others still answers viewers, who then forget what they have told it. So it keeps those reports,
// and hands them over when it is back. That completes the others' count, which it then takes as any member does that was away.

import (
	"bytes"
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
	// LatePath is where a member takes the reports that another heard while it was cut off.
	LatePath = "/reports"

	// Members' trackers talk four times a second, so one that is silent for outOfTouch is cut off or down.
	outOfTouch = time.Second
	// A member always has the reports of the last noticeWithin, since it is cut off before it knows.
	noticeWithin = 5 * time.Second
	// A report can be handed over for keptFor, which is too short for its viewer to have used its number again.
	keptFor = 10 * time.Minute
	// No more than lateEachSecond are handed to a member, to leave the upload to the video.
	lateEachSecond = 2000
)

func heardAt(t tracker.Testimony) mesh.Time { return t.Until + t.Age }

// receipt says when a report was counted, and for how many viewer-seconds if it was only guessed at. Otherwise those are infinite.
type receipt struct {
	at      mesh.Time
	seconds float64
}

// backlog is the reports that the other members may have missed. It has its own lock, which is never held for the disk.
type backlog struct {
	mu      sync.Mutex
	met     map[string]time.Time // when each other member was last heard
	reports []tracker.Testimony  // oldest first
}

func (b *backlog) add(t tracker.Testimony) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reports = append(b.reports, t)
}

// since drops the reports that were heard before a time, and returns the rest.
func (b *backlog) since(from mesh.Time) []tracker.Testimony {
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.reports) > 0 && heardAt(b.reports[0]) < from {
		b.reports = b.reports[1:]
	}
	return b.reports
}

// inMajority reports whether this member and those that it hears are most of the group.
func (b *backlog) inMajority(others []string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	together := 1
	for _, member := range others {
		if time.Since(b.met[member]) < outOfTouch {
			together++
		}
	}
	return 2*together > len(others)+1
}

// Met notes that another member's tracker has just been heard. It never waits.
func (c *Clerk) Met(member string) {
	c.backlog.mu.Lock()
	defer c.backlog.mu.Unlock()
	c.backlog.met[member] = time.Now()
}

// HandOver gives the others what this member has heard, each time that it is back in touch with them, until the context ends.
// Their addresses are those given to [Clerk.Met], and are those for the client.
func (c *Clerk) HandOver(ctx context.Context, client *http.Client, others func() []string) {
	var sending sync.WaitGroup
	defer sending.Wait()
	c.inGroup.Store(true)
	for apart, ticks := true, time.Tick(outOfTouch/4); ctx.Err() == nil; {
		now, members := c.air().Now, others()
		switch reports := c.backlog.since(now - keptFor); {
		case !c.backlog.inMajority(members):
			apart = true
		case apart:
			apart = false
			for _, member := range members {
				sending.Go(func() { deliver(ctx, client, member+LatePath, reports) })
			}
		default:
			c.backlog.since(now - noticeWithin)
		}
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

// deliver tries until the reports are taken, or are too late.
func deliver(ctx context.Context, client *http.Client, address string, reports []tracker.Testimony) {
	ctx, cancel := context.WithTimeout(ctx, keptFor)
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

func send(ctx context.Context, client *http.Client, address string, reports []tracker.Testimony) (taken bool) {
	var body bytes.Buffer
	return gob.NewEncoder(&body).Encode(reports) == nil && post(ctx, client, address, body.Bytes(), nil) == nil
}

// Late returns the handler for [LatePath]. The caller must keep strangers from it.
func (c *Clerk) Late() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var reports []tracker.Testimony
		impossible := func(t tracker.Testimony) bool { return t.Span < 0 || t.Span > wire.LongestExperience }
		if gob.NewDecoder(r.Body).Decode(&reports) != nil || slices.ContainsFunc(reports, impossible) {
			http.Error(w, "those are not viewers' reports", http.StatusBadRequest)
			return
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		a, matches := c.fileWaiting()
		for _, t := range reports {
			t.Viewers -= c.counted[t.ID].seconds / max(t.Span, time.Millisecond).Seconds()
			// It cannot tell whether it has counted one from before it started.
			if t.Viewers > 0 && heardAt(t) >= max(c.began, a.Now-keptFor) {
				c.file(a, matches, entryOf(t, a))
			}
		}
	})
}
