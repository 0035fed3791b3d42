package playlist

import (
	"bytes"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// longestSegment bounds a length that a list gives, so that no sum of them overflows.
const longestSegment = 24 * time.Hour

var errNotHLS = errors.New("it is not an HLS playlist")

// IsHLS reports whether some bytes begin a playlist.
func IsHLS(head []byte) bool {
	return bytes.HasPrefix(bytes.TrimLeft(head, "\ufeff \t\r\n"), []byte("#EXTM3U"))
}

// tag is a line of a playlist. An address has no name.
type tag struct{ name, value string }

// variable is one of EXT-X-DEFINE (RFC 8216bis, 4.3).
type variable struct {
	value  string
	secret bool // it is from an address
}

type variables map[string]variable

// document is a playlist of either kind. Its first fault is kept in err, so that each tag need not return one.
// gohlslib's own parser keeps only one EXT-X-MAP, has no variables, and refuses a list for a tag that is not needed here.
type document struct {
	tags      []tag
	base      *url.URL
	variables variables
	sealed    bool // its segments are not to be opened, so any protection will do
	err       error
	remarks
}

// readDocument takes the address that was asked for, and the one that answered.
func readDocument(text []byte, asked, base *url.URL, imports variables) (*document, error) {
	switch {
	case IsPage(text):
		return nil, fmt.Errorf("%w: %w", errNotHLS, ErrPage)
	case IsDASH(text):
		return nil, Refusal{errNotHLS}
	case !IsHLS(text): // it may be a server's excuse
		return nil, errNotHLS
	}
	d := &document{base: base, variables: variables{}}
	for line := range strings.FieldsFuncSeq(string(text), func(r rune) bool { return r == '\r' || r == '\n' }) {
		line = strings.Trim(line, "\ufeff\x00 \t")
		name, value, _ := strings.Cut(line, ":")
		switch {
		case name == "#EXT-X-DEFINE":
			d.define(d.attributes(value), asked, imports)
		case strings.HasPrefix(line, "#EXT"):
			d.tags = append(d.tags, tag{strings.TrimSpace(name[1:]), strings.TrimSpace(value)})
		case line != "" && line[0] != '#':
			d.tags = append(d.tags, tag{value: line})
		}
	}
	return d, nil
}

func (d *document) has(name string) bool {
	for _, t := range d.tags {
		if t.name == name {
			return true
		}
	}
	return false
}

func (d *document) fail(err error) {
	if d.err == nil {
		d.err = err
	}
}

// leave notes something that is not carried.
func (d *document) leave(format string, args ...any) {
	if len(d.unused) < mostReported/2 {
		d.unused = append(d.unused, fmt.Sprintf(format, args...))
	}
}

// define leaves a variable undefined if its value cannot be found. That is a fault only once an address needs it.
func (d *document) define(a attributes, asked *url.URL, imports variables) {
	if name := a["NAME"]; name != "" {
		d.variables[name] = variable{value: a["VALUE"]}
	}
	if v, found := imports[a["IMPORT"]]; found {
		d.variables[a["IMPORT"]] = v
	}
	for _, address := range []*url.URL{asked, d.base} { // a redirection has the last word
		if value, found := parameter(address, a["QUERYPARAM"]); found {
			d.variables[a["QUERYPARAM"]] = variable{value, true}
		}
	}
}

// parameter is not [url.URL.Query], which would turn a token's plus signs into spaces.
func parameter(address *url.URL, name string) (string, bool) {
	for pair := range strings.SplitSeq(address.RawQuery, "&") {
		key, escaped, _ := strings.Cut(pair, "=")
		value, err := url.PathUnescape(escaped)
		if key == name && name != "" && err == nil {
			return value, true
		}
	}
	return "", false
}

var reference = regexp.MustCompile(`\{\$[\w-]+\}`)

// mostExpanded bounds what variables add to a line, since one may be defined by others.
const mostExpanded = 1 << 16

// expand replaces each reference that it can. Those to secrets are left unless they are wanted.
func (d *document) expand(text string, secrets bool) string {
	added := 0
	return reference.ReplaceAllStringFunc(text, func(found string) string {
		v, defined := d.variables[strings.Trim(found, "{$}")]
		added += len(v.value)
		if !defined || v.secret && !secrets || added > mostExpanded {
			return found
		}
		return v.value
	})
}

// locate returns the address of a name whose variables have been replaced, or the list's own if that is a fault.
func (d *document) locate(name string) *url.URL {
	if missing := reference.FindString(name); missing != "" {
		d.fail(Refusal{fmt.Errorf("its playlist uses the variable %.40s, which has no value; give the master playlist's address, with all of its query", missing)})
		return d.base
	}
	address := locate(d.base, name)
	if address == nil {
		d.fail(Refusal{errors.New("its playlist names an address that cannot be used")})
		return d.base
	}
	return address
}

// attributes are a tag's, without their quotes.
type attributes map[string]string

// attribute allows the spaces that RFC 8216, 4.2, forbids and packagers write.
var attribute = regexp.MustCompile(`([\w-]+)\s*=\s*(?:"([^"]*)"|([^,]*))`)

func (d *document) attributes(list string) attributes {
	a := attributes{}
	for _, found := range attribute.FindAllStringSubmatch(list, -1) {
		a[found[1]] = d.expand(found[2]+strings.TrimSpace(found[3]), true)
	}
	return a
}

var leadingNumber = regexp.MustCompile(`^[\d.]+(?:[eE][+-]?\d+)?`)

// decimal returns the number with which some text begins, or 0.
func decimal(text string) float64 {
	n, _ := strconv.ParseFloat(leadingNumber.FindString(text), 64)
	return min(n, 1<<31-1)
}

func seconds(text string) time.Duration {
	return min(time.Duration(decimal(text)*float64(time.Second)+0.5), longestSegment)
}
