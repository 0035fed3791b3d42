package swarm

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
)

// originLog is the harness's own notes on the origin. They are synced as they are
// made, so that a process that was killed from outside, or lost its power, is
// followed by one that knows what it announced and when it died.
type originLog struct {
	mu   sync.Mutex
	file *os.File
	err  error // the first failure to write

	segments []record.Segment
	outages  []scenario.Span // that the scenario did not plan
	alive    time.Duration
	sent     int64
}

// entry is a line of the log. Each also says that the origin was alive.
type entry struct {
	At      time.Duration
	Sent    int64
	Segment *record.Segment `json:",omitempty"`
	Place   int             `json:",omitempty"` // of the segment's line
	Outage  *scenario.Span  `json:",omitempty"`
}

// openOriginLog reads what earlier processes wrote. Any time since the run began
// that they do not account for was an outage.
func openOriginLog(path string, now time.Duration) (*originLog, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	l := &originLog{file: file}
	text, err := io.ReadAll(file)
	for line := range bytes.Lines(text) {
		if e := (entry{}); json.Unmarshal(line, &e) == nil { // a crash may tear a line
			l.apply(e)
		}
	}
	if err == nil && now > l.alive {
		err = l.write(entry{At: now, Outage: &scenario.Span{From: l.alive, To: now}})
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return l, nil
}

func (l *originLog) apply(e entry) {
	l.alive, l.sent = max(l.alive, e.At), max(l.sent, e.Sent)
	if e.Segment != nil {
		l.segments = record.Place(l.segments, e.Place, *e.Segment)
	}
	if e.Outage != nil {
		l.outages = append(l.outages, *e.Outage)
	}
}

// write saves an entry, and returns the first error that any write has met.
func (l *originLog) write(e entry) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.apply(e)
	if line, err := json.Marshal(e); l.err == nil {
		// The newline comes first, to end a torn line.
		_, writing := l.file.Write(append([]byte("\n"), line...))
		l.err = errors.Join(err, writing, l.file.Sync())
	}
	return l.err
}
