package ingest

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/known"
	"layermesh/internal/ledger/publish"
	"layermesh/internal/ledger/store"
)

// slowRun is a live feed of three minutes, to an origin that is down for a while from the tenth second.
type slowRun struct {
	each, outage time.Duration
	stall        time.Duration // of two saves in a row, at a minute
	third        time.Duration // what every third save takes besides
	hung         bool          // every fourth save outlasts its request
	frozen       time.Duration // for which it answers nothing, from a second after its return
	unwanted     int           // how many it passes over at its return, each of which takes as long as a save
	why          error         // and what it says of them
}

const slowSegments, slowDownAt = 180, 10 * time.Second

// play returns how long each second's segment had left to spread, if it got a number, and for how long
// after the origin's return there were some that had under a quarter of the delay.
func (c slowRun) play(t *testing.T) (left map[int]time.Duration, dark time.Duration) {
	f := stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{8}}
	left = map[int]time.Duration{}
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		now := func() time.Duration { return time.Hour + time.Since(start) }
		p, err := publish.Open(now(), publish.Config{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Format: f, New: true}, &store.Mem{})
		if err != nil {
			t.Fatal(err)
		}
		client := clientOf(nil)
		client.HTTP.Transport = failing(func(r *http.Request) (*http.Response, error) {
			if since := time.Since(start) - slowDownAt; since >= 0 && since < c.outage {
				return nil, io.EOF
			}
			if since := time.Since(start) - slowDownAt - c.outage - time.Second; since >= 0 && since < c.frozen {
				select {
				case <-r.Context().Done():
				case <-time.After(requestTimeout):
				}
				return nil, os.ErrDeadlineExceeded
			}
			gaveUp := false
			response, err := direct(func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodGet {
					reply(w, description{})
					return
				}
				age, _ := strconv.Atoi(r.Header.Get(ageHeader))
				body, _ := io.ReadAll(r.Body)
				if i := int(body[0]) - int(slowDownAt/f.Segment); i >= 0 && i < c.unwanted {
					time.Sleep(c.each)
					http.Error(w, fmt.Sprint(c.why), http.StatusGone)
					return
				}
				got, err := p.Publish(now(), publish.Handover{ID: r.URL.Path, Handed: now() - time.Duration(age)*time.Millisecond, Layers: [][]byte{body}})
				if err != nil {
					w.WriteHeader(status(err))
					return
				} else if c.unwanted == 0 && !strings.HasSuffix(r.URL.Path, "/"+strconv.Itoa(int(got.Seq)-1)) {
					t.Errorf("number %d is %s, for which the last receipt does not vouch", got.Seq, r.URL.Path)
				}
				if time.Sleep(c.each); got.Seq == 60 || got.Seq == 61 {
					time.Sleep(c.stall)
				} else if got.Seq%3 == 0 {
					time.Sleep(c.third)
				}
				if gaveUp = c.hung && got.Fresh && got.Seq%4 == 0; gaveUp {
					time.Sleep(5500 * time.Millisecond)
				}
				if left[int(body[0])] = got.Due - now(); got.Due-now() < f.Delay/4 {
					dark = time.Since(start) - slowDownAt - c.outage
				}
				reply(w, Ack{Seq: got.Seq, Receipt: receipt{place: got.Receipt, format: p.Format()}.String()})
			}).RoundTrip(r)
			if gaveUp {
				return nil, os.ErrDeadlineExceeded
			}
			return response, err
		})
		feed := NewFeed(client, quiet)
		feed.Live = true
		go func() {
			defer feed.Close()
			for i := range slowSegments {
				feed.Add([][]byte{{byte(i)}})
				time.Sleep(f.Segment)
			}
		}()
		if err := feed.Run(t.Context()); err != nil {
			t.Fatal(err)
		}
	})
	return left, dark
}

func TestAnOriginThatCannotKeepUpStillGetsMostSegmentsInTime(t *testing.T) {
	for _, each := range []time.Duration{1050 * time.Millisecond, 1200 * time.Millisecond, 1600 * time.Millisecond} {
		left, dark := slowRun{each: each}.play(t)
		if could := slowSegments * time.Second / each; dark > 0 || len(left) < int(could)*9/10 {
			t.Errorf("at %v each, %d were saved of the %d that could be, and some were late after %v", each, len(left), could, dark)
		}
	}
}

