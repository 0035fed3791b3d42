package playlist

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// Meter limits the requests of any [Session] that is given its context, and counts their answers. It is safe for concurrent use.
type Meter struct {
	Requests *rate.Limiter
	Bytes    atomic.Int64 // as they were sent, whatever became of them
}

type meterKey struct{}

// Context returns one whose requests go through the meter.
func (m *Meter) Context(ctx context.Context) context.Context {
	return context.WithValue(ctx, meterKey{}, m)
}

// metered is a session's transport. It asks for the encodings that a browser does.
type metered struct {
	http.RoundTripper
	cookies atomic.Bool // it has sent one
}

func (t *metered) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Accept-Encoding", "gzip")
	if r.Header.Get("Range") != "" {
		r.Header.Set("Accept-Encoding", "identity")
	}
	if r.Header.Get("Cookie") != "" {
		t.cookies.Store(true)
	}
	if r.URL.Query().Has(CheckParameter) { // in case a cache ignores that (RFC 9111, 5.2.1.5)
		r.Header.Set("Cache-Control", "no-store")
	}
	m, isMetered := r.Context().Value(meterKey{}).(*Meter)
	if !isMetered {
		return t.RoundTripper.RoundTrip(r)
	}
	if err := m.Requests.Wait(r.Context()); err != nil {
		return nil, err
	}
	answer, err := t.RoundTripper.RoundTrip(r)
	if err == nil {
		answer.Body = counted{answer.Body, &m.Bytes}
	}
	return answer, err
}

type counted struct {
	io.ReadCloser
	sum *atomic.Int64
}

func (c counted) Read(b []byte) (int, error) {
	n, err := c.ReadCloser.Read(b)
	c.sum.Add(int64(n))
	return n, err
}
