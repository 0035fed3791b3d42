package summary

// Every member hears every report while it is running and in touch with most of the group, if only late (see apart.go).
// So each takes every minute, of every broadcast, from whichever member counted most in it. They compare what their disks hold,
// an hour at a time, so nothing rests on knowing when a member was away.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"sync"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// SharePath is where members serve each other their minutes.
	SharePath = "/minutes"
	// HeirPath is where one that is leaving has another take them.
	HeirPath = "/heir"

	// The others are asked for their latest minutes every compareEvery, and for all of them every compareAllEvery. They have answerWithin.
	compareEvery    = 10 * time.Second
	compareAllEvery = 10 * time.Minute
	answerWithin    = 5 * time.Second

	minutesAnHour = 60
)

// label matches the name of a broadcast's folder: NAME~KEY.
var label = regexp.MustCompile(`^[\w.-]+~[0-9a-f]+$`)

// hour names sixty minutes of a match.
type hour struct {
	book
	Hour int64
}

func (s sheet) hour() hour       { return hour{s.book, s.minute / minutesAnHour} }
func (h hour) sheet(i int) sheet { return sheet{h.book, h.Hour*minutesAnHour + int64(i)} }

// A question asks for the digest of each hour in a scope, or else for those minutes of an hour that are over some ranks.
type question struct {
	Scope *scope `json:",omitzero"`
	Hour  hour
	Ranks [minutesAnHour]rank
}

type answer struct {
	Since   mesh.Time `json:",omitzero"` // when its member began to count
	Digests []digest
	Minutes [minutesAnHour]*minute
}

type digest struct {
	hour
	Digest uint64
}

// weigh reads an hour, and returns each minute's rank and a digest of those.
func (f *shelf) weigh(h hour) (ranks [minutesAnHour]rank, digest uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range ranks {
		ranks[i] = f.read(h.sheet(i)).rank()
	}
	sum := fnv.New64a()
	fmt.Fprint(sum, ranks)
	f.digests[h] = sum.Sum64()
	return ranks, f.digests[h]
}

// digest returns that of an hour. One match is read afresh, so that damage to it is found before it is summed.
func (f *shelf) digest(h hour, c scope) uint64 {
	f.mu.Lock()
	digest, known := f.digests[h]
	f.mu.Unlock()
	if !known || c.book == h.book {
		_, digest = f.weigh(h)
	}
	return digest
}

func (f *shelf) answer(q question) (a answer, err error) {
	if q.Scope == nil {
		for i, theirs := range q.Ranks {
			if m := f.get(q.Hour.sheet(i)); m.rank().over(theirs) {
				a.Minutes[i] = m
			}
		}
		return a, nil
	}
	sheets, err := f.list(*q.Scope)
	listed := map[hour]bool{}
	for s := range maps.Keys(sheets) {
		if h := s.hour(); !listed[h] {
			listed[h], a.Digests = true, append(a.Digests, digest{h, f.digest(h, *q.Scope)})
		}
	}
	return a, err
}

// Shares returns the handler for [SharePath]. The caller must keep strangers from it.
func (c *Clerk) Shares() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var q question
		stray := func(b book) bool { return b != book{} && !label.MatchString(b.Broadcast) }
		if json.NewDecoder(r.Body).Decode(&q) != nil || stray(q.Hour.book) || q.Scope != nil && stray(q.Scope.book) {
			http.Error(w, "that is no question about a summary", http.StatusBadRequest)
		} else if a, err := c.shelf.answer(q); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		} else {
			a.Since = mesh.Time(c.since.Load())
			json.NewEncoder(w).Encode(a) // a member that misses it asks again
		}
	})
}

// Lacking reports whether this member has yet to save some minutes that the others have.
// Those that do not answer are left out, if the rest are most of the group.
func (c *Clerk) Lacking() bool { return c.lacking.Load() }

// Comparer returns a function that keeps the disk up with the other members' until its context ends. Their addresses are those for the client.
func (c *Clerk) Comparer(client *http.Client, others func() []string) func(context.Context) {
	c.lacking.Store(true)
	return func(ctx context.Context) {
		whole := map[string]time.Time{} // when everything was last taken from each, if nothing has failed since
		for ctx.Err() == nil {
			members, recent := others(), int64((c.air().Now-openFor)/time.Minute)
			partly := func(member string) bool { return time.Since(whole[member]) < compareAllEvery }
			scopes := map[string]scope{}
			for _, member := range members {
				if partly(member) {
					scopes[member] = scope{From: recent}
				} else {
					whole[member] = time.Now()
				}
			}
			failed := each(members, func(member string) error {
				return c.take(ctx, client, member, scopes[member], func() error { return c.shelf.flush(ctx) })
			})
			maps.DeleteFunc(whole, func(member string, _ time.Time) bool { return slices.Contains(failed, member) })
			rest := compareEvery
			if c.lacking.Store(2*len(failed) > len(members) || c.shelf.flush(ctx) != nil); c.Lacking() {
				rest = outOfTouch / 4
			}
			select {
			case <-time.After(rest):
			case <-ctx.Done():
			}
		}
	}
}

