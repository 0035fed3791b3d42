package sim

import (
	"fmt"
	"io"
	"strings"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/link"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
)

// progressEvery is the least real time between two lines of progress.
const progressEvery = 5 * time.Second

// Progress returns an observer that writes how the audience is faring, and how
// long the run has left.
func Progress(w io.Writer) func(time.Duration, *Nodes) {
	last, leftThen := time.Now(), 0.0
	return func(now time.Duration, c *Nodes) {
		took := time.Since(last)
		if took < progressEvery {
			return
		}
		if leftThen == 0 {
			leftThen = workAfter(c.Plan, 0)
		}
		var present, watching, layers int
		for _, v := range c.Viewers {
			if v.Peer == nil {
				continue
			}
			present++
			if s := v.Peer.Stats(); s.State == mesh.Playing || s.State == mesh.BaseOnly {
				watching, layers = watching+1, layers+s.Layers
			}
		}
		left := workAfter(c.Plan, now)
		wait := time.Duration(float64(took) * left / max(leftThen-left, 1))
		fmt.Fprintf(w, "%4.0f of %.0f s: %d viewers, %d with a picture, of %.2f layers; about %v left\n",
			now.Seconds(), c.Plan.DurationS, present, watching, float64(layers)/float64(max(watching, 1)), wait.Round(time.Second))
		last, leftThen = time.Now(), left
	}
}

// workAfter returns the viewer-seconds that remain, which is what takes time.
func workAfter(plan *scenario.Plan, now time.Duration) (work float64) {
	for i := range plan.Audience {
		v := &plan.Audience[i]
		work += max(v.Leave-max(v.Join, now), 0).Seconds()
	}
	return work
}

// PrintUpload writes what the audience's upload and the broadcaster's went on,
// over the whole run.
func (r *Result) PrintUpload(w io.Writer) {
	var capacity, seconds float64
	var got record.Received
	blocks := r.Audience.Bytes[link.Blocks] + r.Origin.Bytes[link.Blocks]
	for _, v := range r.Viewers {
		until := v.LeftMs
		for i := len(v.Rates) - 1; i >= 0; i-- {
			capacity += v.Rates[i].UploadKbps() * (until - v.Rates[i].FromMs()) / 8
			until = v.Rates[i].FromMs()
		}
		seconds += (v.LeftMs - v.JoinedMs) / 1000
		blocks += v.CDNBytes
		got.Played += v.Received.Played
		got.Duplicate += v.Received.Duplicate
		got.Unfinished += v.Received.Unfinished
	}
	fmt.Fprintln(w, "audience upload:", uses(r.Audience, capacity))
	fmt.Fprintln(w, "origin upload:  ", uses(r.Origin, r.Scenario.OriginUpload()*r.Scenario.DurationS))
	if n := r.Scenario.Trackers.Count; n > 0 {
		fmt.Fprintf(w, "tracker upload:  %s; %d bytes a viewer\n", uses(r.Trackers, float64(n)*r.Scenario.TrackerUpload()*r.Scenario.DurationS), r.Trackers.Sent()/int64(len(r.Viewers)))
	}
	fmt.Fprintln(w, "blocks sent:    ", shares(float64(blocks), "lost or left behind",
		part{"played", got.Played}, part{"duplicate", got.Duplicate}, part{"unfinished layers", got.Unfinished}))
	fmt.Fprintf(w, "frames:          %.0f a viewer-second; %d dropped from full queues; %.2f packets a viewer-second met a full buffer\n",
		float64(r.Audience.Frames)/max(seconds, 1), r.Audience.Dropped+r.Origin.Dropped, float64(r.Audience.Overflowed)/max(seconds, 1))
	fmt.Fprintln(w, "messages:       ", messages(r.Audience, max(seconds, 1)))
}

// messages lists what a viewer sends in a second.
func messages(u link.Usage, seconds float64) string {
	var b strings.Builder
	for purpose, n := range u.SentFor {
		fmt.Fprintf(&b, "%.1f %v, ", float64(n)/seconds, link.Purpose(purpose))
	}
	return fmt.Sprintf("%sin %.0f packets with acknowledgements", &b, float64(u.Packets)/seconds)
}

func uses(u link.Usage, capacity float64) string {
	return shares(capacity, "idle",
		part{"blocks", u.Bytes[link.Blocks]}, part{"control", u.Bytes[link.Control]}, part{"headers", u.Bytes[link.Headers]},
		part{"acknowledgements", u.Bytes[link.Acks]}, part{"handshakes", u.Bytes[link.Handshakes]}, part{"tracker", u.Bytes[link.Introductions]}, part{"resends", u.Bytes[link.Resends]},
		part{"CDN", u.Bytes[link.HTTPS]})
}

type part struct {
	name  string
	bytes int64
}

// shares lists the parts of a whole that are not empty, and then the rest.
func shares(whole float64, rest string, parts ...part) string {
	var b strings.Builder
	left := 100.0
	for _, p := range parts {
		if p.bytes > 0 {
			percent := 100 * float64(p.bytes) / whole
			fmt.Fprintf(&b, "%.1f%% %s, ", percent, p.name)
			left -= percent
		}
	}
	return fmt.Sprintf("%s%.1f%% %s", &b, left, rest)
}
