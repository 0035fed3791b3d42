package relay

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/objects"
	"layermesh/internal/programs/dashboard"
)

// An origin that has taken no report for reportPatience has had time to visit the link's relays, and find this one. The
// relay then says so, and tries only every dashboard.RetryEvery: it may be a volunteer's, which will never be believed.
const reportPatience = 30 * time.Second

// Health is what /healthz says. Its counts of bytes are since the start.
// It never names the broadcast: an origin's channels have one key, so that name is all that an unlisted link has to itself.
type Health struct {
	dashboard.Relay
	State         string `json:"state"`
	Diagnosis     string `json:"diagnosis,omitempty"`
	TicketProblem string `json:"ticket_problem,omitempty"`
	Layers        int    `json:"layers"` // of the last segment that it got
	Parents       int    `json:"parents"`
	MeshChildren  int    `json:"mesh_children"`
	Places        int    `json:"places"`
	ChildLayers   int    `json:"child_layers"`
	SocketBytes   int64  `json:"socket_bytes"` // of objects
}

// Health returns how the relay is faring.
func (r *Relay) Health() Health {
	s := r.viewer.Stats()
	h := Health{
		State: s.State.String(), Diagnosis: r.viewer.Diagnosis().String(), Layers: s.Layers,
		TicketProblem: r.viewer.Ticket().Message, Parents: s.Parents, MeshChildren: s.Children,
	}
	r.viewer.Do(func(now mesh.Time) { h.OK, h.TimeMS = r.source.well(now), r.source.clock.Earliest(now).Milliseconds() })
	var p plan
	h.Children, h.Queued, p = r.places.count()
	h.Addr, h.Places, h.ChildLayers, h.SocketBytes = r.viewer.Addr(), p.places, p.layers, r.source.objects.Sent()
	h.Tag, h.Key, h.Server, h.Name = r.tag, r.Key(), r.id, r.name
	h.UptimeMS, h.HLSBytes = time.Since(r.began).Milliseconds(), r.hls.Sent()
	h.MeshBytes, h.HLSSegments = s.ServedBytes, r.televisions.served()
	h.SentBytes = r.stack.Sent() + h.SocketBytes + h.HLSBytes
	return h
}

func (r *Relay) health(w http.ResponseWriter, req *http.Request) {
	if address, ok := dashboard.OpenInvitation(r.source.Key, r.tag, req.Header.Get(dashboard.InvitationHeader)); ok {
		r.visitors.add(address)
	}
	h := r.Health()
	h.Addr, h.Name, h.Tag = 0, "", dashboard.Veil(h.Tag) // anyone can read this
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	if !h.OK {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	json.NewEncoder(w).Encode(h)
}

var errUnknownKey = errors.New("the origin does not know this relay's key")

// report tells the origin how the relay is faring, until the context ends. Any member will do, since they tell each other.
func (r *Relay) report(ctx context.Context, trackersFile string) {
	var took string // the last report
	taken, warned := time.Now(), false
	for wait := time.Duration(0); ; {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return
		}
		r.remember(trackersFile)
		began, addresses, err := time.Now(), r.origins(), errors.New("no origin is listed")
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
		if wait = dashboard.ReportEvery - time.Since(began); len(addresses) == 0 {
			wait = reviewEvery // the list is usually a moment away
		}
		if time.Since(taken) < reportPatience {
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
	reply, err := r.client.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	switch reply.StatusCode {
	case http.StatusOK:
		return r.gainAccess(reply.Body)
	case http.StatusForbidden:
		return errUnknownKey
	}
	return fmt.Errorf("%s answers %s", address, reply.Status)
}

// gainAccess reads the origin's answer to a report, which lets the relay fetch from every member what the mesh does not bring.
func (r *Relay) gainAccess(answer io.Reader) error {
	const longest = 1 << 10
	var access dashboard.Access
	if err := json.NewDecoder(io.LimitReader(answer, longest)).Decode(&access); err != nil {
		return err
	}
	if len(access.Secret) > 0 { // so that one pass holds at every server behind a name or a CDN
		r.source.objects.SetSecret(access.Secret)
		if r.hlsGate != nil {
			r.hls.SetSecret(r.hlsGate.lend(access.Secret))
		}
	}
	var origins []string
	for _, member := range r.origins() {
		if address, err := url.JoinPath(member, access.Pull); err == nil {
			origins = append(origins, address)
		}
	}
	r.viewer.PullFrom(origins)
	r.memory.pullFrom(origins, objects.Names{Tag: r.source.Tag(), Secret: access.Secret})
	return nil
}
