//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/lab/rig"
)

const (
	token = "known-only-inside-the-audit"
	// Every so many acknowledgements, one is thrown away as if lost on the way.
	loseEvery = 7
	// A probe repeats this many of the latest segments.
	repeats = 6
)

var (
	client = http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{}}
	// patient waits as long as docs/developers/ingest.md says to for a segment's answer.
	patient = http.Client{Timeout: 5 * time.Second, Transport: client.Transport}
)

// encoder feeds an origin random layers. Until it is given members, it follows the docs/developers/ingest.md
// of release 0.2, which must keep working.
type encoder struct {
	*recorder
	node, admin string                   // of its origin
	members     atomic.Pointer[[]string] // the admin addresses of its group
	ladder      []int
	feed        *feed
	stops       []context.CancelFunc
	probing     atomic.Bool
	deaf        atomic.Bool // it throws away every acknowledgement
	onAck       atomic.Pointer[chan struct{}]

	lock    sync.Mutex
	all     []segment
	history []segment      // acknowledged by the present disk
	ids     map[int]string // by number
	dues    map[int]int64  // likewise
}

type segment struct {
	id, sizes string
	body      []byte
	layers    [][]byte
	sounds    []byte // its commentaries, joined
	ready     time.Time
	keeps     bool   // whether to say that those before it can be handed over again
	standby   bool   // whether to say that its feed has been turned away, and not invited since
	leftover  bool   // whether to say that it is handed over again
	skipped   int    // how many were dropped just before it
	receipt   string // its own
}

// feed is what one life of an encoder remembers.
type feed struct {
	name      string
	count     int
	receipt   string
	notBefore atomic.Int64 // it makes no request until then
}

func newEncoder(r *recorder, p *plan, host int) *encoder {
	return &encoder{recorder: r, node: map[int]string{twinHost: twin}[host], admin: "http://" + address(host) + ":8081", ladder: p.layers(), ids: map[int]string{}, dues: map[int]int64{}}
}

func (e *encoder) everything() []segment {
	e.lock.Lock()
	defer e.lock.Unlock()
	return slices.Clone(e.all)
}

// newest returns the highest number that has been acknowledged.
func (e *encoder) newest() int {
	e.lock.Lock()
	defer e.lock.Unlock()
	return slices.Max(append(slices.Collect(maps.Keys(e.ids)), 0))
}

// dueTimes returns that of each number that has been acknowledged.
func (e *encoder) dueTimes() map[int]int64 {
	e.lock.Lock()
	defer e.lock.Unlock()
	return maps.Clone(e.dues)
}

// layer returns one layer of the segment that has a number, or nil.
func (e *encoder) layer(seq, layer int) []byte {
	e.lock.Lock()
	defer e.lock.Unlock()
	for _, s := range e.all {
		if s.id == e.ids[seq] && layer >= 1 && layer <= len(s.layers) {
			return s.layers[layer-1]
		}
	}
	return nil
}

func (e *encoder) forgetHistory() {
	e.lock.Lock()
	defer e.lock.Unlock()
	e.history = nil
}

// restart begins a new feed, which has neither the last one's receipt nor its backlog.
func (e *encoder) restart() { e.resume(&feed{name: rand.Text()[:5]}) }

// resume goes back to a feed that had stopped, with the receipt that it had then.
func (e *encoder) resume(f *feed) {
	e.stop()
	e.note(event{Kind: newFeed, Node: e.node})
	e.feed = f
	e.run(f)
}

// addStandby begins a second feed beside the first.
func (e *encoder) addStandby() {
	e.note(event{Kind: standby})
	e.run(&feed{name: rand.Text()[:5]})
}

// holdUp keeps the first feed from making requests for a while.
func (e *encoder) holdUp(ms int64) {
	e.note(event{Kind: heldUp, Ms: ms})
	e.feed.notBefore.Store(time.Now().UnixMilli() + ms)
}

