//go:build linux

package main

import (
	"encoding/json"
	"io"
	"os"
	"sync"
	"time"
)

// The broadcast under audit. Times are in milliseconds throughout.
const (
	segmentMs = 1000
	delayMs   = 8000
	baseKbps  = 400
	historyMs = 120_000
)

// An event is one line of the record.
type event struct {
	At   int64  `json:"at"` // on the audit's clock
	Kind string `json:"kind"`
	Node string `json:"node,omitempty"` // a restarted viewer has a new name

	asked time.Time // if it is an answer. Ms is then counted from that to the stamp, which may have waited for the recorder.

	ID     string   `json:"id,omitempty"`     // FEED/INDEX
	Hashes []string `json:"hashes,omitempty"` // of the first layer, the first two, and so on
	IDs    []string `json:"ids,omitempty"`
	Status int      `json:"status,omitempty"` // 0 is no answer
	Want   int      `json:"want,omitempty"`   // the status that a probe is promised
	Seq    int      `json:"seq,omitempty"`
	Due    int64    `json:"due,omitempty"`
	Layers int      `json:"layers,omitempty"`
	Kbps   int      `json:"kbps,omitempty"`
	Ms     int64    `json:"ms,omitempty"`
	Bytes  int64    `json:"bytes,omitempty"`
	Reason string   `json:"reason,omitempty"`
	Text   string   `json:"text,omitempty"`

	Skipped int `json:"skipped,omitempty"` // the Layermesh-Skipped of the request that was answered

	Matches []listedMatch `json:"matches,omitempty"`

	Promise string `json:"promise,omitempty"`
	Kept    bool   `json:"kept,omitempty"`

	Said json.RawMessage `json:"said,omitempty"` // a viewer's line, untouched
}

// The kinds of event.
const (
	made     = "made"     // the encoder has had a segment ready for Ms: ID, Hashes
	sent     = "sent"     // it begins a hand-over: ID
	answered = "answered" // ID, Status, and Seq and Due or Text
	dropped  = "dropped"  // it gave up a segment that was overdue: ID
	heldUp   = "held up"  // it can make no request for Ms
	unheard  = "unheard"  // it threw away the acknowledgement of ID
	health   = "health"   // a member's /healthz, asked Ms ago: Status, Seq, and the cause as Reason
	probed   = "probed"   // a request outside the feed: Text, Status, Want
	newFeed  = "new feed" // the encoder restarted, and has no receipt
	noFeed   = "no feed"  // it stopped, until the next new feed
	standby  = "standby"  // a second encoder began, and runs until the next new feed
	observed = "observed" // the plan itself looked whether a Promise was Kept: Text

	ordered = "ordered" // an order given Ms ago: its action as Text, its title as ID, Status, and Matches or a Reason
	read    = "read"    // a member's programme, asked for Ms ago: Status, Matches
	offAir  = "off air" // from now on, there may be no live match
	onAir   = "on air"  // there is one

	started = "started" // Kbps of upload
	killed  = "killed"
	died    = "died" // unasked, or with an error when asked: Text
	paused  = "paused"
	resumed = "resumed"
	cut     = "cut"
	healed  = "healed"

	hindered = "hindered" // its link, its CPU or its player is too slow for the base: Text
	relieved = "relieved"
	distant  = "distant" // a viewer's round trip to the trackers is Ms

	stranded = "stranded" // a viewer can reach the trackers, and nobody else
	rescued  = "rescued"
	hidden   = "hidden"  // from now on, nobody can reach a tracker
	counted  = "counted" // the Bytes that a node's host has sent, by the kernel's count at most Ms ago

	linked   = "linked"    // the origin printed its link: Text
	surveyed = "surveyed"  // the IDs whose bytes are on a dead origin's disk, or on most of a group's
	diskLost = "disk lost" // Text says what took its place
	replaced = "replaced"  // a member's disk, by a blank or an old one
	diskFull = "disk full"
	diskFree = "disk free"

	fetched  = "fetched"  // a Node asked the CDN for an ID, with the range as Reason. Text is the file's hash, or the CDN's fault
	given    = "given"    // a player with the loader was given a file: ID, and its hash as Text
	faltered = "faltered" // it stalled, or had an error: Text
	reached  = "reached"  // its picture is at Ms, its loader's state is Text, and the mesh has given it Bytes
	listens  = "listens"  // a viewer has chosen the commentary
	inRush   = "in rush"  // it came with a crowd

	played  = "played"  // Seq, Layers, Due, the hash as Text, and the viewer's own clock as Ms
	missed  = "missed"  // a deadline that passed with no word of a segment: Due
	told    = "told"    // a viewer's state: Text, and its Reason
	stalled = "stalled" // the audit's own timer fired Ms late
	ended   = "ended"
)

// The origin, and a second one that has its key and name. Only viewers' names begin with v.
const origin, twin = "origin", "twin"

// recorder stamps events and writes them in order.
type recorder struct {
	mu  sync.Mutex
	out *json.Encoder
	err error
}

func (r *recorder) note(e event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if e.At = time.Now().UnixMilli(); !e.asked.IsZero() {
		e.Ms = e.At - e.asked.UnixMilli()
	}
	if r.err == nil {
		r.err = r.out.Encode(e)
	}
}

// watchClock notes when the machine keeps the audit itself waiting. That is
// reported beside the verdict, and excuses nothing.
func (r *recorder) watchClock() {
	const tick, noticeable = 10 * time.Millisecond, 100
	for {
		before := time.Now().UnixMilli()
		time.Sleep(tick)
		if late := time.Now().UnixMilli() - before - tick.Milliseconds(); late >= noticeable {
			r.note(event{Kind: stalled, Ms: late})
		}
	}
}

// readRecord returns the events up to the end of the plan, or those that there are and an error.
func readRecord(path string) (events []event, err error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	for in := json.NewDecoder(f); ; {
		var e event
		if err := in.Decode(&e); err == io.EOF {
			return events, io.ErrUnexpectedEOF
		} else if err != nil {
			return events, err
		}
		if events = append(events, e); e.Kind == ended {
			return events, nil
		}
	}
}
