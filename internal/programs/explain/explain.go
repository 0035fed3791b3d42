// Package explain chooses the one thing that a viewer is told about the broadcast, for the page and for watch alike.
//
// There is one message for each thing that a viewer can do, and not one for each fault. A message claims only
// what the facts prove. When they prove nothing, it is [NotReaching], which is true whenever there is no picture.
package explain

import (
	"strconv"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/network/programme"
	"layermesh/internal/network/ticket"
	"layermesh/internal/network/transport"
)

// settle is how long a cause must last before it is named. It is still named for twice as long after the evidence has gone.
// Handshakes and trackers that fail are tried again within that, so what they show comes and goes.
const settle = 5 * time.Second

// Message is what a viewer is told.
type Message struct {
	Label   string // a word or two, for the player's bar
	Heading string // why there is no picture, or "" if there is one
	Advice  string // what to do
	// Obstacle is set if waiting is unlikely to help. It is the state that the player's element then has.
	Obstacle string

	proved bool // it is shown and withdrawn at once, since its evidence does not come and go
}

// String returns the message as a line of text.
func (m Message) String() string {
	if m.Heading == "" {
		return m.Label + "."
	}
	return m.Heading + ". " + m.Advice
}

// The messages.
var (
	Live     = Message{Label: "Live", proved: true}
	Basic    = Message{Label: "Basic quality", proved: true}
	Joining  = Message{Label: "Joining", Heading: "Joining the broadcast", Advice: "The picture usually starts in a few seconds."}
	Resuming = Message{Label: "Joining", Heading: "The broadcast is back", Advice: "The picture will follow in a few seconds."}
	OffAir   = Message{Label: "Off air", Heading: "The broadcast is off air", Advice: "Keep this open, and it will play when the broadcast is on.", proved: true}

	NotReaching = Message{Label: "No signal", Heading: "The broadcast is not reaching you",
		Advice: "If your internet is working, keep this open, and it will play as soon as it can."}
	Offline = Message{Label: "Offline", Heading: "This device is not online",
		Advice: "Connect it to the internet, and it will play by itself."}
	Full = Message{Label: "Queued", Heading: "The broadcast is full just now",
		Advice: "Keep this open, and it will play when there is room for you."}
	BusyUplink = Message{Label: "No signal", Heading: "Your connection is too busy sending",
		Advice: "Pause any uploads or video calls, and it will play by itself."}
	Untimed = Message{Label: "No signal", Heading: "The player cannot keep time with the broadcast",
		Advice: "Keep this open, and try another connection if it does not play soon."}
	Untrusted = Message{Label: "No signal", Heading: "The broadcaster's security certificate is not accepted here",
		Advice: "Check this device's date, and if that is right, tell the broadcaster."}

	Blocked = Message{Label: "Blocked", Heading: "The video is blocked on its way to you",
		Advice: "Turn off any VPN, or try another network. If that does not help, tell the broadcaster.", Obstacle: "blocked"}
	Forbidden = Message{Label: "Blocked", Heading: "This site does not let the player connect",
		Advice: "Open the broadcaster's own link, or tell the site's owner.", Obstacle: "blocked"}
	NoWebRTC = Message{Label: "Blocked", Heading: "This browser has WebRTC turned off",
		Advice: "Turn it on, or try another browser.", Obstacle: "unsupported"}
	WrongLink = Message{Label: "Wrong link", Heading: "This link is cut short or out of date",
		Advice: "Ask the broadcaster for it again, and copy all of it.", Obstacle: "bad_link", proved: true}
	OldPlayer = Message{Label: "Out of date", Heading: "This player is too old for the broadcast",
		Advice: "Update it, or open the broadcaster's own link afresh.", Obstacle: "unsupported", proved: true}
	NewPlayer = Message{Label: "Out of date", Heading: "This player is too new for the broadcast",
		Advice: "Open the broadcaster's own link, or ask them to update.", Obstacle: "unsupported", proved: true}
)

func needTicket(advice string) Message {
	return Message{Label: "No ticket", Heading: "You need a ticket to watch", Advice: advice, Obstacle: "no_ticket", proved: true}
}

