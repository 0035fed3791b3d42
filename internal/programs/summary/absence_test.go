package summary

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/bubble"
	"layermesh/internal/lab/script"
	"layermesh/internal/network/diary"
	"layermesh/internal/network/programme"
)

// absence is a time for which a member is cut off, or is down after a crash.
type absence struct {
	member   int
	from, to time.Duration
	down     bool
}

func TestMembersThatEachMissPartOfAMinuteHaveAllOfItBetweenThem(t *testing.T) {
	for name, absences := range map[string][]absence{
		"each is down in turn":       {{0, 2 * s, 19 * s, true}, {1, 21 * s, 38 * s, true}, {2, 40 * s, 57 * s, true}},
		"each restarts at once":      {{0, 10 * s, 10*s + s/2, true}, {1, 25 * s, 25*s + s/2, true}, {2, 40 * s, 40*s + s/2, true}},
		"each is cut off in turn":    {{0, 2 * s, 19 * s, false}, {1, 21 * s, 38 * s, false}, {2, 40 * s, 57 * s, false}},
		"one restarts while cut off": {{0, 10 * s, 40 * s, false}, {0, 40 * s, 45 * s, true}},
		"one is cut off for good":    {{0, 10 * s, time.Hour, false}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { (&trio{T: t, absences: absences, began: time.Now()}).play() })
		})
	}
}

var trioNames = []string{"http://a", "http://b", "http://c"}

// trio is a group to which viewers report in turn, and a relay with one television.
type trio struct {
	*testing.T
	absences []absence
	began    time.Time
	folders  [3]string
	answers  answers
	mu       sync.Mutex // is held while members is changed, or read by a client
	members  [3]*trioMember
}

type trioMember struct {
	*Clerk
	tracker *tracker.Tracker
	mux     http.ServeMux
	client  http.Client
	others  []string
	crash   context.CancelFunc
	relay   time.Duration // its uptime when it was last heard, or -1
}

func (g *trio) now() mesh.Time { return kickOff + time.Since(g.began) }

// away reports whether a member was, a while ago.
func (g *trio) away(i int, ago time.Duration, down bool) bool {
	at := time.Since(g.began) - ago
	return slices.ContainsFunc(g.absences, func(a absence) bool { return a.member == i && a.from <= at && at < a.to && (a.down || !down) })
}

func (g *trio) reaches(i, j int) bool { return i != j && !g.away(i, 0, false) && !g.away(j, 0, false) }

func (g *trio) start(i int, match programme.Match) {
	m := &trioMember{others: slices.Delete(slices.Clone(trioNames), i, i+1), relay: -1}
	m.Clerk = NewClerk(g.folders[i], final, func() Air {
		return Air{Now: g.now(), Format: format, Programme: programme.Programme{Matches: []programme.Match{match}, Count: 1}}
	})
	m.tracker = tracker.New(g.now(), tracker.Config{Stream: script.Final().Identity, Share: func(tally []byte) {
		for j, other := range g.members {
			if g.reaches(i, j) {
				other.tracker.Tally(g.now(), mesh.Frame{Head: tally}, true)
			}
		}
	}}, &g.answers, script.Rand(1, 0))
	m.tracker.Listen(m.Hear)
	m.mux.Handle(SharePath, m.Shares())
	m.mux.Handle(LatePath, m.Late())
	m.client.Transport = roundTripper(func(r *http.Request) (*http.Response, error) {
		j, reply := slices.Index(trioNames, "http://"+r.URL.Host), httptest.NewRecorder()
		g.mu.Lock()
		defer g.mu.Unlock()
		if !g.reaches(i, j) {
			return nil, errors.New("cut off")
		}
		g.members[j].mux.ServeHTTP(reply, r)
		return reply.Result(), nil
	})
	ctx, crash := context.WithCancel(g.Context())
	m.crash, g.members[i] = crash, m
	time.AfterFunc(time.Millisecond, func() { m.HandOver(ctx, &m.client, func() []string { return m.others }) })
}

// step does what a member does four times a second.
func (g *trio) step(i int, length time.Duration) {
	m, at := g.members[i], time.Since(g.began)
	m.tracker.Withdrawn = g.away(i, 0, false) && g.away(i, 3*s/2, false)
	m.tracker.Wake(g.now())
	for j, name := range trioNames {
		if g.reaches(i, j) {
			m.Met(name)
		}
	}
	if at%(2*s) == 0 && at <= length && !g.away(i, 0, false) {
		if span := at - m.relay; m.relay >= 0 {
			m.HearRelay(Relayed{Run: "relay", Uptime: m.relay, Span: span, Segments: [9]int64{1: int64(span / s)}})
		}
		m.relay = at
	}
	if at%saveEvery == 0 {
		must(0, m.save(time.Minute))
	}
}

