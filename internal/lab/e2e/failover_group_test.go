//go:build linux && failover

package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/lab/rig"
)

const (
	groupIP      = "10.9.0.1"
	groupSize    = 3
	groupSegment = time.Second
	groupDelay   = 8 * time.Second
	// noUDP is the group id of processes whose UDP the firewall drops.
	noUDP = 7100
)

// Each member has three ports, and a group id by which the firewall knows what it sends.
func publicPort(i int) int { return 8100 + i }
func adminPort(i int) int  { return 8200 + i }
func memberPort(i int) int { return 8300 + i }
func groupID(i int) uint32 { return uint32(7000 + i) }

// group is three origins and two encoders, each a process.
type group struct {
	*testing.T
	host     rig.Host
	members  rig.Group
	secrets  []byte
	origins  [groupSize]*rig.Process
	encoders [2]*rig.Process

	mu        sync.Mutex
	announced []announcement // the first of each number, in order
	due       map[int]int64
	turn      int // the encoder that last took over
}

type announcement struct {
	seq     int
	at, due time.Time
}

var wired sync.Once

// newGroup returns one once it is on air.
func newGroup(t *testing.T, settings ...string) *group {
	g := &group{T: t, host: on(t), due: map[int]int64{}}
	g.host.Claim("test-failover")
	wired.Do(func() { g.host.AddLAN(groupIP) })
	g.host.Filter("no_udp", "output", fmt.Sprintf("meta skgid %d meta l4proto udp drop", noUDP))
	g.host.Env, g.host.Session = []string{"GOMAXPROCS=2", "XDG_CACHE_HOME=" + g.host.Logs}, true // a shell would hang up on one that is frozen
	for i := range groupSize {
		data := filepath.Join(g.host.Logs, fmt.Sprint("member", i))
		g.members = append(g.members, rig.Member{Host: g.as(groupID(i)), Settings: data + ".toml", Data: data,
			Listen: fmt.Sprint(groupIP, ":", publicPort(i)), Admin: fmt.Sprint("127.0.0.1:", adminPort(i)), Mates: fmt.Sprint("127.0.0.1:", memberPort(i))})
	}
	g.secrets = g.members.SetUp(append(settings, "upload_mbps = 4", "log_level = 'debug'")...)
	for i := range groupSize {
		g.startOrigin(i)
	}
	g.startEncoder(0)
	g.awaitWhole()
	g.startEncoder(1)
	return g
}

func (g *group) as(gid uint32) rig.Host {
	h := g.host
	h.GID = gid
	return h
}

func (g *group) await(what string, holds func() bool) {
	g.Helper()
	eventually(g.T, time.Minute, what, holds)
}

// eachMember formats one of each member's ports.
func eachMember(format string, port func(int) int) (all []string) {
	for i := range groupSize {
		all = append(all, fmt.Sprintf(format, port(i)))
	}
	return all
}

var announcedLine = regexp.MustCompile(`announced seq=(\d+) due_ms=(\d+)`)

func (g *group) startOrigin(i int) {
	g.origins[i] = g.members[i].Serve(rig.Job{Name: fmt.Sprint("member", i), HearLog: true, Hear: func(line string) {
		if m := announcedLine.FindStringSubmatch(line); m != nil {
			seq, _ := strconv.Atoi(m[1])
			due, _ := strconv.ParseInt(m[2], 10, 64)
			g.announce(seq, due)
		}
	}})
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
	g.encoders[i] = g.host.Run(rig.Job{Name: fmt.Sprint("encoder", i), HearLog: true, Hear: func(line string) {
		g.mu.Lock()
		defer g.mu.Unlock()
		if strings.Contains(line, "took over") {
			g.turn = i
		} else if strings.Contains(line, "standing by") && len(standing) == 0 {
			standing <- struct{}{}
		}
	}}, "encode", "test", "--origin", g.members.Admins(), "--token-file", filepath.Join(g.members[0].Data, "ingest.token"),
		"--size", "640x360", "--layers-kbps", "300,600", "--preset", "ultrafast")
	g.await("an encoder", func() bool { return len(standing) > 0 || g.encoders[1] == nil && len(g.since(began)) > 0 })
}

func (g *group) describe(i int) rig.Description {
	return g.members[i].Port(&http.Client{Timeout: time.Second}).Describe()
}

// awaitWhole waits until every member is on air and has caught up, and returns which leads.
func (g *group) awaitWhole() (leader int) {
	g.await("the whole group to be on air", func() bool {
		leaders := 0
		for i := range groupSize {
			d := g.describe(i)
			if d.Status != "on_air" || d.Link == "" {
				return false
			} else if d.Leads() {
				leader, leaders = i, leaders+1
			}
		}
		return leaders == 1
	})
	return leader
}

// cutOff drops all between a member and the others, and the encoders. Its viewers still reach it.
func (g *group) cutOff(i int) (mend func()) {
	own := fmt.Sprintf("{ %d, %d } drop", memberPort(i), adminPort(i))
	g.host.Filter("cut", "output", "tcp dport "+own, "tcp sport "+own,
		fmt.Sprintf("meta skgid %d tcp dport { %s } drop", groupID(i), strings.Join(eachMember("%d", memberPort), ",")))
	return func() { g.host.Unfilter("cut") }
}
