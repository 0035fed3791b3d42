package main

import (
	"fmt"
	"log/slog"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/core/ladder"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/video/encode"
	"layermesh/internal/video/media"
)

// adviser is a ledger whose origin gives advice. Each segment that it is handed may change what it says.
type adviser struct {
	mu     sync.Mutex
	status ledger.Status
	advice ladder.Rates
	fixed  bool // by its settings
	judge  func(*adviser, ledger.Handover) error
}

func (a *adviser) Status() ledger.Status {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.status
}

func (a *adviser) Advice() (ladder.Rates, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.advice, a.advice.Top > 0
}

func (a *adviser) Submit(h ledger.Handover) (ledger.Receipt, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if h.Feed == "" {
		return ledger.Receipt{}, nil
	}
	return ledger.Receipt{Format: ledger.WithLadder(a.status.Format)}, a.judge(a, h)
}

// encoder returns a command line for the test pattern, whose origin this is.
func (a *adviser) encoder(t *testing.T) *encodeCmd {
	a.status.Format.Segment, a.status.Format.Delay = time.Second, time.Minute
	h := &ingest.Handler{Token: "secret", Ledger: a}
	if !a.fixed {
		h.Advice = a.Advice
	}
	origin := httptest.NewServer(h)
	t.Cleanup(origin.Close)
	c, _ := encoding(t)
	c.Origin = []string{origin.URL}
	return &c
}

// errEnough ends an encoder, since no retry can mend it.
var errEnough = fmt.Errorf("%w: the test has seen enough", ledger.ErrConflict)

func TestWhichLadderAnEncoderTakes(t *testing.T) {
	advice, advised := ladder.Rates{Base: 400, Top: 900}, []int{400, 1, 1, 900}
	for name, c := range map[string]struct {
		flag, now, last, want    []int
		follow, fixed, unadvised bool
		follows                  bool
	}{
		"a new origin":                    {want: advised, follows: true},
		"the flag":                        {flag: []int{400, 600}, want: []int{400, 600}},
		"a match that follows":            {now: []int{400, 1, 1800, 200}, want: []int{400, 1, 1800, 200}, follows: true},
		"a match of fixed rates":          {now: []int{400, 1200, 2400}, want: []int{400, 1200, 2400}},
		"the origin's settings":           {now: []int{400, 1, 1800, 200}, fixed: true, want: []int{400, 1, 1800, 200}},
		"an origin that has just started": {now: []int{400, 1, 1800, 200}, unadvised: true, want: []int{400, 1, 1800, 200}, follows: true},
		"after a match that followed":     {last: []int{400, 600, 1, 2000}, want: advised, follows: true},
		"after an upgrade":                {last: []int{400, 1200, 2400}, want: advised, follows: true},
		"after a match of fixed rates":    {last: []int{200, 300}, want: []int{200, 300}},
		"after such a match, with follow": {last: []int{200, 300}, follow: true, want: advised, follows: true},
	} {
		origin := &adviser{status: ledger.Status{Format: stream.Format{Ladder: c.now}, Ladder: c.last}, fixed: c.fixed}
		if !c.unadvised {
			origin.advice = advice
		}
		encoder, cfg := origin.encoder(t), encode.Config{Ladder: c.flag}
		encoder.LayersKbps, encoder.Follow = c.flag, c.follow
		_, err := encoder.chooseLadder(t.Context(), &cfg, slog.New(slog.DiscardHandler))
		if err != nil || !slices.Equal(cfg.Ladder, c.want) || cfg.Advice != nil != c.follows {
			t.Errorf("%s: got %v, %v; it follows: %v", name, cfg.Ladder, err, cfg.Advice != nil)
		}
	}
}

// runUntil runs an encoder until its origin has seen enough.
func runUntil(t *testing.T, origin *adviser) {
	t.Helper()
	if err := origin.encoder(t).run(t.Context(), slog.New(slog.DiscardHandler)); !strings.Contains(fmt.Sprint(err), "seen enough") {
		t.Fatal(err)
	}
}

func TestAStandbyFollowsTheAdviceInItsRefusals(t *testing.T) {
	t.Parallel()
	count := 0
	runUntil(t, &adviser{advice: ladder.Rates{Base: 400, Top: 900}, judge: func(a *adviser, h ledger.Handover) error {
		a.advice = ladder.Rates{Base: 400, Middle: 450, Top: 1500}
		if count++; count == 1 && !slices.Equal(h.Ladder, []int{400, 1, 1, 900}) || count == 60 {
			t.Errorf("segment %d has %v", count, h.Ladder)
			return errEnough
		}
		if slices.Equal(h.Ladder, []int{400, 450, 1, 1500}) && len(h.Layers[1]) > 0 {
			return errEnough
		}
		return ledger.ErrCovered
	}})
}

func TestAStandbyTakesTheLayersWithWhichAnotherBeganTheMatch(t *testing.T) {
	t.Parallel()
	theirs := []int{200, 300, 500}
	runUntil(t, &adviser{advice: ladder.First(), judge: func(a *adviser, h ledger.Handover) error {
		if slices.Equal(h.Ladder, theirs) {
			return errEnough
		}
		a.status.Format.Ladder = theirs
		return ledger.ErrInvalid
	}})
}

func TestEverySegmentHasKeyFramesUntilTheOriginWantsOne(t *testing.T) {
	t.Parallel()
	count, onAir := 0, false
	runUntil(t, &adviser{advice: ladder.First(), judge: func(_ *adviser, h ledger.Handover) error {
		coding, err := media.ReadCoding(h.Layers)
		if count++; err != nil || count == 60 {
			t.Errorf("segment %d has %+v, %v; on air: %v", count, coding, err, onAir)
			return errEnough
		}
		onAir = onAir || coding.Group.Place > 0 && coding.Continues == 0 && count > 4
		if !onAir {
			return ledger.ErrOffAir
		} else if coding.Continues != 0 {
			return errEnough
		}
		return nil
	}})
}

func TestAnEncoderSaysWhyItDoesNotFollow(t *testing.T) {
	origin := &adviser{status: ledger.Status{Format: stream.Format{Ladder: formerDefault}}, advice: ladder.First()}
	var said strings.Builder
	_, err := origin.encoder(t).chooseLadder(t.Context(), new(encode.Config), slog.New(slog.NewTextHandler(&said, nil)))
	if err != nil || !strings.Contains(said.String(), "end the match") {
		t.Errorf("it said %q, %v", &said, err)
	}
}
