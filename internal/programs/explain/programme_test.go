package explain

import (
	"testing"
	"time"

	"layermesh/internal/core/peer/status"
	"layermesh/internal/network/programme"
	"layermesh/internal/network/transport"
)

func TestTheProgrammeExplainsOnlyWhatItCan(t *testing.T) {
	final := programme.Match{ID: 1, Title: "Final", Planned: time.Hour, Start: time.Hour}
	for _, c := range []struct {
		state programme.State
		now   time.Duration
		facts Facts
		want  string
	}{
		{programme.Scheduled, 0, Facts{Reason: status.Paused}, "Final"},
		{programme.Scheduled, 0, Facts{Reason: status.NoSignal, Diagnosis: transport.NoTracker}, "Final"},
		{programme.Scheduled, time.Hour, Facts{Reason: status.NoSignal}, NotReaching.Heading},
		{programme.Scheduled, 0, Facts{Reason: status.NoSignal, Diagnosis: transport.WrongLink}, WrongLink.Heading},
		{programme.Live, time.Hour, Facts{Reason: status.Resuming}, "Final is starting"},
		{programme.Live, 2 * time.Hour, Facts{Reason: status.Paused}, OffAir.Heading},
		{programme.Ended, 3 * time.Hour, Facts{Reason: status.NoSignal}, "Final has ended"},
		{programme.Ended, 3 * time.Hour, Facts{Reason: status.Playing}, ""}, // an origin has lost its disk, and its programme with that
	} {
		final.State = c.state
		if c.facts.Showing = (programme.Showing{Match: final, Now: c.now}); c.state == programme.Scheduled {
			c.facts.Showing.Next = final
		}
		if got := c.facts.message().Heading; got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}
