package asis

// A CDN admits the encoder by something in its address or its headers, and nothing says what. So whatever may be that is never published.

import (
	"errors"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"layermesh/internal/network/tracks"
	"layermesh/internal/video/playlist"
)

// A text of under leastSecret bytes can be guessed.
const leastSecret = 6

var (
	// Some of a token may stand alone, so an address is cut both into its values, and into their words.
	values = regexp.MustCompile(`[^/?&=;:,~@\s]+`)
	words  = regexp.MustCompile(`[[:alnum:]]+`)
	// plainName matches that of a playlist, which packagers often give to its files too.
	plainName = regexp.MustCompile(`^[a-z]{1,9}\.\w+$`)
	// random matches a long word, or a longer text in base64.
	random = regexp.MustCompile(`[[:alnum:]]{12,}|[\w-]{16,}`)
)

// secrets are the texts that may be one.
type secrets []string

func secretsOf(cfg Config) (all secrets) {
	given := slices.Clone(cfg.Credentials)
	for _, s := range cfg.Sessions {
		address := s.Address()
		if plainName.MatchString(path.Base(address.Path)) {
			address.Path = path.Dir(address.Path)
		}
		query, _ := url.PathUnescape(address.RawQuery) // or it has only the other form
		given = append(given, address.Path, address.RawQuery, query, address.User.String())
	}
	text := strings.Join(given, " ")
	all = append(values.FindAllString(text, -1), words.FindAllString(text, -1)...)
	return slices.DeleteFunc(all, func(s string) bool { return len(s) < leastSecret })
}

// areIn reports whether a file's name has any, or a token that a server may have given out.
func (all secrets) areIn(name string) bool {
	return looksRandom(name) || slices.ContainsFunc(all, func(s string) bool { return strings.Contains(name, s) })
}

// hide returns a pattern as it may be published, given the paths of some of its files.
func (all secrets) hide(p tracks.Pattern, paths []string) tracks.Pattern {
	if slices.ContainsFunc(paths, func(file string) bool { return !all.allow(p, file) }) {
		return p.Hashed()
	}
	return p
}

// allow reports whether the name that a pattern gives a file may be published.
func (all secrets) allow(p tracks.Pattern, file string) bool {
	return p.IsHashed() || !all.areIn(tracks.LastParts(file, p.Parts()))
}

// looksRandom passes over times, and names that are made of short words in one case.
func looksRandom(text string) bool {
	return slices.ContainsFunc(random.FindAllString(text, -1), func(run string) bool {
		isLong := func(word string) bool { return len(word) >= 12 && len(strings.Trim(word, digits)) >= leastSecret+2 }
		mixed := run != strings.ToLower(run) && run != strings.ToUpper(run)
		return mixed && len(run) >= 20 || slices.ContainsFunc(words.FindAllString(run, -1), isLong)
	})
}

// public returns what anyone may be told of an error.
func public(err error) string {
	if web, is := errors.AsType[playlist.WebError](err); is {
		return strings.Replace(err.Error(), web.Error(), "a request to its server has failed; see the encoder's log", 1)
	}
	return err.Error()
}
