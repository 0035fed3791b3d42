package playlist

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	// mostLen bounds a list or a segment. It is ten seconds at 200 Mbps.
	mostLen = 256 << 20
	// fetchLimit is how long one of them may take to come.
	fetchLimit = 20 * time.Second
	// longestHold bounds a server's Retry-After. One that asks for an hour would otherwise cost the match.
	longestHold = 30 * time.Second
	// PageLen is enough of an answer for [IsPage].
	PageLen = 64
)

var (
	// ErrPage is for a server that sends a holding page, as if all were well.
	ErrPage   = errors.New("its server sent a web page in its place")
	errEmpty  = errors.New("it is empty")
	errSilent = errors.New("its server did not send it in time")
	errHeld   = errors.New("has asked for a pause")
)

// IsPage reports whether an answer is a web page.
func IsPage(head []byte) bool { return strings.HasPrefix(http.DetectContentType(head), "text/html") }

func isText(head []byte) bool { return strings.HasPrefix(http.DetectContentType(head), "text/") }

// StatusError is a server's refusal.
type StatusError int

func (e StatusError) Error() string {
	return fmt.Sprintf("its server answered %d %s", int(e), http.StatusText(int(e)))
}

// Client makes the requests. The zero value works, and is safe for concurrent use.
type Client struct {
	HTTP *http.Client

	mu    sync.Mutex
	holds map[string]hold // by the host, or by the host and path
}

// hold is a server's wish to be left alone.
type hold struct {
	status StatusError
	until  time.Time
}

// Get asks the web for something, or for a range of it such as "bytes=0-99". It fails at once during a Retry-After.
func (c *Client) Get(ctx context.Context, address *url.URL, byteRange string) (*http.Response, error) {
	return c.get(ctx, address, byteRange, false)
}

func (c *Client) get(ctx context.Context, address *url.URL, byteRange string, fresh bool) (*http.Response, error) {
	if err := c.held(address); err != nil {
		return nil, err
	}
	request := (&http.Request{URL: address, Header: http.Header{}}).WithContext(ctx)
	if byteRange != "" {
		request.Header.Set("Range", byteRange)
	}
	if fresh {
		request.Header.Set("Cache-Control", "no-cache")
	}
	answer, err := cmp.Or(c.HTTP, http.DefaultClient).Do(request)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	if answer.StatusCode >= http.StatusMultipleChoices {
		answer.Body.Close()
		c.hold(address, answer)
		return nil, StatusError(answer.StatusCode)
	}
	return inflated(answer)
}

// inflated undoes gzip that was not asked for, which net/http leaves. A store of objects sends each as it was put.
func inflated(answer *http.Response) (*http.Response, error) {
	if !strings.EqualFold(answer.Header.Get("Content-Encoding"), "gzip") {
		return answer, nil
	}
	plain, err := gzip.NewReader(answer.Body)
	if err != nil {
		answer.Body.Close()
		return nil, err
	}
	answer.ContentLength = -1
	answer.Body = struct {
		io.Reader
		io.Closer
	}{plain, answer.Body}
	return answer, nil
}

// hold notes any Retry-After. Too many requests are so for the whole host, but any other trouble may spare a backup on it.
func (c *Client) hold(address *url.URL, answer *http.Response) {
	wait := retryAfter(answer.Header)
	if wait <= 0 {
		return
	}
	name := address.Host + address.Path
	if answer.StatusCode == http.StatusTooManyRequests {
		name = address.Host
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.holds == nil {
		c.holds = map[string]hold{}
	}
	maps.DeleteFunc(c.holds, func(_ string, h hold) bool { return time.Now().After(h.until) })
	c.holds[name] = hold{StatusError(answer.StatusCode), time.Now().Add(min(wait, longestHold))}
}

// retryAfter reads either form of it (RFC 9110, 10.2.3).
func retryAfter(h http.Header) time.Duration {
	if seconds, err := strconv.ParseUint(h.Get("Retry-After"), 10, 31); err == nil {
		return time.Duration(seconds) * time.Second
	}
	until, _ := http.ParseTime(h.Get("Retry-After")) // or it is long past
	now, _ := http.ParseTime(h.Get("Date"))
	return until.Sub(cmp.Or(now, time.Now()))
}

func (c *Client) held(address *url.URL) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range []string{address.Host, address.Host + address.Path} {
		if h := c.holds[name]; time.Now().Before(h.until) {
			return fmt.Errorf("%w, and %w", h.status, errHeld)
		}
	}
	return nil
}

