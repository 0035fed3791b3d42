package transport

import "layermesh/internal/core/servers"

// Diagnosis is why an endpoint has no connections.
type Diagnosis uint8

// The diagnoses.
const (
	NoProblem        Diagnosis = iota
	NoTracker                  // none answers: it may be down, crowded or out of reach
	NoOrigin                   // a tracker answers, but knows of nobody to connect to
	NoPath                     // handshakes begin but do not finish
	WrongLink                  // a tracker answers, but serves another key or name
	NewerTracker               // the broadcast needs a later version of the protocol
	OlderTracker               // it speaks one that is too early
	RelaysFull                 // it needs a relay, and none has a place
	NoTicket                   // a tracker wants one, and the link does not say so
	BadTicket                  // it has refused the one shown
	UntrustedTracker           // none answers, and one has a certificate that is not good here
	UntrustedRelay             // there is no path, and so has a relay
)

// String explains the diagnosis to an operator, and says what may help. A viewer gets other words, from package explain.
func (h Diagnosis) String() string {
	return [...]string{
		NoProblem:        "",
		NoTracker:        "No tracker answers. It may be down or crowded, or this computer may be offline.",
		NoOrigin:         "The tracker knows of nobody who has the stream; the broadcast may not have begun.",
		NoPath:           "Cannot connect to anyone; a firewall or a privacy setting may be blocking UDP, and a relay would help.",
		WrongLink:        "The tracker does not know this link's key, name or address. Take the link that the origin now prints.",
		NewerTracker:     "This broadcast needs a newer version of layermesh. Reload the page, or update the program.",
		OlderTracker:     "This broadcast runs an older version of layermesh. Use the player from its own link, or ask the broadcaster to update.",
		RelaysFull:       "Your network keeps you from connecting to other viewers, and every relay is full. You will be let in when there is room.",
		NoTicket:         "This broadcast needs a ticket, and this link cannot get one. Take the whole link from the broadcaster's own site.",
		BadTicket:        "The broadcaster's servers do not accept your ticket. Take the link again from the broadcaster's own site.",
		UntrustedTracker: "The tracker's certificate has expired, is for another name, or is not trusted here. Check this computer's date, and tell the broadcaster.",
		UntrustedRelay:   "Cannot connect to anyone, and the relay's certificate has expired, is for another name, or is not trusted here. Tell the broadcaster.",
	}[h]
}

// final reports whether waiting will not help. Only a tracker's answer then changes what is said.
func (h Diagnosis) final() bool {
	return h == WrongLink || h == NewerTracker || h == OlderTracker || h == NoTicket || h == BadTicket
}

// An endpoint that has connections believes that it is shut out after so many refusals in a row by the origin's members.
const sureRefusals = 3

// shutOut takes a tracker's reason for knowing nothing of this node's broadcast, or its protocol.
func (l *line) shutOut(why Diagnosis) {
	l.e.diagnosis = why
	if srv := l.e.site.serverAt(l.addr); srv != nil && srv.Role == servers.Member { // a lone tracker may have been left with the last link
		l.e.refusal, l.e.refusals = why, l.e.refusals+1
	}
}

// Diagnosis returns what the endpoint last ran into, if it has no connections. Viewers of a broadcast that has been replaced keep theirs to each other.
func (e *Endpoint) Diagnosis() Diagnosis {
	if e.refusals >= sureRefusals && len(e.conns) > 0 {
		return e.refusal
	} else if len(e.conns) > 0 {
		return NoProblem
	}
	for _, l := range e.lines {
		if l.untrusted && e.diagnosis == NoTracker {
			return UntrustedTracker
		}
	}
	return e.diagnosis
}
