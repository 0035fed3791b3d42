package asis

// A viewer knows that a shared file is its own by the ETag, so a variant with the same would pass. See journal/the-lock.md.

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"hash"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"layermesh/internal/video/playlist"
)

var errUnproved = errors.New("its viewers have tokens, and its ETags are not a hash of each file, so one could be given another's watermark; " +
	"use its MD5 or SHA-256, or give the encoder --same-for-all if every viewer gets the same bytes")

// hasTokens reports whether the CDN could tell viewers apart by their requests for a file, and so give each a watermark.
func (c *carrier) hasTokens(own, theirs playlist.File) bool {
	if len(c.cfg.Credentials) > 0 || own.Path != theirs.Path || own.Query != "" || looksRandom(own.Path) {
		return true
	}
	return slices.ContainsFunc(c.cfg.Sessions[:], func(s *playlist.Session) bool {
		address, first := s.Address(), c.first.Address()
		return s.HasCookies() || MayHaveToken(&address) || address.String() != first.String()
	})
}

// tokenInPath matches a folder that has a value, or is longer than an ID usually is.
var tokenInPath = regexp.MustCompile(`=|[^/]{40}`)

var (
	uuid = regexp.MustCompile(`[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}`)
	// A long word of a person's has a few long runs of one kind of character, and a random one has many short ones.
	longWord = regexp.MustCompile(`[[:alnum:]]{12,}`)
	runs     = regexp.MustCompile(`[A-Z]*[a-z]+|[A-Z]+|\d+`)
)

// looksRandom reports whether a path has what may be a token, and is not a name.
func looksRandom(file string) bool {
	const leastRuns, longestRun = 5, 4 // on average
	return uuid.MatchString(file) || slices.ContainsFunc(longWord.FindAllString(file, -1), func(word string) bool {
		n := len(runs.FindAllString(word, -1))
		return n >= leastRuns && len(word) < longestRun*n
	})
}

// MayHaveToken reports whether an address looks like one viewer's own.
func MayHaveToken(address *url.URL) bool {
	return address.RawQuery != "" || address.User != nil || tokenInPath.MatchString(address.Path)
}

// An ETag follows a file's content if it has the first provingLen bytes of its digest. No fewer rule out chance.
const provingLen = 6

// followsContent reports whether an ETag is made from a usual digest of a file. Then no other variant can have it.
func followsContent(etag string, data []byte) bool {
	return slices.ContainsFunc([]func() hash.Hash{md5.New, sha256.New, sha1.New, sha512.New}, func(newHash func() hash.Hash) bool {
		h := newHash()
		h.Write(data)
		sum := h.Sum(nil)[:provingLen]
		return strings.Contains(strings.ToLower(etag), hex.EncodeToString(sum)) ||
			strings.Contains(etag, base64.StdEncoding.EncodeToString(sum)) || strings.Contains(etag, base64.URLEncoding.EncodeToString(sum))
	})
}
