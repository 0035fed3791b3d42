package ingest

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"layermesh/internal/core/ladder"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/node"
)

const (
	// requestTimeout is longer than an origin holds a request.
	requestTimeout = ledger.LongestHold + 2*time.Second
	// awaitEvery is how often an origin that is not up yet is asked. Nobody is
	// watching so far, so there is no hurry.
	awaitEvery = time.Second
	// longestReply is ample for any of ours, in case the address is something else's.
	longestReply = 32 << 10
)

// Refusal is an origin's answer other than yes.
type Refusal struct {
	Status int
	Reason string
}

func (r *Refusal) Error() string {
	return fmt.Sprintf("the origin answered %d: %.200s", r.Status, r.Reason)
}

// Passing reports whether a request that failed is worth making again: there was
// no answer, or one that says to wait.
func Passing(err error) bool {
	r, refused := errors.AsType[*Refusal](err)
	return err != nil && (!refused || r.Status == http.StatusTooManyRequests || r.Status >= http.StatusInternalServerError)
}

// Segment is one segment as the encoder holds it.
type Segment struct {
	Feed   string // names one run of one encoder
	Index  int    // within the feed
	Ready  time.Time
	Layers [][]byte
	Source ledger.Source
	Ladder []int  // the rates at which it was made, if they are not [Client.Ladder]
	File   string // as from [stream.FileExtras], if it is one of a CDN's files, and so its only layer
}

func (s Segment) id() string { return fmt.Sprint(s.Feed, "/", s.Index) }

// Client makes single requests of an origin, or of whichever member of a group will take them. A [Feed] adds the retries.
type Client struct {
	HTTP *http.Client
	// Ladder, if set, is the rates at which the segments were made. The origin
	// takes it for a broadcast that has none yet, and refuses any other.
	Ladder []int
	// Length, if set, is how long they last. The origin refuses any but the broadcast's.
	Length time.Duration
	// LastLadder is set by [Client.Format] to that of the broadcast's last segment, which between matches need not be kept.
	LastLadder []int
	// Advises is set likewise, if the origin has the ladder follow the audience. One that has just started has no advice yet.
	Advises bool

	members []string     // the address of each one's ingest
	current atomic.Int32 // the one that is asked first
	token   string
	advice  atomic.Pointer[ladder.Rates]
}

// NewClient returns a client of the origin at an address like [DefaultURL], or of the members at several, with commas between.
func NewClient(addresses, token string) (*Client, error) {
	// With HTTP/2, a probe would wait behind the segment whose slowness it is to explain.
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.Protocols, transport.TLSClientConfig = new(http.Protocols), &tls.Config{NextProtos: []string{"http/1.1", httpd.Knock(token)}}
	transport.Protocols.SetHTTP1(true)
	transport.DialContext = dialer(transport.DialContext).staggered
	c := &Client{HTTP: &http.Client{Timeout: requestTimeout, Transport: transport}, token: token}
	for address := range strings.SplitSeq(addresses, ",") {
		address = strings.TrimSpace(address)
		if u, err := url.Parse(address); err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
			return nil, fmt.Errorf("%q is not an origin's address; use one like %s", address, DefaultURL)
		}
		c.members = append(c.members, strings.TrimRight(address, "/")+Path)
	}
	return c, nil
}

// Format asks what the broadcast's segments must be like. The ladder is empty
// while the encoder may still choose it.
func (c *Client) Format(ctx context.Context) (stream.Format, error) {
	d, err := c.describe(ctx, "", extras{})
	if err != nil {
		return stream.Format{}, err
	}
	c.LastLadder, c.Advises = d.LastLayersKbps, d.Advises
	f := stream.Format{Segment: time.Duration(d.SegmentMs) * time.Millisecond, Delay: time.Duration(d.DelayMs) * time.Millisecond, Ladder: d.LayersKbps}
	return f, ledger.WithLadder(f).Validate()
}

func (c *Client) describe(ctx context.Context, receipt string, more extras) (d description, err error) {
	err = c.do(ctx, request{http.MethodGet, "", func() http.Header { return more.header(receipt) }, nil}, &d)
	return d, err
}

// AwaitFormat is Format, but waits for an origin that is not up yet, so that
// the two can be started in either order.
func (c *Client) AwaitFormat(ctx context.Context, log *slog.Logger) (stream.Format, error) {
	for first := true; ; first = false {
		format, err := c.Format(ctx)
		if !Passing(err) {
			return format, err
		}
		if first {
			log.Warn("waiting for the origin; start it, or check --origin", "why", err)
		}
		select {
		case <-time.After(awaitEvery):
		case <-ctx.Done():
			return format, ctx.Err()
		}
	}
}

// Put hands over a segment once, with the last receipt, or "" if there is none.
func (c *Client) Put(ctx context.Context, s Segment, receipt string) (Ack, error) {
	return c.put(ctx, s, receipt, extras{})
}

