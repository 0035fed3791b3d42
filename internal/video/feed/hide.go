package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
)

// Any user of the machine can read ffmpeg's command line, and it takes no option from a file. So an
// address that may hold a secret goes to its standard input, as a list of one entry, in one of two ways.
const (
	// asBytes has it read the address's bytes as if it had been given that. The protocol can take no option.
	asBytes = "hls+pipe:0"
	// asPackets has it open the address with options, but in no format other than the one that it finds.
	asPackets = "pipe:0"
)

// evident formats are found without being named. Some need to seek, which cannot be done in bytes from a list.
var evident = []string{"", "rtsp", "hls", "dash", "flv", "mpegts", "mp4", "mov", "avi", "mxf"}

// mayHoldSecret reports whether the input has a passphrase, or anything that could be a password or a stream key.
func (c Config) mayHoldSecret() bool {
	if c.scheme() == "srt" {
		_, passphrase := c.tag("passphrase")
		_, key := c.tag("streamid")
		return passphrase || key
	}
	return c.scheme() != "" && !c.listens() && (c.Input != c.name() || len(c.Options) > 0)
}

// secretOptions are those, besides SRT's, whose values other users must not see.
var secretOptions = []string{"-headers", "-referer", "-user_agent", "-cookies", "-rtmp_app", "-rtmp_playpath"}

// checkNames refuses a secret that is given for some streams only. It would stay on the command line, of an ffmpeg that rejects it.
func (c Config) checkNames() error {
	for _, option := range c.Options {
		if name, _, some := strings.Cut(option, ":"); some && (slices.Contains(secretOptions, name) || name == "-passphrase" || name == "-streamid") {
			return fmt.Errorf("%s is for the whole input; leave out the colon, and what follows it in the option's name", name)
		}
	}
	return nil
}

// publicTexts are the options, besides the harmless ones, whose text is known to be no secret.
var publicTexts = strings.Fields("-protocol_whitelist -protocol_blacklist -format_whitelist -codec_whitelist -localaddr -sources -block -smoother")

// checkShown refuses an option that has stayed on the command line, if it could hold a secret for an input on the network.
func (c Config) checkShown(ctx context.Context) error {
	texts := sync.OnceValue(func() []string { _, texts := c.FFmpeg.OpeningOptions(ctx); return texts })
	for _, option := range c.Options {
		name, _, _ := strings.Cut(option, ":")
		public := c.scheme() == "" || slices.Contains(harmless, name) || slices.Contains(publicTexts, name) || !strings.HasPrefix(name, "-")
		if slices.Contains(secretOptions, name) || !public && slices.Contains(texts(), name) {
			return fmt.Errorf("other users of this machine could read %s, which cannot be hidden for this input; leave it out, or give it in the address", name)
		}
	}
	return nil
}

// ownOptions are for the headers that need not be in -headers.
var ownOptions = map[string]string{"user-agent": "-user_agent", "referer": "-referer"}

// fitForList returns the settings with no option that would have to stay on the command line, or says what to do about one.
func (c Config) fitForList() (Config, error) {
	for i := 1; i < len(c.Options); i++ {
		if c.Options[i-1] != "-headers" {
			continue
		}
		var rest []string
		for _, line := range strings.FieldsFunc(c.Options[i], func(r rune) bool { return r == '\r' || r == '\n' }) {
			if name, value, _ := strings.Cut(line, ":"); ownOptions[strings.ToLower(name)] != "" {
				c.Options = append(c.Options, ownOptions[strings.ToLower(name)], strings.TrimSpace(value))
			} else {
				rest = append(rest, line)
			}
		}
		if c.Options[i] = strings.Join(rest, "\r\n"); len(rest) == 0 {
			c.Options, i = slices.Delete(c.Options, i-1, i+1), i-1
		}
	}
	if strings.ContainsAny(c.Input, "\r\n") || slices.ContainsFunc(c.Options, func(o string) bool { return strings.ContainsAny(strings.TrimRight(o, "\r\n"), "\r\n") }) {
		return c, errors.New("other users of this machine could read an option of several lines; " +
			"give -headers only one besides User-Agent and Referer, or fetch the source through a proxy that adds the rest")
	}
	if format, _ := c.option("-f"); !slices.Contains(evident, format) {
		for _, name := range secretOptions {
			if _, given := c.option(name); given {
				return c, fmt.Errorf("other users of this machine could read %s; leave out -f %s, since ffmpeg finds most formats by itself", name, format)
			}
		}
	}
	return c, nil
}

// hide returns the settings with the address, and the options for opening it, moved to the list.
func (c Config) hide(ctx context.Context) (Config, error) {
	protocols := c.FFmpeg.Protocols(ctx)
	if c.protocols == "" { // a list may name only those that ffmpeg is told of
		c.protocols = strings.Join(protocols, ",")
	}
	format, _ := c.option("-f")
	if c.scheme() == "srt" || !slices.Contains(evident, format) {
		if !slices.Contains(protocols, "hls") {
			return c, errors.New("this ffmpeg has no hls protocol")
		}
		c.given, c.list = asBytes, fmt.Sprintf("#EXTM3U\n#EXTINF:1,\n%s\n#EXT-X-ENDLIST\n", c.Input)
		return c, nil
	}
	quoted := func(s string) string { return "'" + strings.ReplaceAll(s, "'", `'\''`) + "'" }
	opening, _ := c.FFmpeg.OpeningOptions(ctx)
	var rest []string
	lines := []string{"ffconcat version 1.0", "file " + quoted(c.Input)}
	for options := slices.Concat(c.study(), c.Options); len(options) > 0; options = options[1:] {
		switch name := options[0]; {
		case len(options) > 1 && name == "-f":
			options = options[1:]
		case len(options) > 1 && name != "-protocol_whitelist" && slices.Contains(opening, name):
			options = options[1:]
			lines = append(lines, "option "+name[1:]+" "+quoted(strings.TrimRight(options[0], "\r\n")))
		default:
			rest = append(rest, name)
		}
	}
	c.given, c.list = asPackets, strings.Join(lines, "\n")+"\n"
	c.Options = append(rest, "-f", "concat", "-safe", "0", "-auto_convert", "0")
	return c, nil
}