func (e *encoder) run(f *feed) {
	ctx, stop := context.WithCancel(context.Background())
	e.stops = append(e.stops, stop)
	backlog := make(chan segment, historyMs/segmentMs)
	if e.members.Load() == nil {
		go e.handOver(ctx, f, backlog)
	} else {
		go e.handOverToGroup(ctx, f, backlog)
	}
	go func() {
		defer close(backlog)
		for ticks := time.Tick(segmentMs * time.Millisecond); ctx.Err() == nil; <-ticks {
			backlog <- e.encode(fmt.Sprint(f.name, "/", f.count))
			f.count++
		}
	}()
}

func (e *encoder) stop() {
	for _, stop := range e.stops {
		stop()
	}
	e.stops = nil
}

// pause ends the feed, and begins no other.
func (e *encoder) pause() {
	e.stop()
	e.note(event{Kind: noFeed})
}

// awaitAck returns as soon as the origin next acknowledges a segment, or after a few seconds.
func (e *encoder) awaitAck() {
	acked := make(chan struct{})
	e.onAck.Store(&acked)
	select {
	case <-acked:
	case <-time.After(3 * segmentMs * time.Millisecond):
	}
}

// encode makes a segment whose layers are within a fifth of their nominal size.
func (e *encoder) encode(id string) segment {
	var layers [][]byte
	for _, kbps := range e.ladder {
		nominal := kbps * segmentMs / 8
		layer := make([]byte, nominal*4/5+mathrand.N(nominal*2/5))
		rand.Read(layer)
		layers = append(layers, layer)
	}
	return e.keep(id, layers, 0)
}

// keep records a segment that has been ready for so long.
func (e *encoder) keep(id string, layers [][]byte, ageMs int64, sounds ...[]byte) segment {
	s := segment{id: id, layers: layers, sounds: slices.Concat(sounds...)}
	var sizes, hashes []string
	for _, layer := range layers {
		s.body = append(s.body, layer...)
		sizes, hashes = append(sizes, fmt.Sprint(len(layer))), append(hashes, fmt.Sprintf("%x", sha256.Sum256(s.body)))
	}
	s.sizes, s.ready = strings.Join(sizes, ","), time.Now()
	e.note(event{Kind: made, ID: id, Hashes: hashes, Ms: ageMs})
	e.lock.Lock()
	defer e.lock.Unlock()
	e.all = append(e.all, s)
	return s
}

