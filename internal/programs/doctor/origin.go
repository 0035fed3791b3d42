package doctor

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strconv"
	"time"

	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
)

// localPatience is ample for a server on this machine.
const localPatience = 3 * time.Second

var (
	statusMetric = regexp.MustCompile(`(?m)^layermesh_status\{status="(\w+)"\} 1$`)
	filesMetric  = regexp.MustCompile(`(?m)^process_max_fds (\S+)$`)
)

// localOrigin is what an origin on this machine says of itself.
type localOrigin struct {
	finding Finding
	files   int // its limit, which is not the shell's; 0 if unknown

	Problem string
	Verdict dashboard.Verdict
	AsIs    *dashboard.AsIs `json:"as_is"`
	Self    string
	Members []dashboard.Member
}

// findOrigin reads the metrics at the admin address.
func findOrigin(ctx context.Context, cfg settings.Config) (o localOrigin, running bool) {
	metrics, status := askAdmin(ctx, cfg, "/metrics")
	if files := filesMetric.FindSubmatch(metrics); files != nil {
		limit, _ := strconv.ParseFloat(string(files[1]), 64)
		o.files = int(min(limit, 1<<30))
	}
	if status == http.StatusUnauthorized {
		o.finding = warn("it is running, but will not say how it is without its admin.token").so("Run this with sudo.")
		return o, true
	}
	found := statusMetric.FindSubmatch(metrics)
	if found == nil {
		o.finding = warn("it is not running, so its trackers and relays were not checked").so("Start it, and run this again.")
		return o, false
	}
	state, _ := askAdmin(ctx, cfg, "/state")
	json.Unmarshal(state, &o) // without it, the status alone is judged
	switch status := dashboard.Status(found[1]); status {
	case dashboard.OnAir:
		o.finding = ok("it is on air")
	case dashboard.OffAir:
		o.finding = ok("it is between matches")
	case dashboard.NoFeed:
		o.finding = warn("it is running, but has no feed").so("Start the encoder, and whatever sends to it. If those are running, see its log.")
	default:
		o.finding = fail("it is %s", status).so("%s", cmp.Or(o.Problem, "Its log says why: journalctl -u layermesh-origin"))
	}
	return o, true
}

// checks gives what the dashboard shows too, but for what has a check of its own.
func (o localOrigin) checks() (checks []Check) {
	elsewhere := []dashboard.Cause{dashboard.FeedMissing, dashboard.OriginFailing, dashboard.OriginRecovering, dashboard.NoMajority, dashboard.MemberDown, dashboard.MemberUnwell,
		dashboard.MembersDiffer, dashboard.TrackerDown, dashboard.RelayDown, dashboard.StreamDiffers, dashboard.PartlyUnshared}
	checks = append(checks, known("origin", o.finding))
	for _, f := range o.Verdict.Findings {
		if f.Level != dashboard.Idle && !slices.Contains(elsewhere, f.Cause) {
			checks = append(checks, known("origin", warn("%s", f.Text).so("%s", f.Remedy)))
		}
	}
	if len(o.Members) > 0 {
		for _, f := range judgeGroup(o.Self, o.Members) {
			checks = append(checks, known("group", f))
		}
	}
	return checks
}

// askAdmin returns a status of 0 if nothing answers.
func askAdmin(ctx context.Context, cfg settings.Config, path string) (text []byte, status int) {
	at, err := net.ResolveTCPAddr("tcp", cfg.Admin)
	if err != nil {
		return nil, 0
	}
	u := url.URL{Scheme: "http", Path: cfg.AdminPath() + path}
	if (cfg.Host != "" || cfg.TLSCert != "") && !at.IP.IsLoopback() {
		u.Scheme = "https"
	}
	if at.IP == nil || at.IP.IsUnspecified() {
		at.IP = net.IPv4(127, 0, 0, 1)
	}
	if !at.IP.IsLoopback() && !slices.Contains(ownAddresses(), at.AddrPort().Addr().Unmap()) {
		return nil, 0 // the token stays on this machine
	}
	u.Host, u.User = at.String(), url.UserPassword("doctor", folder.ReadAdminToken(cfg.Home()))
	// The certificate is for the public name, and has a check of its own.
	client := &http.Client{Timeout: localPatience, Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}
	reply, text, err := get(ctx, client, u.String())
	if err != nil {
		return nil, 0
	}
	return text, reply.StatusCode
}

// checkFree sees whether an origin could open one of its ports.
func checkFree(network, address, setting string) Finding {
	var port io.Closer
	var err error
	if network == "udp" {
		port, err = net.ListenPacket(network, address)
	} else {
		port, err = net.Listen(network, address)
	}
	if err == nil {
		port.Close()
	}
	return judgePort(network+" "+address, setting, err)
}

func judgePort(port, setting string, err error) Finding {
	switch {
	case err == nil:
		return ok("%s is free", port)
	case errors.Is(err, os.ErrPermission):
		return warn("this user may not open %s", port).so("The packaged service may. To see that it is free, run this with sudo.")
	}
	return fail("%v", err).so("Stop whatever has that port (`ss -tulpn` names it), or change the setting %s.", setting)
}

// checkAddress sees whether the name in the link leads to this machine. Every address must:
// an authority, like a browser, tries a forgotten IPv6 record first.
func checkAddress(ctx context.Context, cfg settings.Config, own []netip.Addr, lookup func(ctx context.Context, network, host string) ([]netip.Addr, error)) Finding {
	u, err := url.Parse(cfg.URL)
	if err != nil || u.Hostname() == "" {
		return warn("the origin has no name, so its link may work only on this machine").so("Set host to a name that leads here.")
	}
	name := u.Hostname()
	ips, err := lookup(ctx, "ip", name)
	if err != nil {
		return fail("%v", err).so("Add a DNS record for %s, with this machine's public address.", name)
	}
	for _, ip := range ips {
		if ip = ip.Unmap(); !ip.IsLoopback() && !slices.Contains(slices.Concat(own, cfg.PublicIPs), ip) && len(cfg.Proxies) == 0 {
			return fail("%s leads to %s, which this machine does not know as its own", name, ip).
				so(`If a NAT forwards that here, as in most clouds, set public_ips = ["%s"]. If it is a proxy's, set proxies. Otherwise correct the DNS record.`, ip)
		}
	}
	return ok("%s leads to %s", name, ips[0].Unmap())
}
