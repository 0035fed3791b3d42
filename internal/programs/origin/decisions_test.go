package origin

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/servers"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
)

// settling is long enough for every member that is running to have taken its settings, and noted the result.
const settling = 4 * time.Second

func (r running) roll(t *testing.T, percent int) {
	t.Helper()
	await(t, "the rollout is set", func() bool { return r.desk.Roll(t.Context(), control.Rollout{Percent: &percent}) == nil })
}

func (r running) wantDecided(t *testing.T, rollout int, relays ...string) {
	t.Helper()
	time.Sleep(settling)
	list, _ := r.roster.Current()
	if got := list.Addresses(servers.Relay); r.swarms.Rollout() != rollout || !slices.Equal(got, relays) {
		t.Fatalf("it has a rollout of %d and the relays %v, want %d and %v", r.swarms.Rollout(), got, rollout, relays)
	}
}

// edit restarts a member with other settings.
func (g *team) edit(i int, change func(*settings.Config)) {
	g.members[i].stop()
	change(&g.cfgs[i])
	g.start(i)
	g.awaitServing(i)
	time.Sleep(settling)
}

func copyOf(t *testing.T, data string) string {
	backup := t.TempDir()
	must(0, os.CopyFS(backup, os.DirFS(data)))
	return backup
}

func putBack(data, backup string) {
	must(0, errors.Join(os.RemoveAll(data), os.CopyFS(data, os.DirFS(backup))))
}

func TestAMemberThatReturnsUndoesNoDecision(t *testing.T) {
	for _, how := range []string{"with an earlier edit", "from a backup", "with a blank disk", "with an old file"} {
		memnet.Run(t, how, func(t *testing.T) {
			g, relay := newTeam(t, 3), newTenant(t).URL
			with := func(cfg *settings.Config) { cfg.RolloutPercent, cfg.Relays = 50, []string{relay} }
			without := func(cfg *settings.Config) { cfg.RolloutPercent, cfg.Relays = 0, nil }
			g.members[0].roll(t, 100)
			var backup string
			if how == "with an earlier edit" {
				time.Sleep(settling)
				g.members[2].stop()
				g.edit(0, with)
			} else {
				g.edit(0, with)
				g.edit(2, with)
				g.members[2].stop()
				backup = copyOf(t, g.cfgs[2].Data)
				g.start(2)
			}
			g.members[1].wantDecided(t, 50, relay)
			g.edit(0, without)
			if backup != "" {
				g.edit(2, without)
				g.members[2].stop()
			}
			switch how {
			case "from a backup":
				putBack(g.cfgs[2].Data, backup)
			case "with a blank disk":
				forget(g.cfgs[2])
			}
			with(&g.cfgs[2])
			g.start(2)
			g.awaitServing(2)
			g.members[2].wantDecided(t, 0)

			g.edit(0, with)
			g.edit(1, with)
			g.members[1].wantDecided(t, 50, relay)
		})
	}
}

func TestANewBroadcastKeepsTheLastOnesDecisions(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg, added, edited := testConfig(t), newTenant(t).URL, newTenant(t).URL
		o := start(t, cfg, true)
		o.changeRelays(t, "", added)
		o.roll(t, 0)
		for range 2 {
			o.stop()
			o = start(t, cfg, true)
			o.wantDecided(t, 0, added)
		}
		o.stop()
		cfg.RolloutPercent, cfg.Relays = 20, []string{edited}
		start(t, cfg, true).wantDecided(t, 20, added, edited)
	})
}

func TestANewBroadcastInARestoredFolderTakesTheSafeValues(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg, relay := testConfig(t), newTenant(t).URL
		o := start(t, cfg, true)
		o.changeRelays(t, "", relay)
		o.roll(t, 100)
		time.Sleep(settling)
		o.stop()
		putBack(cfg.Data, copyOf(t, cfg.Data))
		for range 2 {
			o = start(t, cfg, true)
			o.wantDecided(t, 0)
			o.stop()
		}
		o = start(t, cfg, false)
		o.changeRelays(t, "", relay)
		o.roll(t, 30)
		o.wantDecided(t, 30, relay)
	})
}

