package ingest

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/publish"
)

const (
	// requestTimeout gives up on an origin that lost power with a request open,
	// soon enough to reach its successor while the segment is still of use.
	requestTimeout = 5 * time.Second
	// awaitEvery is how often an origin that is not up yet is asked. Nobody is
	// watching so far, so there is no hurry.
	awaitEvery = time.Second
	// longestReply is ample for any of ours, in case the address is something else's.
	longestReply = 4 << 10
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
}

func (s Segment) id() string { return fmt.Sprint(s.Feed, "/", s.Index) }

// Client makes single requests of an origin. A [Feed] adds the retries.
type Client struct {
	HTTP *http.Client
	// Ladder, if set, is the rates at which the segments were made. The origin
	// takes it for a broadcast that has none yet, and refuses any other.
	Ladder []int
	// Length, if set, is how long they last. The origin refuses any but the broadcast's.
	Length time.Duration

	base, token string
}

// NewClient returns a client of the origin at an address like [DefaultURL].
func NewClient(address, token string) (*Client, error) {
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
		return nil, fmt.Errorf("%q is not an origin's address; use one like %s", address, DefaultURL)
	}
	return &Client{HTTP: &http.Client{Timeout: requestTimeout}, base: strings.TrimRight(address, "/") + Path, token: token}, nil
}

// Format asks what the broadcast's segments must be like. The ladder is empty
// while the encoder may still choose it.
func (c *Client) Format(ctx context.Context) (stream.Format, error) {
	d, err := c.describe(ctx, "", extras{})
	if err != nil {
		return stream.Format{}, err
	}
	f := stream.Format{Segment: time.Duration(d.SegmentMs) * time.Millisecond, Delay: time.Duration(d.DelayMs) * time.Millisecond, Ladder: d.LayersKbps}
	return f, publish.WithLadder(f).Validate()
}

func (c *Client) describe(ctx context.Context, receipt string, more extras) (d description, err error) {
	err = c.do(ctx, http.MethodGet, "", more.header(receipt), nil, &d)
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

// extras is what else a [Feed] can tell the origin.
type extras struct {
	keeps    bool      // the segments before this one can be handed over again
	resumes  bool      // the receipt is an earlier run's, which tried no other segment after it
	leftover bool      // the segment is not the feed's next, and is only for the broadcast that gave the receipt
	standby  bool      // the segment is not to be taken, so nothing of this feed's can have been since it was last turned away
	former   []string  // the last receipts of other broadcasts
	clock    mesh.Time // the broadcast's, or 0
}

func (more extras) header(receipt string) http.Header {
	header := http.Header{receiptHeader: {receipt}}
	if len(more.former) > 0 {
		header.Set(formerHeader, strings.Join(more.former, " "))
	}
	if more.clock != 0 {
		header.Set(clockHeader, strconv.FormatInt(more.clock.Milliseconds(), 10))
	}
	for name, yes := range map[string]bool{keepsHeader: more.keeps, resumesHeader: more.resumes, leftoverHeader: more.leftover, standbyHeader: more.standby} {
		if yes {
			header.Set(name, "yes")
		}
	}
	return header
}

func (c *Client) put(ctx context.Context, s Segment, receipt string, more extras) (ack Ack, err error) {
	header := more.header(receipt)
	header.Set(layersHeader, join(s.Layers, func(l []byte) int { return len(l) }))
	header.Set(ladderHeader, join(c.Ladder, func(kbps int) int { return kbps }))
	header.Set(ageHeader, strconv.FormatInt(max(time.Since(s.Ready).Milliseconds(), 0), 10))
	if c.Length > 0 {
		header.Set(lengthHeader, strconv.FormatInt(c.Length.Milliseconds(), 10))
	}
	err = c.do(ctx, http.MethodPut, fmt.Sprint(url.PathEscape(s.Feed), "/", s.Index), header, bytes.Join(s.Layers, nil), &ack)
	return ack, err
}

func (c *Client) do(ctx context.Context, method, path string, header http.Header, body []byte, into any) error {
	req, err := http.NewRequestWithContext(ctx, method, c.base+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header = header
	req.Header.Set("Authorization", "Bearer "+c.token)
	resp, err := c.HTTP.Do(req)
	if err != nil {
		return fmt.Errorf("cannot reach the origin: %w", err)
	}
	defer resp.Body.Close()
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
