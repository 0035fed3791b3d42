package asis

// A viewer knows that a shared file is its own by the ETag, so a variant with the same would pass. A CDN needs no token to choose one,
// since it has each viewer's address. See journal/the-lock.md.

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
)

var errUnproved = errors.New("its ETags are not a hash of each file, so one viewer could be given another's watermark; " +
	"use its MD5 or SHA-256, or give the encoder --same-for-all if every viewer gets the same bytes")

// tokenInPath matches a folder that has a value, or is longer than an ID usually is.
var tokenInPath = regexp.MustCompile(`=|[^/]{40}`)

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
