package origin

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/programme"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
)

const aRelay = "http://127.0.0.1:1"

func TestNoRestartOrOldFolderUndoesARetire(t *testing.T) {
	memnet.Test(t, testNoRestartOrOldFolderUndoesARetire)
}

func testNoRestartOrOldFolderUndoesARetire(t *testing.T) {
	g := newTeam(t, 3)
	handInRun(t, g.members[0], "a", 0, 1)
	must(g.client(0).Change(t.Context(), control.Change{Role: control.RoleRelay, Add: aRelay}))
	must(g.client(0).Change(t.Context(), control.Change{Role: control.RoleRelay, Retire: aRelay}))
	g.crash(2)
	g.cfgs[2].Relays = []string{aRelay}
	g.start(2)
	await(t, "it has noted its settings", g.members[2].roster.IsSettled)
	if relays := g.members[2].desk.Describe().Relays; len(relays) > 0 {
		t.Errorf("it has brought back %v", relays)
	}
}

func TestAMemberWithNoMajorityConfirmsNoChange(t *testing.T) {
	memnet.Test(t, testAMemberWithNoMajorityConfirmsNoChange)
}

func testAMemberWithNoMajorityConfirmsNoChange(t *testing.T) {
	g := newTeam(t, 3)
	must(g.client(0).Change(t.Context(), control.Change{Role: control.RoleRelay, Add: aRelay}))
	g.crash(1)
	g.crash(2)
	var both sync.WaitGroup
	for _, c := range []control.Change{{Role: control.RoleRelay, Add: aRelay}, {Role: control.RoleMember, Add: g.cfgs[0].Member}} {
		both.Go(func() { wantRefusal(t, g.client(0), c, "nothing has been changed") })
	}
	both.Wait()
}

func TestAnOrderThatNobodyWaitsForIsNotCarriedOut(t *testing.T) {
	memnet.Test(t, testAnOrderThatNobodyWaitsForIsNotCarriedOut)
}

func testAnOrderThatNobodyWaitsForIsNotCarriedOut(t *testing.T) {
	s := start(t, testConfig(t), false)
	ctx, hangUp := context.WithCancel(t.Context())
	hangUp()
	order := control.Order{Action: programme.Start, Title: "Final"}
	abandoned := s.desk.Obey(ctx, order)
	order.Expires = time.Now().Add(-time.Minute)
	if expired := s.desk.Obey(t.Context(), order); abandoned == nil || expired == nil || s.seat.Status().Programme.Count > 0 {
		t.Errorf("they got %v and %v, and left %+v", abandoned, expired, s.seat.Status().Programme)
	}
}

func TestAnEditOverwritesNoNewerOrder(t *testing.T) {
	memnet.Test(t, testAnEditOverwritesNoNewerOrder)
}

func testAnEditOverwritesNoNewerOrder(t *testing.T) {
	o := start(t, testConfig(t), false).desk
	at := time.Now().Add(time.Hour).Truncate(time.Second)
	must(0, o.Obey(t.Context(), control.Order{Action: programme.Schedule, Title: "Final", Planned: at}))
	rename, move := control.Order{Action: programme.Change, Match: 1, Title: "Replay"}, control.Order{Action: programme.Change, Match: 1, Planned: at.Add(time.Hour)}
	rename.Was.Title, move.Was.Planned = new("Final"), at
	for _, edit := range []control.Order{rename, move} {
		if first, second := o.Obey(t.Context(), edit), o.Obey(t.Context(), edit); first != nil || second == nil || !strings.Contains(second.Error(), "changed meanwhile") {
			t.Errorf("%+v got %v, and then %v", edit, first, second)
		}
	}
}

func TestANewKeyBringsNewTokens(t *testing.T) {
	memnet.Test(t, testANewKeyBringsNewTokens)
}

