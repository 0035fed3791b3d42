//go:build linux && failover

package e2e

import (
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/rig"
)

const cdnAddress = groupIP + ":8400"

// cache is an nginx in front of a group.
type cache struct {
	*group
	process *rig.Process
}

// start runs it with the settings that docs/operators/cdn.md gives, and any more.
func (c *cache) start(more string) {
	guide, dir := must(os.ReadFile("../../../docs/operators/cdn.md")), c.host.Logs
	pull := must(url.Parse(strings.TrimSpace(string(must(os.ReadFile(filepath.Join(c.members[0].Data, "pull.url")))))))
	settings := strings.NewReplacer(
		"server live.example.org:443 backup max_fails=0;", strings.Join(eachMember("server "+groupIP+":%d backup max_fails=0;", publicPort), " "),
		"/var/cache/nginx/live", dir+"/cache", "server live.example.org:443;", strings.Join(eachMember("server "+groupIP+":%d;", publicPort), " "),
		"443 ssl http2;", cdnAddress+"; "+more, "https://origin/pull/SECRET", "http://origin"+pull.Path,
	).Replace(string(regexp.MustCompile("(?s)```nginx(.*?)```").FindSubmatch(guide)[1]))
	file := filepath.Join(dir, "nginx.conf")
	c.host.Must(os.WriteFile(file, fmt.Appendf(nil, `daemon off; master_process off; pid nginx.pid; events { worker_connections 4096; }
		http { proxy_temp_path temp; log_format sent '$status $body_bytes_sent $uri $upstream_cache_status'; access_log access.log sent; %s }`, settings), 0o600))
	c.process = c.host.Start(rig.Job{Name: "nginx"}, "nginx", "-p", dir, "-c", file, "-e", "stderr")
}

func (c *cache) accessLog() string {
	return string(must(os.ReadFile(filepath.Join(c.host.Logs, "access.log"))))
}

var videoSent = regexp.MustCompile(`(?m)^20[06] (\d+) (\S+\.(?:manifest|layer|video)) (\S+)$`)

// logged returns the bytes of video that nginx has sent, and how many times it has fetched the average object.
func (c *cache) logged() (sent, fetches float64) {
	objects := map[string]bool{}
	for _, line := range videoSent.FindAllStringSubmatch(c.accessLog(), -1) {
		n, _ := strconv.ParseFloat(line[1], 64)
		if sent, objects[line[2]] = sent+n, true; line[3] != "HIT" {
			fetches++
		}
	}
	return sent, fetches / float64(len(objects))
}

// metrics returns the sum of those of a member whose names match a pattern.
func (g *group) metrics(member int, pattern string) float64 {
	all := g.members[member].Port(http.DefaultClient).Metrics()
	if len(all) == 0 {
		g.Fatal("there are no metrics")
	}
	return all.Sum(pattern)
}

func TestACDNIsASafetyNet(t *testing.T) {
	const spell = 20 * time.Second
	g := newGroup(t, "cdn = 'http://"+cdnAddress+"'", "cdn_fill = 'all'")
	cdn := &cache{group: g}
	cdn.start("")
	inMesh := gather(g, *groupViewers, func(i int) int { return []int{0, 1, 0, 2}[i%4] })
	outside := openWithoutUDP(g)
	awaitWarning := func(is float64) {
		g.await("the dashboard to say how the CDN is", func() bool { return g.metrics(0, `problem\{cause="cdn_down"\}`) == is })
	}

	outside.skipNothing(func() {
		time.Sleep(spell) // until every newcomer has reported
		sentBefore, _ := cdn.logged()
		countedBefore := g.metrics(0, `cdn_\w+_bytes_total`)
		time.Sleep(70 * time.Second)
		sent, fetches := cdn.logged()
		counted := g.metrics(0, `cdn_\w+_bytes_total`) - countedBefore
		t.Logf("in 70 s nginx sent %.1f MB, and the dashboard counted %.1f; it fetched each object %.3f times", (sent-sentBefore)/1e6, counted/1e6, fetches)
		if math.Abs(counted/(sent-sentBefore)-1) > 0.05 || fetches > 1.01 {
			t.Error("those should agree to a twentieth, and each be fetched once")
		}
	})

	cdn.process.Kill()
	time.Sleep(spell)
	awaitWarning(1)
	cdn.start("")
	awaitWarning(0)
	outside.awaitPictures(int(groupDelay / groupSegment))

	cdn.process.Kill()
	cdn.start("sub_filter_types *; sub_filter_once off; sub_filter 1 2; sub_filter 3 4; sub_filter 5 6;") // which changes a byte in 85
	time.Sleep(spell)
	awaitWarning(1)
	cdn.process.Kill()
	cdn.start("")
	awaitWarning(0)

	outside.skipNothing(func() {
		g.origins[g.awaitWhole()].Kill()
		time.Sleep(spell)
	})
	inMesh.check(false)
	outside.check(true)
}
