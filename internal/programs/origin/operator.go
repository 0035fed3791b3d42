package origin

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/ledger/keeper"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/version"
)

// savedFile, in the data folder, holds the dashboard's total of bandwidth saved.
const savedFile = "saved"

// watch keeps the dashboard, and through it the log, up with the broadcast.
func (s *Server) watch() {
	var was dashboard.Status
	machine, settings := machineName(), s.sharedSettings()
	look := func() {
		_ = s.fresh.confirm(s.ctx) // the condition has the outcome
		c, st := s.condition(), s.ledgerStatus()
		list, _ := s.roster.current()
		snap := dashboard.Snapshot{
			Name: s.broadcast.Name, Tag: s.roster.template.TagText(), Link: s.linkText(), Format: st.Format, Programme: &st.Programme,
			Status: c.status, Problem: c.problem, Seq: c.seq, UploadLimit: s.cfg.upload(),
			Trackers: list.Addresses(servers.Tracker), Relays: list.Addresses(servers.Relay), RelayKeys: s.cfg.RelayKeys,
			CDN: dashboard.CDN{Address: list.CDN, Cap: s.cfg.CDNMbps * mesh.Mbps, Allowance: servers.DecodeAllowance(s.roster.allowance().Body)},
		}
		if !s.isAlone(st) {
			snap.Members, snap.Self, snap.Leader, snap.NoMajority = addresses(st), s.cfg.Member, leader(st), errors.Is(st.Problem, ledger.ErrNoMajority)
			snap.Machine, snap.Settings, snap.Unreached = machine, settings, map[string]string{}
			for _, address := range snap.Members {
				if err := s.group.Problem(address); err != nil {
					snap.Unreached[address] = err.Error()
				}
			}
		}
		if c.status == dashboard.OnAir && was != c.status {
			s.log.Info("on air", "seq", c.seq)
		}
		was = c.status
		snap.CDN.Problem, snap.Archive = s.prober.problem(), s.library.kept.Status()
		s.measure(&snap)
		s.dashboard.Record(snap)
	}
	s.dashboard.Log, s.dashboard.Access = s.log, s.access
	s.dashboard.Invitation = dashboard.Invite(s.broadcast.Key, s.roster.template.TagText(), s.roster.url)
	s.dashboard.Refresh(func(snap *dashboard.Snapshot) {
		c := s.condition()
		snap.Status, snap.Problem, snap.Seq, snap.Programme = c.status, c.problem, c.seq, nil
		if c.current && !s.lost.Load() {
			snap.Programme = new(s.ledgerStatus().Programme)
		}
	})
	keep := s.dashboard.Keep(filepath.Join(s.cfg.Data, savedFile))
	look()
	var members *http.Client
	if s.group != nil {
		members = s.group.Client()
		s.membersMux.Handle("GET "+dashboard.SharePath, s.dashboard.Shares()) // only now, since the others may call at once
	}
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

// sharedSettings returns those that must be the same at every member, or viewers would be treated differently by each.
func (s *Server) sharedSettings() map[string]string {
	c := s.cfg
	digest := func(file string) string { // an encoder that fails over to a member with another token is refused
		token, _ := ingest.ReadToken(filepath.Join(s.cfg.Data, file)) // an origin does not start without it
		return fmt.Sprintf("%.4x", sha256.Sum256([]byte(token)))
	}
	return map[string]string{
		"the release": version.String(), "segment_ms": fmt.Sprint(c.SegmentMs), "delay_ms": fmt.Sprint(c.DelayMs), "layers_kbps": fmt.Sprint(c.LayersKbps),
		"ice": fmt.Sprint(c.ICE), "page": c.Page, "unlisted": fmt.Sprint(c.Unlisted), "ticket_issuer": c.TicketIssuer, "ticket_url": c.TicketURL,
		"cdn_fill": c.CDNFill, "cdn_mbps": fmt.Sprint(c.CDNMbps), "rewind_s": fmt.Sprint(c.RewindS),
		"relay_keys":                     fmt.Sprint(slices.Sorted(slices.Values(c.RelayKeys))),
		"a digest of " + ingestTokenFile: digest(ingestTokenFile), "a digest of " + adminTokenFile: digest(adminTokenFile),
	}
}

// machineName is the same for processes under one kernel, in containers too. It is empty if the system does not say.
func machineName() string {
	boot, _ := keeper.Machine()
	name, _, _ := strings.Cut(boot, " ")
	return name
}