// Health is how much of an encoder's video, since it started, is not as the source made it.
type Health struct {
	Dropped  time.Duration // for want of CPU
	Repeated time.Duration // in place of pictures that the source lost
	Stalled  time.Duration // for which the source gave nothing
	Silent   time.Duration // that had no sound
}

const healthHeader = "Layermesh-Health"

// extras is what else a [Feed] can tell the origin.
type extras struct {
	keeps    bool          // the segments before this one can be handed over again
	leftover bool          // the segment is one of those
	ahead    bool          // as in [ledger.Handover]
	skipped  int           // segments that were dropped just before this one
	former   []string      // the last receipts of other broadcasts
	clock    time.Duration // how far the broadcast's is ahead of node.Now,
	hasClock bool          // if that is known
	health   *Health
}

func (more extras) header(receipt string) http.Header {
	header := http.Header{}
	set := func(name string, wanted bool, value any) {
		if wanted {
			header.Set(name, fmt.Sprint(value))
		}
	}
	set(receiptHeader, receipt != "", receipt)
	set(formerHeader, len(more.former) > 0, strings.Join(more.former, " "))
	set(clockHeader, more.hasClock, (node.Now() + more.clock).Milliseconds())
	set(keepsHeader, more.keeps, "yes")
	set(leftoverHeader, more.leftover, "yes")
	set(aheadHeader, more.ahead, "yes")
	set(skippedHeader, more.skipped > 0, more.skipped)
	if h := more.health; h != nil {
		header.Set(healthHeader, fmt.Sprintf("dropped_ms=%d, repeated_ms=%d, stalled_ms=%d, silent_ms=%d",
			h.Dropped.Milliseconds(), h.Repeated.Milliseconds(), h.Stalled.Milliseconds(), h.Silent.Milliseconds()))
	}
	return header
}

func (c *Client) put(ctx context.Context, s Segment, receipt string, more extras) (ack Ack, err error) {
	err = c.do(ctx, c.putting(s, receipt, more), &ack)
	return ack, err
}

func (c *Client) putting(s Segment, receipt string, more extras) request {
	rates := s.Ladder
	if rates == nil {
		rates = c.Ladder
	}
	header := func() http.Header {
		header := more.header(receipt)
		header.Set(layersHeader, join(s.Layers, func(l []byte) int { return len(l) }))
		header.Set(ladderHeader, join(rates, func(kbps int) int { return kbps }))
		header.Set(ageHeader, strconv.FormatInt(max(time.Since(s.Ready).Milliseconds(), 0), 10))
		header.Set(sentHeader, strconv.FormatInt(node.Now().Milliseconds(), 10))
		if s.Source.Name != "" {
			header.Set(sourceHeader, fmt.Sprint(s.Source.Ticks, " ", s.Source.Name))
		}
		if s.Source.Captured {
			header.Set(capturedHeader, "yes")
		}
		if s.Source.Making > 0 {
			header.Set(makingHeader, strconv.FormatInt(min(s.Source.Making.Milliseconds(), math.MaxInt32), 10))
		}
		if s.File != "" {
			header.Set(fileHeader, url.PathEscape(s.File))
		}
		if c.Length > 0 {
			header.Set(lengthHeader, strconv.FormatInt(c.Length.Milliseconds(), 10))
		}
		return header
	}
	return request{http.MethodPut, fmt.Sprint(url.PathEscape(s.Feed), "/", s.Index), header, bytes.Join(s.Layers, nil)}
}

// request is one that can be made of any member. Its header has times in it, so it is made anew for each.
type request struct {
	method, path string
	header       func() http.Header
	body         []byte
}

// ask makes a request of one member.
func (c *Client) ask(ctx context.Context, member int, r request, into any) error {
	req, err := http.NewRequestWithContext(ctx, r.method, c.members[member]+r.path, bytes.NewReader(r.body))
	if err != nil {
		return err
	}
	req.Header = r.header()
	req.Header.Set("Authorization", "Bearer "+c.token)
	resp, err := c.HTTP.Do(req)
	if err != nil {
		return fmt.Errorf("cannot reach the origin: %w", err)
	}
	defer resp.Body.Close()
	c.heed(resp.Header)
	data, err := io.ReadAll(io.LimitReader(resp.Body, longestReply))
	if err != nil {
		return fmt.Errorf("the origin's answer was cut short: %w", err)
	}
	if resp.StatusCode != http.StatusOK && resp.StatusCode != http.StatusNotFound {
		line, _, _ := strings.Cut(string(data), "\n")
		return &Refusal{resp.StatusCode, line}
	}
	if resp.StatusCode == http.StatusNotFound || json.Unmarshal(data, into) != nil {
		return &Refusal{resp.StatusCode, "this is not an ingest address; use the origin's admin address"}
	}
	return nil
}

// statusOf returns that of a refusal, or 0.
func statusOf(err error) int {
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		return refusal.Status
	}
	return 0
}
