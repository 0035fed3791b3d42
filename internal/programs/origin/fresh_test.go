package origin

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/core/peer/cdn"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/objectserver"
	"layermesh/internal/network/programme"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/tracks"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/fresh"
	"layermesh/internal/programs/origin/intake"
	"layermesh/internal/programs/origin/shelf"
	"layermesh/internal/programs/origin/tally"
)

// tap is the line by which a member's ledger hears the others.
type tap struct {
	mu           sync.Mutex
	cut, keeping bool
	kept         []func()
}

func (p *tap) carry(deliver func()) {
	p.mu.Lock()
	cut := p.cut
	if p.keeping {
		p.kept = append(p.kept, deliver)
	}
	p.mu.Unlock()
	if !cut {
		deliver()
	}
}

func (p *tap) set(cut, keeping bool) (kept []func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cut, p.keeping = cut, keeping
	return p.kept
}

// laggard is a group in which one member misses the end of the match "Old", and the start of "New".
type laggard struct {
	*team
	taps [3]tap
	i    int    // that member
	seq  uint32 // of the new match's segment
}

const newRelay = "http://127.0.0.1:1"

func newLaggard(t *testing.T, leads bool) *laggard {
	g, base := &laggard{team: &team{T: t}}, longConfig(t)
	base.LayersKbps = []int{1, 1}
	g.begin(base, 3, func(i int) Options { return Options{line: g.taps[i].carry} })
	g.air(0, "Old")
	g.members[0].insist(t, 0)
	for _, m := range g.members {
		await(t, "each has the old match", func() bool { return m.judge.Now().Seq == 1 })
	}
	if g.i = g.leader(); !leads {
		g.i = (g.i + 1) % 3
	}
	return g
}

// air has a member end any other match, and start one. A busy machine may leave an order unconfirmed.
func (g *laggard) air(i int, title string) {
	await(g.T, "the match is live", func() bool {
		if g.members[i].seat.Confirm() != nil {
			return false
		}
		live, _ := g.members[i].seat.Status().Programme.Live()
		var err error
		if live.ID == 0 {
			_, err = g.client(i).Order(g.Context(), control.Order{Action: programme.Start, Title: title})
		} else if live.Title != title {
			_, err = g.client(i).Order(g.Context(), control.Order{Action: programme.End, Match: live.ID})
		}
		g.wantOnlyStalls(err)
		return live.Title == title
	})
}

// wantOnlyStalls fails for any refusal but those of a member that has lost touch for a moment.
func (g *laggard) wantOnlyStalls(err error) {
	if err != nil && !slices.ContainsFunc([]string{ledger.ErrNoMajority.Error(), ledger.ErrCatchingUp.Error(), ledger.ErrBusy.Error(), "not confirmed"}, func(words string) bool {
		return strings.Contains(err.Error(), words)
	}) {
		g.Fatalf("the healthy majority refused an order: %v", err)
	}
}

// moveOn has the others make the changes.
func (g *laggard) moveOn() {
	other := (g.i + 1) % 3
	g.air(other, "New")
	await(g.T, "the rollout is changed", func() bool {
		_, err := g.client(other).Rollout(g.Context(), new(7))
		g.wantOnlyStalls(err)
		return err == nil
	})
	await(g.T, "the relay is added", func() bool {
		_, err := g.client(other).Change(g.Context(), control.Change{Role: control.RoleRelay, Add: newRelay})
		g.wantOnlyStalls(err)
		return err == nil
	})
	g.seq = g.members[other].insist(g.T, 1).Seq
}

// restart does that while the member is down, and brings it back unheard, on a disk that has been through something.
func (g *laggard) restart(spoil func(folder string) error) {
	g.crash(g.i)
	g.moveOn()
	must(0, spoil(g.members[g.i].saved.Path))
	g.taps[g.i].set(true, false)
	g.start(g.i)
}

// question is a request that a route answers, and what shows that the answer is not out of date.
type question struct {
	request, body string
	right         func(code int, body string) bool
}

