// Package playlist fetches HLS and live DASH, from the web or a disk: a list of variants, and then each segment of one, once and in order.
// It looks inside no segment. No error that it returns holds an address, which may have a secret in it.
package playlist

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const (
	// mostLen bounds a list or a segment. It is ten seconds at 200 Mbps.
	mostLen = 256 << 20
	// fetchLimit is how long one of them may take to come.
	fetchLimit = 20 * time.Second
)

// Client makes the requests. The zero value works.
type Client struct {
	HTTP *http.Client
}

// StatusError is a server's refusal.
type StatusError int

func (e StatusError) Error() string {
	return fmt.Sprintf("its server answered %d %s", int(e), http.StatusText(int(e)))
}

// ErrPage is for a server that sends a holding page, as if all were well.
var ErrPage = errors.New("its server sent a web page in its place")

// PageLen is enough of an answer for [IsPage].
const PageLen = 64

// IsPage reports whether an answer is a web page.
func IsPage(head []byte) bool { return strings.HasPrefix(http.DetectContentType(head), "text/html") }

// Address returns the address of a playlist that is on the web or, failing that, on disk.
func Address(input string) (*url.URL, error) {
	if !strings.HasPrefix(input, "http://") && !strings.HasPrefix(input, "https://") {
		path, err := filepath.Abs(input)
		return &url.URL{Scheme: "file", Path: filepath.ToSlash(path)}, err
	}
	address, err := url.Parse(input)
	return address, errors.Unwrap(err)
}

// locate returns the address of a name in a list, or nil if it cannot be used. The web may not name a file on this machine.
func locate(list *url.URL, name string) *url.URL {
	if file := list.ResolveReference(&url.URL{Path: name}); list.Scheme == "file" && strings.ContainsAny(name, "#?%:") { // which packagers do not escape
		if _, err := os.Stat(filepath.FromSlash(file.Path)); err == nil || !strings.Contains(name, "://") && strings.ContainsAny(name, "#:") && !strings.Contains(name, "?") {
			return file
		}
	}
	if address, err := list.Parse(name); err == nil && (address.Scheme != "file" || list.Scheme == "file") {
		return address
	}
	return nil
}

// Get asks the web for something, or for a range of it such as "bytes=0-99".
func (c Client) Get(ctx context.Context, address *url.URL, byteRange string) (*http.Response, error) {
	request := (&http.Request{URL: address, Header: http.Header{}}).WithContext(ctx)
	if byteRange != "" {
		request.Header.Set("Range", byteRange)
	}
	answer, err := cmp.Or(c.HTTP, http.DefaultClient).Do(request)
	if err != nil {
		return nil, errors.Unwrap(err)
	} else if answer.StatusCode >= http.StatusMultipleChoices {
		answer.Body.Close()
		return nil, StatusError(answer.StatusCode)
	}
	return answer, nil
}

// Open returns the variants that a playlist offers, in its order. A list of segments is its own only variant.
func (c Client) Open(ctx context.Context, address *url.URL) ([]Variant, error) {
	l, err := c.load(ctx, address)
	if err == nil && len(l.variants) == 0 {
		return []Variant{{Address: address}}, nil
	}
	return l.variants, err
}

// Moved returns a [Follower.Moved] for one of the lists in a playlist's variants. A server may give those new addresses, as when a session expires.
func (c Client) Moved(master *url.URL, variants []Variant, list *url.URL) func(context.Context) *url.URL {
	type role struct {
		bandwidth         int
		resolution, sound string
	}
	each := func(variants []Variant, wanted func(role, *url.URL) bool) (role, *url.URL) {
		for _, v := range variants {
			if r := (role{v.Bandwidth, v.Resolution, ""}); wanted(r, v.Address) {
				return r, v.Address
			}
			for _, s := range v.Sound {
				if r := (role{sound: v.group + "/" + s.Name}); wanted(r, s.Address) {
					return r, s.Address
				}
			}
		}
		return role{}, nil
	}
	own, _ := each(variants, func(_ role, address *url.URL) bool { return address == list })
	return func(ctx context.Context) *url.URL {
		now, _ := c.Open(ctx, master) // the follower has a failure of its own to report
		_, address := each(now, func(r role, _ *url.URL) bool { return r == own })
		return address
	}
}

func (c Client) load(ctx context.Context, address *url.URL) (list, error) {
	text, from, err := c.fetch(ctx, piece{address: address.String()})
	if err != nil && err != ErrPage {
		return list{}, err
	}
	if strings.HasPrefix(address.Fragment, dashVariants) {
		return parseDASH(text, address, from)
	}
	l, err := parse(string(text), from.address)
	l.provenance = from
	return l, err
}

// provenance is the address that a piece came from in the end, and when it was written if its server says.
type provenance struct {
	address *url.URL
	written time.Time
	now     time.Time // by that server's clock
}

// piece is a file or, if it has a length, a part of one.
type piece struct {
	address       string
	start, length int64
}

func (c Client) fetch(ctx context.Context, p piece) (data []byte, from provenance, err error) {
	ctx, stop := context.WithTimeout(ctx, fetchLimit)
	defer stop()
	if from.address, err = url.Parse(p.address); err != nil {
		return nil, from, errors.Unwrap(err)
	}
	var body io.Reader
	if from.address.Scheme == "file" {
		file, err := os.Open(filepath.FromSlash(from.address.Host + from.address.Path))
		if err != nil {
			return nil, from, err
		}
		defer file.Close()
		if info, err := file.Stat(); err == nil {
			from.written = info.ModTime()
		}
		body = io.NewSectionReader(file, p.start, mostLen+1)
	} else {
		byteRange := ""
		if p.length > 0 {
			byteRange = fmt.Sprintf("bytes=%d-%d", p.start, p.start+p.length-1)
		}
		answer, err := c.Get(ctx, from.address, byteRange)
		if err != nil {
			return nil, from, err
		}
		defer answer.Body.Close()
		from.written, _ = http.ParseTime(answer.Header.Get("Last-Modified"))
		if date, err := http.ParseTime(answer.Header.Get("Date")); err == nil && answer.Header.Get("Age") == "" { // a cache may keep its date too
			from.now = date
		}
		if body, from.address = answer.Body, answer.Request.URL; answer.StatusCode != http.StatusPartialContent {
			io.CopyN(io.Discard, body, p.start) // if this fails, so does what follows
		}
	}
	data, err = io.ReadAll(io.LimitReader(body, cmp.Or(p.length, mostLen+1)))
	if len(data) > mostLen {
		err = fmt.Errorf("it has a file of over %d MB", mostLen>>20)
	} else if err == nil && IsPage(data) {
		err = ErrPage
	} else if err == nil && int64(len(data)) < p.length {
		err = io.ErrUnexpectedEOF
	}
	return data, from, err
}
