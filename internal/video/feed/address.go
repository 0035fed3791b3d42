package feed

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

// PassphraseVariable names the variable from which the program takes an SRT passphrase.
const PassphraseVariable = "LAYERMESH_FEED_PASSPHRASE"

var (
	// ffmpeg lets the slashes be left out, also within a protocol that wraps another.
	slashless = regexp.MustCompile(`^((?:(?:async|cache|concat|crypto|subfile,[^:]*)[:+])*(?:srt|udp|udplite|s?rtp|rist|sap|tcp|tls|sctp|rtmp[a-z]*|rtsps?|https?)):/{0,2}`)
	// A description of RTP ports, whether in a file or on the web, has ffmpeg take what comes to them.
	description = regexp.MustCompile(`(?i)^[^?]*\.sdp($|\?)`)
	hostPort    = regexp.MustCompile(`^(\[[\w:.%]*\]|[\w.-]*)(:\d+)?`)
	anyURL      = regexp.MustCompile(`\w+://\S+`)
	// A passphrase is of SRT's own length, and has nothing that a sender would read otherwise in an address.
	usablePassphrase = regexp.MustCompile(`^[^&+%#\s]{10,79}$`)

	// srtOptions may be given to ffmpeg either apart or in the address. They are all moved there.
	srtOptions = []string{"mode", "passphrase", "pbkeylen", "enforced_encryption", "streamid", "latency", "rcvlatency", "peerlatency",
		"rcvbuf", "recv_buffer_size", "ffs", "mss", "lossmaxttl", "nakreport", "tlpktdrop", "timeout", "listen_timeout", "connect_timeout"}
	// With these schemes ffmpeg always takes what comes to a port.
	openSchemes = []string{"udp", "udplite", "rtp", "srtp", "rist", "sap"}
	// With these it can be kept to this machine.
	confinedSchemes = []string{"srt", "rtmp", "tcp", "http", "udp"}
)

// Check says if the input cannot be opened as asked, or would let a stranger broadcast.
func (c Config) Check() error {
	_, err := c.resolve()
	return err
}

// standardInput is by these names ffmpeg's own, which is a pipe from this program. It would wait on that for ever.
var standardInput = strings.Fields("- pipe: pipe:0 /dev/stdin /dev/fd/0 /proc/self/fd/0")

// resolve returns the settings with all that concerns SRT in the address, once they are found to be safe.
func (c Config) resolve() (Config, error) {
	c.Input, c.Options = slashless.ReplaceAllString(c.Input, "$1://"), slices.Clone(c.Options)
	scheme := c.scheme()
	if c.Listen && scheme != "srt" && scheme != "rtmp" {
		return c, fmt.Errorf("cannot listen at %s; give an address such as srt://0.0.0.0:9000 or rtmp://127.0.0.1:1935/live", c.name())
	}
	if slices.Contains(standardInput, fileNames(c.Input)[0]) {
		return c, errors.New("the standard input cannot be the feed; name a file or a named pipe, or in bash write <(COMMAND)")
	}
	if err := c.checkNames(); err != nil {
		return c, err
	}
	if scheme == "srt" {
		for _, name := range srtOptions {
			for i := slices.Index(c.Options, "-"+name); i >= 0 && i+1 < len(c.Options); i = slices.Index(c.Options, "-"+name) {
				if name == "passphrase" {
					c.Passphrase = c.Options[i+1]
				} else {
					c.addTag(name, c.Options[i+1])
				}
				c.Options = slices.Delete(c.Options, i, i+2)
			}
		}
		if c.Listen {
			c.addTag("mode", "listener")
		}
		if c.Passphrase != "" {
			if !usablePassphrase.MatchString(c.Passphrase) {
				return c, errors.New("SRT cannot use that passphrase; choose 10 to 79 letters, digits and dashes")
			}
			c.addTag("passphrase", c.Passphrase)
		}
	}

	if c.mayHoldSecret() {
		var err error
		if c, err = c.fitForList(); err != nil {
			return c, err
		}
	}

	_, bound := c.tag("localaddr")
	switch {
	case c.AnySender:
		return c, nil
	case !c.listens():
	case c.isLocal() && !c.describesPorts() && slices.Contains(confinedSchemes, scheme) && !bound:
		if scheme == "udp" { // which otherwise listens everywhere, whatever the address
			c.addTag("localaddr", c.host())
		}
	case scheme != "srt":
		return c, fmt.Errorf("anyone who can reach %s could broadcast as you, since it takes no secret; use SRT with a passphrase, "+
			"or add --allow-any-sender if only your own machines can reach it", c.name())
	case !c.isGuarded():
		return c, fmt.Errorf("anyone who can reach %s could broadcast as you; set %s to 10 to 79 letters, digits and dashes, "+
			"and add ?passphrase= and the same to the sender's address", c.name(), PassphraseVariable)
	}
	return c.confine()
}

