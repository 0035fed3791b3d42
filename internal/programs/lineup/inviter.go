package lineup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/chore"
)

// Inviter keeps trackers and relays told of all of an origin's channels. Each server is sent one renewal
// for them all, and then the invitations that it lacks. The zero value is ready.
type Inviter struct {
	mu       sync.Mutex
	channels []*offer
}

// offer is a channel as it last stood.
type offer struct {
	link     streamlink.Link
	unlisted bool
	servers  []string
}

// Invite keeps the servers that a channel lists told of it, until the context ends. The function returns its link, and their addresses.
func (v *Inviter) Invite(ctx context.Context, client *http.Client, key ed25519.PrivateKey, unlisted func() bool,
	current func() (streamlink.Link, []string)) {
	own := v.join()
	defer v.leave(own)
	chore.Every(ctx, inviteEvery, func() {
		now := offer{unlisted: unlisted()}
		link, servers := current()
		now.link = link
		for _, server := range servers {
			now.servers = append(now.servers, Address(server, Main))
		}
		var posts sync.WaitGroup
		due, at := v.update(own, now)
		for server, offers := range due {
			posts.Go(func() { renew(ctx, client, key, server, offers, at) })
		}
		posts.Wait()
	})
}

func (v *Inviter) join() *offer {
	v.mu.Lock()
	defer v.mu.Unlock()
	own := new(offer)
	v.channels = append(v.channels, own)
	return own
}

func (v *Inviter) leave(own *offer) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.channels = slices.DeleteFunc(v.channels, func(o *offer) bool { return o == own })
}

// update takes a channel as it stands, and returns what it is to renew at each server, as of when. The first channel
// to list a server speaks for all. Any other speaks only for itself, and only if it has news.
func (v *Inviter) update(own *offer, now offer) (due map[string][]offer, at time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	was, due := *own, map[string][]offer{}
	*own = now
	for _, server := range now.servers {
		var listing []offer
		var first *offer
		for _, o := range v.channels {
			if slices.Contains(o.servers, server) && o.link.Stream.Key.Equal(now.link.Stream.Key) {
				listing, first = append(listing, *o), cmp.Or(first, o)
			}
		}
		if first == own {
			due[server] = listing
		} else if !slices.Contains(was.servers, server) || was.mark() != now.mark() {
			due[server] = []offer{now}
		}
	}
	return due, time.Now()
}

func (o offer) mark() string { return markOf(o.link, o.unlisted) }

// renew leaves it to the dashboard to find a server that does not carry a channel. One that answers, but not with marks, lacks them all.
func renew(ctx context.Context, client *http.Client, key ed25519.PrivateKey, server string, offers []offer, at time.Time) {
	r := renewal{At: at}
	for _, o := range offers {
		r.Marks = append(r.Marks, o.mark())
	}
	answer, err := post(ctx, client, server, RenewalPath, signJSON(key, renewalContext, r))
	if err != nil {
		return
	}
	var lacks []string
	if json.Unmarshal(answer, &lacks) != nil {
		lacks = r.Marks
	}
	var posts sync.WaitGroup
	for _, o := range offers {
		if slices.Contains(lacks, o.mark()) {
			body := invitation{o.link.String(), r.At, o.unlisted}.sign(key)
			posts.Go(func() { _, _ = post(ctx, client, server, InvitationPath, body) }) // the next renewal finds any failure
		}
	}
	posts.Wait()
}

func post(ctx context.Context, client *http.Client, server, path string, body []byte) (answer []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, inviteEvery)
	defer cancel()
	address, _ := url.JoinPath(server, path) // a link's addresses have been parsed before
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	reply, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	return io.ReadAll(io.LimitReader(reply.Body, longestInvitation))
}
