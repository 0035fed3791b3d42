package origin

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/library"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/relay"
	"layermesh/internal/programs/replica"
)

// What a channel keeps when its table, its name or its disk goes.

func TestTheMainChannelDoesNotRunOnOtherSettingsOnceItsTableHasGone(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg := withChannels(t, "main", "south")
		own := table{"name": "main", "unlisted": true, "archive_gb": 1}
		cfg.ArchiveGB, cfg.Tables[0] = 1e-6, own
		fed, secret := fedOnce(t, cfg, "main")

		cfg.Tables = cfg.Tables[1:]
		for _, cfg.Name = range []string{secret, ""} {
			s := start(t, cfg, false)
			if _, told := get(http.DefaultClient, s.public.URL+streamlink.LinkPath); s.named("main") != nil || strings.Contains(told, secret) {
				t.Errorf("it still runs, or the bare address gives %s", told)
			}
			s.stop()
		}
		cfg.Tables = nil
		refused(t, cfg, false, `the table of the channel "main" has gone`)
		if _, err := Check(must(cfg.Channel("main"))); err == nil {
			t.Error("the doctor finds nothing wrong")
		}

		cfg.Unlisted, cfg.ArchiveGB = true, 1 // so the table would change nothing
		s := start(t, cfg, false)
		if s.broadcast.Name != secret {
			t.Errorf("it came back as %s", s.broadcast.Name)
		}
		s.stop()
		wantEvery(t, must(library.OpenFolder(t.Context(), must(cfg.Channel("main")), "")), fed)
	})
}

func TestARebuiltMemberKnowsThatTheMainChannelsTableHasGone(t *testing.T) {
	cfg := withChannels(t, "main", "south")
	cfg.Members = []string{"a:1", "b:1", "c:1"}
	cfg.Member, cfg.Tables[0]["unlisted"] = "a:1", true
	must(folder.NewGroup(cfg, "main"))
	cfg.Tables = cfg.Tables[1:]
	var secrets bytes.Buffer
	must(0, folder.Export(cfg, &secrets))
	cfg.Data = t.TempDir()
	must(folder.Import(cfg, &secrets))
	if names := cfg.ChannelNames(); !slices.Equal(names, []string{"south"}) {
		t.Errorf("it would run %v", names)
	}
}

func TestAMainChannelWithNoTableCanBeginAnotherBroadcast(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg := withChannels(t)
		_, first := fedOnce(t, cfg, "main")
		cfg.Tables = []table{{"name": "south"}}
		must(0, os.Remove(filepath.Join(cfg.Data, folder.CurrentFile)))
		if s := start(t, cfg, false); s.named("main") == nil || s.broadcast.Name == first {
			t.Errorf("it runs %v", s.Server.facts())
		}
	})
}

func TestARenamedChannelOutlivesItsDisk(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg := withChannels(t, "south")
		fed, name := fedOnce(t, cfg, "south")
		must(0, os.Rename(folderOf(cfg, "south"), folderOf(cfg, "east")))
		must(0, os.RemoveAll(filepath.Join(folderOf(cfg, "east"), folder.BroadcastsDir)))
		must(0, os.Remove(filepath.Join(folderOf(cfg, "east"), folder.CurrentFile)))
		cfg.Tables = []table{{"name": "east", "broadcast": name}, {"name": "south"}}
		east := start(t, cfg, false).on(t, "east")
		await(t, "it has found its broadcast", func() bool { return east.broadcast.Name == name && east.seat.Status().Last.Seq >= fed })
	})
}

// The chart imports the same secrets at every start.
func TestSecretsFromBeforeARenameDoNotDisplaceTheChannel(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg := withChannels(t, "south")
		_, name := fedOnce(t, cfg, "south")
		var secrets bytes.Buffer
		must(0, folder.Export(cfg, &secrets))
		must(0, os.Rename(folderOf(cfg, "south"), folderOf(cfg, "east")))
		must(folder.Import(cfg, &secrets))
		for _, cfg.Tables = range [][]table{{{"name": "east"}}, {{"name": "east"}, {"name": "south"}}} {
			s := start(t, cfg, false)
			if south := s.named("south"); s.broadcast.Name != name || south != nil && south.failure() == nil || len(s.resting.here()) > 0 {
				t.Errorf("with %v, east has %s, and %v are resting", cfg.Tables, s.broadcast.Name, s.resting.here())
			}
			s.stop()
		}
	})
}

