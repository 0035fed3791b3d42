package swarm

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/emulate"
	"layermesh/internal/lab/fabric"
	"layermesh/internal/lab/link"
	"layermesh/internal/lab/rendezvous"
)

const (
	// viewersPerWorker is the fewest that repay waking another core each round.
	viewersPerWorker = 64

	// tooLate is how far past its arrival a viewer is given up, on a host that
	// was late or restarted. Its line would not be the scenario's.
	tooLate = time.Second
)

// host is one process's share of a swarm.
type host struct {
	Config
	fabric *fabric.Fabric
	member *rendezvous.Member
	blocks pieceCache

	// The rest is set by join. Packets that come before then are dropped.
	joined  atomic.Bool
	run     *rendezvous.Run
	env     *emulate.Env
	workers []*worker
	slots   []slot      // by place
	source  *originHost // on the origin's host
	news    atomic.Pointer[news]
}

// slot is where a viewer runs. It is empty if the host came too late for it.
type slot struct {
	worker  *worker
	node    int
	carrier *carrier
}

// newHost starts connecting to the others. If one of them is of another swarm
// before the run has begun, the host calls fail.
func newHost(cfg Config, listener net.Listener, fail func(error)) *host {
	if cfg.Rank >= cfg.audience() {
		cfg.MaxWrites = 0 // it has few to make, and every viewer waits on them
	}
	h := &host{Config: cfg}
	h.member = rendezvous.New(rendezvous.Config{
		Rank: cfg.Rank, Hosts: len(cfg.Hosts), Needed: cfg.origin(), Wait: cfg.Wait, Prelude: -cfg.Scenario.FirstSegment(),
		Call: func(ctx context.Context, rank int) (net.Conn, error) { return h.fabric.Call(ctx, rank) },
	})
	h.fabric = fabric.Open(fabric.Config{
		Rank: cfg.Rank, Hosts: cfg.Hosts, Listener: listener, MaxWrites: cfg.MaxWrites, Secret: []byte(cfg.Secret),
		Purpose: fmt.Append(cfg.Scenario.Marshal(), cfg.Scheduler, cfg.Short, len(cfg.Hosts), wire.Version),
		Receive: h.receive,
		Serve:   h.member.Serve,
		Refused: func(rank int, err error) {
			// Rank 0 is the standard. If any other is the odd one, it is merely lost.
			if rank == 0 && !h.joined.Load() {
				fail(err)
			}
		},
	})
	return h
}

func (h *host) close() {
	h.member.Close()
	h.fabric.Close()
	if h.source != nil {
		h.source.close()
	}
}

// join agrees on the run with the other hosts, and places this one's nodes.
func (h *host) join(ctx context.Context) (err error) {
	h.run, err = h.member.Agree(ctx, func() bool { return h.fabric.Stats().Linked == len(h.Hosts) })
	if err != nil {
		return err
	}
	h.env = emulate.NewEnv(h.Plan, emulate.Options{
		Epoch: mesh.Time(h.run.Epoch.UnixNano()), Key: ed25519.NewKeyFromSeed(h.derive("key")), Tune: h.Tune,
		Endless: h.Scenario.Duration() == endless, Unlisted: h.Gateway != "",
	})
	h.blocks.joined = h.env.Joined
	if h.Rank < h.audience() {
		h.seatViewers()
	} else if h.source, err = h.openOrigin(); err != nil {
		return fmt.Errorf("the origin's disk (--data): %w", err)
	} else if h.source.realViewers, err = h.openGateway(); err != nil {
		return fmt.Errorf("the gateway for real viewers: %w; choose another address", err)
	}
	h.joined.Store(true)
	return nil
}

// derive returns randomness of this run that only its hosts know, and that a
// restarted one can work out again.
func (h *host) derive(use string) []byte {
	mac := hmac.New(sha256.New, []byte(h.Secret))
	fmt.Fprintln(mac, "layermesh swarm", use, h.run.ID)
	return mac.Sum(nil)
}

func (h *host) seatViewers() {
	workers := min(runtime.GOMAXPROCS(0), h.Scenario.Viewers/h.audience()/viewersPerWorker+1)
	carriers := make([]*carrier, workers)
	for i := range carriers {
		carriers[i] = h.newCarrier()
		h.workers = append(h.workers, newWorker(h.run.Now))
	}
	for id := h.Rank; id < len(h.Plan.Audience); id += h.audience() {
		var s slot
		if v, i := &h.Plan.Audience[id], len(h.slots)%workers; v.Join > h.run.Now()-tooLate {
			s = slot{h.workers[i], h.workers[i].add(h.env.NewViewer(v, carriers[i])), carriers[i]}
		}
		h.slots = append(h.slots, s)
	}
}

func (h *host) newCarrier() *carrier {
	c := &carrier{fabric: h.fabric, hosts: h.HostList, now: h.run.Now}
	if h.Short {
		c.short = &h.blocks
	}
	return c
}

func (h *host) receive(_ int, record []byte) {
	var p link.Packet
	if !h.joined.Load() || !decodePacket(record, &p, &h.blocks) {
		return
	}
	if _, place := h.home(p.To); h.source != nil {
		h.source.receive(&p)
	} else if place < len(h.slots) && h.slots[place].worker != nil {
		h.slots[place].worker.post(h.slots[place].node, &p)
	}
}

// eachViewer calls f for each of the host's viewers, while it is not running.
func (h *host) eachViewer(f func(v *emulate.Viewer)) {
	for _, w := range h.workers {
		w.mu.Lock()
		for _, n := range w.nodes {
			if v, ok := n.(*emulate.Viewer); ok {
				f(v)
			}
		}
		w.mu.Unlock()
	}
}

// play runs the host's nodes to the end of the scenario, with alongside running
// beside them, and returns the host's part of the record.
func (h *host) play(parent context.Context, alongside func(context.Context)) (*part, error) {
	ctx, stop := context.WithTimeout(parent, h.Scenario.Duration()-h.run.Now())
	defer stop()
	var working, beside sync.WaitGroup
	defer beside.Wait()
	for _, w := range h.workers {
		working.Go(func() { w.run(ctx) })
	}
	beside.Go(func() { alongside(ctx) })
	var err error
	if h.source != nil {
		working.Go(func() {
			if err = h.source.keepLog(ctx); err != nil {
				stop()
			}
		})
	}
	p := h.monitor(ctx)
	working.Wait()
	if err != nil {
		return nil, err
	} else if parent.Err() != nil {
		return nil, context.Cause(parent)
	}

	end := h.run.Now()
	h.eachViewer(func(v *emulate.Viewer) {
		outcome := v.Finish(end)
		if outcome.Line != nil {
			p.Viewers = append(p.Viewers, outcome.Line)
		}
		if outcome.Spread != nil {
			p.Spread.Merge(outcome.Spread)
		}
	})
	if h.source != nil {
		p.Segments, p.Outages, p.Losses = h.source.log.segments, h.source.log.outages, h.source.Losses()
	}
	return p, nil
}