// each tries something with all members at once, and returns those with whom it failed.
func each(members []string, try func(string) error) []string {
	var trying sync.WaitGroup
	failed := make([]string, len(members))
	for i, member := range members {
		trying.Go(func() {
			if try(member) != nil {
				failed[i] = member
			}
		})
	}
	trying.Wait()
	return slices.DeleteFunc(failed, func(member string) bool { return member == "" })
}

// Gather takes the others' minutes of a match, where they are fuller. It returns the members that did not answer.
func (c *Clerk) Gather(ctx context.Context, client *http.Client, others []string, match uint32) (silent []string) {
	held := scope{book: book{c.broadcast, heldBook}}
	for _, m := range c.air().Matches() {
		if m.First == match {
			held.From = int64(m.Start / time.Minute)
		}
	}
	return c.gather(ctx, client, others, scope{book: book{c.broadcast, match}}, held)
}

func (c *Clerk) gather(ctx context.Context, client *http.Client, others []string, scopes ...scope) (silent []string) {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	return each(others, func(member string) error {
		for _, within := range scopes {
			if err := c.take(ctx, client, member, within, func() error { return nil }); err != nil {
				return err
			}
		}
		return nil
	})
}

// Inherit saves all the fuller minutes of a member that is about to leave.
func (c *Clerk) Inherit(ctx context.Context, client *http.Client, member string) error {
	flush := func() error { return c.shelf.flush(ctx) }
	return cmp.Or(c.take(ctx, client, member, scope{}, flush), flush())
}

// Heir returns the handler for [HeirPath], which does that for the member that the request names. The caller must keep strangers from it.
func (c *Clerk) Heir(client *http.Client, others func() []string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if member := r.URL.Query().Get("of"); !slices.Contains(others(), member) {
			http.Error(w, "that is no member", http.StatusBadRequest)
		} else if err := c.Inherit(r.Context(), client, member); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
}

// Bequeath has the others inherit from this member, which they know by an address. It fails unless one of them has.
func Bequeath(ctx context.Context, client *http.Client, self string, others []string) error {
	failed := each(others, func(member string) error {
		return post(ctx, client, member+HeirPath+"?of="+url.QueryEscape(self), nil, nil)
	})
	if len(others) > 0 && len(failed) == len(others) {
		return errors.New("no other member has confirmed that it has them")
	}
	return nil
}

// take copies a member's fuller minutes in a scope. It calls save after each hour, and stops if that fails.
func (c *Clerk) take(ctx context.Context, client *http.Client, member string, within scope, save func() error) error {
	theirs, err := ask(ctx, client, member, question{Scope: &within})
	if err != nil {
		return err
	}
	c.hearSince(theirs.Since)
	slices.SortFunc(theirs.Digests, func(a, b digest) int { return cmp.Compare(b.Hour, a.Hour) })
	for _, d := range theirs.Digests {
		if !label.MatchString(d.Broadcast) || c.shelf.digest(d.hour, within) == d.Digest {
			continue
		}
		ranks, _ := c.shelf.weigh(d.hour)
		fuller, err := ask(ctx, client, member, question{Hour: d.hour, Ranks: ranks})
		if err != nil {
			return err
		}
		for i, m := range fuller.Minutes {
			if m.isSound() {
				c.adopt(d.sheet(i), m)
			}
		}
		if err := save(); err != nil {
			return err
		}
	}
	return nil
}

// adopt takes another member's count of a minute.
func (c *Clerk) adopt(s sheet, m *minute) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.Match >= earlierBook {
		c.showing.changed(s)
	}
	c.shelf.improve(s, m)
}

func ask(ctx context.Context, client *http.Client, member string, q question) (a answer, err error) {
	body, err := json.Marshal(q)
	if err == nil {
		err = post(ctx, client, member+SharePath, body, &a)
	}
	return a, err
}

// post sends a member a request, and reads its answer into a value, unless that is nil.
func post(ctx context.Context, client *http.Client, address string, body []byte, into any) error {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
	if err != nil {
		return err
	}
	reply, err := client.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return errors.New(reply.Status)
	} else if into == nil {
		return nil
	}
	return json.NewDecoder(reply.Body).Decode(into)
}
