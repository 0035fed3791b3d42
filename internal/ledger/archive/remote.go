package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"time"

	"layermesh/internal/core/stream"
)

const (
	// Path is where [Handler] is mounted. It lists what is held, and a label and a number after it give that segment.
	Path = "/archive/"

	// A member has surveyWithin to list what it holds. Any server has answerWithin for a request, for which it may have to ask the members.
	surveyWithin = 1500 * time.Millisecond
	answerWithin = 10 * time.Second
)

// listing is the result of [Source.List], as it is sent.
type listing struct {
	Holds   Inventory
	Problem string `json:",omitzero"`
}

// Handler serves a source to a [Remote]. The caller must keep strangers from it.
func Handler(source Source) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+Path+"{$}", func(w http.ResponseWriter, r *http.Request) {
		holds, err := source.List(r.Context())
		l := listing{Holds: holds}
		if err != nil {
			l.Problem = err.Error()
		}
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(l)
	})
	mux.HandleFunc("GET "+Path+"{label}/{seq}", func(w http.ResponseWriter, r *http.Request) {
		label := Label(r.PathValue("label"))
		seq, err := strconv.ParseUint(r.PathValue("seq"), 10, 31)
		if err != nil || !label.valid() {
			http.Error(w, "give a broadcast's label and a segment's number", http.StatusBadRequest)
			return
		}
		switch seg, err := source.Read(r.Context(), label, uint32(seq)); {
		case err == nil:
			w.Header().Set("Content-Type", "application/octet-stream")
			w.Write(encode(seg))
		case errors.Is(err, ErrDamaged):
			http.Error(w, err.Error(), http.StatusGone)
		case errors.Is(err, os.ErrNotExist):
			http.Error(w, err.Error(), http.StatusNotFound)
		default:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
	return mux
}

// Remote is the [Source] behind a [Handler].
type Remote struct {
	Client *http.Client
	Server string // such as "http://a.example.org:8084"
}

// List implements [Source]. The inventory is nil only if the server has not answered.
func (r Remote) List(ctx context.Context) (Inventory, error) {
	var l listing
	if body, err := r.get(ctx, ""); err != nil {
		return nil, err
	} else if err := json.Unmarshal(body, &l); err != nil {
		return nil, fmt.Errorf("%s runs another release: %w", r.Server, err)
	}
	holds := Inventory{}
	for label, stock := range l.Holds {
		if label.valid() {
			holds[label] = Stock{}.With(stock) // which puts it in order
		}
	}
	if l.Problem != "" {
		return holds, errors.New(l.Problem)
	}
	return holds, nil
}

// Read implements [Source].
func (r Remote) Read(ctx context.Context, label Label, seq uint32) (stream.Segment, error) {
	body, err := r.get(ctx, fmt.Sprint(label, "/", seq))
	if err != nil {
		return stream.Segment{}, err
	}
	return decode(label.Identity(), seq, body)
}

func (r Remote) get(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.Server+Path+name, nil)
	if err != nil {
		return nil, away{err}
	}
	reply, err := r.Client.Do(request)
	if err != nil {
		return nil, away{err}
	}
	defer reply.Body.Close()
	switch body, err := io.ReadAll(io.LimitReader(reply.Body, longestRecord)); { // a refusal's too, or the connection could not be used again
	case err != nil:
		return nil, away{err}
	case reply.StatusCode == http.StatusOK:
		return body, nil
	case reply.StatusCode == http.StatusNotFound && name != "":
		return nil, os.ErrNotExist
	case reply.StatusCode == http.StatusGone:
		return nil, ErrDamaged
	}
	return nil, away{fmt.Errorf("%s answers %s", r.Server, reply.Status)}
}

// away is an [ErrAway] in the words of its cause.
type away struct{ error }

func (a away) Unwrap() []error { return []error{ErrAway, a.error} }
