//go:build linux && failover

package failover

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

var program = flag.String("program", "../../../bin/layermesh", "the program under test")

const (
	host     = "10.9.0.1"
	members  = 3
	segment  = time.Second
	delay    = 8 * time.Second
	patience = time.Minute
)

// Each member has three ports, and a group id by which the firewall knows what it sends.
func publicPort(i int) int { return 8100 + i }
func adminPort(i int) int  { return 8200 + i }
func memberPort(i int) int { return 8300 + i }
func groupID(i int) uint32 { return uint32(7000 + i) }

// group is three origins and two encoders, each a process.
type group struct {
	*testing.T
	dir      string
	origins  [members]*process
	encoders [2]*process

	mu        sync.Mutex
	announced []announcement // the first of each number, in order
	due       map[int]int64
	turn      int // the encoder that last took over
}

type announcement struct {
	seq     int
	at, due time.Time
}

type process struct {
	*exec.Cmd
	gone chan struct{}
}

func (p *process) kill() {
	p.Process.Kill()
	<-p.gone
}

// run starts the program, and gives each line that it prints to hear, and to a log.
func (g *group) run(name string, gid uint32, hear func(line string), args ...string) *process {
	return g.launch(name, gid, hear, exec.Command(*program, args...))
}

// launch is run for any command.
func (g *group) launch(name string, gid uint32, hear func(line string), cmd *exec.Cmd) *process {
	log, err := os.OpenFile(filepath.Join(g.dir, name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	g.must(err)
	p := &process{cmd, make(chan struct{})}
	p.Env = append(os.Environ(), "GOMAXPROCS=2", "XDG_CACHE_HOME="+g.dir)
	p.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Gid: gid}, Pdeathsig: syscall.SIGKILL, Setsid: true} // a shell would hang up on one that is frozen
	out, err := p.StdoutPipe()
	g.must(err)
	p.Stderr = p.Stdout
	g.must(p.Start())
	go func() {
		defer close(p.gone)
		defer log.Close()
		for lines := bufio.NewScanner(io.TeeReader(out, log)); lines.Scan(); {
			hear(lines.Text())
		}
		p.Wait() // every process ends by being killed
	}()
	g.Cleanup(p.kill)
	return p
}

func (g *group) must(err error) {
	g.Helper()
	if err != nil {
		g.Fatal(err)
	}
}

func (g *group) shell(format string, args ...any) {
	g.Helper()
	if out, err := exec.Command("sh", "-ec", fmt.Sprintf(format, args...)).CombinedOutput(); err != nil {
		g.Fatalf("%v: %s", err, out)
	}
}

func (g *group) await(what string, holds func() bool) {
	g.Helper()
	for limit := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(limit) {
			g.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (g *group) data(i int) string     { return filepath.Join(g.dir, fmt.Sprint("member", i)) }
func (g *group) settings(i int) string { return g.data(i) + ".toml" }

// newGroup sets one up as docs/operators/group.md says, and returns once it is on air. The logs of a test that fails are kept.
func newGroup(t *testing.T, settings ...string) *group {
	dir, err := os.MkdirTemp("", "failover-")
	g := &group{T: t, dir: dir, due: map[int]int64{}}
	g.must(err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the logs are in", dir)
		} else {
			os.RemoveAll(dir)
		}
	})
	for i := range members {
		g.must(os.WriteFile(g.settings(i), fmt.Appendf(nil, "data = %q\nlisten = '%s:%d'\nadmin = '127.0.0.1:%d'\nmembers = [%s]\nmember = '127.0.0.1:%d'\nupload_mbps = 4\nlog_level = 'debug'\n%s",
			g.data(i), host, publicPort(i), adminPort(i), each("'127.0.0.1:%d'", memberPort), memberPort(i), strings.Join(settings, "\n")), 0o600))
		if i == 0 {
			g.shell("%s group -c %s new; %[1]s group -c %[2]s export >%s/secrets", *program, g.settings(i), dir)
		} else {
			g.wipe(i)
		}
		g.startOrigin(i)
	}
	g.startEncoder(0)
	g.awaitWhole()
	g.startEncoder(1)
	return g
}

