package origin

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"layermesh/internal/core/servers"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/objects"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
)

// hear gives a relay the origin's list as it now is.
func (r *tenant) hear(t *testing.T, o running) {
	await(t, "the relay has the list", func() bool {
		code, body := get(http.DefaultClient, o.public.URL+o.shelf.Folder()+objects.NowName)
		r.now.Store(body)
		return code == http.StatusOK
	})
}

func forget(cfg settings.Config) {
	must(0, errors.Join(os.RemoveAll(filepath.Join(cfg.Data, folder.BroadcastsDir)), os.RemoveAll(filepath.Join(cfg.Data, folder.CommandedFile))))
}

func (r running) wantRelays(t *testing.T, listed, withheld []string) {
	t.Helper()
	await(t, "it knows which relays wait for a command", func() bool {
		st := r.seat.Status()
		if got := r.roster.Wanted(st).Addresses(servers.Relay); !slices.Equal(got, listed) {
			t.Fatalf("it lists %v, want %v", got, listed)
		}
		return slices.Equal(r.roster.Withheld(st), withheld)
	})
}

// One relay is replaced with another. The origin is then given the disk that it had before, or a blank one.
func TestARestoreUndoesNoRetire(t *testing.T) {
	for name, c := range map[string]struct{ blank, stale, witness bool }{
		"a backup, and no server remembers":                {},
		"a backup, and the retired relay shows its list":   {stale: true},
		"a backup, and a server remembers":                 {witness: true},
		"a blank disk, and no server remembers":            {blank: true},
		"a blank disk, and the retired relay shows a list": {blank: true, stale: true},
		"a blank disk, and a server remembers":             {blank: true, witness: true},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			cfg, old, added, backup := testConfig(t), newTenant(t), newTenant(t).URL, t.TempDir()
			cfg.Relays = []string{old.URL}
			ledgers := filepath.Join(cfg.Data, folder.BroadcastsDir)
			o := start(t, cfg, true)
			await(t, "the settings are noted", o.roster.IsSettled)
			if c.stale {
				old.hear(t, o)
			}
			o.stop()
			if !c.blank {
				must(0, os.CopyFS(backup, os.DirFS(ledgers)))
			}
			o = start(t, cfg, false)
			o.changeRelays(t, old.URL, added)
			withheld := old.URL
			if c.witness {
				old.hear(t, o)
				withheld = added
			}
			o.stop()
			forget(cfg)
			must(0, os.CopyFS(ledgers, os.DirFS(backup)))
			start(t, cfg, false).wantRelays(t, nil, []string{withheld})
		})
	}
}

func TestAfterARestoreEachRelayWaitsForOneCommand(t *testing.T) {
	memnet.Test(t, testAfterARestoreEachRelayWaitsForOneCommand)
}

func testAfterARestoreEachRelayWaitsForOneCommand(t *testing.T) {
	cfg, gone, staying, backup := testConfig(t), newTenant(t).URL, newTenant(t).URL, t.TempDir()
	cfg.Synthetic, cfg.Relays = true, []string{gone, staying}
	o := start(t, cfg, true)
	await(t, "it has been on air", func() bool { return o.roster.IsSettled() && o.seat.Status().Last.Seq > 0 })
	had := o.shelf.Access()
	o.stop()
	ledgers := filepath.Join(cfg.Data, folder.BroadcastsDir)
	must(0, errors.Join(os.CopyFS(backup, os.DirFS(ledgers)), os.RemoveAll(ledgers), os.CopyFS(ledgers, os.DirFS(backup))))

	o = start(t, cfg, false)
	o.wantRelays(t, nil, []string{gone, staying})
	if told := o.desk.Describe(); !slices.Equal(told.Withheld, []string{gone, staying}) || strings.Contains(told.Link, "relay") {
		t.Errorf("the operator is told %+v", told)
	}
	o.changeRelays(t, "", staying)
	await(t, "the secrets change", func() bool { return o.shelf.Access().Pull != had.Pull })
	o.stop()
	o = start(t, cfg, false)
	o.wantRelays(t, []string{staying}, []string{gone})
	await(t, "the other is retired", func() bool {
		_ = o.desk.Change(t.Context(), control.Change{Role: control.RoleRelay, Retire: gone}) // one that times out may have been done
		return len(o.desk.Describe().Withheld) == 0
	})
	o.wantRelays(t, []string{staying}, nil)
}

func TestAGroupThatLosesEveryDiskUndoesNoRetire(t *testing.T) {
	memnet.Test(t, testAGroupThatLosesEveryDiskUndoesNoRetire)
}

func testAGroupThatLosesEveryDiskUndoesNoRetire(t *testing.T) {
	g, cfg, old, added := &team{T: t}, testConfig(t), newTenant(t), newTenant(t).URL
	cfg.Relays = []string{old.URL}
	g.begin(cfg, 3, nil)
	g.members[0].changeRelays(t, old.URL, added)
	old.hear(t, g.members[0])
	for i, cfg := range g.cfgs {
		g.crash(i)
		forget(cfg)
	}
	for i := range g.cfgs {
		g.start(i)
	}
	for _, m := range g.members {
		await(t, "it has caught up", func() bool { return m.seat.HasCaughtUp(m.seat.Status()) })
		m.wantRelays(t, nil, []string{added})
	}
}
