package origin

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/tracks"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/seat"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/origin/tally"
	"layermesh/internal/programs/replica"
)

func swarmsOf(l tracks.List) (names []string) {
	for _, t := range l.Tracks {
		names = append(names, t.Link.Stream.Name)
	}
	return names
}

// awaitOthers returns the list once it has two swarms that an earlier one did not.
func awaitOthers(t *testing.T, link streamlink.Link, was tracks.List) tracks.List {
	t.Helper()
	return awaitList(t, link, func(l tracks.List) bool {
		return len(l.Tracks) == 2 && !slices.ContainsFunc(swarmsOf(l), func(name string) bool { return slices.Contains(swarmsOf(was), name) })
	})
}

func TestAnOriginFindsItsSwarmsAgainAfterACrash(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r, p := carrying(t, packaging{})
		l := awaitList(t, r.Link(), hasTracks(2))
		s := joinSwarm(t, l.Tracks[0])
		s.wantAll(t, p, 360)
		r.Server.fail(errors.New("crashed"))
		r.stop()
		before := must(tally.Summarise(t.Context(), r.cfg, "", "", 0))
		time.Sleep(10 * time.Second)
		r = start(t, r.Server.cfg, false)
		if s.wantAll(t, p, 360); !slices.Equal(swarmsOf(listOf(r.Link())), swarmsOf(l)) {
			t.Errorf("the swarms became %v", swarmsOf(listOf(r.Link())))
		}
		if after := must(tally.Summarise(t.Context(), r.cfg, "", "", 0)); !after.Start.Equal(before.Start) || after.AsIs.UncountedS < 10 || len(after.Doubts) != 1 {
			t.Errorf("the summary was %+v, and is %+v", before.AsIs, after.AsIs)
		}
	})
}

// No number of a swarm may be signed twice, so each of these must bring new ones, with no command and under the same link.
func TestSwarmsAreReplacedAfterADiskIsLost(t *testing.T) {
	for name, spoil := range map[string]func(data, backup string) error{
		"the swarms' folders": func(data, _ string) error { return os.RemoveAll(filepath.Join(data, settings.TracksDir)) },
		"every ledger": func(data, _ string) error {
			return errors.Join(os.RemoveAll(filepath.Join(data, settings.TracksDir)), os.RemoveAll(filepath.Join(data, folder.BroadcastsDir)))
		},
		"a backup": func(data, backup string) error {
			return errors.Join(os.RemoveAll(data), os.CopyFS(data, os.DirFS(backup)))
		},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			r, p := carrying(t, packaging{})
			link, backup := r.Link(), t.TempDir()
			l := awaitList(t, link, hasTracks(2))
			time.Sleep(5 * time.Second)
			r.stop()
			must(0, os.CopyFS(backup, os.DirFS(r.cfg.Data)))
			r = start(t, r.Server.cfg, false)
			joinSwarm(t, l.Tracks[0]).wantAll(t, p, 360)
			r.stop()
			must(0, spoil(r.cfg.Data, backup))
			r = start(t, r.Server.cfg, false)
			s := joinSwarm(t, awaitOthers(t, link, l).Tracks[0])
			time.Sleep(2 * time.Duration(r.cfg.RecoverS) * time.Second)
			if s.wantAll(t, p, 360); r.condition().Status != dashboard.OnAir || len(must(os.ReadDir(filepath.Join(r.cfg.Data, settings.TracksDir)))) != 2 {
				t.Errorf("it is %+v, or has kept the old swarms' folders", r.condition())
			}
			if code, text := get(http.DefaultClient, r.public.URL+tracks.BarePath); code != http.StatusOK {
				t.Errorf("the bare address gives %d %s", code, text)
			}
		})
	}
}

