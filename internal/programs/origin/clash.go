package origin

import (
	"cmp"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"

	"layermesh/internal/ledger"
)

// checkTogether says what, if anything, keeps several channels from running in one origin.
func checkTogether(channels []Channel) error {
	for i, c := range channels {
		if err := cmp.Or(c.Validate(), c.carries(ledger.WithLadder(c.Format()), len(channels))); err != nil {
			return fmt.Errorf("%s: %w", c.File, err)
		}
		if _, port, _ := net.SplitHostPort(c.Resolved().Listen); i > 0 && c.Host != "" && c.URL == "" && port != "443" {
			return fmt.Errorf("%s: its link would lead to port 443, but it listens on %s; set url, such as \"https://%s:%[2]s\"", c.File, port, c.Host)
		}
		for _, earlier := range channels[:i] {
			if what := clash(earlier.Resolved(), c.Resolved()); what != "" {
				return fmt.Errorf("%s and %s %s", earlier.File, c.File, what)
			}
		}
	}
	return nil
}

// checkAccess refuses a channel that is more open than the first only because its file leaves a setting out.
// It does not inherit them, since the commands that are given its file alone would then disagree with the origin.
func checkAccess(first, c Channel, environ []string) error {
	heir := Config{TicketIssuer: first.TicketIssuer, Unlisted: first.Unlisted}
	switch err := heir.load(c.File, environ); {
	case err != nil:
		return err
	case heir.TicketIssuer != c.TicketIssuer:
		return fmt.Errorf(`%s does not set ticket_issuer, so anyone could watch it; copy that from %s, or set it to "" for a free channel`, c.File, first.File)
	case heir.Unlisted != c.Unlisted:
		return fmt.Errorf("%s does not set unlisted, so anyone could get its link; set it to true, as in %s, or to false for a public channel", c.File, first.File)
	}
	return nil
}

// clash ends a sentence about two channels that cannot run together, or returns "".
func clash(a, b Config) string {
	if a.UploadMbps != b.UploadMbps {
		return fmt.Sprintf("have an upload_mbps of %v and %v; it is for all channels together, so set it only in the first", a.UploadMbps, b.UploadMbps)
	}
	dataA, _ := filepath.Abs(a.Data) // whatever this misses, the folder's lock will find
	if dataB, _ := filepath.Abs(b.Data); dataA == dataB {
		return fmt.Sprintf("both keep their data in %s; give each a folder of its own, with data", dataA)
	}
	keyA, err := ReadKey(folder{path: a.Data}.keyPath(a)) // there may be none yet
	if keyB, _ := ReadKey(folder{path: b.Data}.keyPath(b)); err == nil && keyA.Equal(keyB) {
		return "have the same signing key; begin the new channel with an empty folder, and a key of its own or none"
	}
	for _, p := range a.sockets() {
		for _, q := range b.sockets() {
			if p.overlaps(q) {
				return fmt.Sprintf("need the same %s port, for %s = %q and %s = %q; give each its own", p.protocol, p.setting, p.address, q.setting, q.address)
			}
		}
	}
	for _, server := range a.servers() {
		if server != "" && slices.Contains(b.servers(), server) {
			return fmt.Sprintf("both name %s in url, members, trackers or relays; an address serves one channel, so give each its own port", server)
		}
	}
	return ""
}

// socket is an address that a channel listens on.
type socket struct{ protocol, setting, address string }

func (c Config) sockets() []socket {
	return []socket{{"TCP", "listen", c.Listen}, {"UDP", "udp", c.UDP}, {"TCP", "admin", c.Admin}, {"TCP", "member_listen", c.MemberListen}}
}

func (s socket) overlaps(other socket) bool {
	host, port, err := net.SplitHostPort(s.address)
	otherHost, otherPort, _ := net.SplitHostPort(other.address)
	all := func(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }
	return err == nil && s.protocol == other.protocol && port == otherPort && port != "0" && (host == otherHost || all(host) || all(otherHost))
}

// servers returns the addresses at which others expect to find this channel.
func (c Config) servers() (all []string) {
	for _, address := range slices.Concat([]string{c.URL}, c.Members, c.Trackers, c.Relays) {
		all = append(all, strings.TrimRight(address, "/"))
	}
	return all
}
