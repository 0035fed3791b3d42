//go:build linux

package main

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"layermesh/internal/lab/rig"
)

// deafMs is how long a member may leave a question unanswered before the encoder tries the next.
const deafMs = 500

// handOverToGroup is handOver as docs/developers/ingest.md describes it today, for an encoder that is given every member.
func (e *encoder) handOverToGroup(ctx context.Context, f *feed, backlog <-chan segment) {
	var kept []segment
	acks, skipped, turn := 0, 0, 0
	for s := range backlog {
		kept, s.keeps = stillKept(kept), true
		status, receipt := 0, ""
		for s.skipped = skipped; ctx.Err() == nil && status != http.StatusOK && status != http.StatusGone; {
			time.Sleep(time.Until(time.UnixMilli(f.notBefore.Load())))
			if time.Since(s.ready) >= delayMs*time.Millisecond {
				e.note(event{Kind: dropped, ID: s.id})
				break
			}
			admins := *e.members.Load()
			admin := admins[turn%len(admins)]
			request, done := whileHeard(ctx, admin)
			status, receipt = e.offer(request, admin, s, f.receipt)
			done()
			switch {
			case status == http.StatusOK:
				if acks++; acks%loseEvery == 0 {
					status = 0
					e.note(event{Kind: unheard, ID: s.id})
					turn++ // so that another member gets the repeat
				}
			case status == http.StatusPreconditionFailed && s.keeps && e.giveBack(ctx, admin, kept):
				s.keeps = false
			case status == 0 || status >= 500:
				turn++
				fallthrough
			case status != http.StatusGone:
				time.Sleep(100 * time.Millisecond)
			}
			if status == http.StatusOK {
				e.acknowledged(ctx, admin, f, &s, receipt)
				kept = append(kept, s)
			}
		}
		if skipped++; status == http.StatusOK {
			skipped = 0
		}
	}
}

// whileHeard returns a context that ends if a member stops answering.
func whileHeard(ctx context.Context, admin string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for status := http.StatusOK; status != 0; {
			time.Sleep(150 * time.Millisecond)
			asking, done := context.WithTimeout(ctx, deafMs*time.Millisecond)
			r, err := http.NewRequestWithContext(asking, http.MethodGet, admin+"/ingest/", nil)
			must(err)
			r.Header.Set("Authorization", "Bearer "+token)
			status, _ = rig.Outcome(client.Do(r))
			done()
		}
	}()
	return ctx, cancel
}

// giveMembers tells the encoder where the group is.
func (e *encoder) giveMembers(members ...int) {
	var admins []string
	for _, m := range members {
		admins = append(admins, memberAdmin(m))
	}
	e.members.Store(&admins)
}

// someAcknowledged returns the newest segment, or as often any other that is well within the history.
func (e *encoder) someAcknowledged() (segment, bool) {
	e.lock.Lock()
	defer e.lock.Unlock()
	if len(e.history) == 0 {
		return segment{}, false
	}
	if s := e.history[rand.N(len(e.history))]; rand.N(2) == 0 && time.Since(s.ready) < historyMs*3/4*time.Millisecond {
		return s, true
	}
	return e.history[len(e.history)-1], true
}

// loseOldest ends the feed that has run longest, and leaves the others.
func (e *encoder) loseOldest() {
	e.stops[0]()
	e.stops = e.stops[1:]
}
