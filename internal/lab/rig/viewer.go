package rig

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// A Line is one of `watch --json`, with the fields that some check reads.
type Line struct {
	AtMs   int64 `json:"at_ms"`
	Play   *Play
	Missed *Play // has only DueMs
	Status *Status

	Text string `json:"-"` // all of it
}

// A Play is a segment that was played, or with no layers, skipped.
type Play struct {
	Seq           uint32
	Layers, Bytes int
	DueMs         int64 `json:"due_ms"`
	SHA256        string
}

// A Status has counts since the viewer's start.
type Status struct {
	State, Reason, Diagnosis, Ticket string
	Parents, Played                  int
	Partings                         map[string]int
	Programme                        struct{ Title string }

	TicketProblem string `json:"ticket_problem"`
	WaitMs        int64  `json:"wait_ms"`
	UploadKbps    int    `json:"upload_kbps"`
	OverheadKbps  int    `json:"overhead_kbps"`
	FromOrigin    int64  `json:"from_origin_bytes"`
	FromPeers     int64  `json:"from_peers_bytes"`
	Served        int64  `json:"served_bytes"`
}

// A Viewer is a copy of watch or a browser, and all that it has said.
type Viewer struct {
	*Process
	mu    sync.Mutex
	lines []Line
}

// Watch starts a viewer, and gives each of its lines to hear, if that is set.
func (h Host) Watch(name, link string, hear func(Line), flags ...string) *Viewer {
	v := new(Viewer)
	v.Process = h.Run(Job{Name: name, Hear: func(text string) {
		line := Line{Text: text}
		if json.Unmarshal([]byte(text), &line) != nil {
			return // cut short by a kill; any other would show as a segment unreported
		}
		if v.Add(line); hear != nil {
			hear(line)
		}
	}}, append([]string{"watch", link, "--json", "--quiet"}, flags...)...)
	return v
}

// Add notes a line, such as one that stands for a page's event.
func (v *Viewer) Add(line Line) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.lines = append(v.lines, line)
}

// Since returns the lines from a time on. That of the zero time is all of them.
func (v *Viewer) Since(t time.Time) []Line {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(v.lines), func(l Line) bool { return l.AtMs < t.UnixMilli() })
}

// Plays returns only the segments among them.
func (v *Viewer) Plays(t time.Time) (plays []Play) {
	for _, line := range v.Since(t) {
		if line.Play != nil {
			plays = append(plays, *line.Play)
		}
	}
	return plays
}

// Layers returns a digit for each of those: how many layers were played.
func (v *Viewer) Layers(t time.Time) (digits string) {
	for _, p := range v.Plays(t) {
		digits += fmt.Sprint(p.Layers)
	}
	return digits
}

// Status returns the latest.
func (v *Viewer) Status() Status {
	for _, line := range slices.Backward(v.Since(time.Time{})) {
		if line.Status != nil {
			return *line.Status
		}
	}
	return Status{}
}

func (v *Viewer) String() string { return fmt.Sprintf("%s %+v", v.Layers(time.Time{}), v.Status()) }

// A Browser is a Chromium or a Firefox with no screen.
type Browser struct {
	Program string
	Profile string // a folder of its own
	Flags   string // for Chromium, parted by spaces
	Prefs   string // for Firefox, as its user.js
}

// Browse has one open an address. Its children end with it only if the host has Session, or gives it a namespace of processes.
func (h Host) Browse(job Job, b Browser, address string) *Process {
	h.Must(os.MkdirAll(b.Profile, 0o700))
	flags := append(strings.Fields("--no-sandbox --disable-gpu --no-first-run --disable-background-networking --remote-debugging-port=0 "+b.Flags), "--user-data-dir="+b.Profile)
	if strings.Contains(b.Program, "firefox") {
		flags = []string{"--no-remote", "--profile", b.Profile}
		h.Must(os.WriteFile(filepath.Join(b.Profile, "user.js"), []byte(b.Prefs), 0o600))
	}
	return h.Start(job, slices.Concat([]string{b.Program, "--headless"}, flags, []string{address})...)
}
