package doctor

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strings"

	"layermesh/internal/ledger/store"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/ticket"
	"layermesh/internal/programs/origin"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/library"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/origin/tally"
	"layermesh/internal/video/ffmpeg"
)

// ForOrigin returns the checks of this machine, for an origin with these settings. If that
// is running, they include those that forLink gives for its link.
func ForOrigin(ctx context.Context, cfg settings.Config, encoder ffmpeg.Program, forLink func(streamlink.Link) []Check) []Check {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return inTime(ctx, func() []Check { return forOrigin(ctx, cfg, encoder, forLink) }, []Check{known("disk", unfinished)})
}

func forOrigin(ctx context.Context, cfg settings.Config, encoder ffmpeg.Program, forLink func(streamlink.Link) []Check) []Check {
	resumed, refusal := origin.Check(cfg)
	if refusal != nil && !errors.Is(refusal, os.ErrPermission) {
		return []Check{known("origin", fail("%v", refusal).so("Correct the settings; `layermesh origin --sample-config` explains them."))}
	}
	cfg = cfg.Resolved()
	checks := []Check{
		{"disk", func(context.Context) Finding { return checkDisk(cfg, resumed, store.Free) }},
		{"address", func(ctx context.Context) Finding {
			return checkAddress(ctx, cfg, ownAddresses(), net.DefaultResolver.LookupNetIP)
		}},
		known("clock", checkClock(clockSynchronized())),
	}
	o, running := findOrigin(ctx, cfg)
	checks = append(checks, o.checks()...)
	checks = append(checks, layerChecks(cfg, resumed, encoder, o)...)
	if resumed.Lost && !running {
		checks = append(checks, known("origin", fail("%s has no trace of its broadcast, so nothing would be signed until a viewer or encoder showed how far that had got", cfg.Data).
			so("Restore the folder, or begin another broadcast with --new.")))
	}
	if o.Verdict.Level != "" && len(o.Members) == 0 && len(cfg.Members) > 1 {
		checks = append(checks, known("group", judgeSize(1).so("Bring in each of the others in its settings with `layermesh group add member`.")))
	}
	if refusal != nil {
		checks = append(checks, known("origin", warn("its key and its folder were not checked: %v", refusal).so("Run this with sudo.")))
	}
	if f, found := judgeOwners(cfg, running, ownerOf, inGroup); found {
		checks = append(checks, known("disk", f))
	}
	saved := Check{"certificate", func(ctx context.Context) Finding { return checkSaved(ctx, cfg, nil, http.DefaultClient) }}
	if !running && cfg.Member != "" {
		checks = append(checks, known("ports", checkFree("tcp", cfg.MemberListen, "member_listen")), known("group", judgeSize(max(len(cfg.Members), 1))))
		for _, address := range cfg.Members {
			if address != cfg.Member {
				checks = append(checks, Check{"group", func(ctx context.Context) Finding { return knockAtMember(ctx, address) }})
			}
		}
	}
	if !running {
		return slices.Concat(checks, iceChecks(cfg.ICE), []Check{
			known("ports", checkFree("tcp", cfg.Listen, "listen")),
			known("ports", checkFree("udp", cfg.UDP, "udp")),
			known("ports", checkFree("tcp", cfg.Admin, "admin")),
			known("files", checkFiles("this shell", httpd.FileLimit())),
			saved,
		})
	}
	if cfg.TLSCert != "" { // it serves the last good one, but could not start again with that
		checks = append(checks, saved)
	}
	checks = append(checks,
		known("ports", ok("the origin has TCP %s and UDP %s", cfg.Listen, cfg.UDP)),
		known("files", checkFiles("the origin", o.files)))
	link, err := folder.ReadLink(cfg.Data)
	if err != nil {
		return append(checks, known("tracker", fail("cannot read the link: %v", err).so("Run this with sudo, and give --config the origin's own settings.")))
	}
	return append(checks, forLink(Current(ctx, link))...)
}

