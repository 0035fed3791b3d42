package source

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/http/cookiejar"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"layermesh/internal/network/textfile"
)

var (
	switches = strings.Fields("-re -an -sn -dn -noautorotate")
	// needless options tune what ffmpeg no longer does.
	needless = strings.Fields(`-sn -dn -timeout -rw_timeout -listen_timeout -reconnect -reconnect_streamed -reconnect_at_eof -reconnect_delay_max
		-fifo_size -buffer_size -overrun_nonfatal -rtmp_live -rtmp_buffer -live_start_index -allowed_media_types -max_delay -readrate`)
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
func (s *Source) readOptions() (err error) {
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
	seconds := func(name string) (d time.Duration) {
		for part := range strings.SplitSeq(cmp.Or(s.options.value(name), "0"), ":") {
			n, bad := time.ParseDuration(strings.TrimSuffix(part, "s") + "s")
			if d = 60*d + n; bad != nil {
				err = fmt.Errorf("%s takes a time, such as 90 or 1:30", name)
			}
		}
		return d
	}
	if s.From, s.To = seconds("-ss"), seconds("-to"); seconds("-t") > 0 {
		s.To = s.From + seconds("-t")
	}
	return err
}

// value returns that of the last option with one of these names, or its name if it has none.
func (o options) value(names ...string) (value string) {
	for _, option := range o {
		if slices.Contains(names, option[0]) {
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

// decoder returns the options for one that is given a stream on its standard input. If that has been taken apart, its format and its times are settled.
func (o options) decoder(apart bool) []string {
	if o.take("-ss", "-t", "-to"); apart {
		o.take(append(strings.Fields("-f -r -s -framerate -video_size -pixel_format -use_wallclock_as_timestamps -itsoffset"), capturing...)...)
	}
	return slices.Concat(o...)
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
	jar, _ := cookiejar.New(nil)
	s.secure, s.Web.HTTP, s.Web.Header = secure, &http.Client{Transport: transport, Jar: jar}, http.Header{}

	lines := s.options.take("-headers") + "\nUser-Agent: " + s.options.take("-user_agent") + "\nReferer: " + s.options.take("-referer")
	var cookies []string
	for line := range strings.Lines(s.options.take("-cookies")) {
		cookie, _, _ := strings.Cut(line, ";")
		cookies = append(cookies, strings.TrimSpace(cookie))
	}
	for line := range strings.Lines(lines + "\nCookie: " + strings.Join(cookies, "; ")) {
		if name, value, _ := strings.Cut(line, ":"); strings.TrimSpace(value) != "" {
			s.Web.Header.Add(strings.TrimSpace(name), strings.TrimSpace(value))
		}
	}
	return nil
}

// setting returns one from the address or, failing that, from the options. Like ffmpeg, it takes the address's first of that name.
func (s *Source) setting(name string) string {
	option := s.options.take("-" + name)
	for pair := range strings.SplitSeq(s.address.query, "&") {
		if key, value, hasValue := strings.Cut(pair, "="); key == name && hasValue {
			return value
		} else if key == name {
			return "1"
		}
	}
	return option
}

// number is the same for one that is to be a number, and is 0 if it is not.
func (s *Source) number(name string) int {
	n, _ := strconv.Atoi(s.setting(name))
	return n
}
