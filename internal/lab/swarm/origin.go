package swarm

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/emulate"
	"layermesh/internal/lab/link"
	"layermesh/internal/lab/record"
	"layermesh/internal/ledger/store"
)

// heartbeat is how often the origin notes that it is alive, and so how closely
// the record knows when it was killed.
const heartbeat = 100 * time.Millisecond

// originHost is the origin's host, or a member's: the broadcaster, its disks and its log.
type originHost struct {
	*emulate.Broadcaster
	worker      *worker
	folder      string
	disks       []*store.Dir
	log         *originLog
	realViewers *gatewayServer // nil if real viewers cannot join
	earlier     int64          // bytes sent by earlier processes
}

// openOrigin starts the broadcaster, or resumes it if this run has had one.
func (h *host) openOrigin() (s *originHost, err error) {
	s = &originHost{worker: newWorker(h.run.Now), folder: filepath.Join(h.Data, fmt.Sprint("origin-", h.run.ID, "-", h.Rank))}
	if err := os.MkdirAll(s.folder, 0o755); err != nil {
		return nil, err
	}
	disks := make([]store.FS, h.Scenario.Members())
	for i := range disks {
		if h.Apart > 0 && h.Rank != h.audience()+i {
			continue
		}
		disk, err := store.OpenDir(filepath.Join(s.folder, fmt.Sprint("member-", i)))
		if err != nil {
			s.closeDisks()
			return nil, err
		}
		s.disks, disks[i] = append(s.disks, disk), disk
	}
	if s.log, err = openOriginLog(filepath.Join(s.folder, "origin-log.jsonl"), h.run.Now()); err != nil {
		s.closeDisks()
		return nil, err
	}
	resume := slices.Clone(s.log.segments)
	if len(resume) > 0 {
		s.earlier = s.log.sent
		resume[len(resume)-1].SentBytes = s.earlier // counting what it sent after that segment
	}
	period := 0
	if h.Short {
		period = ShortPayload
	}
	s.Broadcaster = h.env.NewBroadcaster(h.run.Now(), emulate.BroadcasterConfig{
		Carrier: h.newCarrier(), Disks: disks, Secret: h.derive("payload"), Period: period, Feed: h.Feed,
		Start: h.Scenario.FirstSegment(), Resume: resume,
		Note: func(place int, line record.Segment) {
			now := h.run.Now() // after the real disk has taken its time
			if line.AnnouncedMs = record.Millis(now); place < len(s.log.segments) {
				line.AnnouncedMs = s.log.segments[place].AnnouncedMs
			}
			s.log.write(entry{At: now, Sent: line.SentBytes, Segment: &line, Place: place})
		},
	})
	s.worker.add(s.Broadcaster)
	h.workers = append(h.workers, s.worker)
	return s, nil
}

func (s *originHost) receive(p *link.Packet) {
	if p.To < mesh.FirstViewer {
		s.worker.post(0, p)
	} else if s.realViewers != nil {
		s.realViewers.gateway.Post(*p)
	}
}

// sent returns the broadcaster's upload in the run so far. The caller holds the worker.
func (s *originHost) sent() int64 { return s.earlier + s.Usage().Sent() }

// keepLog writes heartbeats until the run ends, or the origin's disk fails.
func (s *originHost) keepLog(ctx context.Context) error {
	ctx, fail := context.WithCancel(ctx)
	defer fail()
	var err error
	every(ctx, heartbeat, func() {
		s.worker.mu.Lock()
		beat, refusal := entry{At: s.worker.now(), Sent: s.sent()}, s.Err
		s.worker.mu.Unlock()
		if failure := cmp.Or(refusal, s.log.write(beat)); failure != nil {
			err = fmt.Errorf("%w; check the disk that holds %s", failure, s.folder)
			fail()
		}
	})
	return err
}

// close leaves the disks as they are, for a restart.
func (s *originHost) close() {
	if s.realViewers != nil {
		s.realViewers.close()
	}
	s.log.file.Close()
	s.closeDisks()
}

func (s *originHost) closeDisks() {
	for _, disk := range s.disks {
		disk.Close()
	}
}

// discard removes the disk of a run that is over.
func (s *originHost) discard() error {
	s.close()
	return os.RemoveAll(s.folder)
}
