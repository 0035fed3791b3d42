// Package streamlink reads and writes the one link that a viewer needs.
//
//	https://live.example.org/#key=KEY&name=final&ice=stun:stun.example.org
//
// It is a web address, so that it opens the player page. What the mesh needs is
// in the fragment, which a browser keeps to itself, so the page can be a static
// file hosted anywhere.
package streamlink

import (
	"cmp"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"strconv"
	"strings"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
)

// TrackerPath is where, under its address, a tracker accepts WebSockets.
const TrackerPath = "/tracker"

// LinkPath is where, under its address, an origin gives its link, as a URL reference relative to that address.
const LinkPath = "/link"

// TrackMark, which no broadcast's own name has, joins that to the name of one of its tracks' swarms.
const TrackMark = "~"

// MaxTrackers is how many trackers and relays, together, the mesh has addresses for.
const MaxTrackers = int(mesh.FirstViewer - mesh.FirstTracker)

// Link names a broadcast and says how to reach it.
type Link struct {
	Stream stream.Identity
	// Trackers holds each tracker's http or https address. The i'th is
	// mesh.Tracker(i).
	Trackers []string
	// Direct holds, by their addresses, how trackers are called at their UDP ports.
	Direct map[string]servers.Direct
	// Lone says that the origin has no tracker of its own. If it has, that is the first.
	Lone bool
	// Members is how many of the first trackers are the origin's own, if lone ones follow. Newcomers then go to those.
	Members int
	// Page is the address of the player page. If empty, it is the first tracker.
	Page string
	// ICE lists the STUN and TURN servers that viewers may use.
	ICE []ICEServer
	// Relays holds each relay's http or https address.
	Relays []string
	// CDN, if not empty, is the address of a cache in front of the relays' HLS.
	CDN string
	// Issuer is the key that signs tickets, or nil if the broadcast is open to all.
	Issuer ed25519.PublicKey
	// TicketURL is where a viewer asks for a ticket, unless it is told otherwise.
	TicketURL string
	// HLSSignature is as [Link.VouchForHLS] leaves it, or nil.
	HLSSignature []byte
}

// Parse reads a link, as it was written or as chat programs and mail leave it. It ignores fields that it
// does not know, which a later release or a newsletter may have added. An error says what is wrong and what to do.
func Parse(s string) (Link, error) {
	l, err := parse(unwrap(s))
	if err != nil {
		return Link{}, fmt.Errorf("bad stream link: %w; copy the whole link from the broadcaster, and put it in quotes", err)
	}
	return l, nil
}

func parse(s string) (l Link, err error) {
	page, fragment, _ := strings.Cut(s, "#")
	if l.Page, err = ParseAddress(page); err != nil {
		return l, err
	}
	fields := readFields(fragment)
	for _, name := range []string{"key", "name"} {
		if !fields.Has(name) {
			return l, fmt.Errorf("it needs one %s= after the #", name)
		}
	}
	key, ok := ParseKey(fields.Get("key"))
	if !ok {
		return l, errors.New("its key is cut short or garbled")
	}
	l.Stream = stream.Identity{Key: key, Name: fields.Get("name")}
	if l.Issuer, ok = ParseKey(fields.Get("issuer")); !ok && fields.Has("issuer") {
		return l, errors.New("its issuer is cut short or garbled")
	}
	if fields.Has("tickets") {
		if l.TicketURL, err = ParseTicketURL(fields.Get("tickets")); err != nil {
			return l, err
		}
	}

	if l.Trackers, err = parseAll(fields["tracker"], ParseAddress); err != nil {
		return l, err
	}
	if l.Lone = fields.Has("lone"); len(l.Trackers) == 0 {
		l.Trackers = []string{l.Page}
	}
	l.readDirect(fields["direct"])
	if n, err := strconv.Atoi(fields.Get("members")); err == nil && n > 0 && n < len(l.Trackers) {
		l.Members = n
	}
	if l.Relays, err = parseAll(fields["relay"], ParseAddress); err != nil {
		return l, err
	}
	if len(l.Trackers)+len(l.Relays) > MaxTrackers {
		return l, fmt.Errorf("it names more than %d trackers and relays", MaxTrackers)
	}
	if fields.Has("cdn") {
		if l.CDN, err = ParseAddress(fields.Get("cdn")); err != nil {
			return l, err
		}
	}
	if fields.Has("hls") {
		if l.HLSSignature, err = base64.RawURLEncoding.DecodeString(fields.Get("hls")); err != nil || len(l.HLSSignature) != ed25519.SignatureSize {
			return l, errors.New("its hls is cut short or garbled")
		}
	}
	if l.Page == l.Trackers[0] {
		l.Page = ""
	}
	l.ICE, err = parseAll(fields["ice"], ParseICEServer)
	return l, err
}

