package origin

import (
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/core/door"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/node"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/library"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/origin/shelf"
	"layermesh/internal/programs/watch"
)

// What keeps one channel's numbers and link from another.

func folderOf(cfg settings.Config, name string) string { return must(cfg.Channel(name)).Data }

// fedOnce runs an origin until one channel has had some segments, and returns how many, and its broadcast's name.
func fedOnce(t *testing.T, cfg settings.Config, name string) (uint32, string) {
	s := start(t, cfg, false).on(t, name)
	e := feed(t, name, cfg)
	e.more(t, 3)
	e.stop()
	s.stop()
	return uint32(len(e.acked())), s.broadcast.Name
}

func TestACopyOfAChannelsFolderSignsNothing(t *testing.T) {
	for name, alter := range map[string]func(*testing.T, *settings.Config){
		"beside the original": func(*testing.T, *settings.Config) {},
		"of one that is off":  func(_ *testing.T, cfg *settings.Config) { cfg.Tables[1]["off"] = true },
		"of one that has begun another broadcast": func(t *testing.T, cfg *settings.Config) {
			startWith(t, *cfg, Options{New: true, Channel: "north"}).stop()
		},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			cfg := withChannels(t, "main", "north")
			_, original := fedOnce(t, cfg, "north")
			must(0, os.CopyFS(folderOf(cfg, "south"), os.DirFS(folderOf(cfg, "north"))))
			alter(t, &cfg)
			cfg.Tables = append(cfg.Tables, table{"name": "south"})
			s := start(t, cfg, false)
			if err := s.named("south").failure(); err == nil || !strings.Contains(err.Error(), "--new --channel south") {
				t.Fatalf("the copy's failure is %v", err)
			}
			if _, err := Check(must(cfg.Channel("south"))); err == nil {
				t.Error("the doctor finds nothing wrong")
			}
			s.stop()
			s = startWith(t, cfg, Options{New: true, Channel: "south"})
			for _, name := range cfg.ChannelNames() {
				if runs := s.on(t, name).broadcast.Name; name == "south" && runs == original {
					t.Errorf("the copy still has %s", runs)
				}
			}
		})
	}
}

func TestAChannelIsRenamedByMovingItsFolder(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg := withChannels(t, "north")
		fed, name := fedOnce(t, cfg, "north")
		must(0, os.Rename(folderOf(cfg, "north"), folderOf(cfg, "east")))
		cfg.Tables = []table{{"name": "east"}, {"name": "north"}}
		s := start(t, cfg, false)
		if east := s.on(t, "east"); east.broadcast.Name != name || east.seat.Status().Last.Seq < fed || s.on(t, "north").broadcast.Name == name {
			t.Errorf("it goes on as %v", east.Channel.facts())
		}
		s.stop()
		wantEvery(t, must(library.OpenFolder(t.Context(), must(cfg.Channel("east")), "")), fed)
	})
}

func TestANewOriginsChannelMayHaveADiskOfItsOwn(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg := withChannels(t, "north")
		must(0, os.MkdirAll(filepath.Join(folderOf(cfg, "north"), "lost+found"), 0o700))
		fedOnce(t, cfg, "north")
	})
}

func TestNoChannelGivesAwayAnothersUnlistedLink(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg := withChannels(t)
		cfg.Name, cfg.Unlisted = "final", true
		start(t, cfg, true).stop()
		cfg.Name, cfg.Tables = "", []table{{"name": "south", "unlisted": false}}
		refused(t, cfg, false, "could guess its link")
		if _, err := Check(must(cfg.Channel("main"))); err == nil {
			t.Error("the doctor finds nothing wrong")
		}
		startWith(t, cfg, Options{New: true, Channel: "main"}).stop()
		s := start(t, cfg, false)
		for _, channel := range cfg.ChannelNames() {
			const leastLetters = 16 // of five bits each
			if name := s.on(t, channel).broadcast.Name; len(name)-1-strings.LastIndexAny(name, "-_") < leastLetters {
				t.Errorf("%s can be found by trying every name", name)
			}
		}
	})
}

