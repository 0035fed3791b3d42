package relay

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/programs/dashboard"
)

// An origin that has taken no report for reportPatience has had time to visit the link's relays, and find this one. The
// relay then says so, and tries only every dashboard.RetryEvery: it may be a volunteer's, which will never be believed.
const reportPatience = 30 * time.Second

// A tracker counts a viewer for up to censusMemory after its last Hello there.
const censusMemory = 25 * time.Second

// Health is what /healthz says. Its counts of bytes are since the start.
type Health struct {
	dashboard.Relay
	Stream        string `json:"stream"`
	State         string `json:"state"`
	Diagnosis     string `json:"diagnosis,omitempty"`
	TicketProblem string `json:"ticket_problem,omitempty"`
	Layers        int    `json:"layers"` // of the last segment that it got
	Parents       int    `json:"parents"`
	MeshChildren  int    `json:"mesh_children"`
	Places        int    `json:"places"`
	ChildLayers   int    `json:"child_layers"`
	MeshBytes     int64  `json:"mesh_bytes"`
	SocketBytes   int64  `json:"socket_bytes"`
}

// Health returns how the relay is faring.
func (r *Relay) Health() Health {
	s := r.viewer.Stats()
	h := Health{
		Stream: r.source.Name, State: s.State.String(), Diagnosis: r.viewer.Diagnosis().String(), Layers: s.Layers,
		TicketProblem: r.viewer.Ticket().Message, Parents: s.Parents, MeshChildren: s.Children, MeshBytes: s.ServedBytes,
	}
	r.viewer.Do(func(now mesh.Time) {
		p := r.parent
		h.Relay, h.ChildLayers, h.SocketBytes, h.Places = p.census(now), p.layers, p.served, p.places.limit
		h.OK = r.source.well(now)
	})
	h.Tag, h.Key, h.Server, h.Name = r.tag, dashboard.KeyText(r.key.Public().(ed25519.PublicKey)), r.id, r.name
	h.UptimeMS, h.HLSBytes = time.Since(r.began).Milliseconds(), r.hls.Sent()
	h.SentBytes = r.stack.Sent() + h.SocketBytes + h.HLSBytes
	return h
}

func (r *Relay) health(w http.ResponseWriter, _ *http.Request) {
	h := r.Health()
	h.Addrs, h.Name = nil, "" // anyone can read this
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	if !h.OK {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	json.NewEncoder(w).Encode(h)
}

// census counts the viewers who report here. One that has parents too says Hello to a tracker instead.
// Good news is believed only from a child that takes the base.
func (p *parent) census(now mesh.Time) dashboard.Relay {
	r := dashboard.Relay{Children: p.places.held.Len(), Queued: len(p.places.queue), Playing: make([]int, stream.MaxLayers), Addrs: []mesh.Addr{p.self}}
	for _, c := range p.children {
		if c.kept > 0 || c.placed && now-c.greeted > freshFor {
			continue
		}
		// One in the queue may be calling a tracker all the while.
		if !c.placed || now-max(c.seated, c.reporting) < censusMemory {
			r.Addrs = append(r.Addrs, c.addr)
		}
		switch {
		case !c.placed:
			r.Reports, r.Waiting = r.Reports+1, r.Waiting+1
		case c.joining:
			r.Joining++
		case c.played > 0 && c.use.taking:
			r.Reports, r.OnTime = r.Reports+1, r.OnTime+1
			r.Playing[c.played-1]++
		default:
			r.Reports++
		}
	}
	return r
}

var errUnknownKey = errors.New("the origin does not know this relay's key")

// report tells the origin how the relay is faring, until the context ends. Any member will do, since they tell each other.
func (r *Relay) report(ctx context.Context, members func() []string) {
	var took string // the last report
	taken, warned := time.Now(), false
	for wait := time.Duration(0); ; {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return
		}
		began, addresses, err := time.Now(), members(), errors.New("no origin is listed")
		first := max(slices.Index(addresses, took), 0)
		for _, address := range slices.Concat(addresses[first:], addresses[:first]) {
			failure := r.post(ctx, address)
			if failure == nil {
				took, taken, warned = address, time.Now(), false
				break
			} else if err != errUnknownKey {
				err = failure
			}
		}
		if wait = dashboard.ReportEvery - time.Since(began); time.Since(taken) < reportPatience {
			continue
		}
		switch wait = dashboard.RetryEvery; {
		case warned:
		case err == errUnknownKey:
			r.log.Warn("the dashboard leaves this relay out; add its key to the origin's relay_keys, or give it the relay.key of a listed relay", "key", r.Health().Key)
		default:
			r.log.Warn("cannot report to the origin", "error", err)
		}
		warned = true
	}
}

func (r *Relay) post(ctx context.Context, member string) error {
	ctx, cancel := context.WithTimeout(ctx, dashboard.ReportEvery)
	defer cancel()
	address, err := url.JoinPath(member, dashboard.ReportPath)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(r.Health().Sign(r.key)))
	if err != nil {
		return err
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	switch reply.Body.Close(); reply.StatusCode {
	case http.StatusOK:
		return nil
	case http.StatusForbidden:
		return errUnknownKey
	}
	return fmt.Errorf("%s answers %s", address, reply.Status)
}