func (e *encoder) handOver(ctx context.Context, f *feed, backlog <-chan segment) {
	var kept []segment
	acks, waiting := 0, false
	for s := range backlog {
		kept = stillKept(kept)
		for s.keeps = true; ctx.Err() == nil; {
			time.Sleep(time.Until(time.UnixMilli(f.notBefore.Load())))
			s.standby = waiting
			status, receipt := e.offer(ctx, e.admin, s, f.receipt)
			if waiting = waiting || status == http.StatusGone; status == http.StatusPreconditionRequired && waiting {
				waiting = false
				continue
			}
			if status == http.StatusOK {
				if acks++; acks%loseEvery == 0 || e.deaf.Load() {
					continue
				}
				e.acknowledged(ctx, e.admin, f, &s, receipt)
				kept = append(kept, s)
			}
			if status == http.StatusOK || status == http.StatusGone {
				break
			}
			if status == http.StatusPreconditionFailed && s.keeps && e.giveBack(ctx, e.admin, kept) {
				s.keeps = false
				continue
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func stillKept(kept []segment) []segment {
	return slices.DeleteFunc(kept, func(k segment) bool { return time.Since(k.ready) > (delayMs+segmentMs)*time.Millisecond })
}

// acknowledged keeps a segment's receipt, and makes a probe if one was asked for.
func (e *encoder) acknowledged(ctx context.Context, admin string, f *feed, s *segment, receipt string) {
	f.receipt, s.receipt, s.keeps = receipt, receipt, false
	e.lock.Lock()
	e.history = append(e.history, *s)
	e.lock.Unlock()
	if e.probing.Swap(false) {
		e.probe(ctx, admin, *s, receipt)
	}
}

// giveBack hands over again the segments that an origin has lost, and reports whether each had its answer.
func (e *encoder) giveBack(ctx context.Context, admin string, kept []segment) bool {
	for _, s := range kept {
		s.leftover = e.members.Load() != nil
		if status, _ := e.offer(ctx, admin, s, s.receipt); status != http.StatusOK && status != http.StatusGone {
			return false
		}
	}
	return true
}

// offer hands over a segment of the feed once, and records the exchange.
func (e *encoder) offer(ctx context.Context, admin string, s segment, receipt string) (status int, next string) {
	e.note(event{Kind: sent, ID: s.id})
	status, body := e.put(ctx, admin, s, token, receipt)
	return status, e.hear(s, status, body)
}

// hear records the origin's answer to a hand-over, and returns the receipt in it.
func (e *encoder) hear(s segment, status int, body []byte) (receipt string) {
	answer := event{Kind: answered, Node: e.node, ID: s.id, Skipped: s.skipped, Status: status, Text: string(body)}
	fresh := false
	var ack struct {
		Seq     int
		DueMs   int64 `json:"due_ms"`
		Receipt string
	}
	if status == http.StatusOK && json.Unmarshal(body, &ack) == nil {
		answer.Seq, answer.Due, answer.Text = ack.Seq, ack.DueMs, ""
		e.lock.Lock()
		fresh = e.ids[ack.Seq] != s.id
		e.ids[ack.Seq], e.dues[ack.Seq] = s.id, ack.DueMs
		e.lock.Unlock()
	}
	e.note(answer)
	if fresh {
		if acked := e.onAck.Swap(nil); acked != nil {
			close(*acked)
		}
	}
	return ack.Receipt
}

func (e *encoder) put(ctx context.Context, admin string, s segment, token, receipt string) (int, []byte) {
	r, err := http.NewRequestWithContext(ctx, http.MethodPut, admin+"/ingest/"+s.id, bytes.NewReader(s.body))
	must(err)
	r.Header.Set("Authorization", "Bearer "+token)
	r.Header.Set("Layermesh-Layers", s.sizes)
	r.Header.Set("Layermesh-Age-Ms", fmt.Sprint(time.Since(s.ready).Milliseconds()))
	if s.keeps {
		r.Header.Set("Layermesh-Keeps", "yes")
	}
	if s.skipped > 0 {
		r.Header.Set("Layermesh-Skipped", fmt.Sprint(s.skipped))
	}
	if s.leftover {
		r.Header.Set("Layermesh-Leftover", "yes")
	}
	if s.standby {
		r.Header.Set("Layermesh-Standby", "yes")
	}
	if receipt != "" {
		r.Header.Set("Layermesh-Receipt", receipt)
	}
	if e.members.Load() != nil {
		return rig.Outcome(patient.Do(r))
	}
	return rig.Outcome(client.Do(r))
}

// probeSoon asks for a probe after the next acknowledgement, when the origin is
// known to be up and this feed to have the floor.
func (e *encoder) probeSoon() { e.probing.Store(true) }

// probe repeats old hand-overs, and breaks the ingest's rules.
func (e *encoder) probe(ctx context.Context, admin string, last segment, receipt string) {
	e.lock.Lock()
	old := slices.Clone(e.history[max(0, len(e.history)-repeats):])
	e.lock.Unlock()
	for _, s := range old {
		status, _ := e.offer(ctx, admin, s, receipt)
		e.note(event{Kind: probed, Text: "a repeat", Status: status, Want: http.StatusOK})
	}
	try := func(what string, want int, s segment, token string) {
		status, _ := e.put(ctx, admin, s, token, receipt)
		e.note(event{Kind: probed, Text: what, Status: status, Want: want})
	}
	conflicting, standby, malformed := last, last, last
	conflicting.body = slices.Clone(last.body)
	conflicting.body[mathrand.N(len(last.body))]++
	standby.id, malformed.sizes = rand.Text()[:5]+"/0", "1,2"
	try("other bytes under a used name", http.StatusConflict, conflicting, token)
	try("a second encoder", http.StatusGone, standby, token)
	try("wrong lengths", http.StatusBadRequest, malformed, token)
	try("a wrong token", http.StatusUnauthorized, last, "wrong")
	e.healthOf(admin, http.StatusOK)
}

func (e *encoder) health(want int) { e.healthOf(e.admin, want) }

func (e *encoder) healthOf(admin string, want int) {
	e.note(event{Kind: probed, Text: "/healthz", Status: healthAt(admin).Code, Want: want})
}