// questions has one for each route that is not ageless, by its pattern.
func (g *laggard) questions() map[string][]question {
	m := g.members[g.i]
	says := func(words string) func(int, string) bool {
		return func(_ int, body string) bool { return strings.Contains(body, words) }
	}
	is := func(want int) func(int, string) bool { return func(code int, _ string) bool { return code == want } }
	orUnwell := func(words string) func(int, string) bool {
		return func(_ int, body string) bool {
			var own struct{ Status dashboard.Status }
			must(0, json.Unmarshal([]byte(body), &own))
			return strings.Contains(body, words) || !strings.Contains(body, "Old") && (own.Status == dashboard.Failing || own.Status == dashboard.Recovering)
		}
	}
	pull, now := "GET "+shelf.CDNPath(m.broadcast.Key), "GET "+m.shelf.Folder()+objects.NowName
	news := objects.Names{}.Name(objects.Object{Kind: objects.News, Seq: cdn.NewsAt(m.seat.Status().Time).Seq})
	list := tracks.Path(m.broadcast.Identity())
	return map[string][]question{
		control.RolloutPath:            {{"GET " + control.RolloutPath, "", says(`"percent":7`)}},
		"GET " + list:                  {{"GET " + list, "", says("signature=")}},
		pull + list:                    {{pull + list, "", says("signature=")}},
		"GET " + tracks.BarePath:       {{"GET " + tracks.BarePath, "", says("signature=")}},
		"POST " + ingest.TracksPath:    {{"POST " + ingest.TracksPath, "{}", says("in layers")}},
		"POST " + dashboard.ReportPath: {{"POST " + dashboard.ReportPath, "", is(http.StatusBadRequest)}},
		now:                            {{now, "", func(_ int, body string) bool { r, _ := cdn.DecodeReading([]byte(body)); return r.Newest.Seq == g.seq }}},
		"GET " + "/pull/" + "{secret}/": {
			{pull + m.manifestPath(g.seq, nil), "", is(http.StatusOK)},
			{pull + m.shelf.Folder() + news, "", func(_ int, body string) bool {
				e, _ := cdn.DecodeNews([]byte(body))
				return e.Next == g.seq+1 || strings.Contains(body, "of that time") // which has passed, on a busy machine
			}},
			{pull + m.shelf.PastFolder() + objects.ReachName, "", is(http.StatusOK)},
		},
		ingest.Path:          {{"GET " + ingest.Path, "", says(`"delay_ms":60000`)}},
		"PUT " + ingest.Path: {{"PUT " + ingest.Path + "test/1", "", says(`"seq":2,`)}},
		"GET /healthz":       {{"GET /healthz", "", says(`"seq":2`)}},
		"GET /state":         {{"GET /state", "", orUnwell("New")}},
		"GET /metrics": {{"GET /metrics", "", func(_ int, body string) bool {
			return strings.Contains(body, "segment_number 2") || strings.Contains(body, `status="failing"} 1`) || strings.Contains(body, `status="recovering"} 1`)
		}}},
		control.GroupPath:                {{"GET " + control.GroupPath, "", orUnwell(newRelay)}},
		"PATCH " + control.GroupPath:     {{"PATCH " + control.GroupPath, `{"role": "relay", "retire": "` + newRelay + `", "add": "` + newRelay + `"}`, is(http.StatusOK)}},
		control.ProgrammePath:            {{"GET " + control.ProgrammePath, "", says("New")}},
		"PATCH " + control.ProgrammePath: {{"PATCH " + control.ProgrammePath, `{"action": "start", "title": "Third"}`, says("match 2 is live")}},
		archive.Path: {{"GET " + archive.Path, "", func(_ int, body string) bool {
			return strings.Contains(body, "New") || strings.Contains(strings.ToLower(body), `"problem":"`)
		}}},
		"GET " + intake.PreviewPath: {{"GET " + intake.PreviewPath, "", is(http.StatusNoContent)}},
		"GET " + tally.Path:         {{"GET " + tally.Path + "?format=json", "", says("New")}},
	}
}

func (q question) refusedBy(w *httptest.ResponseRecorder) bool {
	return w.Code == http.StatusServiceUnavailable || w.Code == objectserver.StatusLater && strings.Contains(q.request, objects.PastName)
}

// askAll puts every question to the member at once. While it is stale, it may refuse. After that, it is asked until it answers.
func (g *laggard) askAll(stale bool) {
	m, questions := g.members[g.i], g.questions()
	ingestToken, adminToken, _ := m.folder.Tokens()
	ask := func(rt *fresh.Router, q question) *httptest.ResponseRecorder {
		method, path, _ := strings.Cut(q.request, " ")
		w, r := httptest.NewRecorder(), httptest.NewRequest(method, path, strings.NewReader(q.body))
		if r.Header.Set("Authorization", "Bearer "+adminToken); strings.HasPrefix(path, ingest.Path) {
			r.Header = http.Header{"Authorization": {"Bearer " + ingestToken}, "Layermesh-Layers": {"0,0"}}
		}
		rt.ServeHTTP(w, r)
		return w
	}
	var all sync.WaitGroup
	defer all.Wait()
	for _, rt := range []*fresh.Router{m.forViewers, m.forOperator} {
		for _, pattern := range rt.Patterns() {
			timeless := pattern == "/" || pattern == "GET "+streamlink.LinkPath || pattern == streamlink.TrackerPath
			saysSo := slices.Contains([]string{"GET /healthz", "GET /state", "GET /metrics", control.GroupPath, archive.Path}, pattern)
			if len(questions[pattern]) == 0 && !timeless {
				g.Errorf("the route %q has no question", pattern)
			}
			for _, q := range questions[pattern] {
				if path, isGet := strings.CutPrefix(q.request, "GET "); isGet && stale && !saysSo {
					all.Go(func() {
						if w := ask(rt, question{request: "HEAD " + path}); w.Code != http.StatusServiceUnavailable || w.Header().Get("Cache-Control") != "no-store" {
							g.Errorf("HEAD %s: %d, %v", path, w.Code, w.Header())
						}
					})
				}
				all.Go(func() {
					w := ask(rt, q)
					for limit := time.Now().Add(time.Minute); !stale && q.refusedBy(w) && time.Now().Before(limit); w = ask(rt, q) {
						time.Sleep(10 * time.Millisecond)
					}
					if refused := q.refusedBy(w); refused && !stale || !refused && !q.right(w.Code, w.Body.String()) {
						g.Errorf("stale: %v: %s: %d %.300q", stale, q.request, w.Code, w.Body)
					}
				})
			}
		}
	}
}