// piece is a file or, if it has a length, a part of one.
type piece struct {
	address       string
	start, length int64
}

// terms say how a piece is to be fetched.
type terms struct {
	silence time.Duration // for which its server may send nothing
	fresh   bool          // a cache is asked not to give its own copy
	isList  bool          // so it is given up as soon as it is seen not to be text, since it might never end
}

// provenance is the address that a piece came from in the end, and when it was written if its server says.
type provenance struct {
	address *url.URL
	written time.Time
	now     time.Time // by that server's clock
	tag     Tag
}

func provenanceOf(answer *http.Response) provenance {
	from := provenance{address: answer.Request.URL, tag: tagOf(answer.Header)}
	from.written, _ = http.ParseTime(answer.Header.Get("Last-Modified"))
	if answer.Header.Get("Age") == "" { // a cache may keep its date too
		from.now, _ = http.ParseTime(answer.Header.Get("Date"))
	}
	return from
}

func (c *Client) fetch(ctx context.Context, p piece, t terms) ([]byte, provenance, error) {
	address, err := url.Parse(p.address)
	switch {
	case err != nil:
		return nil, provenance{}, errors.Unwrap(err)
	case address.Scheme == "data":
		data, err := inline(address)
		return data, provenance{address: address}, err
	case address.Scheme == "file":
		return fetchFile(address, p, t)
	}
	limited, stop := context.WithTimeout(ctx, fetchLimit)
	defer stop()
	silence := time.AfterFunc(t.silence, stop)
	defer silence.Stop()
	data, from, err := c.fetchWeb(limited, address, p, t, silence)
	if err != nil && limited.Err() != nil && ctx.Err() == nil {
		err = errSilent
	}
	return data, from, err
}

func fetchFile(address *url.URL, p piece, t terms) ([]byte, provenance, error) {
	from := provenance{address: address}
	file, err := os.Open(filepath.FromSlash(address.Host + address.Path))
	if err != nil {
		return nil, from, err
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil {
		from.written = info.ModTime()
	}
	data, err := t.read(io.NewSectionReader(file, p.start, mostLen+1), p.length)
	return data, from, err
}

func (c *Client) fetchWeb(ctx context.Context, address *url.URL, p piece, t terms, silence *time.Timer) ([]byte, provenance, error) {
	byteRange := ""
	if p.length > 0 {
		byteRange = fmt.Sprintf("bytes=%d-%d", p.start, p.start+p.length-1)
	}
	answer, err := c.get(ctx, address, byteRange, t.fresh)
	if err != nil {
		return nil, provenance{}, err
	}
	defer answer.Body.Close()
	body := watched{answer.Body, silence, t.silence}
	sent := firstByte(answer, p)
	if sent > p.start {
		return nil, provenance{}, errors.New("its server sent another range of bytes than was asked for")
	}
	io.CopyN(io.Discard, body, p.start-sent) // if this fails, so does what follows
	data, err := t.read(body, p.length)
	return data, provenanceOf(answer), err
}

// firstByte returns where an answer begins. A server may ignore a range, and a cache may widen one.
func firstByte(answer *http.Response, asked piece) (at int64) {
	if answer.StatusCode == http.StatusPartialContent {
		at = asked.start
	}
	fmt.Sscanf(answer.Header.Get("Content-Range"), "bytes %d", &at) // if it has one
	return at
}

// watched puts a timer back whenever something comes.
type watched struct {
	io.Reader
	timer *time.Timer
	by    time.Duration
}

func (w watched) Read(b []byte) (int, error) {
	w.timer.Reset(w.by)
	return w.Reader.Read(b)
}

func (t terms) read(body io.Reader, length int64) ([]byte, error) {
	r := bufio.NewReader(body)
	if t.isList {
		if head, _ := r.Peek(PageLen); !isText(head) {
			return nil, Refusal{errNotHLS}
		}
	}
	return readAll(r, length)
}

// readAll reads so many bytes or, for 0, all that there are.
func readAll(body io.Reader, length int64) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(body, cmp.Or(length, mostLen+1)))
	switch {
	case err != nil:
		return nil, err
	case len(data) > mostLen:
		return nil, fmt.Errorf("it has a file of over %d MB", mostLen>>20)
	case len(data) == 0:
		return nil, errEmpty
	case int64(len(data)) < length:
		return nil, io.ErrUnexpectedEOF
	}
	return data, nil
}