func TestAnOriginThatStallsOftenStillGetsMostSegmentsInTime(t *testing.T) {
	for _, third := range []time.Duration{3200 * time.Millisecond, 3800 * time.Millisecond} {
		left, _ := slowRun{each: 10 * time.Millisecond, third: third}.play(t)
		timely := 0
		for _, d := range left {
			if d > time.Second {
				timely++
			}
		}
		if could := 3 * slowSegments * time.Second / third; timely < int(could)*3/4 {
			t.Errorf("with stalls of %v, %d were in time of the %d that could be saved", third, timely, could)
		}
	}
}

func TestStallsThatOutlastARequestDoNotLeaveViewersDark(t *testing.T) {
	left, _ := slowRun{each: 10 * time.Millisecond, hung: true}.play(t)
	for i := slowSegments - 60; i < slowSegments; i++ {
		if left[i] > time.Second {
			return
		}
	}
	t.Error("none of the last minute was in time")
}

func TestAfterAnOutageOnlyItsOwnSegmentsComeBeforeLiveOnes(t *testing.T) {
	for _, each := range []time.Duration{400 * time.Millisecond, 800 * time.Millisecond, 950 * time.Millisecond} {
		left, dark := slowRun{each: each, outage: 30 * time.Second}.play(t)
		if dark > 33*each {
			t.Errorf("at %v each, segments were late for %v after the origin's return", each, dark)
		}
		for i := range 40 {
			if _, ok := left[i]; !ok {
				t.Errorf("at %v each, segment %d was made before the origin's return, and got no number", each, i)
			}
		}
	}
}

func TestAnOriginThatFreezesInItsBacklogIsOwedEverySegment(t *testing.T) {
	left, _ := slowRun{each: 400 * time.Millisecond, outage: 30 * time.Second, frozen: 20 * time.Second}.play(t)
	for i := range 61 {
		if _, ok := left[i]; !ok {
			t.Errorf("segment %d was made before the origin's return, and got no number", i)
		}
	}
}

// As after a lost disk. A standby must wait for as long as this takes.
func TestABacklogThatIsBeingPassedOverDoesNotHoldUpLiveSegments(t *testing.T) {
	left, _ := slowRun{each: 600 * time.Millisecond, outage: 45 * time.Second, unwanted: 47}.play(t)
	for i := 58; i < slowSegments; i++ {
		if left[i] < 4*time.Second {
			t.Fatalf("segment %d, made 3 s or more after the origin's return, had %v to spread", i, left[i])
		}
	}
}

// As at a takeover, where the other encoder has shown those moments.
func TestABacklogIsStillOwedIfOnlyItsStartIsPassedOver(t *testing.T) {
	left, _ := slowRun{each: 600 * time.Millisecond, outage: 45 * time.Second, unwanted: 2}.play(t)
	for i := 12; i < 55; i++ {
		if _, ok := left[i]; !ok {
			t.Fatalf("segment %d was made before the origin's return, and got no number", i)
		}
	}
}

// The other encoder had the broadcast for ten seconds, and nobody had it for the rest of the outage.
func TestABacklogIsStillOwedAfterWhatAnotherEncoderHasShown(t *testing.T) {
	left, _ := slowRun{each: 150 * time.Millisecond, outage: 45 * time.Second, unwanted: 10, why: publish.ErrShown}.play(t)
	for i := 20; i < 55; i++ {
		if _, ok := left[i]; !ok {
			t.Fatalf("segment %d was made before the origin's return, and got no number", i)
		}
	}
}

func TestAFeedThatIsSoonLiveAgainDropsNothing(t *testing.T) {
	for _, c := range []slowRun{
		{each: 20 * time.Millisecond, outage: 100 * time.Second},
		{each: 250 * time.Millisecond, outage: 30 * time.Second},
		{each: 20 * time.Millisecond, stall: 4 * time.Second},
		{each: 950 * time.Millisecond},
	} {
		if left, _ := c.play(t); len(left) != slowSegments {
			t.Errorf("%+v: only %d got a number", c, len(left))
		}
	}
}

func TestASlowOriginIsLiveAgainWithinADelayOfItsReturn(t *testing.T) {
	if known.Bug(t, "num-22", `late for`) {
		return
	}
	if _, dark := (slowRun{each: 800 * time.Millisecond, outage: 30 * time.Second}).play(t); dark > 8*time.Second {
		t.Errorf("segments were late for %v after the origin's return", dark)
	}
}
