package origin

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/ledger/keeper"
	"layermesh/internal/network/node"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/chore"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/origin/allowance"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/seat"
	"layermesh/internal/programs/version"
)

// savedFile, in the data folder, holds the dashboard's total of bandwidth saved.
const savedFile = "saved"

// openDashboard gives it the first snapshot. Only then may other members ask for that.
func (c *Channel) openDashboard() {
	d := c.dashboard
	d.Log, d.Access = c.log, c.shelf.Access
	if c.cfg.IsTrack() { // its channel's speaks for it
		d.Log = slog.New(slog.DiscardHandler)
	}
	d.Invitation = dashboard.Invite(c.broadcast.Key, c.roster.Bare().TagText(), c.roster.URL())
	d.Client, d.Transport = c.client, c.house.stack.NewTransport
	d.OnRelay(c.tally.Relayed)
	d.Refresh(func(snap *dashboard.Snapshot) {
		now := c.condition()
		snap.Status, snap.Problem, snap.Seq, snap.Programme = now.Status, now.Problem, now.Seq, nil
		if now.Current && !c.seeding.IsLost() {
			snap.Programme = new(c.seat.Status().Programme)
		}
	})
	keep := d.Keep(filepath.Join(c.cfg.Data, savedFile))
	d.Showings = c.tally
	look := c.looker()
	look()
	c.seat.Handle("GET "+dashboard.SharePath, d.Shares())
	c.tasks.Go(func() { keep(c.ctx) })
	c.tasks.Go(func() { d.Run(c.ctx, c.seat.Client()) })
	c.tasks.Go(func() { chore.After(c.ctx, dashboard.Interval, look) })
}

// looker returns what keeps the dashboard, and through it the log, up with the broadcast.
func (c *Channel) looker() func() {
	var was dashboard.Status
	machine, shared, part := machineName(), c.sharedSettings(), c.cfg.Part()
	return func() {
		_ = c.fresh.Confirm(c.ctx) // the condition has the outcome
		snap := c.snapshot()
		snap.UploadPart = part
		if snap.Members != nil {
			snap.Machine, snap.Settings = machine, shared
		}
		if snap.Status == dashboard.OnAir && was != snap.Status {
			c.log.Info("on air", "seq", snap.Seq)
		}
		was = snap.Status
		c.dashboard.Record(snap)
	}
}

func (c *Channel) snapshot() dashboard.Snapshot {
	now, st, figures := c.condition(), c.seat.Status(), c.seeding.Measure()
	if !c.cfg.IsTrack() {
		c.tally.Sent(figures.Sent)
	}
	list, _ := c.roster.Current()
	snap := dashboard.Snapshot{
		At: node.Now(), Name: c.broadcast.Name, Tag: c.roster.Bare().TagText(), Link: c.tender.Text(), Format: st.Format, Programme: &st.Programme,
		Status: now.Status, Problem: now.Problem, Seq: now.Seq, Archive: c.library.Status(),
		UploadLimit: figures.Upload, SentBytes: figures.Sent + c.seat.Sent(), Children: figures.Children, Census: figures.Census,
		Ladder: c.seeding.Ladder(), Fixed: c.cfg.Ladder().MostKbps == 0, AsIs: c.swarms.Describe(),
		Trackers: list.Addresses(servers.Tracker), Relays: list.Addresses(servers.Relay), RelayKeys: c.cfg.RelayKeys,
		CDN: dashboard.CDN{Address: list.CDN, Cap: c.cfg.CDNMbps * mesh.Mbps, Allowance: servers.DecodeAllowance(c.seat.Bulletin(stream.Allowance).Body), Problem: c.prober.Problem()},
	}
	if c.seat.IsAlone(st) {
		return snap
	}
	snap.Members, snap.Self, snap.Leader, snap.NoMajority = seat.Addresses(st), c.cfg.Member, seat.Leader(st), errors.Is(st.Problem, ledger.ErrNoMajority)
	snap.Unreached = map[string]string{}
	for _, address := range snap.Members {
		if err := c.seat.Problem(address); err != nil {
			snap.Unreached[address] = err.Error()
		}
	}
	return snap
}

// probe returns what the CDN should have, while the channel is on air.
func (c *Channel) probe() allowance.Probe {
	list, _ := c.roster.Current()
	if list.CDN == "" || c.judge.Now().Status != dashboard.OnAir {
		return allowance.Probe{}
	}
	return allowance.Probe{CDN: list.CDN, Stream: c.broadcast.Identity(), Secret: c.shelf.Access().Secret, Seq: c.seat.Status().Last.Seq}
}

// relayKeys returns those in the settings, and those of the relays that have answered at a listed address.
func (c *Channel) relayKeys() (keys []ed25519.PublicKey) {
	for _, text := range append(c.dashboard.ListedKeys(), c.cfg.RelayKeys...) {
		if key, ok := streamlink.ParseKey(text); ok {
			keys = append(keys, key)
		}
	}
	return keys
}

// sharedSettings returns those that must be the same at every member, or viewers would be treated differently by each.
func (c *Channel) sharedSettings() map[string]string {
	cfg := c.cfg
	digest := func(file string) string { // an encoder that fails over to a member with another token is refused
		token, _ := ingest.ReadToken(filepath.Join(cfg.Home(), file)) // an origin does not start without it
		return fmt.Sprintf("%.4x", sha256.Sum256([]byte(token)))
	}
	return map[string]string{
		"the release": version.String(), "segment_ms": fmt.Sprint(cfg.Format().Segment.Milliseconds()), "delay_ms": fmt.Sprint(cfg.Format().Delay.Milliseconds()), "layers_kbps": fmt.Sprint(cfg.LayersKbps), "most_kbps": fmt.Sprint(cfg.MostKbps),
		"ice": fmt.Sprint(cfg.ICE), "page": cfg.Page, "unlisted": fmt.Sprint(cfg.Unlisted), "ticket_issuer": cfg.TicketIssuer, "ticket_url": cfg.TicketURL,
		"cdn_fill": cfg.CDNFill, "cdn_mbps": fmt.Sprint(cfg.CDNMbps), "rewind_s": fmt.Sprint(cfg.RewindS),
		"relay_keys":                            fmt.Sprint(slices.Sorted(slices.Values(cfg.RelayKeys))),
		"a digest of " + folder.IngestTokenFile: digest(folder.IngestTokenFile), "a digest of " + folder.AdminTokenFile: digest(folder.AdminTokenFile),
	}
}

// machineName is the same for processes under one kernel, in containers too. It is empty if the system does not say.
func machineName() string {
	boot, _ := keeper.Machine()
	name, _, _ := strings.Cut(boot, " ")
	return name
}
