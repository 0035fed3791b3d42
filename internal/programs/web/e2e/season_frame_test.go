//go:build browser && season

package e2e

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/watch"
	"layermesh/internal/video/clip"
)

// afterSeason holds further checks, by name. Each runs as a subtest once both matches have been played, with every server and viewer still there.
var afterSeason = map[string]func(*testing.T, *season){}

// season is a channel with a group of three origins, a relay and an audience.
type season struct {
	*testing.T
	members []*origin
	link    streamlink.Link
	relay   string

	tabs     map[string]tab // each keeps a record, as the script seasonRecord says
	watchers []*watcher

	televised []int // the segments that hls.js played, of each match

	mu  sync.Mutex
	fed map[uint32][][]byte // the layers of each segment that was acknowledged
}

// newSeason sets up the servers, as docs/operators/group.md says.
func newSeason(t *testing.T) *season {
	s := &season{T: t, relay: newAddress(), tabs: map[string]tab{}, fed: map[uint32][][]byte{}}
	addresses := []string{newAddress(), newAddress(), newAddress()}
	var secrets []byte
	for i, address := range addresses {
		data, admin := t.TempDir(), newAddress()
		o := &origin{t: t, admin: "http://" + admin, token: filepath.Join(data, "ingest.token"), env: os.Environ(), args: []string{"origin"}}
		for _, setting := range []string{"DATA=" + data, "ADMIN=" + admin, "LISTEN=" + newAddress(), "MEMBER=" + address, "MEMBERS=" + strings.Join(addresses, ","), "RELAYS=http://" + s.relay} {
			o.env = append(o.env, "LAYERMESH_ORIGIN_"+setting)
		}
		group := func(command string) []byte {
			cmd := exec.Command(layermesh, "group", command)
			cmd.Env, cmd.Stdin, cmd.Stderr = o.env, bytes.NewReader(secrets), os.Stderr
			return must(cmd.Output())
		}
		if i == 0 {
			group("new")
			secrets = group("export")
		} else {
			group("import")
		}
		s.members = append(s.members, o)
	}
	s.startMembers()
	s.link = s.members[0].link
	start(t, exec.Command(layermesh, "relay", s.link.String(), "--listen", s.relay))
	return s
}

// startMembers starts them together, since none has a link until a majority is running.
func (s *season) startMembers() {
	var started sync.WaitGroup
	for _, o := range s.members {
		started.Go(o.start)
	}
	started.Wait()
}

func (o *origin) client() *control.Client {
	return must(control.NewClient(settings.Config{Data: filepath.Dir(o.token)}, o.admin))
}

func (s *season) leader() (leader *origin) {
	eventually(s, "a leader", func() bool {
		return slices.ContainsFunc(s.members, func(o *origin) bool {
			g, _ := o.client().Group(s.Context())
			leader = o
			return slices.ContainsFunc(g.Members, func(m control.Member) bool { return m.Self && m.State == "leading" })
		})
	})
	return leader
}

// matches returns the programme, which every member must agree on.
func (s *season) matches() (agreed []dashboard.Match) {
	eventually(s, "the members to agree on the programme", func() bool {
		agreed = must(s.members[0].client().Programme(s.Context())).Matches
		return !slices.ContainsFunc(s.members, func(o *origin) bool { return !slices.Equal(must(o.client().Programme(s.Context())).Matches, agreed) })
	})
	return agreed
}

// feed starts an encoder, which sends whether or not a match is live.
func (s *season) feed(ladder []int) (stop func()) {
	var admins []string
	for _, o := range s.members {
		admins = append(admins, o.admin)
	}
	client := must(ingest.NewClient(strings.Join(admins, ","), must(ingest.ReadToken(s.members[0].token))))
	client.Ladder = ladder
	feed := ingest.NewFeed(client, slog.New(slog.DiscardHandler))
	feed.Acked = func(segment ingest.Segment, ack ingest.Ack) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.fed[ack.Seq] = segment.Layers
	}
	ctx, stop := context.WithCancel(s.Context())
	go func() {
		if err := feed.Run(ctx); ctx.Err() == nil {
			s.Error("the encoder was refused:", err)
		}
	}()
	go func() {
		for n, second := 0, time.Tick(time.Second); ctx.Err() == nil; n++ {
			feed.Add(clip.Segment(n, ladder))
			<-second
		}
	}()
	return stop
}

// watcher is a `layermesh watch`.
type watcher struct {
	hls string // the address of its own playlist

	mu  sync.Mutex
	log []watch.Line
}

func (s *season) addWatcher(link string) {
	address := newAddress()
	w := &watcher{hls: "http://" + address + "/live.m3u8"}
	cmd := exec.Command(layermesh, "watch", link, "--json", "--quiet", "--hls", address)
	lines := bufio.NewScanner(must(cmd.StdoutPipe()))
	start(s, cmd)
	go func() {
		for lines.Scan() {
			var line watch.Line
			must(0, json.Unmarshal(lines.Bytes(), &line))
			w.mu.Lock()
			w.log = append(w.log, line)
			w.mu.Unlock()
		}
	}()
	s.watchers = append(s.watchers, w)
}

// lines returns all that it has written.
func (w *watcher) lines() []watch.Line {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clip(w.log)
}

func (w *watcher) status() watch.StatusLine {
	for _, line := range slices.Backward(w.lines()) {
		if line.Status != nil {
			return *line.Status
		}
	}
	return watch.StatusLine{}
}

// awaitAll waits until every viewer has been told how a match stands.
func (s *season) awaitAll(state, title string) {
	s.Helper()
	for name, b := range s.tabs {
		b.until(fmt.Sprintf("/* %s */ window.player?.programme?.state == %q && player.programme.title == %q", name, state, title))
	}
	for _, w := range s.watchers {
		eventually(s, "watch to say "+state, func() bool {
			on := w.status().Programme
			return on != nil && on.State == state && on.Title == title
		})
	}
}

// fetchText returns what is at an address, or "" if that does not come at once.
func fetchText(address string) string {
	reply, err := (&http.Client{Timeout: time.Second}).Get(address)
	if err != nil {
		return ""
	}
	defer reply.Body.Close()
	var text bytes.Buffer
	if reply.StatusCode == http.StatusOK {
		text.ReadFrom(reply.Body)
	}
	return text.String()
}
