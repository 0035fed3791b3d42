package origin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/objects"
	"layermesh/internal/programs/dashboard"
)

// The CDN is tried every probeEvery, and counts as down after failedProbes in a row.
const (
	probeEvery   = 3 * time.Second
	failedProbes = 2
)

// prober fetches the origin's own newest manifest through the CDN, as a viewer would.
// A safety net that is broken would otherwise show only when it was needed.
type prober struct {
	server *Server
	found  atomic.Value // a string, once the CDN has been tried
}

// problem says why the CDN is failing, if it is.
func (p *prober) problem() string {
	why, _ := p.found.Load().(string)
	return why
}

// run goes on until the server closes.
func (p *prober) run() {
	s := p.server
	for ticks, failures := time.Tick(probeEvery), 0; ; {
		select {
		case <-ticks:
		case <-s.ctx.Done():
			return
		}
		var err error
		if list, _ := s.roster.current(); list.CDN != "" && s.condition().status == dashboard.OnAir {
			err = p.fetchManifest(list.CDN, s.keeper.Status().Last.Seq)
		}
		if failures++; err == nil {
			failures = 0
			p.found.Store("")
		} else if failures >= failedProbes {
			p.found.Store(err.Error())
		}
	}
}

func (p *prober) fetchManifest(cdn string, seq uint32) error {
	s := p.server
	ctx, cancel := context.WithTimeout(s.ctx, probeEvery)
	defer cancel()
	id := s.broadcast.Identity()
	names := objects.Names{Tag: id.Tag(), Secret: s.access().Secret}
	address := strings.TrimRight(cdn, "/") + names.Folder(objects.Manifest) + names.Name(objects.Object{Kind: objects.Manifest, Seq: seq})
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	reply, err := http.DefaultClient.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return failure.Err // without the address, which may hold a code
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return fmt.Errorf("it answers %d", reply.StatusCode)
	}
	raw, _ := io.ReadAll(io.LimitReader(reply.Body, stream.MaxManifestLen)) // one that is cut short has no signature
	if m, err := id.Open(raw); err != nil || m.Seq != seq {
		return errors.New("it gives bytes that the origin did not sign for that address")
	}
	return nil
}
