// Package settings reads and checks an origin's settings.
package settings

import (
	"bytes"
	"cmp"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"layermesh/internal/core/ladder"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/seeder"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/textfile"
)

// Sample is a configuration file that explains every setting.
//
//go:embed origin.toml
var Sample string

const (
	envPrefix = "LAYERMESH_ORIGIN_"
	seeSample = "see `layermesh origin --sample-config`"

	// What a CDN may give.
	FillBase = "base"
	FillAll  = "all"
)

// Config holds an origin's settings. origin.toml says what each one means.
type Config struct {
	Data      string `toml:"data"`
	Key       string `toml:"key"`
	Name      string `toml:"name"`
	SegmentMs int32  `toml:"segment_ms"`
	DelayMs   int32  `toml:"delay_ms"`
	// LowDelay takes camera to screen from about 10 s to 3. It is off because it costs some picture, and viewers then have little in hand
	// for a fault. Turn it on where others may see the goal first. See journal/three-seconds-from-the-camera.md.
	LowDelay   bool    `toml:"low_delay"`
	LayersKbps []int   `toml:"layers_kbps"`
	MostKbps   int     `toml:"most_kbps"`
	HistoryS   int32   `toml:"history_s"`
	RecoverS   int32   `toml:"recover_s"`
	ArchiveGB  float64 `toml:"archive_gb"`
	RewindS    int32   `toml:"rewind_s"`

	RolloutPercent int `toml:"rollout_percent"`
	// Synthetic tries the mesh with no encoder or ffmpeg. It is off because viewers get noise, which no player can show. Turn it on to test a
	// set-up or its load. Nothing was measured, and it has no journal entry.
	Synthetic bool `toml:"synthetic"`

	UploadMbps float64 `toml:"upload_mbps"`
	// Host gets and renews a certificate by itself. It is off because it needs a public name whose port 443 leads here, and accepts an
	// authority's terms. Turn it on for a public broadcast, unless a proxy ends TLS. No gain was measured. See journal/certificates.md.
	Host   string `toml:"host"`
	Listen string `toml:"listen"`
	URL    string `toml:"url"`
	// Proxies gives each viewer behind a proxy its own share of the port. It is off because anyone can write X-Forwarded-For. Turn it on for
	// proxies of your own that set it. No gain was measured. journal/public-port.md explains the shares.
	Proxies   []httpd.Proxy `toml:"proxies"`
	UDP       string        `toml:"udp"`
	PublicIPs []netip.Addr  `toml:"public_ips"`
	// ICE lets viewers behind NATs reach each other: in the test behind real uplinks, two of twelve can do so only by TURN. It is off because
	// we run no such server, and its password goes in the link. Turn it on for any audience on the internet. The gain at large was not
	// measured. See journal/bandwidth-estimation.md and journal/webrtc-transport.md.
	ICE        []streamlink.ICEServer `toml:"ice"`
	OwnTracker bool                   `toml:"own_tracker"`
	// Trackers keep introducing viewers while the origin is away, and keep the broadcast's time for one that is rebooted. They are off because
	// each needs a server. Turn them on for a crowd that arrives faster than the origin can admit it. journal/kick-off.md has that rate.
	Trackers []string `toml:"trackers"`
	// Sites and Providers keep more traffic off the internet: see docs/operators/sites.md. They are empty because each needs a file of your own, and a site
	// with one public address needs neither. Set Providers for any large audience. journal/near-first.md has what it gains.
	Sites     string `toml:"sites"`
	Providers string `toml:"providers"`
	Page      string `toml:"page"`
	// Unlisted keeps the link from those who know only the server's name. It is off because that name is what fans remember. Turn it on for a
	// rehearsal, or a private broadcast without tickets. No gain was measured. See journal/one-link-for-good.md.
	Unlisted bool `toml:"unlisted"`
	// Relays serve viewers whose networks block UDP, and televisions. They are off because they need servers, and upload that you pay
	// for. Turn them on if you have such viewers. See journal/relays.md.
	Relays []string `toml:"relays"`
	// CDN gives viewers a first picture at once, and whatever the mesh cannot. It is off because you pay for what it sends. Turn it on if many
	// viewers will not share, or nobody may be queued. journal/the-cap.md explains CDNMbps.
	CDN     string  `toml:"cdn"`
	CDNFill string  `toml:"cdn_fill"`
	CDNMbps float64 `toml:"cdn_mbps"`
	// RelayKeys lets relays report to the dashboard though no listed address leads the origin to them. It is empty because most need no
	// such help. See journal/green-means-watching.md.
	RelayKeys []string `toml:"relay_keys"`

	// TicketIssuer admits only those to whom your site gives a ticket, at a cost of at most 0.001 of efficiency in simulation. It is off
	// because it needs such a site, whose answer delays each first picture. Turn it on for a paid or private broadcast. See
	// journal/tickets.md.
	TicketIssuer string `toml:"ticket_issuer"`
	TicketURL    string `toml:"ticket_url"`

	// Members keep the broadcast going, with no gap, when a minority of their machines die. They are off because they need three servers, and
	// a fast line between them. Turn them on for a broadcast that must outlive a machine. See journal/running-a-group.md.
	Members      []string `toml:"members"`
	Member       string   `toml:"member"`
	MemberListen string   `toml:"member_listen"`

	Admin         string     `toml:"admin"`
	ACMEDirectory string     `toml:"acme_directory"`
	ACMEEmail     string     `toml:"acme_email"`
	TLSCert       string     `toml:"tls_cert"`
	TLSKey        string     `toml:"tls_key"`
	LogLevel      slog.Level `toml:"log_level"`
	LogFormat     string     `toml:"log_format"`

	// UploadShare and Tables matter only beside other channels. Each table holds what one does not take from the rest.
	UploadShare float64          `toml:"upload_share"`
	Tables      []map[string]any `toml:"channel"`

	// These are set in the settings of one channel: see [Config.Channel].
	channel string
	origin  *Config // what they were made from
	several bool    // it is not the only one
	byName  bool    // a command has named it
	guessed bool    // see [Config.Beside]
	track   bool    // see [Config.Track]
}

