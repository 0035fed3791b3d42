package ticket

import (
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

// viewer is ann, whose own clock is a year ahead of the origin's, and her site.
type viewer struct {
	*Holder
	origin   mesh.Time
	lost     bool // no tracker has told her the time
	site     func() (string, error)
	requests int
	shown    string
	states   []State // each that she has been in
}

const year = 365 * 24 * time.Hour

func newViewer() *viewer {
	v := &viewer{origin: time.Hour}
	v.site = v.lasting(10 * time.Minute)
	v.Holder = NewHolder(rule, v, func(Request) { v.requests++ }, rand.New(rand.NewPCG(1, 2)))
	return v
}

func (v *viewer) Key() ed25519.PublicKey                 { return ann }
func (v *viewer) OriginTime(mesh.Time) (mesh.Time, bool) { return v.origin, !v.lost }
func (v *viewer) Declined(bool)                          {}
func (v *viewer) Present(_ mesh.Time, token string)      { v.shown = token }

func (v *viewer) lasting(d time.Duration) func() (string, error) {
	return func() (string, error) { return signed(with{"exp": (v.origin + d).Seconds()}) + "\n", nil }
}

func (v *viewer) watch(d time.Duration) Status {
	for end := v.origin + d; v.origin < end; v.origin += lookEvery {
		now, before := v.origin+year, v.requests
		if v.Wake(now); v.requests > before && v.site != nil {
			token, err := v.site()
			v.Answer(now, token, err)
		}
		if s := v.Status(now).State; len(v.states) == 0 || s != v.states[len(v.states)-1] {
			v.states = append(v.states, s)
		}
	}
	return v.Status(v.origin + year)
}

func TestAMatchTakesAFewRenewalsAndAnOutageOfTheSiteGoesUnnoticed(t *testing.T) {
	v := newViewer()
	if v.watch(2 * time.Hour); v.requests < 16 || v.requests > 25 {
		t.Errorf("%d requests in two hours", v.requests)
	}
	for before := v.requests; v.requests == before; {
		v.watch(lookEvery)
	}
	v.site = func() (string, error) { return "", errors.New("down") }
	v.watch(7*time.Minute + 40*time.Second)
	v.site = v.lasting(10 * time.Minute)
	if s := v.watch(time.Hour); s.State != Valid || strings.Contains(names(v.states), "lacking") {
		t.Errorf("she was %s", names(v.states))
	}
}

func names(states []State) (s string) {
	for _, state := range states {
		s += " " + state.String()
	}
	return s[1:]
}

func TestAViewerIsWarnedThenToldWhyAndComesBackByItself(t *testing.T) {
	v := newViewer()
	v.watch(time.Minute)
	v.site = func() (string, error) { return "", errors.New("your subscription\x1b has ended\n") }
	if s := v.watch(8 * time.Minute); s.Message != "Your ticket could not be renewed, so the broadcast will stop soon. Your subscription  has ended." {
		t.Errorf("a minute before: %+v", s)
	}
	if s := v.watch(time.Hour); !strings.HasPrefix(s.Message, "Your ticket has expired, and could not be renewed. Your") || v.requests > 200 {
		t.Errorf("after %d requests: %+v", v.requests, s)
	}
	v.site = v.lasting(10 * time.Minute)
	if v.watch(longestWait); names(v.states) != "valid expiring lacking valid" {
		t.Errorf("she was %s", names(v.states))
	}
}

func TestAViewerIsToldWhatIsWrongWithItsFirstTicket(t *testing.T) {
	for want, token := range map[string]string{
		"There is no ticket":    "",
		"has expired":           signed(with{"exp": 60}),
		"for another broadcast": signed(with{"exp": 9000, "aud": "KEY/semi"}),
		"to another viewer":     signed(with{"exp": 9000, "cnf": boundTo(bob)}),
		"not a JWT":             "<html>",
	} {
		v := newViewer()
		v.site = func() (string, error) { return token, nil }
		if s := v.watch(time.Minute); s.State != Lacking || !strings.Contains(s.Message, want) || v.requests > 10 {
			t.Errorf("after %d requests: %+v, want %q", v.requests, s, want)
		}
	}
}

func TestASilentSiteIsAskedAgain(t *testing.T) {
	v := newViewer()
	v.site = nil
	if s := v.watch(answerTimeout + time.Second); names(v.states) != "awaited lacking" || !strings.Contains(s.Message, "does not answer") || v.requests != 2 {
		t.Errorf("after %d requests, she was %s: %+v", v.requests, names(v.states), s)
	}
}

func TestOnlyATrackerSaysThatATicketHasExpired(t *testing.T) {
	v := newViewer()
	v.site, v.lost = v.lasting(-time.Minute), true
	if s := v.watch(time.Minute); v.shown == "" || s.State != Valid || v.requests != 1 {
		t.Errorf("after %d requests: %+v, showing %q", v.requests, s, v.shown)
	}
	v.site, v.lost = v.lasting(time.Hour), false
	if s := v.watch(time.Second); s.State != Valid || v.requests != 2 {
		t.Errorf("after %d requests: %+v", v.requests, s)
	}
}

func TestAWorseTicketDoesNotReplaceAGoodOne(t *testing.T) {
	for _, worse := range []with{{"exp": 3601}, {"exp": 4100}, {"nbf": 8000, "exp": 9000}, {"exp": 9000, "aud": "KEY/semi"}} {
		v := newViewer()
		v.watch(time.Second)
		good := v.shown
		v.site = func() (string, error) { return signed(worse), nil }
		if v.watch(8 * time.Minute); v.requests < 2 || v.shown != good {
			t.Errorf("after %d requests, she shows %v", v.requests, worse)
		}
	}
}