func testANewKeyBringsNewTokens(t *testing.T) {
	g := newTeam(t, 3)
	cfg, f := g.cfgs[0], g.members[0].folder
	g.members[0].stop()
	for _, newKey := range []bool{false, true} {
		ingest, admin, _ := f.Tokens()
		if newKey {
			must(0, f.Remove(folder.KeyFile))
			must(folder.CreateKey(f.KeyPath(cfg)))
		}
		must(folder.NewGroup(cfg, lineup.Main))
		if ingestNow, adminNow, _ := f.Tokens(); (ingestNow != ingest) != newKey || (adminNow != admin) != newKey {
			t.Errorf("with a new key %v, the tokens %s and %s became %s and %s", newKey, ingest, admin, ingestNow, adminNow)
		}
	}
}

func TestALinkThatWasSecretBeforeAnUpgradeStaysSo(t *testing.T) {
	memnet.Test(t, testALinkThatWasSecretBeforeAnUpgradeStaysSo)
}

func testALinkThatWasSecretBeforeAnUpgradeStaysSo(t *testing.T) {
	cfg := testConfig(t)
	cfg.SegmentMs, cfg.DelayMs = 500, 2000
	must(0, os.CopyFS(cfg.Data, os.DirFS("../../ledger/upgrade/testdata/0.2")))
	must(0, os.WriteFile(filepath.Join(cfg.Data, folder.CurrentFile), []byte("final\n"), 0o600))
	wantSecret := func(cfg settings.Config) {
		t.Helper()
		s := start(t, cfg, false)
		if status, body := get(http.DefaultClient, s.public.URL+streamlink.LinkPath); status != http.StatusNotFound {
			t.Errorf("a stranger got %d %s", status, body)
		}
		s.stop()
	}
	wantSecret(cfg)
	wantSecret(cfg)
	var secrets bytes.Buffer
	must(0, folder.Export(cfg, &secrets))
	cfg.Data = t.TempDir()
	must(folder.Import(cfg, &secrets))
	wantSecret(cfg)
}

func TestAUsedNameIsKnownAfterAnEditAndAtEveryMachine(t *testing.T) {
	memnet.Test(t, testAUsedNameIsKnownAfterAnEditAndAtEveryMachine)
}

func testAUsedNameIsKnownAfterAnEditAndAtEveryMachine(t *testing.T) {
	g := newTeam(t, 3)
	first := g.members[0].broadcast.Name
	for _, m := range g.members {
		m.stop()
	}
	old, spare := g.cfgs[0], g.cfgs[1]
	path := filepath.Join(old.Data, folder.UsedFile)
	must(0, os.WriteFile(path, append([]byte("\ufeff"), bytes.ReplaceAll(must(os.ReadFile(path)), []byte("\n"), []byte("\r\n"))...), 0o600))
	must(folder.NewGroup(old, lineup.Main))
	pass := func(from, to settings.Config) error {
		var secrets bytes.Buffer
		must(0, folder.Export(from, &secrets))
		_, err := folder.Import(to, &secrets)
		return err
	}
	spare.Data, spare.Key = t.TempDir(), filepath.Join(t.TempDir(), "keys", "club.key")
	must(0, pass(old, spare))
	spare.Name = first
	if _, err := folder.NewGroup(spare, lineup.Main); err == nil {
		t.Error("a new machine has begun it again")
	}
	must(0, os.Remove(filepath.Join(spare.Data, folder.UsedFile)))
	must(0, folder.MarkUnused(spare.Key)) // so that it keeps the name
	if must(folder.NewGroup(spare, lineup.Main)); pass(spare, old) == nil {
		t.Error("a machine that has had it has agreed to begin it again")
	}
}

func TestABackupDoesNotSayThatABroadcastIsNew(t *testing.T) {
	memnet.Test(t, testABackupDoesNotSayThatABroadcastIsNew)
}