// serveAll starts a tracker and a relay with one link, and returns how to stop them.
func serveAll(t *testing.T, tracker, relayAt string, link streamlink.Link) (stop func()) {
	stopTracker := carry(t, tracker, link, func(_ string, link streamlink.Link) (lineup.Service, error) {
		return replica.New(link, 10*mesh.Mbps, quiet), nil
	})
	relays := must(relay.NewHost(relay.Config{Upload: 10 * mesh.Mbps, Network: rtc.Config{Listen: "127.0.0.1:0"}}, quiet))
	t.Cleanup(relays.Close)
	stopRelay := carry(t, relayAt, link, func(_ string, link streamlink.Link) (lineup.Service, error) {
		return relays.Carry(relay.Stream{Link: link}, quiet), nil
	})
	return func() { stopTracker(); stopRelay() }
}

func awaitCarried(t *testing.T, channel string, servers ...string) {
	t.Helper()
	for _, server := range servers {
		await(t, server+" carries "+channel, func() bool {
			status, _ := get(http.DefaultClient, server+lineup.Path(channel)+"/healthz")
			return status == http.StatusOK
		})
	}
}

func TestServersThatWereStartedWithARemovedChannelsLinkCarryTheRest(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg, tracker, relayAt := withChannels(t, "south", "main"), ports.Loopback(), ports.Loopback()
		cfg.Trackers, cfg.Relays, cfg.Synthetic = []string{"http://" + tracker}, []string{"http://" + relayAt}, true
		s := start(t, cfg, false)
		s.stop()
		cfg.Tables = cfg.Tables[1:]
		start(t, cfg, false)
		serveAll(t, tracker, relayAt, s.Link())
		awaitCarried(t, "main", cfg.Trackers[0], cfg.Relays[0])
	})
}

func TestNoPublicPageGivesAwayAnUnlistedLink(t *testing.T) {
	for _, names := range [][]string{{"main"}, {"rehearsal"}, {"main", "south"}, {"rehearsal", "south"}} {
		memnet.Run(t, strings.Join(names, " and "), func(t *testing.T) {
			cfg, tracker, relayAt := withChannels(t, names...), ports.Loopback(), ports.Loopback()
			cfg.Trackers, cfg.Relays, cfg.Synthetic = []string{"http://" + tracker}, []string{"http://" + relayAt}, true
			cfg.Tables[0]["unlisted"] = true
			s := start(t, cfg, false)
			serveAll(t, tracker, relayAt, s.Link())
			for _, name := range names {
				awaitCarried(t, name, cfg.Trackers[0], cfg.Relays[0])
			}
			secrets := []string{s.broadcast.Name, s.Link().TagText(), "rehearsal"}
			for _, server := range []string{s.public.URL, cfg.Trackers[0], cfg.Relays[0]} {
				for _, under := range []string{"", lineup.Path(names[0]), lineup.Path("south")} {
					for _, path := range strings.Fields("/ /healthz /metrics /link /tracks /lineup /tracker /objects/ /hls/ /report /invitation") {
						_, body := get(http.DefaultClient, server+under+path)
						if slices.ContainsFunc(secrets, func(secret string) bool { return strings.Contains(body, secret) }) {
							t.Errorf("%s says %.300s", server+under+path, body)
						}
					}
				}
			}
		})
	}
}

// Known issue channel-guess (strangers): Whoever guesses an unlisted channel's name can tell that it exists, though not play it.
func TestAnUnlistedChannelLooksLikeOneThatDoesNotExist(t *testing.T) {
	if known.Bug(t, "channel-guess", `can be told apart`) {
		return
	}
	memnet.Test(t, func(t *testing.T) {
		cfg := withChannels(t, "main", "rehearsal")
		cfg.Tables[1]["unlisted"] = true
		s := start(t, cfg, false)
		for _, path := range []string{"/", streamlink.LinkPath, streamlink.TrackerPath} {
			status, body := get(http.DefaultClient, s.public.URL+lineup.Path("rehearsal")+path)
			if other, said := get(http.DefaultClient, s.public.URL+lineup.Path("nothing")+path); other != status || said != body {
				t.Errorf("they can be told apart at %s: %d and %d", path, status, other)
			}
		}
	})
}

