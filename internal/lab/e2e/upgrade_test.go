//go:build future && linux

package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/servers"
	"layermesh/internal/lab/rig"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
)

var (
	firstUpgrade = flag.Uint64("upgrade-seed", 1, "the first seed of the random upgrades")
	upgrades     = flag.Uint64("upgrades", 4, "how many to make from each release")
)

// The commits of the releases.
const release04, release05 = "d3d9c289", "a45fed75"

// buildRelease compiles one from the repository's history.
func buildRelease(t *testing.T, commit string) string {
	source := t.TempDir()
	on(t).Shell("git -C ../../.. archive %s | tar -xC %q; cd %[2]q; go build -trimpath -o layermesh ./cmd/layermesh", commit, source)
	return filepath.Join(source, "layermesh")
}

// upgrade is a group of three on its way to today's program, and all that it has confirmed.
type upgrade struct {
	*show
	rng      *rand.Rand
	programs []string // each member's
	down     int      // the one that is, or -1
	count    int      // of the titles and relays that have been made up

	titles   map[string]string // their matches' states
	unsure   []string          // titles whose orders were not answered
	listed   map[string]bool   // the servers, apart from the members
	commands []string          // the relays among those that a command has added
	rollout  string            // or "" if none has been set
}

func newUpgrade(t *testing.T, from string, seed uint64) *upgrade {
	u := &upgrade{rng: rand.New(rand.NewPCG(seed, 0)), programs: []string{from, from, from}, down: -1, titles: map[string]string{}}
	u.show = &show{t: t, host: on(t).With("LAYERMESH_ORIGIN_LAYERS_KBPS=200,300,500", "LAYERMESH_ORIGIN_DELAY_MS=4000")}
	for i := range u.programs {
		data := filepath.Join(t.TempDir(), "data")
		m := rig.Member{Host: u.running(from), Settings: data + ".toml", Data: data}
		m.Listen, m.Admin, m.Mates = ports.Loopback(), ports.Loopback(), ports.Loopback()
		u.members = append(u.members, m)
		u.servers = append(u.servers, &server{name: fmt.Sprint("member ", i+1), health: m.Admin, args: []string{"origin", "-c", m.Settings}})
	}
	const cdn, tracker, relay = "http://127.0.0.1:1", "http://127.0.0.1:2", "http://127.0.0.1:3"
	u.listed = map[string]bool{cdn: true, tracker: true, relay: true}
	u.members.SetUp(fmt.Sprintf("cdn = %q\ntrackers = [%q]\nrelays = [%q]", cdn, tracker, relay))
	u.startAll()
	u.schedule()
	u.feed()
	return u
}

func (u *upgrade) startAll() {
	for i, n := range u.servers {
		u.start(n, u.programs[i])
	}
	u.down = -1
	u.awaitRunning()
}

func (u *upgrade) awaitRunning() {
	for i, m := range u.members {
		if i != u.down {
			u.await(m.Admin+" to have the programme", func() bool { return u.programme(i) != nil && m.Port(http.DefaultClient).Describe().Link != "" })
			u.awaitHealth(u.servers[i])
		}
	}
}

// up returns any member that is running, with the commands of its own release.
func (u *upgrade) up() (int, rig.Member) {
	i := u.rng.IntN(len(u.members))
	if i == u.down {
		i = (i + 1) % len(u.members)
	}
	m := u.members[i]
	m.Program = u.programs[i]
	return i, m
}

func (u *upgrade) order(command string, args ...string) {
	i, m := u.up()
	u.t.Log("member", i+1, command, args)
	m.Output(m.Operate(command, args...))
}

type listedMatch struct {
	ID           int
	Title, State string
	First, Last  int
}

// programme returns nil if the member gives none.
func (u *upgrade) programme(i int) []listedMatch {
	code, body := u.members[i].Port(http.DefaultClient).Ask(http.MethodGet, "/programme", "")
	var p struct{ Matches []listedMatch }
	if code != http.StatusOK || json.Unmarshal(body, &p) != nil {
		return nil
	}
	return append([]listedMatch{}, p.Matches...)
}

