package origin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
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

// probeCDN fetches the origin's own newest manifest as a viewer would, until the server closes.
// A safety net that is broken would otherwise show only when it was needed.
func (s *Server) probeCDN() {
	for ticks, failures := time.Tick(probeEvery), 0; ; {
		select {
		case <-ticks:
		case <-s.ctx.Done():
			return
		}
		var err error
		if list, _ := s.roster.current(); list.CDN != "" && s.condition().status == dashboard.OnAir {
			err = s.fetchManifest(list.CDN, s.keeper.Status().Last.Seq)
		}
		if failures++; err == nil {
			failures = 0
			s.cdnProblem.Store("")
		} else if failures >= failedProbes {
			s.cdnProblem.Store(err.Error())
		}
	}
}

func (s *Server) fetchManifest(cdn string, seq uint32) error {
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
