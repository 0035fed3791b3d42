package asis

// A CDN admits the encoder by something in its address or its headers, and nothing says what. So whatever may be that is never published.

import (
	"errors"
	"fmt"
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
	// plainWord matches one that a person may have chosen, with any number and unit after it.
	plainWord  = regexp.MustCompile(`^([A-Z]?[a-z]{0,11}|[A-Z]{1,3})\d*[a-z]{0,4}$`)
	longNumber = regexp.MustCompile(fmt.Sprintf(`\d{%d}`, leastSecret))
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

// areIn reports whether a file's name has any. A server may give out others, so it must also have only plain words, and short folders.
func (all secrets) areIn(name string) bool {
	return slices.ContainsFunc(all, func(s string) bool { return strings.Contains(name, s) }) ||
		slices.ContainsFunc(strings.Split(path.Dir(name), "/"), func(folder string) bool { return len(folder) >= leastSecret }) ||
		slices.ContainsFunc(words.FindAllString(name, -1), isOdd)
}

func isOdd(word string) bool {
	return !plainWord.MatchString(word) || len(strings.Trim(word, digits)) >= 12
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
	return p.IsHashed() || !all.areIn(tracks.LastParts(file, p.Parts())) && !longNumber.MatchString(p.Begins+" "+p.Ends)
}

// public returns what anyone may be told of an error.
func public(err error) string {
	if web, is := errors.AsType[playlist.WebError](err); is {
		return strings.Replace(err.Error(), web.Error(), "a request to its server has failed; see the encoder's log", 1)
	}
	return err.Error()
}