func TestAGroupsNewBroadcastIsNotLedByAMemberThatMissedTheLastDecisions(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		g, cfg := &team{T: t}, testConfig(t)
		cfg.Relays = []string{newTenant(t).URL}
		g.begin(cfg, 3, nil)
		g.members[0].roll(t, 100)
		g.members[0].wantDecided(t, 100, cfg.Relays...)
		g.members[0].stop()
		g.edit(1, func(cfg *settings.Config) { cfg.Relays = nil })
		g.members[1].roll(t, 0)
		g.crash(1)
		g.crash(2)
		must(folder.NewGroup(g.cfgs[0], "main"))
		var secrets strings.Builder
		must(0, folder.Export(g.cfgs[0], &secrets))
		for i := range g.cfgs {
			must(folder.Import(g.cfgs[i], strings.NewReader(secrets.String())))
			g.start(i)
		}
		g.awaitServing(0)
		g.members[0].wantDecided(t, 0)
	})
}

func TestARenamedChannelsRelayHasItsNewAddressAndCanBeRetired(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg, relay := withChannels(t, "south"), newTenant(t).URL
		s := start(t, cfg, false)
		must(0, s.on(t, "south").desk.Change(t.Context(), control.Change{Role: control.RoleRelay, Add: relay}))
		s.stop()
		must(0, os.Rename(filepath.Join(cfg.Data, "channels", "south"), filepath.Join(cfg.Data, "channels", "east")))
		cfg.Tables = []table{{"name": "east"}}
		east := start(t, cfg, false).on(t, "east")
		east.wantDecided(t, 100, relay+"/channels/east/")
		must(0, east.desk.Change(t.Context(), control.Change{Role: control.RoleRelay, Retire: relay}))
		east.wantDecided(t, 100)
	})
}

func TestAFileThatIsPutBackChangesOnlyWhatIsSafeToChange(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		good := testConfig(t)
		good.CDN, good.RolloutPercent = "https://good.example", 0
		bad, noon := good, time.Now()
		bad.CDN, bad.RolloutPercent, bad.Relays = "https://typo.example", 100, []string{newTenant(t).URL}
		run := func(cfg settings.Config, written time.Duration, rollout int, relays ...string) {
			now := cfg.Fixed()
			now.Written = noon.Add(written)
			s := startWith(t, cfg, Options{Settings: func(string) settings.Current { return now }})
			if s.wantDecided(t, rollout, relays...); !strings.HasPrefix(s.Link().CDN, cfg.CDN) {
				t.Errorf("its CDN is %s, and not %s", s.Link().CDN, cfg.CDN)
			}
			s.stop()
		}
		run(good, 0, 0)
		run(bad, time.Minute, 100, bad.Relays...)
		run(good, 0, 0)
		run(good, time.Hour, 0)
		run(bad, time.Minute, 0)
	})
}

func TestDeletingTheLastBroadcastBringsBackNoEarlierOnesDecisions(t *testing.T) {
	for name, command := range map[string]bool{"after edits": false, "after a command too": true} {
		memnet.Run(t, name, func(t *testing.T) {
			cfg := testConfig(t)
			run := func(begin bool, cdn string, rollout int) running {
				cfg.CDN = cdn
				s := start(t, cfg, begin)
				if command {
					must(0, s.desk.Change(t.Context(), control.Change{Role: control.RoleTracker, Add: newTenant(t).URL}))
				}
				s.roll(t, rollout)
				time.Sleep(settling)
				s.stop()
				return s
			}
			run(false, "https://a.example", 100)
			run(false, "https://b.example", 100)
			must(0, os.RemoveAll(run(true, "https://c.example", 0).saved.Path))
			s := start(t, cfg, true)
			if s.wantDecided(t, 0); !strings.HasPrefix(s.Link().CDN, cfg.CDN) {
				t.Errorf("its CDN is %q", s.Link().CDN)
			}
		})
	}
}
