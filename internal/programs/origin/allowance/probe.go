package allowance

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
	"layermesh/internal/programs/chore"
)

// The CDN is tried every probeEvery, and counts as down after failedProbes in a row.
const (
	probeEvery   = 3 * time.Second
	failedProbes = 2
)

// Prober fetches the origin's own newest manifest through the CDN, as a viewer would.
// A safety net that is broken would otherwise show only when it was needed.
type Prober struct {
	Client *http.Client

	found atomic.Value // a string, once the CDN has been tried
}

// Problem says why the CDN is failing, if it is.
func (p *Prober) Problem() string {
	why, _ := p.found.Load().(string)
	return why
}

// Probe is a manifest that a CDN should have.
type Probe struct {
	CDN    string // or "" if there is nothing to try
	Stream stream.Identity
	Secret []byte // as in [objects.Names]
	Seq    uint32
}

// Run tries each probe that next gives it, until the context ends.
func (p *Prober) Run(ctx context.Context, next func() Probe) {
	failures := 0
	chore.After(ctx, probeEvery, func() {
		err := next().try(ctx, p.Client)
		failures++
		if err == nil {
			failures = 0
			p.found.Store("")
		} else if failures >= failedProbes {
			p.found.Store(err.Error())
		}
	})
}

func (p Probe) try(ctx context.Context, client *http.Client) error {
	if p.CDN == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeEvery)
	defer cancel()
	names := objects.Names{Tag: p.Stream.Tag(), Secret: p.Secret}
	address := strings.TrimRight(p.CDN, "/") + names.Folder(objects.Manifest) + names.Name(objects.Object{Kind: objects.Manifest, Seq: p.Seq})
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	reply, err := client.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return failure.Err // without the address, which may hold a code
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return fmt.Errorf("it answers %d", reply.StatusCode)
	}
	raw, _ := io.ReadAll(io.LimitReader(reply.Body, stream.MaxManifestLen)) // one that is cut short has no signature
	if m, err := p.Stream.Open(raw); err != nil || m.Seq != p.Seq {
		return errors.New("it gives bytes that the origin did not sign for that address")
	}
	return nil
}
