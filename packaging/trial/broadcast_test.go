//go:build chart

package trial

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

var (
	program = flag.String("program", "../../bin/layermesh", "the program, as the image would have it")
	logs    = flag.String("logs", "../../bin/trial", "where to leave every process's log")
)

var members = []string{"live-member-0", "live-member-1", "live-member-2"}

// viewer is a `layermesh watch` out in the world.
type viewer struct {
	t    *testing.T
	name string
	stop func()
}

type play struct {
	Seq, Layers int
	DueMs       int64 `json:"due_ms"`
}

func watch(t *testing.T, name, link string) viewer {
	return viewer{t, name, start(t, name, fmt.Sprintf("%slayermesh watch '%s' --json --quiet", outside, strings.TrimSpace(link)))}
}

// played returns how many segments it has. From its first picture on, it must play every number in turn, with no pause in the broadcast.
func (v viewer) played() (n int) {
	text, _ := os.ReadFile(filepath.Join(work, "logs", v.name+".log"))
	var last play
	for line := range strings.Lines(string(text)) {
		var e struct{ Play, Missed *play }
		json.Unmarshal([]byte(line), &e)
		if n > 0 && (e.Missed != nil || e.Play != nil && (e.Play.Seq != last.Seq+1 || e.Play.Layers == 0 || e.Play.DueMs > last.DueMs+1500)) {
			v.t.Fatalf("after segment %d, %s reports %s", last.Seq, v.name, line)
		} else if e.Play != nil && e.Play.Layers > 0 {
			n, last = n+1, *e.Play
		}
	}
	return n
}

// playsOn waits for more segments than it could have had in hand.
func (v viewer) playsOn(when string) {
	want := v.played() + 12
	await(v.t, v.name+" has played on "+when, func() bool { return v.played() >= want })
}

func TestTheChartBroadcastsThroughFaultsAndPrometheusSeesThem(t *testing.T) {
	const passphrase = "a-long-secret"
	k := newCluster(t, render(t, "-f", "testdata/broadcast.yaml"), *program, *logs, map[string]string{
		"a.example.org": "203.0.113.1", "b.example.org": "203.0.113.2", "c.example.org": "203.0.113.3", "tracker1.example.org": "203.0.113.11",
		"relay1.example.org": "203.0.113.21", "world.example.org": worldIP, "stun.example.org": worldIP, "packager.example.org": nodeIP,
	})
	startWorld(t)
	k.setSecret("feed", map[string]string{"LAYERMESH_FEED_PASSPHRASE": passphrase})
	install := func() map[string]string {
		for name := range k.pods {
			k.create(name)
		}
		files := k.follow()
		for name := range k.pods {
			k.awaitReady(name)
		}
		files["link"] = k.exec(members[0], "origin", "sh", "-c", "until layermesh group list --channel main | grep ^https; do sleep 1; done") // the notes take either channel's
		return files
	}
	start(t, "camera", "while :; do ("+outside+pattern+"-f mpegts 'srt://203.0.113.31:9000?passphrase="+passphrase+"') || sleep 1; done")
	files := install()
	startPrometheus(t, files["metrics.token"])
	sees := func(query string) { await(t, query, func() bool { return finds(t, query) }) }
	fires := func(alert, labels string) {
		sees(fmt.Sprintf(`ALERTS{alertname="Layermesh%s", alertstate="firing", %s}`, alert, labels))
	}
	calm := func() {
		sees(`count(layermesh_verdict{level="good", channel="main"} == 1) == 3 unless on () ALERTS{severity!="info"}`)
	}

	fires("NobodyWatching", `channel="main"`)
	first := watch(t, "first-viewer", files["link"])
	first.playsOn("from the start")
	calm()
	for _, query := range panelQueries(t) {
		sees(query)
	}
	if found := k.exec("live-encoder0-0", "encoder", "sh", "-c", "grep -rl 'PRIVATE KEY' /run/layermesh /var/lib/layermesh; true"); found != "" {
		t.Error("the encoder can read ", found)
	}

	list := k.exec(members[0], "origin", "layermesh", "group", "list", "--channel", "main")
	leader := regexp.MustCompile(`(live-member-\d).* leading`).FindStringSubmatch(list)[1]
	k.delete(leader, syscall.SIGKILL)
	first.playsOn("with the leader killed")
	second := watch(t, "second-viewer", files["link"])
	second.playsOn("from a start with one member dead")
	fires("Problem", `cause="member_down"`)
	fires("ServerDown", `job="layermesh-origins"`)
	k.create(leader)
	k.awaitReady(leader)
	calm()

	k.delete(members[0], syscall.SIGKILL) // the one that was told to begin the broadcast
	must(t, os.RemoveAll(k.pods[members[0]].folder("data")))
	k.create(members[0])
	k.awaitReady(members[0])
	first.playsOn("after a disk was lost")
	for _, name := range members {
		k.delete(name, syscall.SIGTERM)
		k.create(name)
		k.awaitReady(name)
		first.playsOn("through the update of " + name)
	}
	calm()
	second.played()
	if finds(t, `max_over_time(ALERTS{severity="critical", alertstate="firing"}[1h])`) {
		t.Error("an emergency was called, though viewers lost nothing")
	}

	k.delete("live-tracker0-0", syscall.SIGKILL)
	k.delete("live-relay0-0", syscall.SIGKILL)
	fires("Problem", `cause="tracker_down"`)
	fires("Problem", `cause="relay_down"`)
	first.playsOn("with no tracker or relay")
	k.create("live-tracker0-0")
	k.create("live-relay0-0")
	calm()

	k.delete(members[1], syscall.SIGKILL)
	k.delete(members[2], syscall.SIGKILL)
	fires("BroadcastFailing", `channel="main"`)
	k.delete(members[0], syscall.SIGKILL)
	fires("Unreachable", "")
	fires("TrackerUnwell", "")
	fires("RelayUnwell", "")
	for _, name := range alertNames(t) {
		if !finds(t, fmt.Sprintf(`max_over_time(ALERTS{alertname=%q, alertstate="firing"}[1h])`, name)) {
			t.Error(name, " has not been seen to fire")
		}
	}
	for _, name := range members {
		k.create(name)
	}
	watch(t, "third-viewer", files["link"]).playsOn("after every member was killed")

	for name := range k.pods { // as docs/operators/kubernetes.md has it, for another broadcast
		k.delete(name, syscall.SIGTERM)
	}
	k.setSecret(release+"-secrets", nil)
	k.setSecret(release+"-link", nil)
	k.chart.notes = strings.Replace(k.chart.notes, "group new", "group new --channel main", 1)
	if link := install()["link"]; link == files["link"] {
		t.Error("the link is the same")
	} else {
		watch(t, "fourth-viewer", link).playsOn("in another broadcast")
		calm()
	}
}
