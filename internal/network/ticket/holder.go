package ticket

import (
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// answerTimeout is how long the site has before it is asked again. A later answer still counts.
	answerTimeout = 10 * time.Second
	// Without a valid ticket, the wait between requests doubles from the first to the second.
	shortestWait = time.Second
	longestWait  = 30 * time.Second
	// warning is how long before its ticket expires a viewer hears that renewal is failing:
	// time enough to log in again, and late enough that a hiccup at the site goes unmentioned.
	warning = 2 * time.Minute
	// lookEvery bounds how late a change in the origin's time is noticed.
	lookEvery = 250 * time.Millisecond
	// longestReason bounds what a site can have a player say.
	longestReason = 200
)

var (
	errSilent   = errors.New("the broadcaster's site does not answer")
	errNoLonger = errors.New("the broadcaster's site gives none that lasts longer")
)

// Request is what a site is asked for.
type Request struct {
	Broadcast string // the ticket's audience
	Key       ed25519.PublicKey
}

// Source gets a ticket, or says in words for a viewer why it cannot. It may block.
type Source func(Request) (token string, err error)

// Refusal is the error of a site that is working, and will not have this viewer. Any other is an outage.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// State is how a viewer's ticket stands.
type State uint8

// The states.
const (
	Unneeded State = iota // the broadcast is open to all
	Awaited               // the site has yet to answer for the first time
	Valid
	Expiring // still valid, but not for long, and renewal is failing
	Lacking  // nobody will serve this viewer
)

// String returns the name that records and user interfaces use.
func (s State) String() string {
	return [...]string{"unneeded", "awaited", "valid", "expiring", "lacking"}[s]
}

// Status is a state, and what to tell the viewer if it is Expiring or Lacking.
type Status struct {
	State   State
	Message string
}

// Bearer is the node that a [Holder] works for.
type Bearer interface {
	Key() ed25519.PublicKey
	// OriginTime returns what the origin's clock shows now, if that is known.
	OriginTime(now mesh.Time) (origin mesh.Time, known bool)
	// Present replaces the ticket that the node shows to others.
	Present(now mesh.Time, token string)
	// Declined says whether the site's latest answer was a [Refusal].
	Declined(bool)
}

// Holder keeps a viewer's ticket fresh. Whatever the site last said, it asks again after half to
// three quarters of the time that the ticket has left. So renewals of a crowd that came together
// drift apart, and a site that is down is asked seldom at first, and more often as it matters more.
//
// It never withholds a ticket that it thinks expired. Its idea of the time may be what is wrong,
// and a tracker puts that right, whether it admits or refuses.
type Holder struct {
	rule   Rule
	bearer Bearer
	ask    func(Request)
	rng    *rand.Rand

	term    Term      // zero until there is a ticket
	trouble error     // with the latest request
	asked   mesh.Time // when the latest request was made
	asking  bool
	left    time.Duration // of the ticket, when it is next to be renewed; 0 if that is yet to be chosen
	wait    time.Duration // from asked to the next request, at least
	backoff time.Duration
	looked  mesh.Time
}

// NewHolder returns a holder that calls ask, which must not block, and expects [Holder.Answer].
func NewHolder(rule Rule, bearer Bearer, ask func(Request), rng *rand.Rand) *Holder {
	return &Holder{rule: rule, bearer: bearer, ask: ask, rng: rng}
}

// NextWake returns when Wake should next be called.
func (h *Holder) NextWake() mesh.Time { return h.looked + lookEvery }

// Wake asks for a ticket if it is time.
func (h *Holder) Wake(now mesh.Time) {
	if h.looked = now; h.asking && now >= h.asked+answerTimeout {
		h.Answer(now, "", errSilent)
	}
	left, err := h.remaining(now)
	switch {
	case h.asking, left == mesh.Never:
		return
	case err == nil && h.left == 0:
		h.left = left/4 + h.upto(left/4)
		h.wait, h.backoff = shortestWait, 0
		return
	case err == nil && left > h.left, now < h.asked+h.wait:
		return
	}
	h.backoff = min(max(2*h.backoff, shortestWait), longestWait)
	h.asked, h.asking, h.wait = now, true, h.backoff/2+h.upto(h.backoff/2)
	h.ask(Request{h.rule.Audience, h.bearer.Key()})
}

func (h *Holder) upto(d time.Duration) time.Duration {
	return time.Duration(h.rng.Float64() * float64(d))
}

// remaining returns how long the ticket has left, which is Never while the time is unknown,
// or why it is not valid.
func (h *Holder) remaining(now mesh.Time) (time.Duration, error) {
	origin, known := h.bearer.OriginTime(now)
	switch {
	case h.term == Term{}:
		return 0, ErrMissing
	case !known:
		return mesh.Never, nil
	}
	return h.term.Expires - origin, h.term.At(origin)
}

// Answer takes what the site said.
func (h *Holder) Answer(now mesh.Time, token string, err error) {
	h.asking, h.left = false, 0
	_, refused := errors.AsType[Refusal](err)
	h.bearer.Declined(refused)
	if h.trouble = err; err == nil {
		h.trouble = h.take(now, strings.TrimSpace(token))
	}
}

func (h *Holder) take(now mesh.Time, token string) error {
	term, err := h.rule.Check(token, h.bearer.Key())
	origin, _ := h.bearer.OriginTime(now)
	switch left, lapse := h.remaining(now); {
	case err != nil:
		return err
	case lapse != nil || left == mesh.Never: // nothing to lose
	case term.At(origin) != nil:
		return term.At(origin)
	case term.Expires <= h.term.Expires:
		return errNoLonger
	}
	if term != h.term {
		h.term = term
		h.bearer.Present(now, token)
	}
	return nil
}

// Status says how the ticket stands.
func (h *Holder) Status(now mesh.Time) Status {
	switch left, err := h.remaining(now); {
	case err == ErrMissing && h.trouble == nil:
		return Status{State: Awaited}
	case err == ErrExpired && h.trouble != nil:
		return Status{Lacking, "Your ticket has expired, and could not be renewed. " + sentence(h.trouble)}
	case err != nil && h.trouble != nil:
		return Status{Lacking, needed + sentence(h.trouble)}
	case err != nil:
		return Status{Lacking, needed + sentence(err)}
	case left < warning && h.trouble != nil:
		return Status{Expiring, "Your ticket could not be renewed, so the broadcast will stop soon. " + sentence(h.trouble)}
	}
	return Status{State: Valid}
}

const needed = "This broadcast needs a valid ticket. "

// sentence makes an error, whose words may be a stranger's, fit to show on a page or a terminal.
func sentence(err error) string {
	var b []rune
	for _, r := range strings.TrimSpace(err.Error()) {
		if len(b) == 0 && 'a' <= r && r <= 'z' {
			r += 'A' - 'a'
		} else if r < ' ' || 0x7f <= r && r <= 0x9f {
			r = ' '
		}
		if b = append(b, r); len(b) == longestReason {
			break
		}
	}
	if n := len(b); n > 0 && b[n-1] < 0x7f && !strings.ContainsRune(".!?", b[n-1]) {
		b = append(b, '.')
	}
	return string(b)
}
