package summary

import (
	"bytes"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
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

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestEachReportCountsOnceThoughTheGroupIsSplit(t *testing.T) {
	for name, split := range map[string]split{
		"one of three":        {members: 3, minority: 1, lasts: 20 * s},
		"briefly":             {members: 3, minority: 1, lasts: 2 * s},
		"over two minutes":    {members: 3, minority: 1, lasts: 90 * s},
		"two of five":         {members: 5, minority: 2, lasts: 15 * s},
		"in halves":           {members: 2, minority: 1, lasts: 20 * s},
		"both sides are told": {members: 3, minority: 1, lasts: 20 * s, repeated: true},
	} {
		t.Run(name, func(t *testing.T) { bubble.Test(t, split.test) })
	}
}

// split parts the first few members of a group from the rest, while viewers go on reporting to each member in turn.
type split struct {
	members, minority int
	lasts             time.Duration
	repeated          bool // each report goes to two members, as when an answer is lost
}

func (p split) test(t *testing.T) {
	const crowd, length, cutAt, step = 28, 120 * s, 10 * s, s / 4
	m, id, began := match(1, 0, length), script.Final().Identity, time.Now()
	now := func() mesh.Time { return kickOff + time.Since(began) }
	reaches := func(i, j int) bool {
		at := time.Since(began)
		return at < cutAt || at >= cutAt+p.lasts || (i < p.minority) == (j < p.minority)
	}
	type member struct {
		*Clerk
		tracker *tracker.Tracker
		mux     http.ServeMux
		client  http.Client
		others  []string
	}
	var names []string
	for i := range p.members {
		names = append(names, fmt.Sprint("http://m", i))
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	group := make([]member, p.members)
	for i := range group {
		g := &group[i]
		g.others = slices.Delete(slices.Clone(names), i, i+1)
		g.Clerk = NewClerk(t.TempDir(), final, func() Air {
			return Air{Now: now(), Format: format, Programme: programme.Programme{Matches: []programme.Match{m}, Count: 1}}
		})
		g.tracker = tracker.New(kickOff, tracker.Config{Stream: id, Share: func(tally []byte) {
			for j := range group {
				if j != i && reaches(i, j) {
					group[j].Met(names[i])
					group[j].tracker.Tally(now(), mesh.Frame{Head: tally}, true)
				}
			}
		}}, new(answers), script.Rand(1, 0))
		g.tracker.Listen(g.Hear)
		g.mux.Handle(SharePath, g.Shares())
		g.mux.Handle(LatePath, g.Late())
		g.client.Transport = roundTripper(func(r *http.Request) (*http.Response, error) {
			j, reply := slices.Index(names, "http://"+r.URL.Host), httptest.NewRecorder()
			if !reaches(i, j) {
				return nil, errors.New("cut off")
			}
			group[j].mux.ServeHTTP(reply, r)
			return reply.Result(), nil
		})
		running.Go(func() { g.Run(ctx, slog.Default()) })
		running.Go(func() { g.HandOver(ctx, &g.client, func() []string { return g.others }) })
	}

	var diaries []*diary.Diary
	for range crowd {
		diaries = append(diaries, diary.New(kickOff))
	}
	for n := range int((length + 10*s) / step) {
		synctest.Wait()
		for _, d := range diaries {
			if at := time.Since(began); at%s == 0 && at < length {
				d.Shown(now(), 3, s)
			}
		}
		v, turn := n%crowd, n%crowd+n/crowd // so each reports every 7 s
		hello := wire.Hello{Stream: id.Tag(), State: mesh.Playing, Layers: 3, Experience: diaries[v].Report(now(), peer.Stats{})}
		for i := range group {
			if i == turn%p.members || p.repeated && i == (turn+1)%p.members {
				group[i].tracker.Receive(now(), mesh.FirstViewer+mesh.Addr(v), mesh.Frame{Head: hello.Append(nil)})
			}
			group[i].tracker.Wake(now())
		}
		diaries[v].Answered(now(), now())
		time.Sleep(step)
	}
	for i := range group {
		g := &group[i]
		g.Gather(ctx, &g.client, g.others, m.First)
		got := must(g.Sum(m))
		near(t, names[i]+"'s seconds", 60*got.Minutes, crowd*length.Seconds(), 1/(crowd*length.Seconds())) // to a second, since half of a late report may have been guessed
		near(t, names[i]+"'s peak", float64(got.Peak), crowd, 0)
	}
}

func late(c *Clerk, body []byte) {
	c.Late().ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, LatePath, bytes.NewReader(body)))
}

func encoded(t tracker.Testimony) []byte {
	var body bytes.Buffer
	must(0, gob.NewEncoder(&body).Encode([]report{{Testimony: t}}))
	return body.Bytes()
}

func TestALateReportIsNotCountedAgainAfterARestart(t *testing.T) {
	m, folder, report := match(1, 0, 60*s), t.TempDir(), watched(7*s, 0, 7*s)
	report.ID = 1
	c := clerkOf(folder, m)
	c.Hear(report)
	must(0, c.save(time.Minute))
	c = clerkOf(folder, m)
	late(c, encoded(report))
	near(t, "seconds", 60*must(c.Sum(m)).Minutes, 7, 1e-9)
}

func FuzzLate(f *testing.F) {
	f.Add(encoded(watched(7*s, 53*s, 60*s)))
	f.Add(encoded(watched(7*s, -time.Hour, 60*s)))
	f.Fuzz(func(t *testing.T, body []byte) {
		m := match(1, 0, 60*s)
		c := clerkOf(t.TempDir(), m)
		late(c, body)
		must(json.Marshal(must(c.Sum(m))))
	})
}
