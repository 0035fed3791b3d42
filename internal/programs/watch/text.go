package watch

import (
	"fmt"
	"io"
	"strings"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/network/extras"
	"layermesh/internal/network/ticket"
	"layermesh/internal/programs/explain"
)

// privacy is the first thing that a person is told.
const privacy = "Other viewers will see your IP address, and get video from you unless you give --no-upload."

// Text returns an output for a person: a line for each piece of news, and one
// with the figures. On a terminal that one is redrawn in place.
func Text(w io.Writer, terminal bool) Output { return &text{w: w, terminal: terminal} }

type text struct {
	w        io.Writer
	terminal bool
	width    int // of the figures now on the terminal

	teller         explain.Teller
	news           [5]string // as last given
	sound          string    // likewise
	seq            uint32
	layers, ladder int

	// Rates are taken between one status and the next.
	then     mesh.Time
	before   peer.Stats
	down, up float64
}

func (t *text) Play(_ mesh.Time, p peer.Play) error {
	if p.Layers > 0 {
		t.ladder = len(p.Segment.Sizes)
		t.tellSound(p)
	} else if t.layers > 0 && isUnwritten(p) {
		t.line(fmt.Sprintf("Skipping from segment %d, which came in time, but could not be given to the player.", p.Seq), "\n")
	} else if t.layers > 0 && p.Unused != 0 {
		t.line("Skipping the time for which the broadcast was away.", "\n")
	} else if t.layers > 0 {
		t.line(fmt.Sprintf("Skipping from segment %d, which did not come in time.", p.Seq), "\n")
	}
	t.seq, t.layers = p.Seq, p.Layers
	return nil
}

// tellSound says which track is being played whenever that changes, as it does while a commentary is not coming.
func (t *text) tellSound(p peer.Play) {
	var names []string
	for _, s := range extras.Sounds(p.Segment.Heading) {
		names = append(names, s.Name)
	}
	if names == nil {
		return
	}
	if sound := fmt.Sprintf("The sound is %q. With a relay or a CDN, --sound-track chooses from %q.", names[len(p.Segment.Annex)], names); sound != t.sound {
		t.sound = sound
		t.line(sound, "\n")
	}
}

func (t *text) Status(at mesh.Time, s Status) error {
	news := [5]string{privacy, s.Message(at, &t.teller).String(), 4: announce(s.Showing)}
	if s.Relay != "" {
		news[2] = "The video comes from the relay at " + s.Relay + "."
	}
	if s.Ticket.State == ticket.Expiring {
		news[3] = s.Ticket.Message
	}
	for i := range news {
		if news[i] != t.news[i] && news[i] != "" {
			t.line(news[i], "\n")
		}
	}
	t.news = news

	if elapsed := at - t.then; elapsed >= statusEvery/2 {
		mbps := func(bytes int64) float64 { return float64(bytes) / elapsed.Seconds() / mesh.Mbps }
		t.down = mbps(s.FromOrigin + s.FromPeers + s.FromCDN - t.before.FromOrigin - t.before.FromPeers - t.before.FromCDN)
		t.up = mbps(s.ServedBytes - t.before.ServedBytes)
		t.then, t.before = at, s.Stats
	}
	figures := s.State.String() + countdown(s.Showing)
	if t.ladder > 0 && !s.Showing.Waiting() {
		figures += fmt.Sprintf(" #%d  layers %d/%d  skips %d", t.seq, t.layers, t.ladder, s.Skipped)
	}
	figures += fmt.Sprintf("  parents %d children %d  Mbps %.1f in %.1f out", s.Parents, s.Children, t.down, t.up)
	if t.terminal {
		t.line(figures, "\r")
		t.width = len(figures)
	} else {
		t.line(figures, "\n")
	}
	return nil
}

// line covers the figures with spaces, which every terminal understands. A
// person who has closed the window is no reason to stop, so errors are ignored.
func (t *text) line(s, end string) {
	fmt.Fprint(t.w, s, strings.Repeat(" ", max(0, t.width-len(s))), end)
	t.width = 0
}
