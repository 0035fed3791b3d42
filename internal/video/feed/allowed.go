package feed

// ffmpeg has more ways to listen than can be listed. So without the operator's
// word it is given only what is known not to, and may use no other protocol.

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

const (
	fileProtocols = "file,concat,crypto,data"
	webProtocols  = "http,https,httpproxy,tcp,tls,crypto,data"
	// plainName is a file's, with no room for a protocol's.
	plainName = `([A-Za-z]:[/\\])?([^:|]*|[\w.-]*/[^|]*)`
	// plainFilter makes a pattern or a tone, or reads a file.
	plainFilter = `(\[\w+\])*((testsrc2?|smpte(hd)?bars|color|sine|anullsrc)(=[\w=:.#/@-]*)?|a?movie=[\w./-]+)(\[\w+\])*`
)

var (
	// protocols is what each scheme may use. RTSP has no UDP, since ffmpeg takes anyone's packets on those ports.
	protocols = map[string]string{
		"srt": "srt", "udp": "udp", "tcp": "tcp", "tls": "tls,tcp", "rtmp": "rtmp,tcp", "rtmps": "rtmps,tls,tcp",
		"http": webProtocols, "https": webProtocols, "rtsp": webProtocols, "rtsps": webProtocols,
	}
	plainFiles = regexp.MustCompile(`^(file:.*|` + plainName + `|concat:` + plainName + `(\|` + plainName + `)*)$`)
	plainGraph = regexp.MustCompile(`^` + plainFilter + `([;,]` + plainFilter + `)*$`)

	// devices take a name that is not an address.
	devices = strings.Fields("v4l2 video4linux2 avfoundation dshow decklink x11grab gdigrab kmsgrab fbdev")
	formats = strings.Fields("lavfi mpegts mpeg flv live_flv mp4 mov matroska webm avi mxf nut h264 hevc mjpeg mpjpeg rawvideo yuv4mpegpipe image2 hls dash rtsp")
	// harmless options each take a value, but for the switches.
	harmless = strings.Fields(`-f -r -s -ss -t -to -itsoffset -c -codec -vcodec -acodec -threads -thread_queue_size -hwaccel -hwaccel_device
		-colorspace -color_range -color_primaries -color_trc -pix_fmt -flags -fflags -err_detect -analyzeduration -probesize -max_delay
		-use_wallclock_as_timestamps -rw_timeout -readrate -stream_loop -loop -framerate -video_size -pixel_format -input_format -standard
		-channel -channels -format_code -video_input -audio_input -raw_format -rtbufsize -draw_mouse -capture_cursor -buffer_size -fifo_size
		-overrun_nonfatal -rtsp_transport -allowed_media_types -timeout -user_agent -referer -headers -cookies -reconnect -reconnect_streamed
		-reconnect_at_eof -reconnect_delay_max -live_start_index -tls_verify -ca_file -cert_file -key_file -rtmp_app -rtmp_playpath -rtmp_live -rtmp_buffer`)
	switches = strings.Fields("-re -an -sn -dn -noautorotate")
)

// confine returns the settings with ffmpeg kept to the protocols that the input needs, if that and its options are known to be safe.
func (c Config) confine() (Config, error) {
	unknown := func(what string) (Config, error) {
		return c, fmt.Errorf("%s is not known to keep strangers from broadcasting as you; "+
			"do without it, or add --allow-any-sender if only your own machines can reach this one", what)
	}
	for options := c.Options; len(options) > 0; options = options[1:] {
		name, _, _ := strings.Cut(options[0], ":") // after which it says for which streams
		if slices.Contains(switches, name) {
			continue
		} else if !strings.HasPrefix(name, "-") { // it may be a secret
			return unknown("a word after -- that follows no option")
		} else if !slices.Contains(harmless, name) || len(options) == 1 {
			return unknown("the option " + name)
		}
		options = options[1:]
		if value := options[0]; name == "-f" && !slices.Contains(devices, value) && !slices.Contains(formats, value) ||
			name == "-rtsp_transport" && !slices.Contains([]string{"tcp", "http", "https"}, value) {
			return unknown(name + " " + value)
		}
	}
	format, _ := c.option("-f")
	allowed, known := protocols[c.scheme()]
	switch {
	case slices.Contains(devices, format), c.Input == TestPattern:
		return c, nil
	case format == "lavfi":
		if !plainGraph.MatchString(c.Input) {
			return unknown("that graph of filters")
		}
		return c, nil
	case c.scheme() == "" && plainFiles.MatchString(c.Input):
		allowed = fileProtocols
	case !known || !strings.HasPrefix(c.Input, c.scheme()+"://") || format == "rtsp" && !strings.HasPrefix(c.scheme(), "rtsp"):
		return unknown("that kind of address")
	}
	if _, chosen := c.option("-rtsp_transport"); !chosen && strings.HasPrefix(c.scheme(), "rtsp") {
		c.Options = append(c.Options, "-rtsp_transport", "tcp")
	}
	c.protocols = allowed
	return c, nil
}

// option returns a value from among the options. Like ffmpeg, it takes the last of that name.
func (c Config) option(name string) (value string, ok bool) {
	for options := c.Options; len(options) > 1; options = options[1:] {
		given, _, _ := strings.Cut(options[0], ":")
		if given == name {
			value, ok = options[1], true
		}
		if slices.Contains(harmless, given) { // whose value is no option, whatever it looks like
			if options = options[1:]; len(options) == 1 {
				break
			}
		}
	}
	return value, ok
}
