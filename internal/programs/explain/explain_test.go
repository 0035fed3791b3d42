package explain

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/peer/status"
	"layermesh/internal/network/ticket"
	"layermesh/internal/network/transport"
)

// spell is some seconds with the same facts.
type spell struct {
	seconds int
	Facts
}

func of(seconds int, r status.Reason, d transport.Diagnosis) spell {
	return spell{seconds, Facts{Reason: r, Diagnosis: d}}
}

// told returns each message that a new viewer would be shown.
func told(spells ...spell) (all []Message) {
	var teller Teller
	now := time.Hour
	for _, s := range spells {
		for range s.seconds {
			now += time.Second
			all = append(all, teller.Tell(now, s.Facts))
		}
	}
	return slices.Compact(all)
}

func TestWhatAViewerIsTold(t *testing.T) {
	playing, starting := of(3, status.Playing, transport.NoProblem), of(2, status.Starting, transport.NoProblem)
	for name, c := range map[string]struct {
		spells []spell
		want   []Message
	}{
		"the origin stops, and other viewers fail too": {
			[]spell{playing, of(2, status.NoSignal, transport.NoProblem), of(6, status.NoSignal, transport.NoTracker), of(9, status.NoSignal, transport.NoPath),
				of(3, status.NoSignal, transport.NoOrigin), of(2, status.NotReceiving, transport.NoPath), of(1, status.ClockUnsure, transport.NoProblem),
				of(3, status.NoRoom, transport.NoProblem), of(8, status.Resuming, transport.NoProblem), playing},
			[]Message{Live, NotReaching, Live}},
		"a crowded tracker takes a while": {[]spell{of(7, status.Starting, transport.NoProblem), of(2, status.Starting, transport.NoTracker), starting, playing}, []Message{Joining, Live}},
		"no tracker answers":              {[]spell{of(9, status.Starting, transport.NoTracker), of(60, status.NoSignal, transport.NoTracker)}, []Message{Joining, NotReaching}},
		"UDP is blocked": {
			[]spell{starting, of(4, status.Starting, transport.NoPath), of(20, status.NotReceiving, transport.NoPath), of(3, status.NoSignal, transport.NoPath), of(20, status.NoRoom, transport.NoPath)},
			[]Message{Joining, Blocked}},
		"the block is lifted": {[]spell{starting, of(9, status.Starting, transport.NoPath), of(20, status.Starting, transport.NoProblem)}, []Message{Joining, Blocked, NotReaching}},
		"the causes keep changing": {
			slices.Repeat([]spell{of(3, status.Starting, transport.NoPath), of(3, status.Starting, transport.NoTracker)}, 9), []Message{Joining, NotReaching}},
		"the mesh is full":    {[]spell{starting, of(1, status.NoRoom, transport.NoProblem), of(3, status.NotReceiving, transport.NoProblem), of(9, status.NoRoom, transport.NoProblem)}, []Message{Joining, Full}},
		"the relays are full": {[]spell{starting, of(9, status.NotReceiving, transport.RelaysFull)}, []Message{Joining, Full}},
		"halftime":            {[]spell{playing, of(30, status.Paused, transport.NoTracker), of(8, status.Resuming, transport.NoProblem), playing}, []Message{Live, OffAir, Resuming, Live}},
		"the origin comes back with a pause": {
			[]spell{playing, of(20, status.NoSignal, transport.NoTracker), of(2, status.Paused, transport.NoProblem), of(8, status.Resuming, transport.NoProblem), playing}, []Message{Live, NotReaching, Live}},
		"it comes back at halftime": {[]spell{playing, of(20, status.NoSignal, transport.NoTracker), of(6, status.Paused, transport.NoProblem)}, []Message{Live, NotReaching, OffAir}},
		"it dies at halftime":       {[]spell{of(3, status.Paused, transport.NoProblem), of(1, status.NoSignal, transport.NoProblem)}, []Message{OffAir, NotReaching}},
		"the link is cut":           {[]spell{starting, of(1, status.Starting, transport.WrongLink), of(20, status.NoSignal, transport.WrongLink)}, []Message{Joining, WrongLink}},
		"segments stop coming":      {[]spell{playing, {1, Facts{Reason: status.Playing, Dark: true}}}, []Message{Live, NotReaching}},
		"a policy forbids it":       {[]spell{{20, Facts{Reason: status.NoSignal, Diagnosis: transport.NoTracker, Forbidden: true}}}, []Message{Joining, Forbidden}},
		"it goes offline":           {[]spell{playing, {20, Facts{Reason: status.NoSignal, Offline: true}}, playing}, []Message{Live, Offline, Live}},
		"no WebRTC":                 {[]spell{{20, Facts{NoWebRTC: true}}}, []Message{Joining, NoWebRTC}},
		"no WebRTC, but a relay":    {[]spell{{2, Facts{NoWebRTC: true}}, {9, Facts{NoWebRTC: true, Relayed: true}}, playing}, []Message{Joining, Live}},
		"the ticket runs out": {
			[]spell{playing, {1, Facts{Reason: status.Playing, Ticket: ticket.Status{State: ticket.Lacking, Message: "Log in."}}}}, []Message{Live, needTicket("Log in.")}},
	} {
		if got := told(c.spells...); !slices.Equal(got, c.want) {
			t.Errorf("%s:\n got %q\nwant %q", name, got, c.want)
		}
	}
}

// Whatever came before, a picture is told at once, and neither that nor a pause for a moment longer than it lasts.
func TestAnyHistoryGivesATrueMessageInAFansWords(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var teller Teller
	var f Facts
	for second := range 100_000 {
		if rng.IntN(4) == 0 {
			f = Facts{Reason: status.Reason(rng.IntN(int(status.Reasons))), Diagnosis: transport.Diagnosis(rng.IntN(2) * rng.IntN(int(transport.UntrustedRelay)+1))}
		}
		m := teller.Tell(time.Duration(second)*time.Second, f)
		picture := f.Reason == status.Playing || f.Reason == status.BaseOnly
		if picture != (m.Heading == "") || m == OffAir && f.Reason != status.Paused || f == (Facts{Reason: status.Paused}) && m != OffAir && m != NotReaching || !picture && m.Advice == "" {
			t.Fatalf("with %+v, it is told %q", f, m)
		}
		for _, jargon := range []string{"tracker", "relay", "UDP", "origin", "mesh", "peer", "segment"} {
			if strings.Contains(m.String(), jargon) {
				t.Fatalf("%q is not in a fan's words", m)
			}
		}
	}
}

func TestAViewerInLineIsToldItsWaitAtOnceAndThenThatItIsJoining(t *testing.T) {
	waits := func(d time.Duration) spell {
		return spell{1, Facts{Reason: status.InLine, Wait: d, Diagnosis: transport.NoTracker}}
	}
	got := told(waits(200*time.Second), waits(31*time.Second), waits(29*time.Second), waits(time.Second), waits(0))
	for i, want := range []string{"in about 3 minutes", "in about 30 seconds", "in a moment", Joining.Advice} {
		if len(got) != 4 || !strings.Contains(got[i].Advice, want) {
			t.Fatalf("it was told %v", got)
		}
	}
}