// Default returns the settings of an origin that is told nothing.
func Default() Config {
	return Config{
		Data: "layermesh-data", SegmentMs: 1000, RolloutPercent: 100, MostKbps: ladder.DefaultMostKbps,
		HistoryS: 120, ArchiveGB: 20, RewindS: 14400, RecoverS: 60, UploadMbps: 60, OwnTracker: true, CDNFill: FillBase,
		Admin: "127.0.0.1:8081", ACMEDirectory: httpd.LetsEncrypt, LogFormat: "text", UploadShare: 1,
	}
}

// Load returns the defaults, overridden by a file, if path is not empty,
// and then by an environment in the form of [os.Environ].
func Load(path string, environ []string) (Config, error) {
	c := Default()
	if path != "" {
		text, err := textfile.Read(path)
		if err == nil {
			err = c.decode(text)
		}
		if err != nil {
			return c, fmt.Errorf("%s: %w; %s", path, err, seeSample)
		}
	}
	for _, variable := range environ {
		name, value, _ := strings.Cut(variable, "=")
		if key, ok := strings.CutPrefix(name, envPrefix); ok {
			if err := c.set(strings.ToLower(key), value); err != nil {
				return c, fmt.Errorf("%s: %w; %s", name, err, seeSample)
			}
		}
	}
	return c, nil
}

func (c *Config) decode(text []byte) error {
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(c)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return fmt.Errorf("there is no setting %q", strings.Join(unknown.Errors[0].Key(), "."))
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		return textfile.ExplainTOML(text, bad)
	}
	return err
}

// set changes one setting, given as it would be in the environment.
func (c *Config) set(key, value string) error {
	field, found := c.field(key)
	if !found {
		return fmt.Errorf("there is no setting %q", key)
	}
	field.SetZero()
	if c.decode([]byte(key+" = "+literal(field.Type(), value))) != nil {
		return fmt.Errorf("%q is not a valid %s", value, key)
	}
	return nil
}

func (c *Config) field(key string) (reflect.Value, bool) {
	for field, v := range reflect.ValueOf(c).Elem().Fields() {
		if field.IsExported() && field.Tag.Get("toml") == key {
			return v, true
		}
	}
	return reflect.Value{}, false
}

