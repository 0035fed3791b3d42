// Package swarm runs a scenario on real sockets, disks and clocks, with many
// emulated viewers in each process.
//
// A swarm is the same program on every host of a [HostList]. One machine is the
// special case in which [Supervise] starts the hosts. docs/developers/swarm.md is the guide.
package swarm

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"layermesh/internal/core/peer"
	"layermesh/internal/lab/emulate"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
)

// heapPerViewer is more than a viewer adds to a host's heap, with the collector's room to work.
const heapPerViewer = 300 << 10

// shortNotice comes before and after a run, so that nobody takes it for the real load.
var shortNotice = fmt.Sprintf("Payloads are SHORTENED: %d bytes of each block cross a socket. Blocks are charged and verified at full size.", ShortPayload)

// Config describes one host. All but Rank and the paths are the same on each.
type Config struct {
	HostList
	*scenario.Plan
	Secret    string
	Scheduler string             // its name, for the record
	Tune      func(*peer.Config) // applies it
	Short     bool               // only [ShortPayload] bytes of each block cross a socket

	Out  string // the folder of the record
	Data string // the origin's disk

	// The origin's host lets real viewers in.
	Gateway string               // its TCP address; empty for none
	UDP     string               // the IP address for WebRTC; empty for every one
	Page    http.Handler         // the player, if any
	Feed    func(n int) [][]byte // the n'th segment's layers; nil for random ones

	Wait      time.Duration // for hosts that are missing at the start
	MaxWrites int           // a second, on each host; 0 has no limit
}

// Run plays one host's part in a run. The host that gathers the record writes
// it and returns it; the others return nil. Run closes the listener.
func Run(ctx context.Context, cfg Config, listener net.Listener, stdout io.Writer) (*record.Record, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	if cfg.Rank < cfg.audience() {
		emulate.UseHugePages(heapPerViewer * len(cfg.Audience) / cfg.audience())
	}
	h := newHost(cfg, listener, stop)
	defer h.close()
	if err := record.Prepare(cfg.Out); err != nil {
		return nil, fmt.Errorf("--out: %w", err)
	}
	if cfg.Rank == 0 {
		fmt.Fprintf(stdout, "%s: %d viewers for %v, on %d hosts and an origin\n", cfg.Scenario.Name, cfg.Scenario.Viewers, cfg.Scenario.Duration(), cfg.audience())
		if cfg.Apart > 0 {
			fmt.Fprintf(stdout, "Its members are hosts %d to %d.\n", cfg.audience(), cfg.origin()-1)
		}
		if cfg.Short {
			fmt.Fprintln(stdout, shortNotice)
		}
	}
	if err := h.join(ctx); err != nil {
		return nil, err
	}
	if h.source != nil && h.source.realViewers != nil {
		fmt.Fprintf(stdout, "A real viewer can join with: layermesh watch '%s'\n", h.source.realViewers.link)
	}
	own, err := h.play(ctx, func(ctx context.Context) { h.showProgress(ctx, stdout) })
	if err != nil {
		return nil, err
	}
	return h.gather(ctx, own, stdout)
}
