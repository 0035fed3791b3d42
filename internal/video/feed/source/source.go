// Package source opens what the operator has named as the feed: a listener, an address to call, a playlist, a file, a pipe or a device.
// Whatever may need a secret is spoken to here, so ffmpeg is never told one.
package source

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"layermesh/internal/network/textfile"
	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/playlist"
)

// These name the variables from which the program takes its secrets.
const (
	PassphraseVariable = "LAYERMESH_FEED_PASSPHRASE"
	StreamKeyVariable  = "LAYERMESH_FEED_STREAM_KEY"
)

// silenceLimit is how long the other end may take to answer, or a caller to begin.
const silenceLimit = 6 * time.Second

// mostLists are followed at once, each on a connection that is kept: a ladder's renditions, its sound and its subtitles.
const mostLists = 16

// Config is what the operator has said. The encoder's flags say why each switch is off.
type Config struct {
	Input      string
	Options    []string // as ffmpeg would take them for that input
	Listen     bool     // wait at the address for an SRT or RTMP sender
	Live, Film bool     // which a source on the web is, whatever its server says
	Replay     bool     // it is looped, or only previewed, so a live playlist that has ended is played too
	Decrypt    bool     // a ladder in AES-128 may go out in the clear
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
	Stride time.Duration          // of a playlist: how long a segment may be
	Args   []string               // with which it does so,
	Input  []byte                 // and its standard input then
	Into   time.Duration          // a film, at which it begins
	Lost   time.Duration          // of a playlist, since the last opening
	Coding *demux.Coding          // if set, moves and bounds the times of what it opens
	// If ffmpeg opens each sound track apart, these are the tracks, and their openings.
	Tracks []demux.Track
	Sounds []Opening
	Words  func(demux.Sink) // if set, starts on the subtitles, which are not in that input
}

// Refusal is a failure that another try would not mend.
type Refusal struct{ error }

// Source is an input that has been found safe to open.
type Source struct {
	Name    string // for the log, with no secret
	Remote  bool   // it is on the network, or a live playlist, so any failure may pass
	Returns bool   // it is a device or a named pipe, whose end is not meant
	Mute    bool   // its sound is not wanted
	// Open waits for the source. One that has been played to its end is waited for until it has something new, unless it has been rewound.
	Open  func(context.Context) (Opening, error)
	Close func() error // lets go of a listener's port
	Log   *slog.Logger
	Web   playlist.Client

	Config
	options options
	address address
	secure  *tls.Config
	senders chan sender
	noisy   rate.Sometimes   // callers that are turned away
	ladder  *playlist.Ladder // once one has been read
	place   place
	held    map[playlist.Identity]func([]demux.Track) int // see [Source.within]
	others  sync.WaitGroup                                // the readers of the last opening's commentaries and subtitles
	digests sync.Map                                      // of editions, as far as they are known
	waiting atomic.Int32                                  // for a server
}

// New checks the settings, and opens nothing.
func New(c Config) (*Source, error) {
	s := &Source{Config: c, address: parseAddress(c.Input), Name: c.Input, Log: slog.Default(), Close: func() error { return nil }, noisy: rate.Sometimes{First: 10, Interval: time.Second}}
	if s.Remote = s.address.scheme != ""; s.Remote {
		s.Name = s.address.scheme + "://" + cmp.Or(s.address.host, "...")
	}
	if err := s.readOptions(); err != nil {
		return nil, err
	} else if c.Listen && s.address.scheme != "srt" && s.address.scheme != "rtmp" {
		return nil, fmt.Errorf("cannot listen at %s; give an address such as srt://0.0.0.0:9000 or rtmp://127.0.0.1:1935/live", s.Name)
	}
	prepare := map[string]func() error{
		"srt": s.prepareSRT, "rtmp": s.prepareRTMP, "rtmps": s.prepareRTMP, "rtsp": s.prepareRTSP, "rtsps": s.prepareRTSP,
		"udp": s.prepareUDP, "tcp": s.prepareSocket, "tls": s.prepareSocket, "http": s.prepareWeb, "https": s.prepareWeb,
	}[s.address.scheme]
	if prepare == nil || unusual.MatchString(s.Input+fmt.Sprint(s.options)) {
		return s, s.prepareLocal()
	}
	// Each takes the options that it knows, and any that are left must be a decoder's.
	return s, cmp.Or(s.prepareClient(), prepare(), s.options.only(decoding, "%s cannot be used with "+s.address.scheme+"; leave it out, or give it in the address"))
}