func (u *upgrade) title() string {
	u.count++
	return fmt.Sprint("Match ", u.count)
}

func (u *upgrade) schedule() {
	title := u.title()
	u.order("match", "schedule", title, "--in", fmt.Sprint(1+u.rng.IntN(99), "h"))
	u.titles[title] = "scheduled"
}

// amend cancels a match that is scheduled, or gives it another title.
func (u *upgrade) amend() {
	i, _ := u.up()
	all := slices.DeleteFunc(u.programme(i), func(m listedMatch) bool { return u.titles[m.Title] != "scheduled" })
	if len(all) == 0 {
		return
	}
	m := all[u.rng.IntN(len(all))]
	if delete(u.titles, m.Title); u.rng.IntN(2) == 0 {
		u.order("match", "cancel", fmt.Sprint(m.ID))
		return
	}
	title := u.title()
	u.order("match", "change", fmt.Sprint(m.ID), "--title", title)
	u.titles[title] = "scheduled"
}

func (u *upgrade) taken() int {
	u.mu.Lock()
	defer u.mu.Unlock()
	return len(u.acked)
}

// play is at times long enough for the orders before it to be folded into the base of a log.
func (u *upgrade) play() {
	title, goal := u.title(), u.taken()+2+6*u.rng.IntN(2)
	u.order("match", "start", title)
	u.await(title+" to have video", func() bool { return u.taken() >= goal })
	u.order("match", "end")
	u.titles[title] = "ended"
}

func (u *upgrade) changeRelays() {
	if len(u.commands) > 0 && u.rng.IntN(2) == 0 {
		u.order("group", "retire", "relay", u.commands[0])
		delete(u.listed, u.commands[0])
		u.commands = u.commands[1:]
		return
	}
	u.count++
	relay := fmt.Sprint("http://127.0.0.1:4/", u.count)
	u.order("group", "add", "relay", relay)
	u.listed[relay], u.commands = true, append(u.commands, relay)
}

// takeDown stops or kills a member, while an order is on its way.
func (u *upgrade) takeDown() {
	_, m := u.up()
	title := u.title()
	order := m.Operate("match", "schedule", title, "--in", "200h")
	m.Must(order.Start())
	time.Sleep(time.Duration(u.rng.IntN(300)) * time.Millisecond)
	u.down, _ = u.up()
	if u.t.Log("member", u.down+1, "goes down, beside the order for", title); u.rng.IntN(2) == 0 {
		u.servers[u.down].Kill()
	} else {
		u.servers[u.down].Stop()
	}
	if order.Wait() == nil {
		u.titles[title] = "scheduled"
	} else {
		u.unsure = append(u.unsure, title)
	}
	u.awaitRunning()
}

func (u *upgrade) bringUp(as string) {
	u.t.Log("member", u.down+1, "starts; today's:", as == program)
	u.programs[u.down] = as
	u.start(u.servers[u.down], as)
	u.down = -1
	u.awaitRunning()
}

func (u *upgrade) upgradeAll() {
	u.t.Log("all are stopped, and upgraded")
	for i, n := range u.servers {
		if u.programs[i] = program; i != u.down {
			n.Stop()
		}
	}
	u.startAll()
}

func (u *upgrade) step(hasRollout bool) {
	switch draw := u.rng.IntN(20); {
	case draw < 2:
		u.schedule()
	case draw < 5:
		u.amend()
	case draw < 8:
		u.play()
	case draw < 10:
		u.changeRelays()
	case draw < 12 && hasRollout:
		u.rollout = fmt.Sprint(10 * u.rng.IntN(3))
		u.order("rollout", u.rollout)
	case draw < 12:
	case u.down < 0:
		u.takeDown()
	case draw == 12:
		u.upgradeAll()
	case draw == 13:
		u.bringUp(u.programs[u.down])
	default:
		u.bringUp(program)
	}
}

