//go:build netns

package e2e

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/core/ladder"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/ports"
)

// The ladder has settled after settlesIn, and is then watched for followedFor.
const settlesIn, followedFor = 100 * time.Second, time.Minute

func TestTheLadderOfRealViewers(t *testing.T) {
	on(t).Claim("test-ladder")
	stranger()
	shell(t, nil, "nft 'add table ip homes; add chain ip homes out { type nat hook postrouting priority 100; }'")
	var all sync.WaitGroup
	defer all.Wait()
	run := func(name string, test func(*testing.T)) { all.Go(func() { t.Run(name, test) }) }
	run("a lone viewer", func(t *testing.T) {
		f := follow(t, 20, 1, "1")
		time.Sleep(settlesIn)
		f.want(ladder.DefaultMostKbps, ladder.DefaultMostKbps, func() { time.Sleep(followedFor) })
	})
	run("a CDN", func(t *testing.T) {
		var pull *url.URL
		known := make(chan struct{})
		cdn := httptest.NewServer(newCache(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { <-known; r.SetURL(pull) }}))
		t.Cleanup(cdn.Close)
		f := follow(t, 12, 8, "0.5", "CDN="+cdn.URL, "CDN_FILL=all")
		pull = must(url.Parse(strings.TrimSpace(string(must(os.ReadFile(filepath.Join(f.data(), "pull.url")))))))
		close(known)
		time.Sleep(settlesIn)
		f.want(ladder.DefaultMostKbps, ladder.DefaultMostKbps, func() { time.Sleep(followedFor) })
	})
	for _, part := range []string{"gloomy-voices", "boastful-voices"} {
		run(part, func(t *testing.T) {
			f := follow(t, 5, 8, "2")
			time.Sleep(settlesIn)
			honest := f.total()
			f.want(honest*9/10, honest*11/10, func() { // a hundred made-up viewers at three addresses have 3 parts in 11 of the say
				t.Log(f.play(t, "nice", part, followedFor, "-sources=3"))
			})
		})
	}
}

// following is a broadcast of noise, at whatever rates the origin advises.
type following struct {
	*siege
	mu     sync.Mutex
	totals []int // of each segment
}

// follow starts one, and some viewers with an upload, each at an address of its own.
func follow(t *testing.T, mbps, viewers int, upload string, settings ...string) *following {
	f := &following{siege: &siege{public: ports.Loopback(), admin: ports.Loopback()}}
	f.broadcast = &broadcast{t: t, format: stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: ladder.First().Layers()}, filmed: true}
	f.command = []string{program, "origin", "--data", t.TempDir(), "--admin", f.admin, "--listen", f.public, "--upload-mbps", fmt.Sprint(mbps)}
	for _, s := range settings {
		f.env = append(f.env, "LAYERMESH_ORIGIN_"+s)
	}
	f.start()
	f.feed()
	// A watch process cannot choose its address, so each of its sockets to the origin is given one.
	var addresses []string
	for i := range 200 {
		addresses = append(addresses, fmt.Sprint(i, " : ", ownIP(i).ip()))
	}
	_, port, _ := strings.Cut(f.public, ":")
	shell(t, nil, "nft 'add rule ip homes out ip saddr 127.0.0.1 meta l4proto { tcp, udp } th dport %s snat to numgen inc mod 200 map { %s }'", port, strings.Join(addresses, ", "))
	f.seat(viewers, "--upload-mbps", upload)
	return f
}

func (f *following) feed() {
	ctx := f.t.Context()
	client := must(ingest.NewClient("http://"+f.admin, must(ingest.ReadToken(filepath.Join(f.data(), "ingest.token")))))
	feed := ingest.NewFeed(client, slog.New(slog.DiscardHandler))
	go feed.Run(ctx)
	go func() {
		format, rates := f.format, ladder.First()
		for n, second := uint32(0), time.Tick(time.Second); ctx.Err() == nil; n++ {
			if advice, given := client.Advice(); given {
				rates = advice
			}
			format.Ladder = rates.Layers()
			layers := ingest.Synthetic(format, n)
			if rates.Middle == 0 {
				layers[1] = nil
			}
			feed.AddSegment(ingest.Segment{Layers: layers, Ladder: format.Ladder})
			f.mu.Lock()
			f.totals = append(f.totals, rates.Total())
			f.mu.Unlock()
			<-second
		}
	}()
}

func (f *following) since(segment int) []int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.totals[segment:])
}

func (f *following) total() int {
	all := f.since(0)
	return all[len(all)-1]
}

// want holds the ladder's total within bounds while something happens, and the viewers to the base, and mostly to the top.
func (f *following) want(least, most int, during func()) {
	first, began := len(f.since(0)), time.Now()
	during()
	if totals := f.since(first); slices.Min(totals) < least || slices.Max(totals) > most {
		f.t.Errorf("the totals were %v; want from %d to %d", slices.Compact(totals), least, most)
	}
	played := ""
	for _, v := range f.viewers {
		played += v.Layers(began)
	}
	atTop := float64(strings.Count(played, "3")) / float64(len(played))
	if strings.Contains(played, "0") || !(atTop > 0.9) {
		f.t.Error("the viewers played", played)
	}
	f.t.Logf("the totals were %v, and then %v; %.0f%% was played at the top", slices.Compact(f.since(0)[:first]), slices.Compact(f.since(first)), 100*atTop)
}

// newCache returns a handler that asks another once for each file that it has.
func newCache(origin http.Handler) http.Handler {
	var files sync.Map
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fetch, _ := files.LoadOrStore(r.URL.String(), sync.OnceValue(func() *httptest.ResponseRecorder {
			reply := httptest.NewRecorder()
			origin.ServeHTTP(reply, httptest.NewRequest("GET", r.URL.String(), nil))
			if reply.Code != http.StatusOK || !strings.Contains(reply.Header().Get("Cache-Control"), "immutable") {
				files.Delete(r.URL.String())
			}
			return reply
		}))
		reply := fetch.(func() *httptest.ResponseRecorder)()
		w.WriteHeader(reply.Code)
		w.Write(reply.Body.Bytes())
	})
}