// Played says that the last opening went on air.
func (s *Source) Played() { s.place.played = s.place.edition }

// Again has the next opening begin where the last did.
func (s *Source) Again() { s.place.followers, s.place.commentaries = s.place.opened, nil }

// Rewind has the next opening begin at the start.
func (s *Source) Rewind() { s.place = place{} }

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
	schemed = regexp.MustCompile(`(?s)^(?:([a-z]\w+)://|(srt|udp|tcp|tls|rtmps?|rtsps?|https?):/?)(?:([^/?]*)@)?([^/?]*)([^?]*)\??(.*)`)
	// Only ffmpeg knows this way to listen.
	unusual  = regexp.MustCompile(`^tls.*listen`)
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

// stream returns an opening of one that is read here, whatever it holds.
func stream(pace Pace, r io.Reader) Opening {
	return Opening{Pace: pace, Finite: pace == Film, Read: func(to demux.Sink) error { return demux.Read(r, to) }}
}

// closing has something closed once an opening is over.
func closing[T io.Closer](ctx context.Context, c T) T {
	context.AfterFunc(ctx, func() { c.Close() })
	return c
}

func (a address) userinfo() *url.Userinfo {
	if name, password, _ := strings.Cut(a.user, ":"); a.user != "" {
		return url.UserPassword(unescaped(name), unescaped(password))
	}
	return nil
}

func unescaped(text string) string {
	plain, _ := url.PathUnescape(text)
	return cmp.Or(plain, text)
}

func (a address) url() (*url.URL, error) {
	u, err := url.Parse(a.scheme + "://" + a.host + a.path)
	if err != nil {
		return nil, errAddress
	}
	u.User, u.RawQuery = a.userinfo(), strings.ReplaceAll(a.query, " ", "%20")
	return u, nil
}

var (
	switches = strings.Fields("-re -an -sn -dn -noautorotate")
	// needless options tune what ffmpeg no longer does.
	needless = strings.Fields(`-sn -dn -timeout -rw_timeout -listen_timeout -reconnect -reconnect_streamed -reconnect_at_eof -reconnect_delay_max
		-fifo_size -buffer_size -overrun_nonfatal -rtmp_live -rtmp_buffer -live_start_index -allowed_media_types -max_delay -readrate -reuse`)
	// decoding options suit any input.
	decoding = strings.Fields(`-f -r -s -c -codec -vcodec -acodec -threads -thread_queue_size -hwaccel -hwaccel_device -noautorotate -colorspace -color_range
		-color_primaries -color_trc -pix_fmt -flags -fflags -err_detect -analyzeduration -probesize -use_wallclock_as_timestamps -itsoffset
		-framerate -video_size -pixel_format -ss -t -to`)
	// capturing options are for files and devices. Like the last, they are known not to make ffmpeg listen.
	capturing = strings.Fields("-stream_loop -loop -input_format -standard -channel -channels -format_code -video_input -audio_input -raw_format -rtbufsize -draw_mouse -capture_cursor")

	isOption = regexp.MustCompile(`^-[a-zA-Z]\w*(:.*)?$`)
)

// options are what followed -- on the command line, each as a name and perhaps a value.
type options [][]string

