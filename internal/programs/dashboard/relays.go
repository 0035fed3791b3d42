package dashboard

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"time"
)

const (
	// Each relay is asked every relayEvery, which is about as often as a viewer reports.
	relayEvery = 5 * time.Second
	// longestHealth is far more than a relay's answer, and mostRelayed than its viewers.
	longestHealth = 1 << 14
	mostRelayed   = 1 << 16
)

// relayed is what a relay's /healthz says of the viewers on its WebSockets, who tell no tracker of themselves.
type relayed struct {
	Tag      string `json:"tag"`
	Children int    `json:"children"`
	Queued   int    `json:"queued"`
}

// FollowRelay counts the viewers at a relay of the broadcast with that tag, until the context ends.
func (d *Dashboard) FollowRelay(ctx context.Context, address, tag string) {
	for ticks := time.Tick(relayEvery); ; {
		r := askRelay(ctx, address)
		if r.Tag != tag || min(r.Children, r.Queued) < 0 || max(r.Children, r.Queued) > mostRelayed {
			r = relayed{}
		}
		d.mu.Lock()
		d.relays[address] = r
		d.mu.Unlock()
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

// askRelay takes a relay that does not answer to have no viewers.
func askRelay(ctx context.Context, address string) (r relayed) {
	ctx, cancel := context.WithTimeout(ctx, relayEvery)
	defer cancel()
	address, _ = url.JoinPath(address, "healthz") // a link's addresses have been parsed before
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return r
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return r
	}
	defer reply.Body.Close()
	if json.NewDecoder(io.LimitReader(reply.Body, longestHealth)).Decode(&r) != nil {
		return relayed{}
	}
	return r
}