// differs returns how a member differs from what was confirmed, or "".
func (u *upgrade) differs(i int) string {
	m, titles, listed := u.members[i], map[string]string{}, map[string]bool{}
	for _, match := range u.programme(i) {
		if !slices.Contains(u.unsure, match.Title) {
			titles[match.Title] = match.State
		}
	}
	admin := m.Port(http.DefaultClient)
	_, fragment, _ := strings.Cut(admin.Describe().Link, "#")
	link := must(url.ParseQuery(fragment))
	for _, address := range slices.Concat(link["cdn"], link["tracker"], link["relay"]) {
		if !slices.ContainsFunc(u.members, func(m rig.Member) bool { return strings.Contains(address, m.Listen) }) {
			listed[address] = true
		}
	}
	_, rollout := admin.Ask(http.MethodGet, "/rollout", "")
	switch {
	case !maps.Equal(titles, u.titles):
		return fmt.Sprintf("it has the matches %v, and not %v", titles, u.titles)
	case !maps.Equal(listed, u.listed):
		return fmt.Sprintf("it lists %v, and not %v", listed, u.listed)
	case u.rollout != "" && !strings.Contains(string(rollout), `"percent":`+u.rollout+","):
		return fmt.Sprintf("it has the rollout %s, and not %s", rollout, u.rollout)
	}
	return ""
}

// unarchived returns a segment that was acknowledged, and that a member's archive lacks or has in no match, or "".
func (u *upgrade) unarchived(i int) string {
	u.mu.Lock()
	acked := slices.Clone(u.acked)
	u.mu.Unlock()
	matches := u.programme(i)
	for _, seq := range acked {
		files := must(filepath.Glob(filepath.Join(u.members[i].Data, "archive", "*", "*", fmt.Sprintf("%010d*.segment", seq))))
		has := func(m listedMatch) bool { return m.First <= int(seq) && int(seq) <= m.Last }
		if len(files) == 0 || !slices.ContainsFunc(matches, has) {
			return fmt.Sprintf("segment %d has the files %v, and the matches are %v", seq, files, matches)
		}
	}
	return ""
}

func (u *upgrade) want(fault func(member int) string) {
	for i := range u.members {
		if i != u.down && !rig.Await(time.Minute, 100*time.Millisecond, func() bool { return fault(i) == "" }) {
			u.t.Fatalf("member %d: %s; the three have %v, %v and %v", i+1, fault(i), u.programme(0), u.programme(1), u.programme(2))
		}
	}
}

// wantRest fails if members of two releases keep undoing each other's work. The file has the version of the list.
func (u *upgrade) wantRest() {
	_, m := u.up()
	read := func() string {
		text, _ := os.ReadFile(filepath.Join(m.Data, "commanded")) // there is none until a command
		return string(text)
	}
	u.await("the list of servers to stay as it is", func() bool {
		was := read()
		time.Sleep(time.Second)
		return read() == was
	})
}

func (u *upgrade) finish() {
	time.Sleep(5 * time.Second) // in which the archives are compared
	u.want(u.differs)
	u.want(u.unarchived)
}

func TestAGroupIsUpgradedInAnyOrderAndLosesNothing(t *testing.T) {
	for _, commit := range []string{release04, release05} {
		from := buildRelease(t, commit)
		for seed := *firstUpgrade; seed < *firstUpgrade+*upgrades; seed++ {
			t.Run(fmt.Sprint(commit, "/", seed), func(t *testing.T) {
				t.Parallel()
				u := newUpgrade(t, from, seed)
				for steps := 0; steps < 10 || u.down >= 0 || slices.Contains(u.programs, from); steps++ {
					u.step(commit != release04)
					u.want(u.differs)
					u.wantRest()
				}
				u.finish()
			})
		}
	}
}