// literal writes a value of the given type in TOML.
func literal(t reflect.Type, value string) string {
	switch {
	case t.Kind() == reflect.Slice:
		var items []string
		for item := range strings.FieldsFuncSeq(value, func(r rune) bool { return r == ',' }) {
			items = append(items, literal(t.Elem(), strings.TrimSpace(item)))
		}
		return "[" + strings.Join(items, ",") + "]"
	case t.Kind() == reflect.String, t.Kind() == reflect.Struct, t == reflect.TypeFor[slog.Level]():
		return strconv.Quote(value)
	}
	return value
}

// A name is also a folder's, and must be safe as one on every system.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// IsName reports whether a broadcast may be called that.
func IsName(name string) bool { return namePattern.MatchString(name) }

// checkGroup says what is wrong with the settings of a group.
func (c Config) checkGroup() error {
	switch {
	case c.Member == "" && (len(c.Members) > 0 || c.MemberListen != ""):
		return errors.New("member is empty; set it to the address by which the other members reach this one")
	case c.Member == "":
		return nil
	case len(c.Members) > ledger.MaxMembers:
		return fmt.Errorf("members are too many; list three or five, and at most %d", ledger.MaxMembers)
	}
	for i, address := range c.Members {
		if err := CheckMember(address); err != nil {
			return fmt.Errorf("check members: %w", err)
		} else if slices.Contains(c.Members[:i], address) {
			return fmt.Errorf("members lists %s twice", address)
		}
	}
	if err := CheckMember(c.Member); err != nil {
		return fmt.Errorf("check member: %w", err)
	} else if len(c.Members) > 0 && !slices.Contains(c.Members, c.Member) {
		return fmt.Errorf("member is %s, which is not one of members; list it there, spelt the same way", c.Member)
	}
	return nil
}

// CheckMember refuses what other members could not dial.
func CheckMember(address string) error {
	host, port, err := net.SplitHostPort(address)
	n, _ := strconv.ParseUint(port, 10, 16)
	if ip, _ := netip.ParseAddr(host); err != nil || n == 0 || fmt.Sprint(n) != port || !hostPattern.MatchString(host) || ip.IsUnspecified() {
		return fmt.Errorf("%.80q is not a member's address; use a host and port, like a.example.org:8084", address)
	}
	return nil
}

var hostPattern = regexp.MustCompile(`^[A-Za-z0-9._:-]{1,253}$`)

// Carries refuses an upload that cannot send one copy of a stream, whose ladder may be from the settings or the disk. Any part of a file is of use.
func (c Config) Carries(f stream.Format) error {
	if need := f.Rate(stream.MaxLayers); !f.Sliced && !(c.Upload() >= need && c.UploadMbps <= 1e6) {
		return fmt.Errorf("upload_mbps is %v; use from %v, which is one copy of the stream, to a million", c.UploadMbps, need/mesh.Mbps)
	}
	return nil
}

// Resolved returns the settings with the addresses filled in that follow from others.
func (c Config) Resolved() Config {
	if c.Host != "" {
		c.Listen, c.URL = cmp.Or(c.Listen, ":443"), cmp.Or(c.URL, "https://"+c.Host)
	}
	c.Listen = cmp.Or(c.Listen, ":8080")
	c.UDP = cmp.Or(c.UDP, c.Listen)
	if host, port, err := net.SplitHostPort(c.Member); err == nil && c.MemberListen == "" {
		c.MemberListen = ":" + port // a name may lead here through a NAT
		if ip, _ := netip.ParseAddr(host); ip.IsLoopback() || host == "localhost" {
			c.MemberListen = c.Member
		}
	}
	return c
}

// ACME says where the certificate comes from, if Host is set.
func (c Config) ACME() httpd.ACME {
	return httpd.ACME{Host: c.Host, Directory: c.ACMEDirectory, Email: c.ACMEEmail, Data: c.Home()}
}

// Upload returns the most that may be sent, in bytes a second.
func (c Config) Upload() float64 { return c.UploadMbps * mesh.Mbps }

// Spare returns the upload that strangers may use. The format is the broadcast's, since the settings may have no ladder.
func (c Config) Spare(f stream.Format) float64 {
	return seeder.Spare(c.Upload(), ledger.WithLadder(f))
}