func (g *trio) play() {
	const crowd, length, step = 28, 60 * s, s / 4
	m := match(1, 0, length)
	var diaries []*diary.Diary
	for range crowd {
		diaries = append(diaries, diary.New(kickOff))
	}
	g.folders = [3]string{g.TempDir(), g.TempDir(), g.TempDir()}
	for n := range int((length + 22*s) / step) {
		synctest.Wait()
		g.mu.Lock()
		for i, member := range g.members {
			if down := g.away(i, 0, true); down && member != nil {
				member.crash()
				g.members[i] = nil
			} else if !down && member == nil {
				g.start(i, m)
			}
		}
		for _, d := range diaries {
			if at := time.Since(g.began); at%s == 0 && at < length {
				d.Shown(g.now(), 3, s)
			}
		}
		v, turn := n%crowd, n%crowd+n/crowd/3                // so each reports every 7 s, and thrice to each member
		if g.away(turn%3, 0, time.Since(g.began) < length) { // in the end it must be heard, or it is taken to have left
			turn++
		}
		d, to := diaries[v], g.members[turn%3].tracker
		hello := wire.Hello{Stream: script.Final().Tag(), State: mesh.Playing, Layers: 3, Experience: d.Report(g.now(), peer.Stats{}), Previous: d.Previous(g.now())}
		if to.Receive(g.now(), mesh.FirstViewer+mesh.Addr(v), mesh.Frame{Head: hello.Append(nil)}); !g.answers.last.Unheard {
			d.Answered(g.now(), g.now())
		}
		for i, member := range g.members {
			if member != nil {
				g.step(i, length)
			}
		}
		g.mu.Unlock()
		time.Sleep(step)
	}
	for i, member := range g.members {
		if !g.away(i, 0, false) {
			member.Gather(g.Context(), &member.client, member.others, m.First)
			near(g, fmt.Sprint("the seconds at member ", i), 60*must(member.Sum(m)).Minutes, (crowd+1)*length.Seconds(), 1e-6)
		}
	}
}

func TestAMemberThatIsOutOfDateFilesNothingUnderTheMatchThatItLastKnew(t *testing.T) {
	first, second := match(1, 0, 60*s), match(2, 60*s, 120*s)
	live := programme.Match{ID: 1, State: programme.Live, Start: first.Start, First: first.First}
	air := Air{Now: second.End, Format: format, Programme: programme.Programme{Matches: []programme.Match{live}, Count: 1}, Stale: true}
	c := NewClerk(t.TempDir(), final, func() Air { return air })
	c.Hear(watched(7*s, 100*s, 107*s))
	late(c, encoded(watched(7*s, 110*s, 117*s)))
	must(0, c.save(time.Minute))
	air.Programme.Matches, air.Stale = []programme.Match{first, second}, false
	if a, b := must(c.Sum(first)).Minutes, must(c.Sum(second)).Minutes; a != 0 || b == 0 {
		t.Errorf("the matches have %v and %v minutes", a, b)
	}
}

// A member is frozen from 40 s to 80 s, and a television watches from 60 s on.
func TestARelaysTotalForALongAbsenceAddsNothingToItsOwnReports(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			m, folder := match(1, 0, 80*s), t.TempDir()
			c, began := clerkOf(folder, m), time.Now()
			air := c.air()
			c.air = func() Air {
				a := air
				a.Now += time.Since(began)
				return a
			}
			whole := Relayed{Uptime: 40 * s, Span: 40 * s, Segments: [9]int64{1: 20}}
			if c.inGroup.Store(true); !restarts {
				c.HearRelay(whole)
			}
			for at := 40 * s; at < 80*s; at += 2 * s {
				c.HearRelay(Relayed{Uptime: at, Span: 2 * s, Age: 78*s - at, Segments: [9]int64{1: 2 * int64(at/time.Minute)}})
			}
			if must(0, c.save(time.Minute)); restarts {
				c = clerkOf(folder, m)
				c.HearRelay(whole)
			} else {
				time.Sleep(time.Minute)
			}
			near(t, "seconds", 60*must(c.Sum(m)).Minutes, 20, 1e-6)
		})
	}
}