func TestAnUpgradeBringsBackTheServersThatRelease05Dropped(t *testing.T) {
	next := buildRelease(t, release05)
	u := newUpgrade(t, buildRelease(t, release04), 1)
	u.play()
	for i, n := range u.servers {
		n.Stop()
		u.down = i
		u.bringUp(next)
		time.Sleep(2 * time.Second)
	}
	if !strings.HasPrefix(u.differs(0), "it lists") {
		t.Fatal("release 0.5 has not dropped them")
	}
	u.upgradeAll()
	u.finish()
}

// swap restarts a member as a program. Another then leads.
func (u *upgrade) swap(member int, as string) {
	u.servers[member].Stop()
	u.down = member
	u.awaitRunning()
	u.bringUp(as)
}

func TestAMatchThatEndsBesideRelease04KeepsItsLastSegment(t *testing.T) {
	old := buildRelease(t, release04)
	u := newUpgrade(t, old, 1)
	u.swap(0, program)
	u.swap(1, program)
	u.swap(2, old)
	for range 2 {
		u.play()
		time.Sleep(8 * time.Second) // until its orders are folded into the base of each log
	}
	u.swap(2, program)
	u.finish()
	u.await("the members to have one programme", func() bool { return slices.Equal(u.programme(0), u.programme(2)) })
	u.swap(0, program)
	u.swap(1, program)
	u.schedule()
	u.want(u.differs)
	if all := u.programme(2); slices.ContainsFunc(all, func(m listedMatch) bool { return m.ID > len(all) }) {
		t.Errorf("the matches' numbers have jumped: %v", all)
	}
}

func TestAMemberThatIsRebuiltWithRelease04TakesNoServerAway(t *testing.T) {
	old := buildRelease(t, release04)
	u := newUpgrade(t, old, 1)
	late := u.members[2]
	secrets := late.Secrets()
	u.changeRelays()
	u.play()
	u.upgradeAll()
	u.await("the list to have UDP ports", func() bool { return len(u.signedLink().Direct) > 0 })
	u.servers[2].Stop()
	late.Blank(secrets)
	u.down = 2
	u.bringUp(old)
	u.wantRest()
	u.want(u.differs)
	u.swap(2, program)
	u.finish()
}

func (u *upgrade) signedLink() streamlink.Link {
	return must(streamlink.Parse(u.members[0].Port(http.DefaultClient).Describe().Link))
}

// takesVisitsByUDP reports whether a tracker opens a data channel.
func takesVisitsByUDP(address string, d servers.Direct) bool {
	stack := must(rtc.Listen(rtc.Config{Listen: "127.0.0.1:0"}))
	defer stack.Close()
	ended := make(chan struct{}, 1)
	end := func() {
		select {
		case ended <- struct{}{}:
		default:
		}
	}
	stack.Fallback = func(_ string, ev transport.Events) transport.Pipe { return stack.Socket("ws://127.0.0.1:1", ev) }
	pipe := stack.Call(address, d, transport.Events{Opened: func() {}, Message: func(transport.Lane, []byte) { end() }, Closed: end})
	defer pipe.Close()
	<-ended
	return pipe.(transport.Called).IsDirect()
}

func TestATrackerTakesVisitsByUDPThoughItOrItsOriginIsOfRelease05(t *testing.T) {
	old := buildRelease(t, release05)
	for name, programs := range map[string][2]string{"the origin is": {old, program}, "the tracker is": {program, old}} {
		t.Run(name, func(t *testing.T) {
			u := newUpgrade(t, programs[0], 1)
			listen := ports.Loopback()
			address := "http://" + listen
			u.order("group", "add", "tracker", address)
			u.await("the link to have its UDP port", func() bool { return u.signedLink().Direct[address] != "" })
			link := u.signedLink()
			u.start(&server{name: "tracker", args: []string{"tracker", link.String(), "--listen", listen, "--upload-mbps", "4"}}, programs[1])
			u.await("a visit by UDP", func() bool { return takesVisitsByUDP(address, link.Direct[address]) })
		})
	}
}
