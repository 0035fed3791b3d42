package dashboard

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"layermesh/internal/core/mesh"
)

// A relay reports under a key of its own. The origin believes a key that the operator has named, or that it has
// itself been shown at an address that the operator has listed. Whoever answers there is who viewers are sent to.
const (
	// Each listed address is visited every visitEvery, and counts as down after missedVisits in vain.
	visitEvery   = 5 * time.Second
	missedVisits = 2
	// While a key that is not known is reporting, an address is asked searchAsks times a visit, since a balancer may hide it.
	searchAsks = 4
	// A report lasts until two more are overdue, or one if it was fetched on a visit.
	postLasts  = 3*ReportEvery + Interval
	visitLasts = 2*visitEvery + Interval
	// A relay that has stopped is remembered for runMemory, so that its last report cannot be posted again.
	runMemory = time.Hour
	// A report draws the secrets of paid video, so one that has leaked is of no use after reportLife, even at an origin that has restarted.
	reportLife = 30 * time.Second
	// mostServers bounds the addresses of a name, and the keys behind it. mostRuns bounds all the relays' processes.
	mostServers = 64
	mostRuns    = 4096
)

// relays is what is known of the operator's relays.
type relays struct {
	listed  map[string]*listing // by address
	runs    map[string]*run     // by key and server
	unknown time.Time           // when a key that is not believed last reported
	addrs   map[mesh.Addr]bool  // their own, in the mesh
	told    func(before, after Relay, heard time.Time)
}

type listing struct {
	keys   []string // that have answered there, the latest last
	missed int      // visits, in a row
}

// run is one process of a relay.
type run struct {
	Relay
	heard, lapses time.Time
	posted        bool    // to this member, which must tell the others
	upload, hls   float64 // bytes a second, between its last two reports
	counted       bool    // as last logged
}

// relayView is a relay as the operator is shown it.
type relayView struct {
	Name     string        `json:"name"`
	Silent   bool          `json:"silent"` // it is a listed address, at which none answers
	OK       bool          `json:"ok"`
	Uptime   time.Duration `json:"-"`
	Children int           `json:"children"`
	Queued   int           `json:"queued"`
	Upload   float64       `json:"upload"`
}

// take keeps a report, unless it is no newer than the last of that process.
func (rs *relays) take(r Relay, heard time.Time, lasts time.Duration, posted bool) {
	id := r.Key + r.Server
	next := &run{Relay: r, heard: heard, lapses: heard.Add(lasts), posted: posted}
	if last := rs.runs[id]; last != nil {
		// A visit shows no address, so it must not displace a report that does.
		if r.UptimeMS <= last.UptimeMS || r.Addr == 0 && last.Addr != 0 && heard.Before(last.lapses) {
			return
		}
		elapsed := (r.uptime() - last.uptime()).Seconds()
		next.upload, next.hls = float64(max(r.SentBytes-last.SentBytes, 0))/elapsed, float64(max(r.HLSBytes-last.HLSBytes, 0))/elapsed
		if next.counted = last.counted; rs.told != nil {
			rs.told(last.Relay, r, heard)
		}
	} else if len(rs.runs) >= mostRuns {
		return
	}
	rs.runs[id] = next
}

// review returns the relays that are running, each once, and logs those that have begun or ceased to be.
func (rs *relays) review(now time.Time, log *slog.Logger) (live []*run, views []relayView) {
	maps.DeleteFunc(rs.runs, func(_ string, r *run) bool { return now.Sub(r.heard) > runMemory })
	began := map[string]time.Time{} // the newest process under each key
	for _, r := range rs.runs {
		if at := r.heard.Add(-r.uptime()); at.After(began[r.Key]) {
			began[r.Key] = at
		}
	}
	rs.addrs = map[mesh.Addr]bool{}
	for _, r := range slices.SortedFunc(maps.Values(rs.runs), func(a, b *run) int { return cmp.Compare(a.Name+a.Server, b.Name+b.Server) }) {
		// One that has not been heard since another with its key began has become that other, or will be heard in a moment.
		running := now.Before(r.lapses) && !r.heard.Before(began[r.Key])
		if running && !r.counted {
			log.Info("a relay is reporting", "relay", r.Name, "key", r.Key)
			r.counted = true
		} else if r.counted && !now.Before(r.lapses) {
			log.Warn("a relay has stopped reporting", "relay", r.Name, "key", r.Key)
			r.counted = false
		}
		rs.addrs[r.Addr] = true // even if it has stopped, or the census, which is slower to forget, would take it for a viewer
		if !running {
			continue
		}
		live = append(live, r)
		views = append(views, relayView{Name: cmp.Or(r.Name, r.Key), OK: r.OK, Uptime: r.uptime(), Children: r.Children, Queued: r.Queued, Upload: r.upload})
	}
	for _, address := range slices.Sorted(maps.Keys(rs.listed)) {
		if rs.listed[address].missed >= missedVisits {
			views = append(views, relayView{Name: address, Silent: true})
		}
	}
	return live, views
}

// OnRelay has a function told of each report that follows another of the same relay. It must not block. Call it before the first snapshot.
func (d *Dashboard) OnRelay(told func(before, after Relay, heard time.Time)) { d.relays.told = told }