// InLine words a wait so that the words change no more than every five seconds.
func InLine(wait time.Duration) Message {
	const step = 5 * time.Second
	if wait <= 0 {
		return Message{Label: "Joining", Heading: "It is your turn", Advice: Joining.Advice, proved: true}
	}
	when := "in a moment"
	if wait > 90*time.Second {
		when = "in about " + strconv.Itoa(int(wait.Round(time.Minute)/time.Minute)) + " minutes"
	} else if wait >= step/2 {
		when = "in about " + strconv.Itoa(int(wait.Round(step)/time.Second)) + " seconds"
	}
	return Message{Label: "Queued", Heading: "Many people are joining at once", Advice: "Your turn comes " + when + ". Keep this open, and it will play by itself.", proved: true}
}

// Facts is all that a message can depend on.
type Facts struct {
	Reason    status.Reason
	Wait      time.Duration // until its turn, if it is in line
	Diagnosis transport.Diagnosis
	Ticket    ticket.Status
	Showing   programme.Showing

	// Only a page knows these.
	Dark      bool // several segments in a row have not come, whatever the reason says
	NoWebRTC  bool // the browser makes no connections to other viewers
	Forbidden bool // the site's policy has refused every server that was tried
	Offline   bool // the device says that it has no network
	Relayed   bool // a relay is serving it
}

// message returns what the facts of this moment suggest.
func (f Facts) message() Message {
	billed, explains := f.byProgramme()
	switch r, d := f.Reason, f.Diagnosis; {
	case f.Ticket.State == ticket.Lacking:
		return needTicket(f.Ticket.Message)
	case r == status.Playing && !f.Dark:
		return Live
	case r == status.BaseOnly && !f.Dark:
		return Basic

	// A tracker has said why it will not help.
	case d == transport.NoTicket:
		return needTicket("Take the whole link from the broadcaster's own site, since this link cannot get one.")
	case d == transport.BadTicket:
		return needTicket("Take the link again from the broadcaster's own site, since its servers do not accept your ticket.")
	case d == transport.WrongLink:
		return WrongLink
	case d == transport.NewerTracker:
		return OldPlayer
	case d == transport.OlderTracker:
		return NewPlayer

	case f.Offline && (d == transport.NoTracker || r == status.NoSignal): // a broadcast on this very computer needs none
		return Offline
	case f.Forbidden:
		return Forbidden
	case d == transport.UntrustedTracker, d == transport.UntrustedRelay:
		return Untrusted
	case explains:
		return billed
	case r == status.Paused:
		return OffAir
	case d == transport.RelaysFull:
		return Full
	case f.NoWebRTC && !f.Relayed && d != transport.NoTracker:
		return NoWebRTC
	// Without word from the broadcaster, a failure to reach other viewers proves nothing about the network.
	case d == transport.NoTracker, d == transport.NoOrigin, r == status.NoSignal:
		return NotReaching
	case d == transport.NoPath:
		return Blocked
	case r == status.NoRoom:
		return Full
	case r == status.SlowUplink:
		return BusyUplink
	case r == status.ClockUnsure:
		return Untimed
	case r == status.Starting:
		return Joining
	case r == status.Resuming:
		return Resuming
	}
	return NotReaching
}

// Teller keeps a viewer's message steady. Its zero value is for one that has just arrived.
type Teller struct {
	shown, suggested Message
	supported        mesh.Time // when the facts last suggested what is shown
	since            mesh.Time // from when they have suggested what they now do
}

// Tell returns the message for now. Call it whenever the facts change, and about once a second.
func (t *Teller) Tell(now mesh.Time, f Facts) Message {
	m := f.message()
	if f.Reason == status.InLine && m.Obstacle == "" {
		m = InLine(f.Wait)
	}
	if t.shown == (Message{}) {
		t.shown, t.supported = Joining, now
	}
	if m != t.suggested {
		t.suggested, t.since = m, now
	}
	hopeful := m == Joining || m == Resuming
	// An origin that comes back may sign a moment's pause before its first segment.
	urgent := m.proved && !(m == OffAir && t.shown == NotReaching)
	switch {
	case m == t.shown, urgent, t.shown.proved && m.Obstacle == "", t.shown == Joining && m == Full:
		t.shown, t.supported = m, now
	case !hopeful && now-t.since >= settle: // hope is not news: once there is trouble, it takes a picture to end it
		t.shown, t.supported = m, now
	case t.shown.proved, now-t.supported >= 2*settle:
		t.shown, t.supported = NotReaching, now
	}
	return t.shown
}
