package origin

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"layermesh/internal/ledger/archive"
	"layermesh/internal/network/httpd"
)

// wantEvery checks that a source has every segment from the first to a number, as it was signed.
func wantEvery(t *testing.T, source archive.Source, last uint32) {
	t.Helper()
	held := must(source.Held(t.Context(), archive.Span{First: 1, Last: last}))
	if held.Len() != int(last) {
		t.Fatalf("of %d segments it has %v", last, held)
	}
	for seq := range held.Numbers {
		must(source.Read(t.Context(), seq))
	}
}

func (r running) awaitArchived(t *testing.T, last uint32) {
	t.Helper()
	await(t, "its own archive is whole", func() bool {
		return must(r.library.kept.Folder.Held(t.Context(), archive.Span{First: 1, Last: last})).Len() == int(last)
	})
}

func TestAMemberThatLostItsDiskExportsEverySegment(t *testing.T) {
	g := newTeam(t, 3)
	e := g.encoder()
	e.more(t, 5)
	lost := g.leader()
	g.crash(lost)
	must(0, os.RemoveAll(filepath.Join(g.cfgs[lost].Data, broadcastsDir)))
	must(0, os.RemoveAll(filepath.Join(g.cfgs[lost].Data, archiveDir)))
	e.more(t, 30) // so the first are long overdue, and no ledger sends them
	e.stop()
	last := uint32(len(e.acked()))

	g.start(lost)
	g.awaitServing(lost)
	kept := must(OpenArchive(t.Context(), g.cfgs[lost], "", ""))
	must(0, kept.Alone)
	wantEvery(t, kept.Source, last)

	g.members[lost].awaitArchived(t, last)
	for _, m := range g.members {
		m.stop()
	}
	if kept = must(OpenArchive(t.Context(), g.cfgs[lost], "", "")); kept.Alone == nil {
		t.Error("it does not say that the others were not asked")
	}
	wantEvery(t, kept.Source, last)
}

func TestABrokenArchiveHoldsUpNoSegmentAndIsMadeUpFromTheLedger(t *testing.T) {
	cfg := testConfig(t)
	inTheWay := filepath.Join(cfg.Data, archiveDir)
	must(0, os.WriteFile(inTheWay, nil, 0o600))
	s := start(t, cfg, false)
	for i := range 5 {
		s.insist(t, i)
	}
	await(t, "it knows of the trouble", func() bool { return s.library.kept.Status().Problem != nil })
	if status, body := s.healthz(); status != http.StatusOK {
		t.Errorf("the broadcast is unwell: %s", body)
	}
	s.stop()
	must(0, os.Remove(inTheWay))
	start(t, cfg, false).awaitArchived(t, 5)
}

func TestAnEarlierBroadcastCanBeExportedAndNoneWithoutTheToken(t *testing.T) {
	cfg := testConfig(t)
	first := start(t, cfg, false)
	first.insist(t, 0)
	first.awaitArchived(t, 1)
	for _, path := range []string{archive.Path, archive.Path + "1"} {
		private, _ := get(http.DefaultClient, first.admin.url+path)
		if public, _ := get(http.DefaultClient, first.public.url+path); private != http.StatusUnauthorized || public != http.StatusNotFound {
			t.Errorf("%s answers a stranger %d and %d", path, private, public)
		}
	}
	first.stop()

	cfg.ArchiveGB = 0 // which deletes nothing
	start(t, cfg, true).insist(t, 0)
	wantEvery(t, must(OpenArchive(t.Context(), cfg, first.broadcast.Name, "")).Source, 1)
}

func TestAMemberWithNoMajorityPassesOffNothingAsUpToDate(t *testing.T) {
	g := newTeam(t, 3)
	e := g.encoder()
	e.more(t, 3)
	e.stop()
	g.members[0].awaitArchived(t, 3)
	must(g.client(0).Programme(t.Context()))
	g.crash(1)
	g.crash(2)
	await(t, "it misses the others", func() bool { return g.members[0].condition().cause == "no_majority" })

	_, listing := g.client(0).Programme(t.Context())
	_, summing := Summarise(t.Context(), g.cfgs[0], "", "", 0)
	kept := must(OpenArchive(t.Context(), g.cfgs[0], "", ""))
	for what, err := range map[string]error{"programme": listing, "summary": summing, "export": kept.Alone} {
		if err == nil {
			t.Errorf("its %s does not say that it may be out of date", what)
		}
	}
	wantEvery(t, kept.Source, 3)
}

// An admin port that other machines can reach takes only so many connections a second, and an export may ask for far more segments.
func TestAnExportIsNotTurnedAwayByTheAdminPortsGuard(t *testing.T) {
	cfg := testConfig(t)
	s := start(t, cfg, false)
	s.insist(t, 0)
	s.awaitArchived(t, 1)
	ingestToken, token, _ := s.folder.tokens()
	admin := httptest.NewUnstartedServer(nil)
	guard := httpd.NewGuard(admin.Listener)
	admin.Listener = guard
	admin.Config.Handler = guard.Handler(func(r *http.Request) bool { return hasToken(r, token) }, s.adminHandler(ingestToken, token))
	admin.Start()
	defer admin.Close()

	origin := must(OpenArchive(t.Context(), cfg, "", admin.URL)).Source.(archive.Union)[1]
	for range 300 {
		if _, err := origin.Read(t.Context(), 1); err != nil {
			t.Fatal(err)
		} else if _, err := origin.Read(t.Context(), 2); !errors.Is(err, os.ErrNotExist) {
			t.Fatal(err)
		}
	}
}