func TestAChangeOfMembersIsRefusedWhileAChannelWithDataIsNotRunning(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		g, base := &team{T: t}, withChannels(t, "main", "south")
		base.Tables[1]["off"] = true
		g.begin(base, 3, nil)
		must(0, os.MkdirAll(filepath.Join(folderOf(g.cfgs[2], "south"), folder.BroadcastsDir), 0o700)) // the member that is asked has none
		change := control.Change{Role: control.RoleMember, Retire: g.cfgs[2].Member, Add: g.cfgs[g.recruit()].Member}
		if _, err := g.client(0).Change(t.Context(), change); err == nil || !strings.Contains(err.Error(), "--without south") {
			t.Fatalf("got %v", err)
		}
		change.Without = []string{"south"}
		must(g.client(0).Change(t.Context(), change))
	})
}

func TestAChannelThatHasLostItsFolderDoesNotBeginAgainByItself(t *testing.T) {
	for name, lose := range map[string]func(t *testing.T, cfg *settings.Config, backup, north string){
		"its own disk": func(_ *testing.T, cfg *settings.Config, _, _ string) { must(0, os.RemoveAll(folderOf(*cfg, "south"))) },
		"all but its archive": func(_ *testing.T, cfg *settings.Config, _, _ string) {
			for _, entry := range must(os.ReadDir(folderOf(*cfg, "south"))) {
				if entry.Name() != settings.ArchiveDir {
					must(0, os.RemoveAll(filepath.Join(folderOf(*cfg, "south"), entry.Name())))
				}
			}
		},
		"half of a rename": func(_ *testing.T, cfg *settings.Config, _, _ string) {
			must(0, os.Rename(folderOf(*cfg, "south"), folderOf(*cfg, "east")))
		},
		"an older backup": func(_ *testing.T, cfg *settings.Config, backup, _ string) { cfg.Data = backup },
		"the whole disk": func(t *testing.T, cfg *settings.Config, _, north string) {
			must(0, os.RemoveAll(filepath.Join(cfg.Data, lineup.Folder)))
			must(0, os.Remove(filepath.Join(cfg.Data, "channels.known")))
			cfg.Tables[0]["broadcast"] = north
		},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			cfg, backup := withChannels(t, "north"), t.TempDir()
			_, north := fedOnce(t, cfg, "north")
			must(0, os.CopyFS(backup, os.DirFS(cfg.Data)))
			cfg.Tables = append(cfg.Tables, table{"name": "south"})
			fedOnce(t, cfg, "south")
			lose(t, &cfg, backup, north)
			for range 2 {
				s := start(t, cfg, false)
				if err := s.named("south").failure(); err == nil || !strings.Contains(err.Error(), "set broadcast") {
					t.Fatalf("its failure is %v", err)
				}
				s.stop()
			}
			cfg.Tables = append(cfg.Tables, table{"name": "added"})
			s := startWith(t, cfg, Options{New: true, Channel: "south"})
			s.on(t, "south")
			s.on(t, "added")
		})
	}
}

func TestADoubtOrACommandOnOneChannelTakesNoRelayFromAnother(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg := withChannels(t, "north", "south")
		cfg.Relays = []string{newTenant(t).URL, newTenant(t).URL}
		_, name := fedOnce(t, cfg, "south")
		must(0, os.RemoveAll(filepath.Join(folderOf(cfg, "south"), folder.BroadcastsDir, name)))
		s := start(t, cfg, false)
		south := s.on(t, "south")
		await(t, "it withholds them", func() bool { return len(south.roster.Withheld(south.seat.Status())) == 2 })
		must(must(control.NewClient(south.cfg, "")).Change(t.Context(), control.Change{Role: control.RoleRelay, Retire: cfg.Relays[0]}))
		time.Sleep(time.Second)
		if relays := s.on(t, "north").tender.Link().Relays; len(relays) != 2 {
			t.Errorf("the other lists %v", relays)
		}
	})
}
