package dashboard

import (
	"context"
	"encoding/json"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"
)

const (
	// Each relay is asked every relayEvery, which is about as often as a viewer reports.
	relayEvery = 5 * time.Second
	// longestHealth is far more than a relay's answer, and mostRelayed than its viewers.
	longestHealth = 1 << 14
	mostRelayed   = 1 << 16
	// An address that has led to several servers is asked asksEach times for each, and up to searchEach while one has yet to answer.
	// That one has then gone: if a balancer chooses at random, it would be missed about once in 100,000 times.
	asksEach   = 3
	searchEach = 12
	// If the rounds are too short for so many questions, it is forgotten after serverMemory.
	serverMemory = 4 * relayEvery
	// An answer may wait a round for an address that is dead, and must then last another.
	reportMemory = 2*relayEvery + Interval
	// mostServers bounds the addresses of a name, and the servers at an address.
	mostServers = 32
)

// relayed is what a relay's /healthz says of the viewers on its WebSockets, who tell no tracker of themselves.
type relayed struct {
	Tag      string `json:"tag"`
	Server   string `json:"server"`
	UptimeMS int64  `json:"uptime_ms"`
	Children int    `json:"children"`
	Queued   int    `json:"queued"`
	Reports  int    `json:"reports"`
	OnTime   int    `json:"on_time"`

	heard time.Time
}

func (r relayed) isSound(tag string) bool {
	return r.Tag == tag && min(r.Children, r.Queued, r.OnTime) >= 0 && r.OnTime <= r.Reports && max(r.Children, r.Queued, r.Reports) <= mostRelayed
}

// servers holds the latest answer of each.
type servers map[string]relayed

func (s servers) add(others servers) {
	for id, r := range others {
		if r.heard.After(s[id].heard) {
			s[id] = r
		}
	}
}

// atRelays adds up the servers, each once, however many names and addresses it has.
func (d *Dashboard) atRelays() (sum relayed) {
	all := servers{}
	for _, s := range d.relays {
		all.add(s)
	}
	for _, r := range all {
		sum.Children, sum.Queued = sum.Children+r.Children, sum.Queued+r.Queued
		if time.Since(r.heard) < reportMemory { // or one that has died would go on giving good news
			sum.Reports, sum.OnTime = sum.Reports+r.Reports, sum.OnTime+r.OnTime
		}
	}
	return sum
}

// FollowRelay counts the viewers at every server behind a relay's name, if it has the broadcast with that tag, until the context ends.
func (d *Dashboard) FollowRelay(ctx context.Context, address, tag string) {
	health, err := url.Parse(address)
	if err != nil {
		return // a link's addresses have been parsed before
	}
	health = health.JoinPath("healthz")
	known := map[string]servers{} // by IP address
	for ticks := time.Tick(relayEvery); ; {
		known = d.askName(ctx, health, tag, known)
		all := servers{}
		for _, s := range known {
			all.add(s)
		}
		d.mu.Lock()
		d.relays[address] = all
		d.mu.Unlock()
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

// askName asks at all of a name's addresses together.
func (d *Dashboard) askName(ctx context.Context, health *url.URL, tag string, before map[string]servers) map[string]servers {
	ctx, cancel := context.WithTimeout(ctx, relayEvery)
	defer cancel()
	ips, err := d.lookUp(ctx, health.Hostname())
	if err != nil {
		ips = []string{health.Hostname()} // a proxy may know it
	}
	known := map[string]servers{}
	var asking sync.WaitGroup
	for _, ip := range ips[:min(len(ips), mostServers)] {
		s := servers{}
		s.add(before[ip])
		known[ip] = s
		asking.Go(func() { s.ask(ctx, clientAt(health.Hostname(), ip), health.String(), tag) })
	}
	asking.Wait()
	return known
}

// ask brings up to date the servers at one address. If none answers, they are taken to have no viewers.
func (s servers) ask(ctx context.Context, client *http.Client, health, tag string) {
	maps.DeleteFunc(s, func(_ string, r relayed) bool { return time.Since(r.heard) > serverMemory })
	answered := map[string]bool{}
	var began []time.Time // of the servers that are new here
	more := func(asked int) bool {
		return len(s) > 1 && (asked < asksEach*len(s) || len(answered) < len(s) && asked < searchEach*len(s))
	}
	for asked := 0; asked == 0 || more(asked); asked++ {
		r := askRelay(ctx, client, health)
		if r.Server == "" { // it is of an earlier build
			r.Server = health
		}
		if _, known := s[r.Server]; r.isSound(tag) && (known || len(s) < mostServers) {
			r.heard, answered[r.Server] = time.Now(), true
			if s[r.Server] = r; !known && r.UptimeMS > 0 {
				began = append(began, r.heard.Add(-time.Duration(r.UptimeMS)*time.Millisecond))
			}
		}
	}
	// If the round was too short to search, one that has not been heard since a new one began is taken to have become that.
	for _, at := range began {
		for id, r := range s {
			if !answered[id] && r.heard.Before(at) {
				delete(s, id)
				break
			}
		}
	}
	if len(answered) == 0 || ctx.Err() == nil {
		maps.DeleteFunc(s, func(id string, _ relayed) bool { return !answered[id] })
	}
}

// clientAt reaches a host at one of its addresses. It keeps no connection, since that would always lead to the same server.
func clientAt(host, ip string) *http.Client {
	t := http.DefaultTransport.(*http.Transport).Clone()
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
func askRelay(ctx context.Context, client *http.Client, health string) (r relayed) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, health, nil)
	if err != nil {
		return r
	}
	reply, err := client.Do(request)
	if err != nil {
		return r
	}
	defer reply.Body.Close()
	if json.NewDecoder(io.LimitReader(reply.Body, longestHealth)).Decode(&r) != nil {
		return relayed{}
	}
	return r
}
