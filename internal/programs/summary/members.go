package summary

// Every member hears every report while it is running and in touch with most of the group, if only late (see apart.go).
// So one that was away takes each minute from whichever member counted most in it.

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// SharePath is where members serve each other their minutes.
	SharePath = "/minutes"

	// The others are asked for their latest minutes every compareEvery, and have answerWithin.
	compareEvery = 10 * time.Second
	answerWithin = 5 * time.Second
	// A minute is seldom added to once it is settled ago.
	settled = 3 * time.Minute
)

// Shares returns the handler for [SharePath]. The caller must keep strangers from it.
func (c *Clerk) Shares() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		match, _ := strconv.ParseUint(r.FormValue("first"), 10, 32)
		from, _ := strconv.ParseInt(r.FormValue("from"), 10, 64)
		if all, err := c.folder.readFrom(uint32(match), from); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		} else {
			json.NewEncoder(w).Encode(all) // a member that misses it asks again
		}
	})
}

// Compare keeps the folder up with the other members' until the context ends. Their addresses are those for the client.
func (c *Clerk) Compare(ctx context.Context, client *http.Client, others func() []string) {
	var compared time.Duration // until when, on the broadcast's clock
	for ticks := time.Tick(compareEvery); ctx.Err() == nil; {
		a, answered := c.air(), true
		matches := a.Matches()
		for i, m := range matches {
			// At a start, it may have been away for part of the last two that it has a folder for, or all of any.
			_, missing := os.Stat(c.folder.of(matches[min(i+1, len(matches)-1)].First))
			if compared == 0 && (i >= len(matches)-2 || missing != nil) || compared > 0 && (i == len(matches)-1 || m.End > compared) {
				answered = answered && c.Gather(ctx, client, others(), m.First, compared)
			}
		}
		if answered && len(matches) > 0 {
			compared = a.Now - settled
		}
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

// Gather takes the others' minutes of a match, from a time on, where they are fuller. It reports whether any member answered.
func (c *Clerk) Gather(ctx context.Context, client *http.Client, others []string, match uint32, from time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	var asking sync.WaitGroup
	var answered atomic.Bool
	for _, member := range others {
		asking.Go(func() {
			theirs, err := ask(ctx, client, fmt.Sprintf("%s%s?first=%d&from=%d", member, SharePath, match, from/time.Minute))
			if err != nil {
				return
			}
			answered.Store(true)
			for n, m := range theirs {
				c.mu.Lock()
				if s := (sheet{match, n}); m.isSound() && m.weight() > c.folder.read(s).weight() {
					m.Edge = m.Edge.closed()
					c.folder.improve(s, m, false) // a disk that fails is reported by the next save
				}
				c.mu.Unlock()
			}
		})
	}
	asking.Wait()
	return answered.Load()
}

func ask(ctx context.Context, client *http.Client, address string) (theirs minutes, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	reply, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	err = json.NewDecoder(reply.Body).Decode(&theirs)
	return theirs, err
}
