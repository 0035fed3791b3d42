//go:build future && linux

package future

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/ports"
	"layermesh/internal/programs/watch"
	"layermesh/internal/video/clip"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for limit := time.Now().Add(time.Minute); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("gave up waiting until " + what)
		}
	}
}

func get(address string) (ok bool, body string) {
	reply, err := http.Get(address)
	if err != nil {
		return false, ""
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body)
	return reply.StatusCode == http.StatusOK, string(text)
}

// node is a process, through all its restarts. Its folder has what it has printed.
type node struct {
	t            *testing.T
	name, folder string
	health       string
	args         []string
	cmd          *exec.Cmd
}

func newNode(t *testing.T, name string) *node {
	n := &node{t: t, name: name, folder: t.TempDir()}
	t.Cleanup(func() {
		if n.stop(); t.Failed() {
			t.Logf("%s said:\n%s", name, n.read("log"))
		}
	})
	return n
}

func (n *node) command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.Env = n.folder, append(os.Environ(), "LAYERMESH_ORIGIN_UPLOAD_MBPS=4", "LAYERMESH_ORIGIN_LAYERS_KBPS=200,300,500")
	return cmd
}

// do runs a command that ends, and returns what it printed.
func (n *node) do(program, input string, args ...string) string {
	cmd := n.command(program, args...)
	cmd.Stdin, cmd.Stderr = strings.NewReader(input), n.t.Output()
	return string(must(cmd.Output()))
}

func (n *node) start(program string) {
	open := func(name string) *os.File {
		return must(os.OpenFile(filepath.Join(n.folder, name), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	}
	out, log := open("out"), open("log")
	defer out.Close()
	defer log.Close()
	n.cmd = n.command(program, n.args...)
	n.cmd.Stdout, n.cmd.Stderr = out, log
	if err := n.cmd.Start(); err != nil {
		n.t.Fatal(err)
	}
}

func (n *node) stop() {
	if n.cmd != nil {
		n.cmd.Process.Signal(syscall.SIGTERM)
		n.cmd.Wait()
		n.cmd = nil
	}
}

func (n *node) awaitHealth() {
	await(n.t, n.name+" is healthy", func() bool { ok, _ := get(n.health); return ok })
}

func (n *node) read(name string) []byte {
	text, _ := os.ReadFile(filepath.Join(n.folder, name))
	return text
}

// viewing returns a viewer's plays from its first picture, and its statuses.
func (n *node) viewing() (plays []watch.PlayLine, statuses []watch.StatusLine) {
	for text := range bytes.Lines(n.read("out")) {
		var line watch.Line
		switch json.Unmarshal(text, &line); {
		case line.Play != nil && (plays != nil || line.Play.Layers > 0):
			plays = append(plays, *line.Play)
		case line.Status != nil:
			statuses = append(statuses, *line.Status)
		}
	}
	return plays, statuses
}

// show is a group of three with a lone tracker and a relay, in a match.
type show struct {
	t                *testing.T
	link             string
	members, servers []*node // the members are servers too
	admins           []string
	viewers          []*node

	mu    sync.Mutex
	acked []uint32
}

func newShow(t *testing.T, program string) *show {
	s, group := &show{t: t}, []string{ports.Loopback(), ports.Loopback(), ports.Loopback()}
	var secrets string
	for i, address := range group {
		m, admin := newNode(t, fmt.Sprint("member ", i+1)), ports.Loopback()
		settings := fmt.Sprintf("data = 'data'\nlisten = %q\nadmin = %q\nmember = %q\nmembers = ['%s']\n", ports.Loopback(), admin, address, strings.Join(group, "', '"))
		if err := os.WriteFile(filepath.Join(m.folder, "origin.toml"), []byte(settings), 0o600); err != nil {
			t.Fatal(err)
		}
		if i == 0 {
			m.do(program, "", "group", "new", "--config", "origin.toml")
			secrets = m.do(program, "", "group", "export", "--config", "origin.toml")
		} else {
			m.do(program, secrets, "group", "import", "--config", "origin.toml")
		}
		m.args, m.health = []string{"origin", "--config", "origin.toml"}, "http://"+admin+"/healthz"
		m.start(program)
		s.members, s.servers, s.admins = append(s.members, m), append(s.servers, m), append(s.admins, "http://"+admin)
	}
	first := s.members[0]
	await(t, "there is a link", func() bool { return len(first.read("data/link")) > 0 })
	s.feed()
	for _, m := range s.members {
		m.awaitHealth()
	}
	for _, role := range []string{"tracker", "relay"} {
		n, address := newNode(t, role), ports.Loopback()
		first.do(program, "", "group", "add", role, "http://"+address, "--config", "origin.toml")
		await(t, "the link has it", func() bool { return bytes.Contains(first.read("data/link"), []byte(address)) })
		s.link = strings.TrimSpace(string(first.read("data/link")))
		n.args, n.health = []string{role, s.link, "--listen", address, "--upload-mbps", "4"}, "http://"+address+"/healthz"
		n.start(program)
		n.awaitHealth()
		s.servers = append(s.servers, n)
	}
	return s
}

func (s *show) feed() {
	ctx, token := s.t.Context(), must(ingest.ReadToken(filepath.Join(s.members[0].folder, "data/ingest.token")))
	feed := ingest.NewFeed(must(ingest.NewClient(strings.Join(s.admins, ","), token)), slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})))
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
	v := newNode(s.t, fmt.Sprint(name, " viewer ", len(s.viewers)+1))
	v.args = []string{"watch", s.link, "--json", "--udp", "127.0.0.1:0"}
	v.start(program)
	s.viewers = append(s.viewers, v)
}