// scheme returns "" unless the input is on the network. Of ffmpeg's nested protocols, it is the innermost.
func (c Config) scheme() string {
	scheme, _, isURL := strings.Cut(c.Input, "://")
	if !isURL || scheme == "file" {
		return ""
	}
	return scheme[strings.LastIndexAny(scheme, ":+")+1:]
}

// authority returns the host and port, and nothing of a password, passphrase or stream key. It is
// empty if they cannot be told apart: ffmpeg takes addresses that no parser of URLs would.
func (c Config) authority() string {
	_, rest, _ := strings.Cut(c.Input, "://")
	at := strings.LastIndex(rest, "@")
	if at >= 0 && strings.ContainsAny(rest[:at], "/?&#") {
		return ""
	}
	return hostPort.FindString(rest[at+1:])
}

func (c Config) host() string {
	return strings.Trim(hostPort.FindStringSubmatch(c.authority())[1], "[]")
}

// name is what the log calls the input.
func (c Config) name() string {
	if c.scheme() == "" {
		return c.Input
	}
	return c.scheme() + "://" + cmp.Or(c.authority(), "...")
}

// discreet takes the secrets out of ffmpeg's words.
func (c Config) discreet(words string) string {
	if c.scheme() == "" {
		return words
	}
	words = strings.NewReplacer(c.Input, c.name(), asBytes, c.name(), asPackets, c.name()).Replace(words)
	return anyURL.ReplaceAllLiteralString(words, c.name())
}

// tag returns a setting from the address. Like ffmpeg, it takes the first of that name.
func (c Config) tag(name string) (value string, ok bool) {
	_, query, _ := strings.Cut(c.Input, "?")
	for pair := range strings.SplitSeq(query, "&") {
		if key, value, _ := strings.Cut(pair, "="); key == name {
			return value, true
		}
	}
	return "", false
}

func (c *Config) addTag(name, value string) {
	joint := "?"
	if strings.Contains(c.Input, joint) {
		joint = "&"
	}
	c.Input += joint + name + "=" + value
}

// listens reports whether ffmpeg would take video from whoever sends it, in any of the usual ways that it can be told to.
func (c Config) listens() bool {
	given := func(options ...string) bool {
		return slices.ContainsFunc(c.Options, func(o string) bool { return slices.Contains(options, o) })
	}
	mode, hasMode := c.tag("mode")
	_, tagged := c.tag("listen")
	switch scheme := c.scheme(); {
	case c.describesPorts():
		return true
	case scheme == "":
		return false
	case scheme == "srt":
		return hasMode && mode != "caller"
	case strings.HasPrefix(scheme, "rtmp") && given("-timeout"):
		return true
	default:
		// The query of a web address is its server's business.
		return c.Listen || tagged && !strings.HasPrefix(scheme, "http") || slices.Contains(openSchemes, scheme) ||
			slices.ContainsFunc(c.Options, func(o string) bool { return strings.Contains(o, "listen") })
	}
}

// takesOneCaller reports whether ffmpeg waits for a connection, and then turns others away.
func (c Config) takesOneCaller() bool {
	return c.listens() && !c.describesPorts() && c.scheme() != "" && !slices.Contains(openSchemes, c.scheme())
}

func (c Config) describesPorts() bool {
	// Cameras often end an RTSP address so, and are called all the same.
	return slices.Contains(c.Options, "sdp") || description.MatchString(c.Input) && (c.scheme() == "" || strings.HasPrefix(c.scheme(), "http"))
}

func (c Config) isLocal() bool {
	ip, err := netip.ParseAddr(c.host())
	return c.host() == "localhost" || err == nil && ip.IsLoopback()
}

// isGuarded reports whether SRT will turn away a sender who lacks the passphrase.
func (c Config) isGuarded() bool {
	const shortest = 10
	passphrase, _ := c.tag("passphrase")
	enforced, said := c.tag("enforced_encryption")
	return len(passphrase) >= shortest && (!said || enforced == "1")
}