func TestTheMainChannelsSecrecyHidesAnotherOnlyIfThatWouldGiveItAway(t *testing.T) {
	for name, want := range map[string]int{"final": http.StatusNotFound, "2027-01-04-abcdefgh": http.StatusOK} {
		memnet.Run(t, name, func(t *testing.T) {
			cfg := withChannels(t, "south")
			cfg.Name = name
			must(0, os.WriteFile(filepath.Join(cfg.Data, folder.UnlistedFile), nil, 0o600))
			s := start(t, cfg, false).on(t, "south")
			if status, body := get(http.DefaultClient, s.public.URL+"/channels/south"+streamlink.LinkPath); status != want {
				t.Errorf("a stranger got %d %s", status, body)
			}
		})
	}
}

// A CDN would keep a 404, and ask no other member.
func TestAChannelThatHasNotStartedHasNoVideoDeniedByAnother(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg := withChannels(t, "main", "south")
		s := start(t, cfg, false).on(t, "south")
		path := shelf.CDNPath(s.broadcast.Key) + s.shelf.Folder() + objects.NowName
		s.stop()
		must(0, os.WriteFile(filepath.Join(folderOf(cfg, "south"), folder.CurrentFile), []byte("../"), 0o600))
		s = start(t, cfg, false)
		if status, body := get(http.DefaultClient, s.public.URL+path); status != http.StatusServiceUnavailable {
			t.Errorf("the CDN is answered %d %s", status, body)
		}
	})
}

func TestEveryChannelsViewersKeepTheirConnectionsThroughARestart(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg := withChannels(t, "main", "north", "south")
		cfg.Listen, cfg.UDP, cfg.Synthetic = "127.0.0.1:0", ports.Loopback(), true // the trackers move, so there is no other way back
		s, played := start(t, cfg, false), map[string]pictures{}
		var viewers sync.WaitGroup
		t.Cleanup(viewers.Wait)
		for _, name := range cfg.ChannelNames() {
			played[name] = make(pictures, 1000)
			viewer := watch.Config{Link: s.on(t, name).tender.Link(), Network: rtc.Config{Listen: "127.0.0.1:0"}, Outputs: []watch.Output{played[name]}}
			viewer.Link.Direct = nil
			viewers.Go(func() { watch.Run(t.Context(), viewer) })
			played[name].after(t, 0)
		}
		s.stop()
		slices.Reverse(cfg.Tables)
		s = start(t, cfg, false)
		for name, pictures := range played {
			pictures.after(t, s.on(t, name).judge.Now().Seq)
		}
	})
}

func TestThePageOfOneChannelIsNotGivenATurnBehindAnothersCrowd(t *testing.T) {
	for channel, waits := range map[string]bool{"north": true, "south": false} {
		memnet.Run(t, channel, func(t *testing.T) {
			cfg := withChannels(t, "north", "south")
			cfg.UploadMbps = 4
			s := start(t, cfg, false).on(t, "north")
			for i, gate := 0, s.public.Gate; i < 3000; i++ {
				ip := netip.AddrFrom4([4]byte{192, 0, byte(i >> 8), byte(i)})
				wait, _ := gate.Queue()
				if !gate.Come(ip, door.Pass{}, i) && !gate.Favour(ip, node.Now()+wait, s.broadcast.Identity().Tag()) {
					gate.Reserve(ip, node.Now()+wait)
				}
			}
			open := func() (status int, refresh time.Duration) {
				request := must(http.NewRequest(http.MethodGet, s.public.URL+lineup.Path(channel)+"/", nil))
				request.Header.Set("Accept", "text/html")
				reply := must(http.DefaultClient.Do(request))
				defer reply.Body.Close()
				refresh, _ = time.ParseDuration(reply.Header.Get("Refresh") + "s")
				return reply.StatusCode, refresh
			}
			_, wait := open()
			if wait > door.LeastGain != waits {
				t.Errorf("it is told to wait %v", wait)
			}
			time.Sleep(wait + time.Second)
			if status, again := open(); status != http.StatusOK {
				t.Errorf("after %v it is answered %d, and told to wait %v", wait, status, again)
			}
		})
	}
}