// Format returns that of the stream. Its ladder is empty if the encoder is to choose.
func (c Config) Format() stream.Format {
	if c.LowDelay {
		return stream.Format{Segment: lowSegment, Delay: lowDelay, Ladder: c.LayersKbps}
	}
	return stream.Format{
		Segment: time.Duration(c.SegmentMs) * time.Millisecond,
		Delay:   cmp.Or(time.Duration(c.DelayMs)*time.Millisecond, usualDelay),
		Ladder:  c.LayersKbps,
		Sliced:  c.track,
	}
}

// Logger returns a log of the configured level and format.
func (c Config) Logger(w io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: c.LogLevel}
	if c.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(w, options))
	}
	return slog.New(slog.NewTextHandler(w, options))
}

// ArchiveDir is in a channel's data folder.
const ArchiveDir = "archive"

// ArchiveRoot returns the folder that has one for each broadcast that has been kept.
func (c Config) ArchiveRoot() string { return filepath.Join(c.Data, ArchiveDir) }

// Validate says what, if anything, makes the settings unusable.
func (c Config) Validate() error {
	return cmp.Or(c.checkStream(ledger.WithLadder(c.Format())), c.checkBroadcast(), c.checkRollout(), c.checkGroup(), c.checkServers(), c.checkPorts(), c.checkChannels())
}

func (c Config) checkBroadcast() error {
	f := ledger.WithLadder(c.Format())
	switch small := c.Carries(f); {
	case c.Data == "":
		return errors.New("data is empty; name a folder")
	case c.Name != "" && !namePattern.MatchString(c.Name):
		return fmt.Errorf("name is %q; use up to 64 letters, digits, dots and dashes", c.Name)
	case small != nil:
		return small
	case c.HistoryS < 0 || c.RecoverS < 0 || c.RewindS < 0:
		return errors.New("history_s, recover_s or rewind_s is negative; use a number of seconds")
	case !(c.ArchiveGB >= 0 && c.ArchiveGB <= 1e6):
		return fmt.Errorf("archive_gb is %v; use the most that the archive may take, up to a million, or 0 to keep nothing", c.ArchiveGB)
	case !(c.UploadShare >= 0.01 && c.UploadShare <= 1000):
		return fmt.Errorf("upload_share is %v; use from 0.01 to 1000", c.UploadShare)
	}
	return nil
}

func (c Config) checkServers() error {
	switch {
	case !c.OwnTracker && len(c.Trackers) == 0:
		return errors.New("own_tracker is false, so nobody could join; list some trackers")
	case len(c.Trackers)+len(c.Relays) >= streamlink.MaxTrackers:
		return fmt.Errorf("trackers and relays are too many; list fewer than %d in all", streamlink.MaxTrackers)
	case slices.ContainsFunc(c.RelayKeys, func(key string) bool { _, ok := streamlink.ParseKey(key); return !ok }):
		return errors.New("one of relay_keys is not a public key; copy the 43 characters that the relay logs as it starts")
	case c.CDNFill != FillBase && c.CDNFill != FillAll:
		return fmt.Errorf("cdn_fill is %q; use %q or %q", c.CDNFill, FillBase, FillAll)
	case !(c.CDNMbps >= 0 && c.CDNMbps <= 1e9):
		return fmt.Errorf("cdn_mbps is %v; use the most that the CDN may send, or 0 for no cap", c.CDNMbps)
	}
	return nil
}

func (c Config) checkPorts() error {
	switch {
	case (c.TLSCert == "") != (c.TLSKey == ""):
		return errors.New("only one of tls_cert and tls_key is set; set both")
	case c.Host != "" && c.TLSCert != "":
		return errors.New("host and tls_cert are both set; with a certificate of your own, set url in place of host")
	case c.Admin == "":
		return errors.New("admin is empty; use an address like 127.0.0.1:8081")
	case c.LogFormat != "text" && c.LogFormat != "json":
		return fmt.Errorf(`log_format is %q; use "text" or "json"`, c.LogFormat)
	case c.Host != "":
		return c.ACME().Validate()
	}
	return nil
}
