package origin

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/programme"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/library"
	"layermesh/internal/programs/origin/port"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/origin/tally"
)

// wantEvery checks that an archive has every segment from the first to a number, as it was signed.
func wantEvery(t *testing.T, kept library.Kept, last uint32) {
	t.Helper()
	held := kept.Held.Within(archive.Span{First: 1, Last: last})
	if held.Len() != int(last) {
		t.Fatalf("of %d segments it has %v (%v)", last, held, kept.Partial)
	}
	for seq := range held.Numbers {
		must(kept.Read(t.Context(), seq))
	}
}

func (r running) archived(t *testing.T, label archive.Label, last uint32) bool {
	all, _ := archive.Disk(r.cfg.ArchiveRoot()).List(t.Context())
	return all[label].Held.Within(archive.Span{First: 1, Last: last}).Len() == int(last)
}

func (r running) awaitArchived(t *testing.T, last uint32) {
	t.Helper()
	await(t, "its own archive is whole", func() bool { return r.archived(t, archive.LabelOf(r.broadcast.Identity()), last) })
}

// awaitWhole returns the archive as a command sees it, once every member answers.
func awaitWhole(t *testing.T, cfg settings.Config, name string) (kept library.Kept) {
	t.Helper()
	await(t, "every member answers", func() bool {
		kept = must(library.OpenArchive(t.Context(), cfg, name, ""))
		return kept.Partial == nil
	})
	return kept
}

func (g *team) blank(i int) {
	g.crash(i)
	must(0, errors.Join(os.RemoveAll(filepath.Join(g.cfgs[i].Data, folder.BroadcastsDir)), os.RemoveAll(g.cfgs[i].ArchiveRoot())))
}

func TestAMemberThatLostItsDiskExportsEverySegment(t *testing.T) {
	memnet.Test(t, testAMemberThatLostItsDiskExportsEverySegment)
}

func testAMemberThatLostItsDiskExportsEverySegment(t *testing.T) {
	g := newTeam(t, 3)
	e := g.encoder()
	e.more(t, 5)
	lost := g.leader()
	g.blank(lost)
	e.more(t, 30) // so the first are long overdue, and no ledger sends them
	e.stop()
	last := uint32(len(e.acked()))

	g.start(lost)
	g.awaitServing(lost)
	kept := awaitWhole(t, g.cfgs[lost], "")
	wantEvery(t, kept, last)

	g.members[lost].awaitArchived(t, last)
	for _, m := range g.members {
		m.stop()
	}
	g.cfgs[lost].Members = nil // as with --data
	if kept = must(library.OpenArchive(t.Context(), g.cfgs[lost], "", "")); kept.Partial == nil {
		t.Error("it does not say that the others were not asked")
	}
	wantEvery(t, kept, last)
}

func TestABrokenArchiveHoldsUpNoSegmentAndIsMadeUpFromTheLedger(t *testing.T) {
	memnet.Test(t, testABrokenArchiveHoldsUpNoSegmentAndIsMadeUpFromTheLedger)
}

func testABrokenArchiveHoldsUpNoSegmentAndIsMadeUpFromTheLedger(t *testing.T) {
	cfg := testConfig(t)
	inTheWay := filepath.Join(cfg.Data, "archive")
	must(0, os.WriteFile(inTheWay, nil, 0o600))
	s := start(t, cfg, false)
	for i := range 5 {
		s.insist(t, i)
	}
	await(t, "it knows of the trouble", func() bool { return s.library.Status().Problem != nil })
	if status, body := s.healthz(); status != http.StatusOK {
		t.Errorf("the broadcast is unwell: %s", body)
	}
	s.stop()
	must(0, os.Remove(inTheWay))
	start(t, cfg, false).awaitArchived(t, 5)
}

func TestAnEarlierBroadcastCanBeExportedAndNoneWithoutTheToken(t *testing.T) {
	memnet.Test(t, testAnEarlierBroadcastCanBeExportedAndNoneWithoutTheToken)
}

func testAnEarlierBroadcastCanBeExportedAndNoneWithoutTheToken(t *testing.T) {
	cfg := testConfig(t)
	first := start(t, cfg, false)
	first.insist(t, 0)
	first.awaitArchived(t, 1)
	for _, path := range []string{archive.Path, archive.Path + "1"} {
		private, _ := get(http.DefaultClient, first.admin.URL+path)
		if public, _ := get(http.DefaultClient, first.public.URL+path); private != http.StatusUnauthorized || public != http.StatusNotFound {
			t.Errorf("%s answers a stranger %d and %d", path, private, public)
		}
	}
	first.stop()

	cfg.ArchiveGB = 0 // which deletes nothing
	start(t, cfg, true).insist(t, 0)
	wantEvery(t, must(library.OpenArchive(t.Context(), cfg, first.broadcast.Name, "")), 1)
}

func TestAMemberWithNoMajorityPassesOffNothingAsUpToDate(t *testing.T) {
	memnet.Test(t, testAMemberWithNoMajorityPassesOffNothingAsUpToDate)
}

