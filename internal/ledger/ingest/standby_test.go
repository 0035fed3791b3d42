package ingest

import (
	"cmp"
	"io"
	"net/http"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/publish"
	"layermesh/internal/network/node"
)

// As TestARequestThatWasHeldUpDoesNotMoveTheTimetable, but the first request out of a frozen
// origin's buffers is the standby's. Its age is as far out of date, and must not be believed either.
func TestStandbysHeldUpRequestDoesNotMoveTheTimetable(t *testing.T) {
	f := stream.Format{Segment: 100 * time.Millisecond, Delay: 2 * time.Second, Ladder: format.Ladder}
	h, requests := origin(t, "final", f, true), 0
	c := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requests++; requests == 2 {
			time.Sleep(f.Delay / 2)
		}
		h.ServeHTTP(w, r)
	}))
	var due []int64
	feeds := []*Feed{NewFeed(c, quiet), NewFeed(c, quiet)}
	for _, feed := range feeds {
		feed.Acked = func(_ Segment, ack Ack) { due = append(due, ack.DueMs) }
		feed.Add(Synthetic(f, 1))
		feed.Close()
	}
	for _, feed := range feeds {
		if len(due) > 0 { // it is the next moment, and not one that has been shown
			feed.queue[0].Ready = time.Now().Add(time.Duration(due[0])*time.Millisecond - f.Delay + f.Segment - node.Now())
		}
		if err := feed.Run(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if step := due[1] - due[0]; step > f.Segment.Milliseconds()+1 {
		t.Fatalf("two segments that were ready one after the other are due %d ms apart", step)
	}
}

// The disk is lost as a standby is trying a segment. Only one that has not been invited clears the main encoder's receipt of doubt.
func TestAStandbyShowsWhetherItCanHaveHadATurn(t *testing.T) {
	slow := stream.Format{Segment: time.Minute, Delay: time.Hour, Ladder: []int{1}}
	for name, c := range map[string]struct {
		answers  int // that the standby gets once the floor is free
		signed   uint32
		disputed bool
	}{
		"its invitation is lost":   {0, 3, false},
		"its first answer is lost": {1, 4, true},
	} {
		t.Run(name, func(t *testing.T) {
			h, answers := origin(t, "final", slow, true), -1
			client := clientOf(nil)
			client.HTTP.Transport = failing(func(r *http.Request) (*http.Response, error) {
				resp, err := direct(h.ServeHTTP).RoundTrip(r)
				if answers--; answers == -1 {
					return nil, io.EOF
				}
				return resp, err
			})
			main, standby := NewFeed(client, quiet), NewFeed(client, quiet)
			put := func(f *Feed, index int) (Ack, error) {
				f.kept = nil
				return f.put(t.Context(), Segment{f.name, index, time.Now().Add(time.Duration(index-10) * time.Minute), [][]byte{nil}})
			}
			for i := range 3 {
				put(main, i)
				put(standby, i)
			}
			h.heard, answers = h.heard-publish.Floor(slow), c.answers
			if _, err := put(standby, 3); err == nil || h.Saved() != c.signed {
				t.Fatalf("%d segments were signed, and the standby was told %v", h.Saved(), err)
			}

			// The new origin can only repeat: it turns away the standby's segment, and finds that it has signed the other's.
			var shown publish.Handover
			h = origin(t, "final", slow, false)
			h.Publish = func(handover publish.Handover) (publish.Receipt, error) {
				if shown = handover; handover.Acked.Seq == 0 {
					return publish.Receipt{}, publish.ErrStale
				}
				return publish.Receipt{Seq: handover.Acked.Seq + 1, Due: handover.Acked.Due + slow.Segment}, nil
			}
			for i := 3; i < 5; i++ {
				put(standby, i)
				if _, err := put(main, i); err != nil || shown.Contested != c.disputed {
					t.Fatalf("segment %d got %v, and contested is %v", i, err, shown.Contested)
				}
			}
		})
	}
}

// The main encoder's last answer was lost, and then its standby had a turn, and has gone.
func TestARepeatDoesNotHideAStandby(t *testing.T) {
	slow := stream.Format{Segment: time.Minute, Delay: time.Minute, Ladder: []int{1}}
	h, shown := origin(t, "final", slow, false), publish.Handover{}
	h.Publish = func(handover publish.Handover) (publish.Receipt, error) {
		shown = handover
		return publish.Receipt{Seq: handover.Acked.Seq + 1, Due: handover.Acked.Due + slow.Segment}, nil
	}
	last := receipt{tag: h.Stream.Tag(), place: publish.Receipt{Seq: 1, Due: time.Hour}, format: slow, next: digest("main/1"), standby: digest("standby")}
	ack := Ack{Receipt: last.String()}
	for i, doubted := range []bool{true, true, false} {
		ack, _ = clientOf(h.ServeHTTP).Put(t.Context(), Segment{"main", i + 1, time.Now(), [][]byte{nil}}, ack.Receipt)
		if shown.Contested != doubted {
			t.Fatalf("with receipt %d, contested is %v", i+1, shown.Contested)
		}
	}
}

// pair is a main encoder and a standby, of whose segments the origin has signed the main one's first three.
type pair struct {
	h             *Handler
	main, standby *Feed
}

// long makes the test's own running time count for nothing.
var long = stream.Format{Segment: time.Minute, Delay: 8 * time.Minute, Ladder: []int{1}}

// put hands over a feed's next segment, which was ready so many segments ago.
func (pair) put(t *testing.T, f *Feed, age int) int {
	f.kept, f.next = nil, f.next+1
	_, err := f.put(t.Context(), Segment{f.name, f.next, time.Now().Add(-time.Duration(age) * long.Segment), [][]byte{nil}})
	return cmp.Or(statusOf(err), http.StatusOK)
}

// newPair returns one whose segments were ready from so many ago.
func newPair(t *testing.T, age int) pair {
	h := origin(t, "final", long, true)
	p := pair{h, NewFeed(clientOf(h.ServeHTTP), quiet), NewFeed(clientOf(h.ServeHTTP), quiet)}
	for i := range 3 {
		p.put(t, p.main, age-i)
		p.put(t, p.standby, age-i)
	}
	return p
}

// silence has the origin hear nothing for a while, from the main encoder and these others.
func (p pair) silence(d time.Duration, others ...*Feed) {
	p.h.heard -= d
	for _, f := range append(others, p.main) {
		c := p.h.calls[digest(f.name)]
		c.last -= d
		p.h.calls[digest(f.name)] = c
	}
}

func TestAFreezeOfTheOriginIsNotTheMainEncodersSilence(t *testing.T) {
	for name, thaw := range map[string]func(pair){
		"the standby is heard first": func(p pair) { p.silence(10*long.Segment, p.standby) },
		"the main one's request was held up": func(p pair) {
			p.silence(10 * long.Segment)
			p.put(t, p.main, 0)
		},
	} {
		p := newPair(t, 12)
		thaw(p)
		for range 2 {
			if got := p.put(t, p.standby, 0); got != http.StatusServiceUnavailable {
				t.Errorf("if %s, it gets %d", name, got)
			}
			time.Sleep(2 * staleFor)
		}
		p.h.woke -= publish.Floor(long) // the main one is silent after all
		p.put(t, p.standby, 0)
		time.Sleep(2 * staleFor)
		if got := p.put(t, p.standby, 0); got != http.StatusOK {
			t.Errorf("if %s, and no more of it, the standby gets %d", name, got)
		}
	}
}

func TestAnEncoderThatWasGoneLongBeforeTheOtherTakesOverAtOnce(t *testing.T) {
	p := newPair(t, 12)
	p.silence(10*long.Segment, p.standby)
	p.h.heard += 8 * long.Segment
	if got := p.put(t, p.standby, 0); got != http.StatusOK {
		t.Errorf("it gets %d", got)
	}
}

// The standby was cut off too, and kept all that it made.
func TestAnEncoderThatTakesOverRepeatsNoMomentThatWasShown(t *testing.T) {
	p := newPair(t, 5)
	p.silence(publish.Floor(long))
	for i, want := range []int{http.StatusGone, http.StatusGone, http.StatusGone, http.StatusOK} {
		if got := p.put(t, p.standby, 5-i); got != want {
			t.Errorf("its segment %d gets %d, want %d", i, got, want)
		}
	}
}