// ParseKey reads a public key in unpadded base64url.
func ParseKey(s string) (key ed25519.PublicKey, ok bool) {
	key, err := base64.RawURLEncoding.DecodeString(s)
	if err != nil || len(key) != ed25519.PublicKeySize {
		return nil, false
	}
	return key, true
}

// ParseTicketURL is [ParseAddress] for where tickets are asked for. Anyone can write a link, and the page
// posts to this address with the viewer's cookies. So it must not be able to name just any part of a site.
func ParseTicketURL(s string) (string, error) {
	address, err := ParseAddress(s)
	if err != nil {
		return "", err
	}
	u, _ := url.Parse(address)
	if u.RawQuery != "" {
		return "", fmt.Errorf("%q has a query, which a link may not give a viewer's browser to post to; put its values in the path", s)
	}
	if !strings.HasPrefix(u.Path[strings.LastIndex(u.Path, "/")+1:], "ticket") {
		return "", fmt.Errorf("%q is not an address like https://host/ticket, whose last part begins with ticket", s)
	}
	return address, nil
}

func parseAll[T any](texts []string, parse func(string) (T, error)) (all []T, err error) {
	for _, text := range texts {
		v, err := parse(text)
		if err != nil {
			return nil, err
		}
		all = append(all, v)
	}
	return all, nil
}

// ParseAddress checks the address of a tracker or page, and returns it in the
// form that a [Link] holds.
func ParseAddress(s string) (string, error) {
	u, err := url.Parse(s)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || strings.Contains(s, "#") {
		return "", fmt.Errorf("%q is not an address like https://host:port", s)
	}
	if u.Path == "/" {
		u.Path = ""
	}
	return u.String(), nil
}

// String writes the link, which must name a tracker.
func (l Link) String() string {
	page := l.Page
	if page == "" {
		page = l.Trackers[0]
	}
	s := page
	if strings.Count(page, "/") == 2 && !strings.Contains(page, "?") {
		s += "/"
	}
	s += "#key=" + base64.RawURLEncoding.EncodeToString(l.Stream.Key) + "&name=" + escape(l.Stream.Name)
	if l.Issuer != nil {
		s += "&issuer=" + base64.RawURLEncoding.EncodeToString(l.Issuer)
	}
	if l.TicketURL != "" {
		s += "&tickets=" + escape(l.TicketURL)
	}
	if len(l.Trackers) > 1 || l.Trackers[0] != page {
		for _, t := range l.Trackers {
			s += "&tracker=" + escape(t)
		}
	}
	if l.Lone {
		s += "&lone=all"
	}
	if l.Members > 0 {
		s += "&members=" + strconv.Itoa(l.Members)
	}
	for _, server := range l.ICE {
		s += "&ice=" + escape(server.String())
	}
	for _, r := range l.Relays {
		s += "&relay=" + escape(r)
	}
	if l.CDN != "" {
		s += "&cdn=" + escape(l.CDN)
	}
	if l.HLSSignature != nil {
		s += "&hls=" + base64.RawURLEncoding.EncodeToString(l.HLSSignature)
	}
	s += l.writeDirect()
	if unwrap(s) != s { // such as a name that ends in a full stop
		s += "&end=1"
	}
	return s
}

// IsLocal reports whether the first tracker is on this computer's loopback.
func (l Link) IsLocal() bool {
	u, err := url.Parse(l.Trackers[0])
	if err != nil {
		return false
	}
	ip, _ := netip.ParseAddr(u.Hostname())
	return ip.IsLoopback() || u.Hostname() == "localhost"
}

// Socket returns the WebSocket address of the i'th tracker. It leaves out any
// query, since the sites on which a link is shared add their own to the page's.
func (l Link) Socket(i int) string { return socket(l.Trackers[i], TrackerPath) }

// ServerName returns the host and port that an address or a socket leads to, in one spelling.
func ServerName(address string) string {
	u, err := url.Parse(address)
	if err != nil {
		return address
	}
	port := "80"
	if u.Scheme == "https" || u.Scheme == "wss" {
		port = "443"
	}
	host := strings.ToLower(u.Hostname())
	if ip, err := netip.ParseAddr(host); err == nil {
		host = ip.String()
	}
	return host + ":" + cmp.Or(u.Port(), port)
}

func socket(address, path string) string {
	return "ws" + strings.TrimPrefix(under(address, path), "http")
}

func under(address, path string) string {
	address, _, _ = strings.Cut(address, "?")
	return strings.TrimRight(address, "/") + path
}

// escape leaves alone the characters that keep an address readable.
func escape(s string) string {
	return strings.NewReplacer("%3A", ":", "%2F", "/", "%40", "@").Replace(url.QueryEscape(s))
}