// IsRelay reports whether an address is a relay's. The census leaves those out.
func (d *Dashboard) IsRelay(addr mesh.Addr) bool {
	addrs := d.relayAddrs.Load()
	return addrs != nil && (*addrs)[addr]
}

func (d *Dashboard) believes(key string, addresses []string) bool {
	for _, address := range addresses {
		if l := d.relays.listed[address]; l != nil && slices.Contains(l.keys, key) {
			return true
		}
	}
	return slices.Contains(d.latest.RelayKeys, key)
}

// Reports returns the handler for [ReportPath]. It is for the public port: it believes only the operator's relays.
func (d *Dashboard) Reports() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		d.mu.Lock()
		tag, now, access := d.latest.Tag, d.latest.At, Access{Relays: d.latest.Relays}
		d.mu.Unlock()
		body, _ := io.ReadAll(http.MaxBytesReader(w, req.Body, longestReport)) // one that is cut short has no signature
		r, err := openReport(body, tag)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		} else if (now - time.Duration(r.TimeMS)*time.Millisecond).Abs() > reportLife {
			http.Error(w, "this report is not of the present", http.StatusBadRequest)
			return
		}
		if d.Access != nil {
			access = d.Access()
		}
		d.mu.Lock()
		believed := d.believes(r.Key, access.Relays)
		if believed {
			d.relays.take(r, time.Now(), postLasts, true)
		} else {
			d.relays.unknown = time.Now()
		}
		d.mu.Unlock()
		if !believed {
			http.Error(w, "the origin does not know this relay's key", http.StatusForbidden)
			return
		}
		json.NewEncoder(w).Encode(access) // a relay that misses it reports again
	})
}

// Veil returns what a relay's /healthz gives in place of a tag. The tag itself would let anyone play an unlisted broadcast as HLS.
func Veil(tag string) string {
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte("layermesh veil\x00"+tag)))
}

// visitRelays asks every listed address who is there. The answer also serves as a report, for relays that cannot reach the origin's port.
func (d *Dashboard) visitRelays(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, visitEvery)
	defer cancel()
	d.mu.Lock()
	addresses, tag, asks := d.latest.Relays, d.latest.Tag, 1
	if time.Since(d.relays.unknown) < RetryEvery+visitEvery {
		asks = searchAsks
	}
	maps.DeleteFunc(d.relays.listed, func(address string, _ *listing) bool { return !slices.Contains(addresses, address) })
	for _, address := range addresses {
		d.relays.listed[address] = cmp.Or(d.relays.listed[address], &listing{})
	}
	listed := maps.Clone(d.relays.listed)
	d.mu.Unlock()

	var visits sync.WaitGroup
	for address, l := range listed {
		visits.Go(func() {
			answered := false
			d.visit(ctx, address, asks, func(r Relay) {
				if r.Addr = 0; !r.isSound(Veil(tag)) {
					return
				}
				r.Tag = tag
				d.mu.Lock()
				defer d.mu.Unlock()
				l.keys = append(slices.DeleteFunc(l.keys, func(key string) bool { return key == r.Key }), r.Key)
				l.keys, l.missed, answered = l.keys[max(len(l.keys)-mostServers, 0):], 0, true
				r.Name = cmp.Or(r.Name, address)
				d.relays.take(r, time.Now(), visitLasts, false)
			})
			d.mu.Lock()
			defer d.mu.Unlock()
			if !answered {
				l.missed++
			}
		})
	}
	visits.Wait()
}

// visit asks for /healthz at every IP address of a relay's name.
func (d *Dashboard) visit(ctx context.Context, address string, asks int, found func(Relay)) {
	u, err := url.Parse(address)
	if err != nil {
		return // a link's addresses have been parsed before
	}
	ips, err := d.lookUp(ctx, u.Hostname())
	if err != nil {
		ips = []string{u.Hostname()} // a proxy may know it
	}
	var asking sync.WaitGroup
	for _, ip := range ips[:min(len(ips), mostServers)] {
		asking.Go(func() {
			for range asks {
				found(askRelay(ctx, clientAt(d.Transport(), u.Hostname(), ip), u.JoinPath("healthz").String(), d.Invitation))
			}
		})
	}
	asking.Wait()
}

// clientAt reaches a host at one of its addresses. It keeps no connection, since that would always lead to the same server.
func clientAt(t *http.Transport, host, ip string) *http.Client {
	dial := t.DialContext
	t.DisableKeepAlives = true
	t.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if to, port, _ := net.SplitHostPort(address); to == host {
			address = net.JoinHostPort(ip, port)
		}
		return dial(ctx, network, address)
	}
	return &http.Client{Transport: t}
}

// askRelay returns nothing if there is no answer.
func askRelay(ctx context.Context, client *http.Client, health, invitation string) (r Relay) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, health, nil)
	if err != nil {
		return r
	}
	request.Header.Set(InvitationHeader, invitation)
	reply, err := client.Do(request)
	if err != nil {
		return r
	}
	defer reply.Body.Close()
	if json.NewDecoder(io.LimitReader(reply.Body, longestReport)).Decode(&r) != nil {
		return Relay{}
	}
	return r
}
