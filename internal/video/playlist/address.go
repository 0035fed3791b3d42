package playlist

import (
	"encoding/base64"
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// Address returns the address of a playlist that is on the web or, failing that, on disk.
func Address(input string) (*url.URL, error) {
	if !strings.HasPrefix(input, "http://") && !strings.HasPrefix(input, "https://") {
		path, err := filepath.Abs(input)
		return &url.URL{Scheme: "file", Path: filepath.ToSlash(path)}, err
	}
	address, err := url.Parse(input)
	return address, errors.Unwrap(err)
}

// percent is an escape, or a sign that a packager has failed to escape.
var percent = regexp.MustCompile(`%([[:xdigit:]]{2})?`)

// locate returns the address of a name in a list, or nil if it cannot be used. The web may not name a file on this machine.
func locate(list *url.URL, name string) *url.URL {
	if file := list.ResolveReference(&url.URL{Path: name}); list.Scheme == "file" && isPath(name, file) {
		return file
	}
	address, err := list.Parse(name)
	if err != nil {
		address, err = list.Parse("./" + percent.ReplaceAllStringFunc(name, escapeBare))
	}
	if err != nil || address.Scheme == "file" && list.Scheme != "file" {
		return nil
	}
	if address.Opaque != "" && address.Scheme != "data" { // a name with a time of day in it
		return locate(list, "./"+name)
	}
	address.RawQuery = strings.ReplaceAll(address.RawQuery, " ", "%20")
	return address
}

func escapeBare(found string) string {
	if found == "%" {
		return "%25"
	}
	return found
}

// isPath reports whether a name on disk is to be taken as it stands. Packagers do not escape those.
func isPath(name string, file *url.URL) bool {
	if !strings.ContainsAny(name, "#?%:") || strings.HasPrefix(name, "data:") {
		return false
	}
	_, err := os.Stat(filepath.FromSlash(file.Path))
	return err == nil || strings.ContainsAny(name, "#:") && !strings.Contains(name, "://") && !strings.Contains(name, "?")
}

// undirected returns a list's address without the directives that ask for only some of it, or for a later one (RFC 8216bis, 6.2.5).
func undirected(address *url.URL) *url.URL {
	pairs := slices.DeleteFunc(strings.Split(address.RawQuery, "&"), func(pair string) bool { return strings.HasPrefix(pair, "_HLS_") })
	plain := *address
	plain.RawQuery = strings.Join(pairs, "&")
	return &plain
}

// inline returns what an address of the scheme data holds (RFC 2397).
func inline(address *url.URL) ([]byte, error) {
	kind, escaped, _ := strings.Cut(address.Opaque, ",")
	text, err := url.PathUnescape(escaped)
	if err != nil || !strings.HasSuffix(kind, ";base64") {
		return []byte(text), err
	}
	return base64.RawStdEncoding.DecodeString(strings.TrimRight(text, "="))
}