func TestNoLostOrRestoredDiskTurnsTheMeshBackOn(t *testing.T) {
	for name, restores := range map[string]bool{"lost": false, "restored": true} {
		memnet.Run(t, name, func(t *testing.T) {
			r, _ := carrying(t, packaging{})
			link, backup := r.Link(), t.TempDir()
			roll := func(percent int) { must(must(control.NewClient(r.cfg, "")).Rollout(t.Context(), &percent)) }
			restart := func(meanwhile func() error) {
				r.stop()
				must(0, meanwhile())
				r = start(t, r.Server.cfg, false)
			}
			awaitList(t, link, hasTracks(2))
			restart(func() error { return os.CopyFS(backup, os.DirFS(r.cfg.Data)) })
			awaitList(t, link, hasTracks(2))
			roll(0)
			r.Server.cfg.RolloutPercent = 90 // which may have been written before that command
			restart(func() error {
				if restores {
					return errors.Join(os.RemoveAll(r.cfg.Data), os.CopyFS(r.cfg.Data, os.DirFS(backup)))
				}
				return errors.Join(os.RemoveAll(filepath.Join(r.cfg.Data, settings.TracksDir)), os.RemoveAll(filepath.Join(r.cfg.Data, folder.BroadcastsDir)))
			})
			for i := range 600 {
				if time.Sleep(50 * time.Millisecond); listOf(link).Rollout != 0 {
					t.Fatalf("after %d ms, the list is %+v", 50*i, listOf(link))
				} else if i == 300 {
					restart(func() error { return nil })
				}
			}
			s := joinSwarm(t, awaitList(t, link, hasTracks(2)).Tracks[0])
			if _, state := r.ask("/state"); !strings.Contains(state, "the rollout is not known") {
				t.Errorf("the dashboard has %v", r.causes())
			}
			roll(40)
			restart(func() error { return nil })
			await(t, "the new rollout", func() bool { return s.rollout() == 40 && listOf(link).Rollout == 40 })
		})
	}
}

func TestAStandbyTakesOverTheFilesAndSignsNoneTwice(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r, p := start(t, ordinary(t), false), newPackager(t, packaging{})
		stop := p.follow(t, lineup.Main, []string{r.cfg.Admin}, r.cfg)
		l := awaitList(t, r.Link(), hasTracks(2))
		s, from := joinSwarm(t, l.Tracks[0]), p.next()+2
		for range 3 {
			time.Sleep(7300 * time.Millisecond)
			standby := p.follow(t, lineup.Main, []string{r.cfg.Admin}, r.cfg)
			time.Sleep(7 * time.Second)
			stop()
			stop = standby
			for range 40 {
				time.Sleep(100 * time.Millisecond)
				if st := r.lodgers.all()[0].channel.Load().seat.Status(); st.Time-st.Fed > st.Format.Segment*5/4 {
					t.Fatalf("no file has been signed for %v", st.Time-st.Fed)
				}
			}
		}
		if missed := s.missed(t, p, 360, from, p.next()+4); missed != nil || listOf(r.Link()).Edition != l.Edition {
			t.Errorf("%v did not come, and the list became %+v", missed, listOf(r.Link()))
		}
	})
}

func (g *team) carry(p *packager) {
	var admins []string
	for _, cfg := range g.cfgs {
		admins = append(admins, cfg.Admin)
	}
	p.follow(g.T, lineup.Main, admins, g.cfgs[0])
}

// awaitSwarmsOf waits until each swarm has just the members that the channel has.
func (g *team) awaitSwarmsOf(i, swarms int) {
	g.Helper()
	await(g.T, "the swarms have the channel's members", func() bool {
		all := g.members[i].lodgers.all()
		return len(all) == swarms && !slices.ContainsFunc(all, func(sl *slot) bool {
			c := sl.channel.Load()
			return c == nil || c.seat.Status().Problem != nil || !slices.Equal(seat.Addresses(c.seat.Status()), seat.Addresses(g.members[i].seat.Status()))
		})
	})
}

func TestAGroupsSwarmsBeginWithAMemberDown(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		g, p := &team{T: t}, newPackager(t, packaging{})
		g.begin(ordinary(t), 3, nil)
		link, down := g.members[0].Link(), (g.leader()+1)%3
		g.crash(down) // the swarms must begin without it
		time.Sleep(3 * time.Second)
		g.carry(p)
		l := awaitList(t, link, hasTracks(2))
		s := joinSwarm(t, l.Tracks[0])
		s.wantAll(t, p, 360)
		g.start(down)
		g.awaitSwarmsOf(down, 2)
		g.crash(g.leader())
		if s.wantAll(t, p, 360); !slices.Equal(swarmsOf(listOf(link)), swarmsOf(l)) {
			t.Errorf("the swarms became %v", swarmsOf(listOf(link)))
		}
	})
}

