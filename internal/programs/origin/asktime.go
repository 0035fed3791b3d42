package origin

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/ledger/publish"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/node"
	"layermesh/internal/network/streamlink"
)

const (
	// askTimeFor is all that a tracker that is down can add to a reboot.
	askTimeFor = time.Second
	// timesAsked is more than one, since the first answer pays for a handshake.
	timesAsked = 2
	// longestTime is ample for a tag and a time, in case the address is something else's.
	longestTime               = 64
	unknown     time.Duration = math.MinInt64
)

// rebooted reports whether the folder has lost touch with the machine's clock.
func rebooted(dir *store.Dir) bool {
	text, _ := dir.Read(clockFile) // to have none is to have lost it
	return bootID() == "" || !strings.HasPrefix(string(text), strconv.Quote(bootID()))
}

// trackersStep returns how far the clock must go back, after a reboot, to be the one that the lone trackers have kept.
//
// Their word is not signed, so it is taken only where a lie can do no more than hide an outage: never
// forward, never to before the last segment, never on a disk that may have to reckon its numbers by the clock,
// and where there are tickets, which expire by it, never to before the time at the site that gives them out.
func (s *Server) trackersStep(p *publish.Publisher) time.Duration {
	last := p.Last()
	if !p.Whole() || last.Seq == 0 {
		return 0
	}
	ctx, cancel := context.WithTimeout(s.ctx, askTimeFor)
	defer cancel()
	earliest := last.Due - p.Format().Delay - p.Format().Segment
	steps := make(chan time.Duration)
	for _, address := range s.cfg.Trackers {
		go func() {
			step := unknown
			for range timesAsked {
				// As if the answer had been given at once, which moves the clock no further than is sure.
				if asked, latest := node.Now(), s.askTime(ctx, address); latest >= earliest && latest <= last.Due+ingest.ClockMemory {
					step = latest - asked
				}
			}
			steps <- step
		}()
	}
	// Where they differ, the one that is nearest to this machine is believed.
	step := unknown
	for range s.cfg.Trackers {
		step = max(step, <-steps)
	}
	if step == unknown || step > -clockNoise {
		return 0
	}
	if s.cfg.TicketIssuer != "" {
		step = max(step, s.sitesStep())
	}
	return step
}

// sitesStep returns how far the clock can go back and bring back no ticket, to within the second in which their times are given.
func (s *Server) sitesStep() time.Duration {
	ctx, cancel := context.WithTimeout(s.ctx, askTimeFor)
	defer cancel()
	// No cache answers this, and it asks for nothing.
	r, err := http.NewRequestWithContext(ctx, http.MethodOptions, s.cfg.TicketURL, nil)
	if err != nil {
		return 0
	}
	resp, err := http.DefaultClient.Do(r)
	if err != nil {
		return 0
	}
	resp.Body.Close()
	date, err := http.ParseTime(resp.Header.Get("Date"))
	if err != nil {
		return 0
	}
	return min(mesh.Time(date.UnixNano())-node.Now(), 0)
}

// askTime returns the latest that the broadcast's clock could show as a tracker answered, or 0.
func (s *Server) askTime(ctx context.Context, address string) mesh.Time {
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimRight(address, "/")+streamlink.ClockPath, nil)
	if err != nil {
		return 0
	}
	resp, err := http.DefaultClient.Do(r)
	if err != nil {
		return 0
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(resp.Body, longestTime)) // a time that was cut short is too early to be believed
	var tag uint64
	var ms int64
	if _, err := fmt.Sscanf(string(text), "%x %d ", &tag, &ms); err != nil || tag != s.broadcast.Identity().Tag() {
		return 0
	}
	return time.Duration(ms) * time.Millisecond
}
