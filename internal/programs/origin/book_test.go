package origin

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/servers"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/roster"
	"layermesh/internal/programs/origin/settings"
)

func TestTheBookKeepsACommandWhoseDateAnEarlierReleaseHasDropped(t *testing.T) {
	home := folder.Peek(t.TempDir())
	retired := servers.Server{Role: servers.Relay, Address: "https://a.example/channels/north/"}
	undated := []roster.Decision{{Role: servers.Relay, Address: "https://a.example"}, {Role: servers.Relay, Address: "https://b.example"}}
	must(0, openBook(home, settings.Config{}, time.Time{}).learn("north", withDates(undated, []servers.Server{retired}, 5)))
	want := []roster.Decision{{Role: servers.Relay, Address: "https://a.example", At: 5, Whole: true}}
	if got := openBook(home, settings.Config{}, time.Time{}).due("south"); !slices.Equal(got, want) {
		t.Errorf("it has %+v", got)
	}
}

func TestTheBookUndoesNoLaterCommandOfAnEarlierRelease(t *testing.T) {
	b := openBook(folder.Peek(t.TempDir()), settings.Config{}, time.Time{})
	say := func(broadcast string, listed bool, at uint64) {
		must(0, b.learn(broadcast, []roster.Decision{{Role: servers.Relay, Address: "https://a.example", Listed: listed, At: at, Whole: at > 0}}))
	}
	say("north", false, 5)
	say("north", false, 0)
	say("south", true, 0) // which has missed it
	if north, south := b.due("north"), b.due("south"); len(north) != 0 || len(south) != 1 {
		t.Errorf("the one that has obeyed is to follow %v, and the other %v", north, south)
	}
	if say("north", true, 0); len(b.due("south")) != 0 {
		t.Error("a retirement that has been undone is still to be followed")
	}
}

func (r running) wantServers(t *testing.T, channel string, role servers.Role, want ...string) {
	t.Helper()
	time.Sleep(settling)
	list, _ := r.named(channel).channel.Load().roster.Current()
	var got []string
	for _, address := range list.Addresses(role) {
		got = append(got, lineup.Address(address, lineup.Main))
	}
	if !slices.Equal(got, want) {
		t.Errorf("%s lists %v, want %v", channel, got, want)
	}
}

func (r running) change(t *testing.T, channel string, c control.Change) error {
	return r.on(t, channel).desk.Change(t.Context(), c)
}

func TestAChannelKeepsItsLastTrackerUntilItHasAnother(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg, first, second := withChannels(t, "north", "south"), newTenant(t).URL, newTenant(t).URL
		cfg.OwnTracker, cfg.Trackers, cfg.Tables[0]["trackers"] = false, []string{first}, []string{first, second}
		s := start(t, cfg, false)
		must(0, s.change(t, "north", control.Change{Role: control.RoleTracker, Retire: first, Whole: true}))
		s.wantServers(t, "south", servers.Tracker, first)
		must(0, s.change(t, "north", control.Change{Role: control.RoleTracker, Add: second, Whole: true}))
		s.wantServers(t, "south", servers.Tracker, second)
	})
}

func TestAChannelThatReturnsListsWhatAnEditHasPutBack(t *testing.T) {
	on, off := func(name string) table { return table{"name": name} }, func(name string) table { return table{"name": name, "off": true} }
	for name, last := range map[string][]table{
		"beside another": {on("north"), on("cup")}, "by itself": {off("north"), on("cup")}, "as a new one": {on("north"), on("final")},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			cfg, relays := withChannels(t), []string{newTenant(t).URL}
			for i, tables := range [][]table{{on("north"), on("cup")}, {on("north"), off("cup")}, last} {
				if cfg.Tables, cfg.Relays = tables, relays; i == 1 {
					cfg.Relays = nil
				}
				s := start(t, cfg, false)
				for _, channel := range cfg.ChannelNames() {
					s.wantServers(t, channel, servers.Relay, cfg.Relays...)
				}
				s.stop()
			}
		})
	}
}

func TestANewChannelListsNoRelayThatTheOthersHaveGivenUp(t *testing.T) {
	for _, how := range []string{"retired from each", "withheld after a restore", "begun with the restore"} {
		memnet.Run(t, how, func(t *testing.T) {
			cfg, relay, o := withChannels(t, "north"), newTenant(t).URL, Options{}
			cfg.Synthetic = true
			s := start(t, cfg, false)
			must(0, s.change(t, "north", control.Change{Role: control.RoleRelay, Add: relay, Whole: true}))
			if how == "retired from each" {
				must(0, s.change(t, "north", control.Change{Role: control.RoleRelay, Retire: relay}))
			}
			time.Sleep(settling)
			s.stop()
			switch how {
			case "withheld after a restore":
				putBack(cfg.Data, copyOf(t, cfg.Data))
				s = start(t, cfg, false)
				s.wantServers(t, "north", servers.Relay)
				s.stop()
			case "begun with the restore":
				putBack(cfg.Data, copyOf(t, cfg.Data))
				o = Options{New: true, Channel: "cup"}
			}
			cfg.Tables = append(cfg.Tables, table{"name": "cup"})
			startWith(t, cfg, o).wantServers(t, "cup", servers.Relay)
		})
	}
}