// wipe gives a member a new disk, with only the group's secrets on it.
func (g *group) wipe(i int) {
	g.shell("rm -rf %s; %s group -c %s import <%s/secrets", g.data(i), *program, g.settings(i), g.dir)
}

func each(format string, port func(int) int) string {
	var all []string
	for i := range members {
		all = append(all, fmt.Sprintf(format, port(i)))
	}
	return strings.Join(all, ",")
}

var announcedLine = regexp.MustCompile(`announced seq=(\d+) due_ms=(\d+)`)

func (g *group) startOrigin(i int) {
	g.origins[i] = g.run(fmt.Sprint("member", i), groupID(i), func(line string) {
		if m := announcedLine.FindStringSubmatch(line); m != nil {
			seq, _ := strconv.Atoi(m[1])
			due, _ := strconv.ParseInt(m[2], 10, 64)
			g.announce(seq, due)
		}
	}, "origin", "-c", g.settings(i))
}

// announce takes a member's word that it has announced a segment. All share this machine's clock.
func (g *group) announce(seq int, due int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if was, before := g.due[seq]; before && was != due {
		g.Errorf("number %d was due at %d, and then at %d", seq, was, due)
	} else if !before {
		g.due[seq], g.announced = due, append(g.announced, announcement{seq, time.Now(), time.UnixMilli(due)})
	}
}

// since returns the announcements from a time on.
func (g *group) since(t time.Time) (later []announcement) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, a := range g.announced {
		if a.at.After(t) {
			later = append(later, a)
		}
	}
	return later
}

// startEncoder returns once the encoder is feeding the broadcast, or is standing by.
func (g *group) startEncoder(i int) {
	began, standing := time.Now(), make(chan struct{}, 1)
	g.encoders[i] = g.run(fmt.Sprint("encoder", i), 0, func(line string) {
		g.mu.Lock()
		defer g.mu.Unlock()
		if strings.Contains(line, "took over") {
			g.turn = i
		} else if strings.Contains(line, "standing by") && len(standing) == 0 {
			standing <- struct{}{}
		}
	}, "encode", "test", "--origin", each("http://127.0.0.1:%d", adminPort), "--token-file", filepath.Join(g.data(0), "ingest.token"),
		"--size", "640x360", "--layers-kbps", "300,600", "--preset", "ultrafast")
	g.await("an encoder", func() bool { return len(standing) > 0 || g.encoders[1] == nil && len(g.since(began)) > 0 })
}

// description is what a member says of its group.
type description struct {
	Link    string
	Status  string
	Members []struct{ State string }
}

// asOperator returns a request to a member's admin port.
func (g *group) asOperator(i int, path string) *http.Request {
	token, _ := os.ReadFile(filepath.Join(g.data(i), "admin.token"))
	r, err := http.NewRequest(http.MethodGet, fmt.Sprintf("http://127.0.0.1:%d%s", adminPort(i), path), nil)
	g.must(err)
	r.SetBasicAuth("", strings.TrimSpace(string(token)))
	return r
}

func (g *group) describe(i int) (d description) {
	if resp, err := (&http.Client{Timeout: time.Second}).Do(g.asOperator(i, "/group")); err == nil {
		defer resp.Body.Close()
		json.NewDecoder(resp.Body).Decode(&d) // an answer that cannot be read describes nothing
	}
	return d
}

// awaitWhole waits until every member is on air and has caught up, and returns which leads.
func (g *group) awaitWhole() (leader int) {
	g.await("the whole group to be on air", func() bool {
		leaders := 0
		for i := range members {
			d := g.describe(i)
			if d.Status != "on_air" || d.Link == "" {
				return false
			} else if d.Members[i].State == "leading" {
				leader, leaders = i, leaders+1
			}
		}
		return leaders == 1
	})
	return leader
}

// cutOff drops all between a member and the others, and the encoders. Its viewers still reach it.
func (g *group) cutOff(i int) (mend func()) {
	g.shell(`nft 'add table ip cut; add chain ip cut out { type filter hook output priority 0; }
		add rule ip cut out tcp dport { %d, %d } drop; add rule ip cut out tcp sport { %[1]d, %[2]d } drop
		add rule ip cut out meta skgid %d tcp dport { %s } drop'`, memberPort(i), adminPort(i), groupID(i), each("%d", memberPort))
	return func() { g.shell("nft delete table ip cut") }
}