func TestAGroupsSwarmsOutlastItsMembers(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		g, p := &team{T: t}, newPackager(t, packaging{})
		g.begin(ordinary(t), 3, nil)
		g.carry(p)
		link := g.members[0].Link()
		l := awaitList(t, link, hasTracks(2))
		s := joinSwarm(t, l.Tracks[0])
		g.awaitSwarmsOf(1, 2)
		g.crash(0)
		added := g.recruit()
		must(g.client(1).Change(t.Context(), control.Change{Role: control.RoleMember, Retire: g.cfgs[0].Member, Add: g.cfgs[added].Member}))
		g.awaitSwarmsOf(added, 2)
		g.crash(1)
		if s.wantAll(t, p, 360); !slices.Equal(swarmsOf(listOf(link)), swarmsOf(l)) {
			t.Errorf("the swarms became %v", swarmsOf(listOf(link)))
		}

		g.crash(added)
		time.Sleep(3 * time.Second)
		must(g.client(2).Change(t.Context(), control.Change{Alone: []string{g.cfgs[1].Member, g.cfgs[added].Member}}))
		joinSwarm(t, awaitOthers(t, link, l).Tracks[0]).wantAll(t, p, 360)
	})
}

func TestALoneTrackerThatIsAddedCarriesEverySwarm(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r, p := carrying(t, packaging{})
		awaitList(t, r.Link(), hasTracks(2))
		address := ports.Loopback()
		carry(t, address, r.Link(), func(name string, link streamlink.Link) (lineup.Service, error) {
			return replica.Start(replica.Config{Link: link, Upload: 10 * mesh.Mbps, Addresses: []string{lineup.Address("http://"+address, name)}}, quiet), nil
		})
		must(must(control.NewClient(r.cfg, "")).Change(t.Context(), control.Change{Role: control.RoleTracker, Add: "http://" + address}))
		l := awaitList(t, r.Link(), func(l tracks.List) bool {
			return len(l.Tracks) == 2 && len(l.Tracks[0].Link.Trackers)+len(l.Tracks[1].Link.Trackers) == 4
		})
		time.Sleep(5 * time.Second)
		track := l.Tracks[1]
		track.Link.Trackers, track.Link.Members = track.Link.Trackers[1:], 0
		joinSwarm(t, track).wantAll(t, p, 720)
	})
}

func TestAChannelsSwarmsTakeNoneOfAnothersUpload(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg, p := ordinary(t), newPackager(t, packaging{heights: []int{240, 360, 720, 1080}})
		cfg.Tables = []map[string]any{{"name": "layers"}, {"name": "files", "delay_ms": 5000}}
		r := start(t, cfg, false)
		files := r.on(t, "files")
		p.follow(t, "files", []string{cfg.Admin}, cfg)
		track := awaitList(t, files.tender.Link(), hasTracks(4)).Tracks[0]
		part := files.house.share.Part()
		for _, sl := range r.lodgers.all() {
			part += sl.house.share.Part()
		}
		if other := r.on(t, "layers"); int(part+0.5) != 30*mesh.Mbps || int(other.house.share.Part()+0.5) != 30*mesh.Mbps || track.Delay != 5*time.Second || listOf(other.tender.Link()).InUse {
			t.Errorf("the stream is sure of %v, and has a delay of %v", part, track.Delay)
		}
		joinSwarm(t, track).wantAll(t, p, 1080)
	})
}

func TestBothSessionsChangeToABackupTogether(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r, p := carrying(t, packaging{backup: true, name: func(height, n, session int) string {
			if n == 13 { // the second session misses a file, and must not take that for a reason to change alone
				return fmt.Sprintf("v%d/seg%d-%d.m4s", height, n, session)
			}
			return fmt.Sprintf("v%d/seg%d.m4s", height, n)
		}})
		s := joinSwarm(t, awaitList(t, r.Link(), hasTracks(2)).Tracks[0])
		if missed := s.missed(t, p, 360, 14, 18); missed != nil {
			t.Errorf("%v did not come", missed)
		}
		p.changeOver(t, r.Link(), "backup/")
	})
}
