package origin

import (
	"errors"
	"net/http"
	"path/filepath"
	"time"

	"layermesh/internal/core/servers"
	"layermesh/internal/ledger"
	"layermesh/internal/programs/dashboard"
)

// savedFile, in the data folder, holds the dashboard's total of bandwidth saved.
const savedFile = "saved"

// watch keeps the dashboard, and through it the log, up with the broadcast.
func (s *Server) watch() {
	var was dashboard.Status
	look := func() {
		c, st := s.condition(), s.ledgerStatus()
		list, _ := s.roster.current()
		snap := dashboard.Snapshot{
			Name: s.broadcast.Name, Tag: s.roster.template.TagText(), Link: s.linkText(), Format: st.Format,
			Status: c.status, Problem: c.problem, Seq: c.seq, UploadLimit: s.cfg.upload(),
			Relays: list.Addresses(servers.Relay), RelayKeys: s.cfg.RelayKeys,
		}
		if !s.isAlone(st) {
			snap.Members, snap.Self, snap.Leader, snap.NoMajority = addresses(st), s.cfg.Member, leader(st), errors.Is(st.Problem, ledger.ErrNoMajority)
		}
		if c.status == dashboard.OnAir && was != c.status {
			s.log.Info("on air", "seq", c.seq)
		}
		was = c.status
		s.measure(&snap)
		s.dashboard.Record(snap)
	}
	var members *http.Client
	if s.group != nil {
		members = s.group.Client()
		s.membersMux.Handle("GET "+dashboard.SharePath, s.dashboard.Shares())
	}
	s.dashboard.Log = s.log
	s.dashboard.Refresh(func(snap *dashboard.Snapshot) {
		c := s.condition()
		snap.Status, snap.Problem, snap.Seq = c.status, c.problem, c.seq
	})
	keep := s.dashboard.Keep(filepath.Join(s.cfg.Data, savedFile))
	look()
	s.tasks.Go(func() { keep(s.ctx) })
	s.tasks.Go(func() { s.dashboard.Run(s.ctx, members) })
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