func testABackupDoesNotSayThatABroadcastIsNew(t *testing.T) {
	cfg := testConfig(t)
	cfg.Member, cfg.Members = "127.0.0.1:1", []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}
	must(folder.NewGroup(cfg, lineup.Main))
	backup := t.TempDir()
	must(0, os.CopyFS(backup, os.DirFS(cfg.Data)))
	for path, want := range map[string]bool{cfg.Data: true, backup: false} {
		if got := must(folder.Peek(path).Choose(cfg, false)).New; got != want {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

func TestACommandsRelayIsInTheLinkAtOnceAndInTheNextBroadcast(t *testing.T) {
	memnet.Test(t, testACommandsRelayIsInTheLinkAtOnceAndInTheNextBroadcast)
}

func testACommandsRelayIsInTheLinkAtOnceAndInTheNextBroadcast(t *testing.T) {
	cfg := testConfig(t)
	s := start(t, cfg, false)
	must(0, s.desk.Change(t.Context(), control.Change{Role: control.RoleRelay, Add: aRelay}))
	if link := must(folder.ReadLink(cfg.Data)); len(link.Relays) != 1 {
		t.Errorf("the folder's link is %v", link)
	}
	s.stop()
	if link := start(t, cfg, true).Link(); len(link.Relays) != 1 {
		t.Errorf("the next link is %v", link)
	}
}

func TestARetiredMemberCannotGoOnAlone(t *testing.T) {
	memnet.Test(t, testARetiredMemberCannotGoOnAlone)
}

func testARetiredMemberCannotGoOnAlone(t *testing.T) {
	g := newTeam(t, 3)
	if link := must(g.client(0).Change(t.Context(), control.Change{Role: control.RoleMember, Retire: g.cfgs[2].Member})).Link; strings.Contains(link, g.members[2].public.URL) {
		t.Errorf("the link is still %s", link)
	}
	await(t, "it knows", func() bool { return g.members[2].judge.Now().Cause == "not_a_member" })
	g.crash(0)
	g.crash(1)
	retired := g.members[2]
	await(t, "it hears nobody", func() bool {
		return !slices.ContainsFunc(retired.seat.Status().Members, func(m ledger.Member) bool { return m.InTouch && m.Address != retired.cfg.Member })
	})
	wantRefusal(t, g.client(2), control.Change{Alone: []string{g.cfgs[0].Member, g.cfgs[1].Member}}, "not a member")
}

func TestABlankDiskHasItsProgrammeBackFromAViewer(t *testing.T) {
	memnet.Test(t, testABlankDiskHasItsProgrammeBackFromAViewer)
}

func testABlankDiskHasItsProgrammeBackFromAViewer(t *testing.T) {
	cfg := testConfig(t)
	cfg.Listen, cfg.Synthetic = ports.Loopback(), true
	s := start(t, cfg, false)
	must(0, s.desk.Obey(t.Context(), control.Order{Action: programme.Start, Title: "Final"}))
	watching(t, s.Link())
	s.stop()
	must(0, os.RemoveAll(s.saved.Path))
	s = start(t, cfg, false)
	await(t, "it has been shown the past", func() bool { return s.seat.Status().Programme.Count > 0 || s.seat.Status().Jumped > 0 })
	if live, _ := s.seat.Status().Programme.Live(); live.Title != "Final" {
		t.Errorf("it has gone on air with %+v", s.seat.Status().Programme)
	}
}

func TestABlankMachineDoesNotBeginAUsedName(t *testing.T) {
	memnet.Test(t, testABlankMachineDoesNotBeginAUsedName)
}

func testABlankMachineDoesNotBeginAUsedName(t *testing.T) {
	cfg := testConfig(t)
	first := start(t, cfg, false)
	used := first.insist(t, 0)
	first.stop()
	cfg.Key, cfg.Name, cfg.Data = first.folder.KeyPath(cfg), first.broadcast.Name, t.TempDir()
	if second := start(t, cfg, true); second.Link().Stream.Tag() == first.Link().Stream.Tag() && second.insist(t, 1).Seq == used.Seq {
		t.Error("a number was used again under the same link")
	}
}