// layerChecks returns those that a stream which is carried as it is has no need of.
func layerChecks(cfg settings.Config, resumed origin.Saved, encoder ffmpeg.Program, o localOrigin) []Check {
	if o.AsIs != nil || o.Verdict.Level == "" && resumed.Ladder == nil && tally.CarriedAsIs(cfg) {
		return nil
	}
	checks := []Check{{"ffmpeg", func(ctx context.Context) Finding { return checkFFmpeg(ctx, encoder) }}}
	if root, _ := library.Place(cfg); root != "" {
		checks = append(checks, Check{"disk", func(context.Context) Finding { return checkArchive(cfg, resumed, store.Free) }})
	}
	return checks
}

// Current returns a link with the servers that its broadcast has now, if any that it names will say. They may have changed since it was made.
func Current(ctx context.Context, link streamlink.Link) streamlink.Link {
	if list, err := rtc.FetchServers(ctx, link); err == nil {
		return link.With(list)
	}
	return link
}

// ForLink returns the checks of every server that a link names. With no source of tickets,
// a broadcast that needs them is not joined.
func ForLink(link streamlink.Link, tickets ticket.Source) []Check {
	checks := iceChecks(link.ICE)
	if link.Page != "" {
		checks = append(checks, Check{"page", func(ctx context.Context) Finding { return checkPage(ctx, link.Page) }})
	}
	if link.CDN != "" {
		checks = append(checks, Check{"relay", func(ctx context.Context) Finding { return checkCDN(ctx, link) }})
	}
	for i := range link.Trackers {
		checks = append(checks, Check{"tracker", func(ctx context.Context) Finding { return checkTracker(ctx, link, i, tickets) }})
	}
	for i := range link.Relays {
		checks = append(checks, Check{"relay", func(ctx context.Context) Finding { return checkRelay(ctx, link, i) }})
	}
	if len(link.Relays) == 0 {
		checks = append(checks, known("relay", warn("there is none, so televisions and networks that block UDP cannot watch").
			so("Run `layermesh relay` on another server, and list it in relays.")))
	}
	return append(checks, machineChecks(link)...)
}

// machineChecks returns those of the clock and the certificate of each server that a link names.
func machineChecks(link streamlink.Link) (checks []Check) {
	servers := slices.Concat(link.Trackers, link.Relays)
	for _, server := range servers {
		checks = append(checks, Check{"clock", func(ctx context.Context) Finding { return compareClock(ctx, server) }})
	}
	var seen []string
	for _, address := range append(servers, link.Page, link.CDN) {
		if u, _ := url.Parse(address); address != "" && !slices.Contains(seen, u.Host) {
			seen = append(seen, u.Host)
			checks = append(checks, Check{"certificate", func(ctx context.Context) Finding { return checkServed(ctx, u, nil) }})
		}
	}
	return checks
}

func iceChecks(servers []streamlink.ICEServer) (checks []Check) {
	for _, server := range servers {
		if strings.HasPrefix(server.URL, "stun:") {
			checks = append(checks, Check{"stun", func(ctx context.Context) Finding { return checkSTUN(ctx, server) }})
		} else {
			checks = append(checks, Check{"turn", func(ctx context.Context) Finding { return checkTURN(ctx, server) }})
		}
	}
	if len(servers) == 0 {
		checks = append(checks, known("stun", fail("there is no STUN server, so viewers behind NATs cannot find each other").
			so(`Run coturn with stun-only, and set ice = ["stun:HOST:3478"].`)))
	}
	return checks
}

func ownAddresses() (ips []netip.Addr) {
	addrs, _ := net.InterfaceAddrs() // with none, the check says that the name leads elsewhere
	for _, addr := range addrs {
		if prefix, err := netip.ParsePrefix(addr.String()); err == nil {
			ips = append(ips, prefix.Addr())
		}
	}
	return ips
}
