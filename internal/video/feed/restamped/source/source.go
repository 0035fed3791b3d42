// Package source opens what the operator has named as the feed: a listener, an address to call, a playlist, a file, a pipe or a device.
// Whatever may need a secret is spoken to here, so ffmpeg is never told one.
package source

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"net/url"
	"regexp"
	"strings"
	"time"

	"layermesh/internal/video/feed/restamped/demux"
	"layermesh/internal/video/playlist"
)

// These name the variables from which the program takes its secrets.
const (
	PassphraseVariable = "LAYERMESH_FEED_PASSPHRASE"
	StreamKeyVariable  = "LAYERMESH_FEED_STREAM_KEY"
)

// silenceLimit is how long the other end may take to answer, or a caller to begin.
const silenceLimit = 6 * time.Second

// Config is what the operator has said. The encoder's flags say why each switch is off.
type Config struct {
	Input      string
	Options    []string // as ffmpeg would take them for that input
	Listen     bool     // wait at the address for an SRT or RTMP sender
	Live, Film bool     // which a source on the web is, whatever its server says
	AnySender  bool     // only the operator's own machines can reach a listener
	Passphrase string   // for SRT, unless the address has one
	StreamKey  string   // for RTMP, likewise
}

// Pace says how a feed comes, and so how it is kept to time.
type Pace int

// Only the first loses anything by being kept waiting.
const (
	Pushed   Pace = iota // as it is made
	Pulled               // as it is made, or faster
	Playlist             // a segment at a time
	Film                 // as fast as it is read
)

// Opening is one call of a source. It ends with its context.
type Opening struct {
	Pace   Pace
	Finite bool                   // it has an end, and could be begun again
	Read   func(demux.Sink) error // if nil, ffmpeg opens the input itself
	Args   []string               // for a decoder: its options, and in that case the input
}

// Refusal is a failure that another try would not mend.
type Refusal struct{ error }

// Source is an input that has been found safe to open.
type Source struct {
	Name     string        // for the log, with no secret
	Remote   bool          // it is on the network, where any failure may pass
	Returns  bool          // it is a device or a named pipe, whose end is not meant
	Mute     bool          // its sound is not wanted
	From, To time.Duration // if not 0, what is read here is to be cut there
	Log      *slog.Logger
	Web      playlist.Client

	Config
	options options
	address address
	secure  *tls.Config
	open    func(context.Context) (Opening, error)
	door    *door
	place   place
}

// New checks the settings, and opens nothing.
func New(c Config) (*Source, error) {
	s := &Source{Config: c, address: parseAddress(c.Input), Name: c.Input, Log: slog.Default()}
	if s.Remote = s.address.scheme != ""; s.Remote {
		s.Name = s.address.scheme + "://" + cmp.Or(s.address.host, "...")
	}
	if err := s.readOptions(); err != nil {
		return nil, err
	}
	if c.Listen && s.address.scheme != "srt" && s.address.scheme != "rtmp" {
		return nil, fmt.Errorf("cannot listen at %s; give an address such as srt://0.0.0.0:9000 or rtmp://127.0.0.1:1935/live", s.Name)
	}
	prepare := map[string]func() error{
		"srt": s.prepareSRT, "rtmp": s.prepareRTMP, "rtmps": s.prepareRTMP, "rtsp": s.prepareRTSP, "rtsps": s.prepareRTSP,
		"udp": s.prepareSocket, "tcp": s.prepareSocket, "tls": s.prepareSocket, "http": s.prepareWeb, "https": s.prepareWeb,
	}[s.address.scheme]
	if prepare == nil {
		return s, s.prepareLocal()
	} else if err := s.prepareClient(); err != nil {
		return nil, err
	} else if err := prepare(); err != nil {
		return nil, err
	}
	return s, s.options.only(decoding, "%s cannot be used with "+s.address.scheme+"; leave it out, or give it in the address")
}

// Open waits for the source. One that has been played to its end is waited for until it has something new, unless it has been rewound.
func (s *Source) Open(ctx context.Context) (Opening, error) { return s.open(ctx) }

// Played says that the last opening went on air.
func (s *Source) Played() { s.place.played = s.place.edition }

// Rewind has the next opening begin at the start.
func (s *Source) Rewind() { s.place = place{} }

// Close lets go of a listener's port.
func (s *Source) Close() {
	if s.door != nil {
		s.door.close()
	}
}

// guard refuses to listen where a stranger could send.
func (s *Source) guard(hasSecret bool, remedy string) error {
	host := strings.Trim(hostPort.FindStringSubmatch(s.address.host)[1], "[]")
	if ip, _ := netip.ParseAddr(host); hasSecret || s.AnySender || host == "localhost" || ip.IsLoopback() {
		return nil
	}
	return fmt.Errorf("anyone who can reach %s could broadcast as you; %s, or add --allow-any-sender if only your own machines can reach it", s.Name, remedy)
}

// address is taken apart as ffmpeg would, which allows what no parser of URLs does: no slashes, and any character in a password or a setting.
type address struct {
	scheme, user, host, path string // host has the port; it is empty if it cannot be told from a password
	query                    string
}

var (
	schemed  = regexp.MustCompile(`(?s)^(?:([a-z]\w+)://|(srt|udp|tcp|tls|rtmps?|rtsps?|https?):/?)(?:([^/?]*)@)?([^/?]*)([^?]*)\??(.*)`)
	hostPort = regexp.MustCompile(`^(\[[\w:.%]*\]|[\w.-]*)(:\d+)?`)
)

func parseAddress(input string) (a address) {
	if m := schemed.FindStringSubmatch(input); m != nil && m[1] != "file" {
		a = address{m[1] + m[2], m[3], m[4], m[5], m[6]}
	}
	if hostPort.FindString(a.host) != a.host || strings.Contains(a.path, "@") && a.user == "" && strings.Contains(a.host, ":") && !strings.HasPrefix(a.scheme, "http") {
		a.host = ""
	}
	return a
}

var errAddress = errors.New("the feed's address cannot be read; write it as SCHEME://HOST:PORT, with any settings after a ?, and any / in a password as %2F")

// closing has something closed once an opening is over.
func closing[T io.Closer](ctx context.Context, c T) T {
	context.AfterFunc(ctx, func() { c.Close() })
	return c
}

func (a address) userinfo() *url.Userinfo {
	name, password, _ := strings.Cut(a.user, ":")
	if plain, err := url.PathUnescape(password); err == nil {
		password = plain
	}
	if a.user == "" {
		return nil
	}
	return url.UserPassword(name, password)
}

func (a address) url() (*url.URL, error) {
	u, err := url.Parse(a.scheme + "://" + a.host + a.path)
	if err != nil {
		return nil, errAddress
	}
	u.User, u.RawQuery = a.userinfo(), strings.ReplaceAll(a.query, " ", "%20")
	return u, nil
}