func TestEveryRouteOfAStaleMemberGivesTheCurrentAnswerOrRefuses(t *testing.T) {
	// It reads what was said before the others moved on, so it seems to be in touch with them, and level.
	frozen := func(g *laggard) {
		await(g.T, "messages are waiting", func() bool { return len(g.taps[g.i].set(true, true)) >= 30 })
		kept := g.taps[g.i].set(true, false)
		g.moveOn()
		for _, deliver := range kept {
			deliver()
		}
	}
	cutOff := func(g *laggard) { g.taps[g.i].set(true, false); g.moveOn() }
	for name, fall := range map[string]func(*laggard){
		"frozen": frozen, "frozen leader": frozen, "cut off": cutOff, "cut off leader": cutOff,
		"restarted": func(g *laggard) { g.restart(func(string) error { return nil }) },
		"blank":     func(g *laggard) { g.restart(os.RemoveAll) },
		"old disk": func(g *laggard) {
			g.restart(func(folder string) error {
				return errors.Join(os.Rename(folder, folder+".old"), os.CopyFS(folder, os.DirFS(folder+".old")))
			})
		},
		"full disk": func(g *laggard) {
			obstacle := filepath.Join(g.members[g.i].saved.Path, "ledger.draft")
			await(g.T, "no file can be made in its place", func() bool {
				return os.Mkdir(obstacle, 0o700) == nil && os.Mkdir(filepath.Join(obstacle, "x"), 0o700) == nil
			})
			g.moveOn()
		},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			g := newLaggard(t, strings.HasSuffix(name, "leader"))
			fall(g)
			g.askAll(true)
			g.taps[g.i].set(false, false)
			os.RemoveAll(filepath.Join(g.members[g.i].saved.Path, "ledger.draft"))
			g.askAll(false)
		})
	}
}

func TestOnlyAMemberThatCanTakeNothingSendsTheEncoderOn(t *testing.T) {
	memnet.Test(t, testOnlyAMemberThatCanTakeNothingSendsTheEncoderOn)
}

func testOnlyAMemberThatCanTakeNothingSendsTheEncoderOn(t *testing.T) {
	g := newTeam(t, 3)
	want := func(i int, problem error, code int) {
		t.Helper()
		m := g.members[i]
		await(t, "it has that problem", func() bool { return errors.Is(m.seat.Status().Problem, problem) })
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, ingest.Path, nil)
		r.Header.Set("Authorization", "Bearer "+must(m.folder.Token(folder.IngestTokenFile)))
		if m.forOperator.ServeHTTP(w, r); w.Code != code {
			t.Errorf("with the problem %v, it answers %d", problem, w.Code)
		}
	}
	last := g.members[0].insist(t, 0)
	want(g.recruit(), ledger.ErrOutside, 503)
	for i := range 3 {
		g.crash(i + 1)
	}
	want(0, ledger.ErrNoMajority, 503)
	g.crash(0)
	g.start(0)
	want(0, ledger.ErrCatchingUp, 503)
	g.crash(0)
	must(0, errors.Join(os.RemoveAll(g.members[0].saved.Path), os.RemoveAll(g.cfgs[0].ArchiveRoot())))
	g.cfgs[0].Member, g.cfgs[0].Members = "", nil
	g.start(0)
	want(0, ledger.ErrLost, 200)
	await(t, "a receipt has shown how far it had got", func() bool {
		g.members[0].encoder().Put(t.Context(), ingest.Segment{Feed: "late", Ready: time.Now().Add(-time.Hour), Layers: make([][]byte, 2)}, last.Receipt)
		return !g.members[0].seat.Status().Lost
	})
	want(0, ledger.ErrDoubt, 200)
}
