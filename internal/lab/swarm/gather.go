package swarm

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/errgroup"

	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
)

const healthFile = record.HostsFile

// part is one host's share of the record.
type part struct {
	Health   Health
	Freezes  []scenario.Span // when it was stopped from outside
	Silences []scenario.Span // when it did not hear the origin's host

	Viewers []*record.Viewer
	Spread  record.Spread

	Segments []record.Segment
	Outages  []scenario.Span
	Losses   [][]scenario.Span // of each member that has a host of its own
}

func (p *part) pack() ([]byte, error) {
	var packed bytes.Buffer
	zipper := gzip.NewWriter(&packed)
	err := errors.Join(json.NewEncoder(zipper).Encode(p), zipper.Close())
	return packed.Bytes(), err
}

// unpack returns the parts by rank, with nil for each that is missing.
func unpack(packed map[int][]byte, hosts int) ([]*part, error) {
	parts := make([]*part, hosts)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for rank, b := range packed {
		group.Go(func() error {
			text, err := gzip.NewReader(bytes.NewReader(b))
			if err != nil {
				return err
			}
			return json.NewDecoder(text).Decode(&parts[rank])
		})
	}
	return parts, group.Wait()
}

// gather hands in the host's part. If all the parts end up here, it writes the record.
func (h *host) gather(ctx context.Context, own *part, stdout io.Writer) (*record.Record, error) {
	packed, err := own.pack()
	if err != nil {
		return nil, err
	}
	held, err := h.member.HandIn(ctx, packed)
	if err != nil {
		return nil, err
	}
	var r *record.Record
	if len(held) > 0 {
		if r, err = h.write(held, stdout); err != nil {
			return nil, err
		}
	}
	if h.source != nil {
		err = h.source.discard()
	}
	return r, err
}

func (h *host) write(held map[int][]byte, stdout io.Writer) (*record.Record, error) {
	parts, err := unpack(held, len(h.Hosts))
	if err != nil {
		return nil, err
	}
	r, hosts := h.assemble(parts)
	if len(r.Segments) == 0 || len(r.Viewers) == 0 {
		err := fmt.Errorf("only %d of %d hosts reached this one at the end, which is not enough for a record; look for it on the hosts of lowest rank", len(held), len(h.Hosts))
		// Beside an earlier record, these viewers would be read as its own.
		apart := filepath.Join(h.Out, "stranded-"+h.run.ID)
		return nil, errors.Join(err, os.MkdirAll(apart, 0o755), r.WriteViewers(apart, fmt.Sprint("-", h.Rank)))
	}
	var lines bytes.Buffer
	for _, health := range hosts {
		err = errors.Join(err, json.NewEncoder(&lines).Encode(health))
	}
	summarise(stdout, r.Run, hosts)
	if failure := r.Write(h.Out); failure != nil {
		return r, failure
	}
	return r, errors.Join(err, os.WriteFile(filepath.Join(h.Out, healthFile), lines.Bytes(), 0o644))
}

func (h *host) assemble(parts []*part) (r *record.Record, hosts []Health) {
	s := *h.Scenario
	s.Events = slices.Clone(s.Events)
	r = &record.Record{Scenario: &s, Run: record.Run{Driver: "swarm", Scheduler: h.Scheduler, WallS: s.DurationS, Hosts: len(parts), ShortPayloads: h.Short}}
	var viewers []*part
	for rank, p := range parts {
		if p == nil {
			hosts = append(hosts, Health{Rank: rank, Address: h.Hosts[rank], Origin: rank >= h.audience(), Lost: true})
			r.Run.HostsLost++
			continue
		}
		if hosts = append(hosts, p.Health); !p.Health.KeptUp {
			r.Run.HostsBehind++
		}
		if rank == h.origin() {
			r.Segments = p.Segments
			noteFaults(&s, p, viewers)
		} else if rank < h.audience() {
			viewers, r.Viewers = append(viewers, p), append(r.Viewers, p.Viewers...)
			r.Spread.Merge(&p.Spread)
		}
	}
	slices.SortFunc(r.Viewers, func(a, b *record.Viewer) int { return a.ID - b.ID })
	s.LostViewers = len(h.Plan.Audience) - len(r.Viewers)
	return r, hosts
}

// viewerCost returns milliseconds of CPU a second and megabytes, for one viewer.
// They are shares of all that the viewers' hosts used, the kernel's work included.
func viewerCost(hosts []Health) (cpuMs, megabytes float64) {
	var cpu, viewerS, memory, viewers float64
	for _, h := range hosts {
		if h.Origin {
			continue
		}
		cpu, viewerS = cpu+h.ScoredCPUS, viewerS+h.ScoredViewerS
		memory, viewers = memory+float64(h.PeakMemory), viewers+float64(h.PeakViewers)
	}
	return 1000 * cpu / max(viewerS, 1), memory / max(viewers, 1) / 1e6
}

// summarise prints whether the hosts kept up, and what the run cost them.
func summarise(stdout io.Writer, run record.Run, hosts []Health) {
	var timers, packets float64
	for _, h := range hosts {
		timers, packets = max(timers, h.TimerLag.P99), max(packets, h.PacketLag.P99)
	}
	fmt.Fprintf(stdout, "\nHosts: %d kept up, %d fell behind, %d lost (see %s).\n",
		run.Hosts-run.HostsBehind-run.HostsLost, run.HostsBehind, run.HostsLost, healthFile)
	fmt.Fprintf(stdout, "At worst, the 99th percentile was %.0f ms late for timers and %.0f ms for packets.\n", timers, packets)
	if run.ShortPayloads {
		fmt.Fprintln(stdout, shortNotice)
	}
	cpuMs, megabytes := viewerCost(hosts)
	origin := hosts[len(hosts)-1]
	fmt.Fprintf(stdout, "A viewer took %.2f ms of CPU a second and %.1f MB; the origin, at most %.2f cores and %.0f MB.\n\n",
		cpuMs, megabytes, origin.PeakCores, float64(origin.PeakMemory)/1e6)
}