// playOn waits for every viewer to report so many more segments.
func (s *show) playOn(segments int) {
	var from []int
	for _, v := range s.viewers {
		plays, _ := v.viewing()
		from = append(from, len(plays))
	}
	for i, v := range s.viewers {
		await(s.t, v.name+" plays", func() bool { plays, _ := v.viewing(); return len(plays) >= from[i]+segments })
	}
}

// roll restarts each server in turn as another program, and has a viewer of each version join meanwhile.
func (s *show) roll(program string, versions map[string]string) {
	for i, n := range s.servers {
		n.stop()
		n.start(program)
		n.awaitHealth()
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
			if _, statuses := v.viewing(); strings.HasPrefix(v.name, version) {
				last := statuses[len(statuses)-1]
				bytes = [3]int64{bytes[0] + last.FromOrigin, bytes[1] + last.FromPeers, bytes[2] + last.Served}
			}
		}
		return bytes
	}
	for _, version := range []string{"today's", "the next version's"} {
		before := totals(version)
		await(s.t, version+" viewers take their part", func() bool {
			now := totals(version)
			return now[0] > before[0] && now[1] > before[1] && now[2] > before[2]
		})
	}
}

// check holds each viewer to an unbroken picture, the same as the others', with nobody blamed.
func (s *show) check(title string) {
	digests := map[[2]int]string{}
	for _, v := range s.viewers {
		plays, statuses := v.viewing()
		for i, p := range plays {
			key := [2]int{int(p.Seq), p.Layers}
			if p.Layers == 0 || p.Seq != plays[0].Seq+uint32(i) || digests[key] != "" && digests[key] != p.SHA256 {
				s.t.Errorf("%s, whose first was %d, played %+v in place %d", v.name, plays[0].Seq, p, i)
			}
			digests[key] = p.SHA256
		}
		last, parents := statuses[len(statuses)-1], 0
		for _, status := range statuses {
			parents = max(parents, status.Parents)
		}
		if last.Partings["broke_protocol"] > 0 || last.Programme == nil || last.Programme.Title != title || last.FromPeers == 0 {
			s.t.Errorf("%s ended with %+v", v.name, last)
		}
		s.t.Logf("%s: %d segments, up to %d parents, %d kB from peers, %d served; partings %v", v.name, len(plays), parents, last.FromPeers/1000, last.Served/1000, last.Partings)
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
	module := must(filepath.Abs("../../.."))
	today, next := filepath.Join(module, "bin/layermesh"), must(Build(module, t.TempDir()))
	versions := map[string]string{"today's": today, "the next version's": next}
	s := newShow(t, today)

	for name, program := range versions {
		s.watch(name, program)
		s.watch(name, program)
	}
	s.playOn(5)
	s.awaitEqualParts()
	s.roll(next, versions)

	// Today's viewers must read the lists that the next version signs.
	const title = "The replay"
	s.members[0].do(next, "", "match", "start", title, "--config", "origin.toml")
	s.playOn(10)
	s.awaitEqualParts()
	s.roll(today, versions)
	s.playOn(8)
	s.check(title)
}
