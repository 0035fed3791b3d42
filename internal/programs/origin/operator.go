package origin

import (
	"fmt"
	"path/filepath"
	"time"

	"layermesh/internal/programs/dashboard"
)

// savedFile, in the data folder, holds the dashboard's total of bandwidth saved.
const savedFile = "saved"

// watch keeps the dashboard, and through it the log, up with the broadcast.
func (s *Server) watch() {
	var was dashboard.Status
	began := time.Now()
	look := func() {
		c := s.announcer.condition()
		snap := dashboard.Snapshot{
			Name: s.broadcast.Name, Tag: s.link.TagText(), Link: s.link.String(), Format: s.announcer.format(),
			Status: c.status, Problem: c.problem, Seq: c.seq, UploadLimit: s.cfg.upload(),
			Relays: s.link.Relays, RelayKeys: s.cfg.RelayKeys,
		}
		if c.status != dashboard.OnAir { // no segment will do it
			s.seeding.reckonReserve(snap.Format)
		} else if was != c.status {
			s.log.Info("on air", "seq", c.seq)
		}
		s.seeding.measure(&snap)
		s.seeding.askTrackers(c.whole)
		s.dashboard.Record(snap)
		if was = c.status; c.lost && c.status == dashboard.Recovering && time.Since(began) > time.Duration(s.cfg.RecoverS)*time.Second {
			s.fail(fmt.Errorf("%s has no trace of the broadcast %q, and no viewer or encoder has shown how far it had got; restore the folder, or %s%s",
				s.cfg.Data, s.broadcast.Name, beginAnew, s.ifNeverFed(c.lost)))
		}
	}
	s.dashboard.Log = s.log
	s.dashboard.Refresh(func(snap *dashboard.Snapshot) {
		c := s.announcer.condition()
		snap.Status, snap.Problem, snap.Seq = c.status, c.problem, c.seq
	})
	keep := s.dashboard.Keep(filepath.Join(s.cfg.Data, savedFile))
	look()
	s.tasks.Go(func() { keep(s.ctx) })
	s.tasks.Go(func() { s.dashboard.Run(s.ctx, nil) })
	s.tasks.Go(func() {
		for ticks := time.Tick(dashboard.Interval); ; look() {
			select {
			case <-ticks:
			case <-s.ctx.Done():
				return
			}
		}
	})
}
