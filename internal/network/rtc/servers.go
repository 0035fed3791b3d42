package rtc

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/servertoken"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
)

const (
	// listQuery, at a tracker's socket's address, asks for the signed list of servers in place of a socket.
	listQuery = "servers"
	// fetchWait is all that a tracker that is down can cost. It is a few round trips on any path.
	fetchWait = 2 * time.Second
)

// ErrNoList says that no tracker gave a genuine list of servers.
var ErrNoList = errors.New("no tracker gave the list of servers")

func serveList(w http.ResponseWriter, sb *transport.SignalServer) {
	w.Header().Set("Cache-Control", "no-store")
	b := sb.Posted()
	if b == nil {
		http.Error(w, "there is no list of servers yet", http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Write((*wire.Bulletin)(b).Append(nil))
}

// FetchServers asks all of a link's trackers for the signed list of servers, and returns the latest.
func FetchServers(ctx context.Context, link streamlink.Link) (servers.List, error) {
	b, err := FetchBulletin(ctx, link)
	if err != nil {
		return servers.List{}, err
	}
	return servers.Decode(b.Body)
}

// FetchBulletin is [FetchServers] for one that will pass the list on.
func FetchBulletin(ctx context.Context, link streamlink.Link) (latest stream.Bulletin, err error) {
	ctx, cancel := context.WithTimeout(ctx, fetchWait)
	defer cancel()
	answers := make(chan *stream.Bulletin)
	for i := range link.Trackers {
		go func() { answers <- fetchList(ctx, link.Stream, "http"+strings.TrimPrefix(link.Socket(i), "ws")) }()
	}
	err = ErrNoList
	for range link.Trackers {
		if b := <-answers; b != nil && (err != nil || b.Version > latest.Version) {
			latest, err = *b, nil
		}
	}
	return latest, err
}

func fetchList(ctx context.Context, id stream.Identity, address string) *stream.Bulletin {
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, address+"?"+listQuery, nil)
	if err != nil {
		return nil
	}
	r.Close = true // or each would hold one of the tracker's places
	// Nobody knows this key, but any token shows a busy door that the call is no visit.
	_, key, _ := ed25519.GenerateKey(nil)
	client := http.Client{Transport: servertoken.NewTransport(key, http.DefaultTransport.(*http.Transport).Clone())}
	resp, err := client.Do(r)
	if err != nil {
		return nil
	}
	defer resp.Body.Close()
	frame, _ := io.ReadAll(io.LimitReader(resp.Body, wire.MaxBulletinFrame)) // one that was cut short fails its signature
	var b wire.Bulletin
	if b.Decode(mesh.Frame{Head: frame}) != nil || b.Topic != stream.Servers || !id.Posted(stream.Bulletin(b)) {
		return nil
	}
	return (*stream.Bulletin)(&b)
}
