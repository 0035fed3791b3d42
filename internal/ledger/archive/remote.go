package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"layermesh/internal/core/stream"
)

const (
	// Path is where [Handler] is mounted. It lists what is held, and a number after it gives that segment.
	Path = "/archive/"

	// A server has listWithin to list what it holds, and readWithin to send a segment.
	listWithin = 3 * time.Second
	readWithin = 10 * time.Second
	// The other members are asked what they hold every surveyEvery.
	surveyEvery = 2 * time.Second
)

// Handler serves a source to a [Remote]. The caller must keep strangers from it.
func Handler(source Source) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+Path+"{$}", func(w http.ResponseWriter, r *http.Request) {
		if held, err := source.Held(r.Context(), All); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		} else {
			w.Header().Set("Content-Type", "application/json")
			json.NewEncoder(w).Encode(held)
		}
	})
	mux.HandleFunc("GET "+Path+"{seq}", func(w http.ResponseWriter, r *http.Request) {
		seq, err := strconv.ParseUint(r.PathValue("seq"), 10, 31)
		if err != nil {
			http.Error(w, "give a segment's number", http.StatusBadRequest)
		} else if seg, err := source.Read(r.Context(), uint32(seq)); err != nil {
			http.Error(w, err.Error(), http.StatusNotFound)
		} else {
			w.Header().Set("Content-Type", "application/octet-stream")
			w.Write(encode(seg))
		}
	})
	return mux
}

// Remote is the [Source] behind a [Handler].
type Remote struct {
	Client *http.Client
	Server string // such as "http://a.example.org:8084"
	Stream stream.Identity
}

// Held implements [Source].
func (r Remote) Held(ctx context.Context, within Span) (held Spans, _ error) {
	body, err := r.get(ctx, "", listWithin)
	if err == nil {
		err = json.Unmarshal(body, &held)
	}
	return unite(held).Within(within), err
}

// Read implements [Source].
func (r Remote) Read(ctx context.Context, seq uint32) (stream.Segment, error) {
	body, err := r.get(ctx, fmt.Sprint(seq), readWithin)
	if err != nil {
		return stream.Segment{}, err
	}
	return decode(r.Stream, seq, body)
}

func (r Remote) get(ctx context.Context, name string, within time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.Server+Path+name, nil)
	if err != nil {
		return nil, err
	}
	reply, err := r.Client.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(io.LimitReader(reply.Body, longestRecord)) // a refusal's too, or the connection could not be used again
	switch reply.StatusCode {
	case http.StatusOK:
		return body, err
	case http.StatusNotFound:
		return nil, os.ErrNotExist
	}
	return nil, fmt.Errorf("%s answers %s", r.Server, reply.Status)
}

// Members is the other members' archives as one [Source]. It remembers what each has, so that it never waits twice for one that is away.
type Members struct {
	// List returns them as they are now.
	List func() Union

	mu      sync.Mutex
	sources Union
	held    []Spans
}

// Run keeps asking them what they hold, until the context ends.
func (m *Members) Run(ctx context.Context) {
	for ctx.Err() == nil {
		m.Survey(ctx)
		select {
		case <-time.After(surveyEvery):
		case <-ctx.Done():
		}
	}
}

// Survey asks them once.
func (m *Members) Survey(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, listWithin/2) // since a Remote may be waiting for this
	defer cancel()
	sources := m.List()
	held, _ := sources.survey(ctx, All)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sources, m.held = sources, held
}

// Held implements [Source], by their last answers.
func (m *Members) Held(_ context.Context, within Span) (Spans, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return unite(slices.Concat(m.held...)).Within(within), nil
}

// Read implements [Source].
func (m *Members) Read(ctx context.Context, seq uint32) (stream.Segment, error) {
	for ctx.Err() == nil {
		m.mu.Lock()
		sources, held := m.sources, m.held
		i := slices.IndexFunc(held, func(s Spans) bool { return s.Has(seq) })
		m.mu.Unlock()
		if i < 0 {
			return stream.Segment{}, os.ErrNotExist
		}
		seg, err := sources[i].Read(ctx, seq)
		if err == nil {
			return seg, nil
		}
		m.mu.Lock()
		if errors.Is(err, os.ErrNotExist) || errors.Is(err, ErrDamaged) {
			held[i] = held[i].Without(Spans{{seq, seq}})
		} else if ctx.Err() == nil {
			held[i] = nil
		}
		m.mu.Unlock()
	}
	return stream.Segment{}, ctx.Err()
}