// readOptions takes those that mean the same for any input.
func (s *Source) readOptions() error {
	for words := s.Options; len(words) > 0; {
		n := 2
		if !isOption.MatchString(words[0]) { // it may be a secret, so it is not repeated
			return errors.New("a word after -- follows no option")
		} else if slices.Contains(switches, words[0]) || len(words) == 1 || isOption.MatchString(words[1]) {
			n = 1
		}
		s.options, words = append(s.options, words[:n]), words[n:]
	}
	s.options.take(needless...)
	s.Film, s.Mute = s.Film || s.options.take("-re") != "" && !s.Live, s.options.take("-an") != ""
	return nil
}

// value returns that of the last option with one of these names, or its name if it has none.
func (o options) value(names ...string) (value string) {
	for _, option := range o {
		if name, _, _ := strings.Cut(option[0], ":"); slices.Contains(names, name) {
			value = option[len(option)-1]
		}
	}
	return value
}

// take removes them too.
func (o *options) take(names ...string) string {
	value := o.value(names...)
	*o = slices.DeleteFunc(slices.Clone(*o), func(option []string) bool { return slices.Contains(names, option[0]) })
	return value
}

// only refuses any other, with a message that has a place for its name.
func (o options) only(names []string, refusal string) error {
	for _, option := range o {
		if name, _, _ := strings.Cut(option[0], ":"); !slices.Contains(names, name) { // the rest says for which streams
			return fmt.Errorf(refusal, "the option "+name)
		}
	}
	return nil
}

// Decoding returns the options for a decoder of what is read here, in a format if that is known. If so, its times are settled too.
// One whose input is cut to the [Part] is not told of that.
func (s *Source) Decoding(format string, isCut bool) []string {
	o := s.options
	if isCut {
		o.take("-ss", "-t", "-to")
	}
	if format != "" {
		o.take(append(strings.Fields("-f -r -s -framerate -video_size -pixel_format -use_wallclock_as_timestamps -itsoffset"), capturing...)...)
		o = append(o, []string{"-f", format})
	}
	return append(slices.Concat(o...), "-i", "pipe:0")
}

// prepareClient takes the options for calling a server.
func (s *Source) prepareClient() error {
	if s.address.host == "" {
		return errAddress
	}
	secure := &tls.Config{InsecureSkipVerify: s.options.take("-tls_verify") == "0"}
	if name := s.options.take("-ca_file"); name != "" {
		text, err := textfile.Read(name)
		if secure.RootCAs = x509.NewCertPool(); err != nil || !secure.RootCAs.AppendCertsFromPEM(text) {
			return cmp.Or(err, fmt.Errorf("%s holds no certificate in PEM", name))
		}
	}
	if name, key := s.options.take("-cert_file"), s.options.take("-key_file"); name != "" {
		text, _ := textfile.Read(name)
		secret, _ := textfile.Read(cmp.Or(key, name))
		pair, err := tls.X509KeyPair(text, secret)
		if secure.Certificates = []tls.Certificate{pair}; err != nil {
			return fmt.Errorf("cannot read -cert_file and -key_file: %w", err)
		}
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig, transport.ResponseHeaderTimeout = secure.Clone(), 5*silenceLimit
	transport.MaxIdleConnsPerHost = mostLists
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: silenceLimit / 2, PingTimeout: silenceLimit / 2} // or each retry would use the same dead connection
	jar, err := cookies(s.options.take("-cookies"), s.address.host)
	s.secure, s.Web.HTTP = secure, &http.Client{Transport: s.withHeaders(transport), Jar: jar}
	return err
}

// setting returns one from the address or, failing that, from the options. Like ffmpeg, it takes the address's first of that name.
func (s *Source) setting(name string) string {
	option := s.options.take("-" + name)
	for pair := range strings.SplitSeq(s.address.query, "&") {
		if key, value, hasValue := strings.Cut(pair, "="); key == name {
			return map[bool]string{true: value, false: "1"}[hasValue]
		}
	}
	return option
}

// number is the same for one that is to be a number, and is 0 if it is not.
func (s *Source) number(name string) int { n, _ := strconv.Atoi(s.setting(name)); return n }
