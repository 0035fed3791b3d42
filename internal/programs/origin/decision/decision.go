// Package decision is the one rule by which a setting may change what a ledger keeps, such as the rollout or the servers.
//
// The latest confirmed decision stands. An edit of the settings is a decision only if it can be shown to be later, and no clock shows that:
// a file may have been restored, or edited long before it is read. So each member notes on its own disk what its settings said after it had
// seen each decision. If they now say something else, and nothing has been decided since, the edit is the later. Any other changes nothing.
//
// A member that starts with an old file, written anew, passes that test. So what it finds at a start may bring back what a decision
// took away only once every member's settings agree.
//
// A disk that is blank has no note, and one that is old has an old note, so neither undoes anything. See journal/the-latest-decision-stands.md.
package decision

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/ledger/store"
)

// Decision is what has been decided of one subject.
type Decision struct {
	Value string `json:",omitzero"`
	// At tells it from others with the same value, in milliseconds. Release 0.5 kept none, and a member that runs it drops them.
	At uint64 `json:",omitzero"`
}

// Next returns the date of the decision that follows this one.
func (d Decision) Next(now mesh.Time) uint64 { return max(d.At+1, uint64(max(now.Milliseconds(), 0))) }

// Set has them by subject. One on which nothing has been decided is absent, and takes any member's setting.
type Set map[string]Decision

// Setting is what a member's settings say of one subject.
type Setting struct {
	Value string
	// Depth counts the lines that this one overrides. To delete a line, and so uncover another or the default, decides nothing.
	Depth int `json:",omitzero"`
}

// Settings is all that they say.
type Settings struct {
	Values  map[string]Setting
	Written time.Time // when their file was, by its own account
}

// note is what the settings said after a member had seen some decisions.
type note struct {
	Broadcast string
	Seen      Set
	Settings  Settings

	void bool // the ledger that it was made beside has gone, so this is not the disk that it was
}

// Place is where a member keeps its notes.
type Place struct {
	Folder    store.FS // the channel's, which outlasts a broadcast
	Broadcast string
	Blank     bool // it has no ledger of that
}

// Witness keeps one member's note. It is safe for concurrent use.
type Witness struct {
	place Place
	file  string
	note  atomic.Pointer[note] // or nil

	running atomic.Bool // it has noted the settings that it started with

	saving sync.Mutex
	saved  []byte
}

// Open reads a note. One that is missing or damaged shows nothing.
func Open(p Place, file string) *Witness {
	w := &Witness{place: p, file: file}
	text, _ := p.Folder.Read(file)
	if n := new(note); json.Unmarshal(text, n) == nil {
		n.void = p.Blank && n.Broadcast == p.Broadcast
		w.note.Store(n)
		if !n.void {
			w.saved = text
		}
	}
	return w
}

// Broadcast returns the last that the member has noted anything of, or "".
func (w *Witness) Broadcast() string {
	if n := w.note.Load(); n != nil {
		return n.Broadcast
	}
	return ""
}

// Assume stands in for a note that an earlier release did not keep.
func (w *Witness) Assume(seen Set, s Settings) {
	w.note.CompareAndSwap(nil, &note{Seen: seen, Settings: s})
}

// HasSeen reports whether nothing has been decided of a subject since the note was made.
func (w *Witness) HasSeen(decided Set, subject string) bool {
	return w.note.Load().hasSeen(decided, subject)
}

func (n *note) hasSeen(decided Set, subject string) bool {
	d, is := decided[subject]
	return !is || n != nil && d.Value == n.Seen[subject].Value && (d.At == 0 || d.At == n.Seen[subject].At)
}

// Test is about the value that a member's settings give a subject.
type Test func(subject, value string) bool

// Judge returns the values of the edits that are later than any decision on their subjects, and the subjects of those that it overrules.
// The first test is whether a value would bring back what a decision took away, against another member's settings.
// The second is whether a file that has been put back may give it: every member has it, and it turns nothing on that was turned off.
func (w *Witness) Judge(decided Set, s Settings, disputed, harmless Test) (later map[string]string, overruled []string) {
	n := w.note.Load()
	if n == nil || n.void {
		return nil, nil
	}
	restored := s.Written.Before(n.Settings.Written)
	later = map[string]string{}
	subjects := map[string]Setting{}
	maps.Copy(subjects, n.Settings.Values)
	maps.Copy(subjects, s.Values)
	for _, subject := range slices.Sorted(maps.Keys(subjects)) {
		was, is := n.Settings.Values[subject], s.Values[subject]
		switch {
		case is.Value == was.Value, is.Depth < was.Depth:
		case n.hasSeen(decided, subject) && (!restored || harmless(subject, is.Value)) && (w.running.Load() || !disputed(subject, is.Value)):
			later[subject] = is.Value
		case is.Value != decided[subject].Value:
			overruled = append(overruled, subject)
		}
	}
	return later, overruled
}

// Saw notes decisions that are confirmed, and that take in the edits which [Witness.Judge] has let through.
// It does nothing if their file no longer has those settings, since that may have been edited before the decisions were made.
func (w *Witness) Saw(decided Set, s Settings, edited func() bool) error {
	w.saving.Lock()
	defer w.saving.Unlock()
	n := &note{Broadcast: w.place.Broadcast, Seen: decided, Settings: s}
	text, err := json.Marshal(n)
	isNews := !bytes.Equal(text, w.saved)
	if err != nil || isNews && edited() {
		return err
	}
	w.note.Store(n) // an old one on a full disk only overrules more
	if w.running.Store(true); !isNews {
		return nil
	}
	if err := store.Replace(w.place.Folder, w.file, text); err != nil {
		return err
	}
	w.saved = text
	return nil
}
