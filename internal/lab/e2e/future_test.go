//go:build future && linux

package e2e

import (
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/lab/future"
	"layermesh/internal/lab/rig"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/ports"
	"layermesh/internal/video/clip"
)

// server is a process, through all its restarts.
type server struct {
	*rig.Process
	name, health string // the port that answers for that
	args         []string
}

// show is a group of three with a lone tracker and a relay, in a match.
type show struct {
	t       *testing.T
	host    rig.Host
	link    string
	members rig.Group
	servers []*server // the members first
	viewers []*viewer

	mu    sync.Mutex
	acked []uint32
}

func (s *show) running(program string) rig.Host {
	h := s.host
	h.Program = program
	return h
}

func (s *show) await(what string, holds func() bool) { eventually(s.t, time.Minute, what, holds) }

func (s *show) start(n *server, program string) {
	n.Process = s.running(program).Run(rig.Job{Name: n.name}, n.args...)
}

func (s *show) awaitHealth(n *server) {
	s.await(n.name+" to be healthy", func() bool { return rig.Admin{Client: http.DefaultClient, URL: "http://" + n.health}.Health().Well() })
}

func newShow(t *testing.T) *show {
	s := &show{t: t, host: on(t).With("LAYERMESH_ORIGIN_UPLOAD_MBPS=4", "LAYERMESH_ORIGIN_LAYERS_KBPS=200,300,500")}
	for i := range 3 {
		data := filepath.Join(t.TempDir(), "data")
		m := rig.Member{Host: s.host, Settings: data + ".toml", Data: data, Listen: ports.Loopback(), Admin: ports.Loopback(), Mates: ports.Loopback()}
		s.members = append(s.members, m)
		s.servers = append(s.servers, &server{name: fmt.Sprint("member ", i+1), health: m.Admin, args: []string{"origin", "--config", m.Settings}})
	}
	s.members.SetUp()
	for _, n := range s.servers {
		s.start(n, program)
	}
	first := s.members[0]
	awaitLink := func(with string) {
		s.await("a link with "+with, func() bool {
			text, _ := os.ReadFile(filepath.Join(first.Data, "link"))
			s.link = strings.TrimSpace(string(text))
			return strings.Contains(s.link, with)
		})
	}
	awaitLink("key=")
	s.feed()
	for _, n := range s.servers {
		s.awaitHealth(n)
	}
	for _, role := range []string{"tracker", "relay"} {
		address := ports.Loopback()
		first.Output(first.Operate("group", "add", role, "http://"+address))
		awaitLink(address)
		n := &server{name: role, health: address, args: []string{role, s.link, "--listen", address, "--upload-mbps", "4"}}
		s.start(n, program)
		s.awaitHealth(n)
		s.servers = append(s.servers, n)
	}
	return s
}

func (s *show) feed() {
	ctx, token := s.t.Context(), must(ingest.ReadToken(filepath.Join(s.members[0].Data, "ingest.token")))
	feed := ingest.NewFeed(must(ingest.NewClient(s.members.Admins(), token)), slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})))
	feed.Acked = func(_ ingest.Segment, ack ingest.Ack) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.acked = append(s.acked, ack.Seq)
	}
	go feed.Run(ctx)
	go func() {
		for n, second := 0, time.Tick(time.Second); ctx.Err() == nil; n++ {
			feed.Add(clip.Segment(n, []int{200, 300, 500}))
			<-second
		}
	}()
}

func (s *show) watch(name, program string) {
	s.viewers = append(s.viewers, s.running(program).Watch(fmt.Sprint(name, " viewer ", len(s.viewers)+1), s.link, nil, loopback))
}

// viewing returns the layers that a viewer has played from its first picture.
func viewing(v *viewer) string { return strings.TrimLeft(v.Layers(time.Time{}), "0") }

// playOn waits for every viewer to report so many more segments.
func (s *show) playOn(segments int) {
	var from []int
	for _, v := range s.viewers {
		from = append(from, len(viewing(v)))
	}
	for i, v := range s.viewers {
		s.await(v.Name+" to play", func() bool { return len(viewing(v)) >= from[i]+segments })
	}
}

// roll restarts each server in turn as another program, and has a viewer of each version join meanwhile.
func (s *show) roll(program string, versions map[string]string) {
	for i, n := range s.servers {
		n.Stop()
		s.start(n, program)
		s.awaitHealth(n)
		if i%3 == 1 {
			for name, program := range versions {
				s.watch(name, program)
			}
		}
		s.playOn(3)
	}
}

// awaitEqualParts waits for viewers of each version to take more from the origin, and more from peers, and to serve more.
func (s *show) awaitEqualParts() {
	totals := func(version string) (bytes [3]int64) {
		for _, v := range s.viewers {
			if last := v.Status(); strings.HasPrefix(v.Name, version) {
				bytes = [3]int64{bytes[0] + last.FromOrigin, bytes[1] + last.FromPeers, bytes[2] + last.Served}
			}
		}
		return bytes
	}
	for _, version := range []string{"today's", "the next version's"} {
		before := totals(version)
		s.await(version+" viewers to take their part", func() bool {
			now := totals(version)
			return now[0] > before[0] && now[1] > before[1] && now[2] > before[2]
		})
	}
}

// check holds each viewer to an unbroken picture, the same as the others', with nobody blamed.
func (s *show) check(title string) {
	wantOneStream(s.t, s.viewers...)
	for _, v := range s.viewers {
		last := v.Status()
		if strings.Contains(viewing(v), "0") || last.Partings["broke_protocol"] > 0 || last.Programme.Title != title || last.FromPeers == 0 {
			s.t.Errorf("%s ended with %v", v.Name, v)
		}
		s.t.Logf("%s: %d segments, %d kB from peers, %d served; partings %v", v.Name, len(viewing(v)), last.FromPeers/1000, last.Served/1000, last.Partings)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, seq := range s.acked {
		if seq != uint32(i+1) {
			s.t.Fatalf("the encoder was given these numbers: %v", s.acked)
		}
	}
}

func TestEveryServerIsUpgradedInTurnAndPutBackWhileViewersOfBothVersionsPlay(t *testing.T) {
	today, next := program, must(future.Build(must(filepath.Abs("../../..")), t.TempDir()))
	versions := map[string]string{"today's": today, "the next version's": next}
	s := newShow(t)

	for name, program := range versions {
		s.watch(name, program)
		s.watch(name, program)
	}
	s.playOn(5)
	s.awaitEqualParts()
	s.roll(next, versions)

	// Today's viewers must read the lists that the next version signs.
	const title = "The replay"
	first := s.members[0]
	first.Program = next
	first.Output(first.Operate("match", "start", title))
	s.playOn(10)
	s.awaitEqualParts()
	s.roll(today, versions)
	s.playOn(8)
	s.check(title)
}
