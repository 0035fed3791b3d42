package origin

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"layermesh/internal/network/programme"
	"layermesh/internal/network/streamlink"
)

const aRelay = "http://127.0.0.1:1"

func TestNoRestartOrOldFolderUndoesARetire(t *testing.T) {
	g := newTeam(t, 3)
	handInRun(t, g.members[0], "a", 0, 1)
	must(g.client(0).Change(t.Context(), Change{Role: RoleRelay, Add: aRelay}))
	must(g.client(0).Change(t.Context(), Change{Role: RoleRelay, Retire: aRelay}))
	g.crash(2)
	g.cfgs[2].Relays = []string{aRelay}
	g.start(2)
	await(t, "it has noted its settings", g.members[2].hasNotedSettings)
	if relays := g.members[2].describe().Relays; len(relays) > 0 {
		t.Errorf("it has brought back %v", relays)
	}
}

func TestAMemberWithNoMajorityConfirmsNoChange(t *testing.T) {
	g := newTeam(t, 3)
	must(g.client(0).Change(t.Context(), Change{Role: RoleRelay, Add: aRelay}))
	g.crash(1)
	g.crash(2)
	wantRefusal(t, g.client(0), Change{Role: RoleRelay, Add: aRelay}, "nothing has been changed")
	wantRefusal(t, g.client(0), Change{Role: RoleMember, Add: g.cfgs[0].Member}, "nothing has been changed")
}

func TestAnOrderThatNobodyWaitsForIsNotCarriedOut(t *testing.T) {
	s := start(t, testConfig(t), false)
	ctx, hangUp := context.WithCancel(t.Context())
	hangUp()
	order := Order{Action: programme.Start, Title: "Final"}
	abandoned := orders{s.Server}.obey(ctx, order)
	order.Expires = time.Now().Add(-time.Minute)
	if expired := (orders{s.Server}).obey(t.Context(), order); abandoned == nil || expired == nil || s.keeper.Status().Programme.Count > 0 {
		t.Errorf("they got %v and %v, and left %+v", abandoned, expired, s.keeper.Status().Programme)
	}
}

func TestAnEditOverwritesNoNewerOrder(t *testing.T) {
	o := orders{start(t, testConfig(t), false).Server}
	at := time.Now().Add(time.Hour).Truncate(time.Second)
	must(0, o.obey(t.Context(), Order{Action: programme.Schedule, Title: "Final", Planned: at}))
	rename, move := Order{Action: programme.Change, Match: 1, Title: "Replay"}, Order{Action: programme.Change, Match: 1, Planned: at.Add(time.Hour)}
	rename.Was.Title, move.Was.Planned = new("Final"), at
	for _, edit := range []Order{rename, move} {
		if first, second := o.obey(t.Context(), edit), o.obey(t.Context(), edit); first != nil || second == nil || !strings.Contains(second.Error(), "changed meanwhile") {
			t.Errorf("%+v got %v, and then %v", edit, first, second)
		}
	}
}

func TestANewKeyBringsNewTokens(t *testing.T) {
	g := newTeam(t, 3)
	cfg, f := g.cfgs[0], g.members[0].folder
	g.members[0].stop()
	for _, newKey := range []bool{false, true} {
		ingest, admin, _ := f.tokens()
		if newKey {
			must(0, f.Remove(keyFile))
			must(CreateKey(f.keyPath(cfg)))
		}
		must(NewGroup(cfg))
		if ingestNow, adminNow, _ := f.tokens(); (ingestNow != ingest) != newKey || (adminNow != admin) != newKey {
			t.Errorf("with a new key %v, the tokens %s and %s became %s and %s", newKey, ingest, admin, ingestNow, adminNow)
		}
	}
}

func TestALinkThatWasSecretBeforeAnUpgradeStaysSo(t *testing.T) {
	cfg := testConfig(t)
	cfg.SegmentMs, cfg.DelayMs = 500, 2000
	must(0, os.CopyFS(cfg.Data, os.DirFS("../../ledger/upgrade/testdata/0.2")))
	must(0, os.WriteFile(filepath.Join(cfg.Data, currentFile), []byte("final\n"), 0o600))
	wantSecret := func(cfg Config) {
		t.Helper()
		s := start(t, cfg, false)
		if status, body := get(http.DefaultClient, s.public.url+streamlink.LinkPath); status != http.StatusNotFound {
			t.Errorf("a stranger got %d %s", status, body)
		}
		s.stop()
	}
	wantSecret(cfg)
	wantSecret(cfg)
	var secrets bytes.Buffer
	must(0, Export(cfg, &secrets))
	cfg.Data = t.TempDir()
	must(Import(cfg, &secrets))
	wantSecret(cfg)
}
