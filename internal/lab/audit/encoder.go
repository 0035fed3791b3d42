//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	token = "known-only-inside-the-audit"
	// Every so many acknowledgements, one is thrown away as if lost on the way.
	loseEvery = 7
	// A probe repeats this many of the latest segments.
	repeats = 6
)

var (
	admin  = "http://" + address(originHost) + ":8081"
	client = http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{}}
)

// encoder feeds the origin random layers. It was written from docs/ingest.md.
type encoder struct {
	*recorder
	stop    context.CancelFunc
	probing atomic.Bool

	lock    sync.Mutex
	all     []segment
	history []segment // acknowledged by the present disk
}

type segment struct {
	id, sizes string
	body      []byte
	ready     time.Time
}

func (e *encoder) everything() []segment {
	e.lock.Lock()
	defer e.lock.Unlock()
	return slices.Clone(e.all)
}

func (e *encoder) forgetHistory() {
	e.lock.Lock()
	defer e.lock.Unlock()
	e.history = nil
}

// restart begins a new feed, which has neither the last one's receipt nor its backlog.
func (e *encoder) restart() {
	if e.stop != nil {
		e.stop()
	}
	ctx, stop := context.WithCancel(context.Background())
	e.stop = stop
	e.note(event{Kind: newFeed})
	backlog := make(chan segment, historyMs/segmentMs)
	go e.handOver(ctx, backlog)
	go func() {
		defer close(backlog)
		feed, ticks := rand.Text()[:5], time.Tick(segmentMs*time.Millisecond)
		for i := 0; ctx.Err() == nil; <-ticks {
			backlog <- e.encode(fmt.Sprint(feed, "/", i))
			i++
		}
	}()
}

// pause ends the feed, and begins no other.
func (e *encoder) pause() {
	e.stop()
	e.note(event{Kind: noFeed})
}

// encode makes a segment whose layers are within a fifth of their nominal size.
func (e *encoder) encode(id string) segment {
	const nominal = layerKbps * segmentMs / 8
	s := segment{id: id}
	var sizes, hashes []string
	for range layerCount {
		layer := make([]byte, nominal*4/5+mathrand.N(nominal*2/5))
		rand.Read(layer)
		s.body = append(s.body, layer...)
		sizes, hashes = append(sizes, fmt.Sprint(len(layer))), append(hashes, fmt.Sprintf("%x", sha256.Sum256(s.body)))
	}
	s.sizes, s.ready = strings.Join(sizes, ","), time.Now()
	e.note(event{Kind: made, ID: id, Hashes: hashes})
	e.lock.Lock()
	defer e.lock.Unlock()
	e.all = append(e.all, s)
	return s
}

func (e *encoder) handOver(ctx context.Context, backlog <-chan segment) {
	receipt, acks := "", 0
	for s := range backlog {
		for ctx.Err() == nil {
			status, next := e.offer(ctx, s, receipt)
			if status == http.StatusOK {
				if acks++; acks%loseEvery == 0 {
					continue
				}
				e.lock.Lock()
				e.history = append(e.history, s)
				e.lock.Unlock()
				if e.probing.Swap(false) {
					e.probe(ctx, s, next)
				}
			}
			if status == http.StatusOK || status == http.StatusGone {
				receipt = next
				break
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// offer hands over a segment of the feed once, and records the exchange.
func (e *encoder) offer(ctx context.Context, s segment, receipt string) (status int, next string) {
	e.note(event{Kind: sent, ID: s.id})
	status, body := put(ctx, s, token, receipt)
	answer := event{Kind: answered, ID: s.id, Status: status, Text: string(body)}
	var ack struct {
		Seq     int
		DueMs   int64 `json:"due_ms"`
		Receipt string
	}
	if status == http.StatusOK && json.Unmarshal(body, &ack) == nil {
		answer.Seq, answer.Due, answer.Text = ack.Seq, ack.DueMs, ""
	}
	e.note(answer)
	return status, ack.Receipt
}

func put(ctx context.Context, s segment, token, receipt string) (int, []byte) {
	r, err := http.NewRequestWithContext(ctx, http.MethodPut, admin+"/ingest/"+s.id, bytes.NewReader(s.body))
	must(err)
	r.Header.Set("Authorization", "Bearer "+token)
	r.Header.Set("Layermesh-Layers", s.sizes)
	r.Header.Set("Layermesh-Age-Ms", fmt.Sprint(time.Since(s.ready).Milliseconds()))
	if receipt != "" {
		r.Header.Set("Layermesh-Receipt", receipt)
	}
	return outcome(client.Do(r))
}

func outcome(response *http.Response, err error) (int, []byte) {
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, []byte(err.Error())
	}
	return response.StatusCode, body
}

// probeSoon asks for a probe after the next acknowledgement, when the origin is
// known to be up and this feed to have the floor.
func (e *encoder) probeSoon() { e.probing.Store(true) }

// probe repeats old hand-overs, and breaks the ingest's rules.
func (e *encoder) probe(ctx context.Context, last segment, receipt string) {
	e.lock.Lock()
	old := slices.Clone(e.history[max(0, len(e.history)-repeats):])
	e.lock.Unlock()
	for _, s := range old {
		status, _ := e.offer(ctx, s, receipt)
		e.note(event{Kind: probed, Text: "a repeat", Status: status, Want: http.StatusOK})
	}
	try := func(what string, want int, s segment, token string) {
		status, _ := put(ctx, s, token, receipt)
		e.note(event{Kind: probed, Text: what, Status: status, Want: want})
	}
	conflicting, standby, malformed := last, last, last
	conflicting.body = slices.Clone(last.body)
	conflicting.body[mathrand.N(len(last.body))]++
	standby.id, malformed.sizes = "standby/"+rand.Text(), "1,2"
	try("other bytes under a used name", http.StatusConflict, conflicting, token)
	try("a second encoder", http.StatusGone, standby, token)
	try("wrong lengths", http.StatusBadRequest, malformed, token)
	try("a wrong token", http.StatusUnauthorized, last, "wrong")
	e.health(http.StatusOK)
}

func (e *encoder) health(want int) {
	status, _ := outcome(client.Get(admin + "/healthz"))
	e.note(event{Kind: probed, Text: "/healthz", Status: status, Want: want})
}