func testAMemberWithNoMajorityPassesOffNothingAsUpToDate(t *testing.T) {
	g := newTeam(t, 3)
	e := g.encoder()
	e.more(t, 3)
	e.stop()
	g.members[0].awaitArchived(t, 3)
	must(g.client(0).Programme(t.Context()))
	g.crash(1)
	g.crash(2)
	await(t, "it misses the others", func() bool { return g.members[0].judge.Now().Cause == "no_majority" })

	_, listing := g.client(0).Programme(t.Context())
	_, summing := tally.Summarise(t.Context(), g.cfgs[0], "", "", 0)
	kept := must(library.OpenArchive(t.Context(), g.cfgs[0], "", ""))
	for what, err := range map[string]error{"programme": listing, "summary": summing, "export": kept.Partial} {
		if err == nil {
			t.Errorf("its %s does not say that it may be out of date", what)
		}
	}
	wantEvery(t, kept, 3)
}

func TestMembersThatAreBlankedAsSoonAsTheLastLacksNothingLoseNothing(t *testing.T) {
	memnet.Test(t, testMembersThatAreBlankedAsSoonAsTheLastLacksNothingLoseNothing)
}

func testMembersThatAreBlankedAsSoonAsTheLastLacksNothingLoseNothing(t *testing.T) {
	g := newTeam(t, 3)
	e := g.encoder()
	e.more(t, 35) // so the first are long overdue, and no ledger sends them
	e.stop()
	last := uint32(len(e.acked()))
	for i := range g.members {
		g.blank(i)
		g.start(i)
		g.awaitServing(i)
		p := g.members[i].library.Past(g.members[i].shelf.Held, g.members[i].house.replays)
		if reach := p.Reach(t.Context()); reach != (objects.Reach{Doubtful: true}) && reach.First != 1 {
			t.Errorf("a blank member lets viewers rewind only to %d", reach.First)
		} else if _, err := p.Find(t.Context(), objects.Object{Seq: 1, Layer: 1}); errors.Is(err, os.ErrNotExist) {
			t.Error("a blank member says that there is no first segment")
		}
		await(t, "it lacks nothing", func() bool { return g.members[i].library.Lacks() == nil })
		wantEvery(t, must(library.OpenFolder(t.Context(), g.cfgs[i], "")), last)
	}
}

func TestWhatAnEarlierBroadcastLeftInItsLedgerIsArchivedWithItsMatches(t *testing.T) {
	memnet.Test(t, testWhatAnEarlierBroadcastLeftInItsLedgerIsArchivedWithItsMatches)
}

func testWhatAnEarlierBroadcastLeftInItsLedgerIsArchivedWithItsMatches(t *testing.T) {
	cfg := testConfig(t)
	must(0, os.WriteFile(cfg.ArchiveRoot(), nil, 0o600))
	first := start(t, cfg, false)
	must(must(control.NewClient(cfg, first.admin.URL)).Order(t.Context(), control.Order{Action: programme.Start, Title: "Semi"}))
	for i := range 3 {
		first.insist(t, i)
	}
	first.stop()
	must(0, os.Remove(cfg.ArchiveRoot()))
	wantEvery(t, must(library.OpenArchive(t.Context(), cfg, "", "")), 3)

	cfg.Key = filepath.Join(t.TempDir(), "another.key")
	must(folder.CreateSigningKey(cfg.Key))
	next := start(t, cfg, true)
	await(t, "it is archived", func() bool { return next.archived(t, archive.LabelOf(first.broadcast.Identity()), 3) })
	next.stop()
	must(0, os.RemoveAll(filepath.Join(cfg.Data, folder.BroadcastsDir)))
	kept := must(library.OpenArchive(t.Context(), cfg, first.broadcast.Name, ""))
	if m, err := kept.Match(1); m.Title != "Semi" {
		t.Errorf("without its ledger, the match is %+v (%v)", m, err)
	}
	wantEvery(t, kept, 3)
}

// An admin port that other machines can reach takes only so many connections a second, and an export may ask for far more segments.
func TestAnExportIsNotTurnedAwayByTheAdminPortsGuard(t *testing.T) {
	memnet.Test(t, testAnExportIsNotTurnedAwayByTheAdminPortsGuard)
}

func testAnExportIsNotTurnedAwayByTheAdminPortsGuard(t *testing.T) {
	cfg := testConfig(t)
	s := start(t, cfg, false)
	s.insist(t, 0)
	_, token, _ := s.folder.Tokens()
	admin := &httptest.Server{Listener: memnet.Listen(t), Config: new(http.Server)}
	guard := httpd.NewGuard(admin.Listener)
	admin.Listener = guard
	admin.Config.Handler = guard.Handler(func(r *http.Request) bool { return port.HasToken(r, token) }, s.forOperator)
	admin.Start()
	defer admin.Close()

	label, origin := archive.LabelOf(s.broadcast.Identity()), library.Remote(must(control.NewClient(cfg, admin.URL)))
	for range 300 {
		if _, err := origin.Read(t.Context(), label, 1); err != nil {
			t.Fatal(err)
		} else if _, err := origin.Read(t.Context(), label, 2); !errors.Is(err, os.ErrNotExist) {
			t.Fatal(err)
		}
	}
}
