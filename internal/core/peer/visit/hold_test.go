package visit_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/visit"
	"layermesh/internal/lab/script"
)

// atItsTurn returns a newcomer whose line took some time to open, and whose Hello was answered some time after that, by a busy tracker.
func atItsTurn(opening, trip time.Duration) (v *visit.Schedule, answered mesh.Time) {
	v = visit.New(0, 1, 0, script.Rand(1, 2))
	_, knock := refused(v, 0, s, needy)
	v.Told(knock.at, knock.to, 10*s)
	turn := knock.at + 10*s
	to, nonce, _ := v.Poll(turn, needy)
	v.Opened(turn+opening, to)
	answered = turn + opening + trip
	v.Answered(answered, nonce, time.Minute)
	v.Hold(answered)
	return v, answered
}

func TestATrackersOwnDelayIsNotTakenForTheDistanceToAContact(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct{ opening, trip, least, most time.Duration }{
		"a near tracker that was held up": {40 * ms, 300 * ms, s, 2 * s},
		"a far one":                       {900 * ms, 300 * ms, 4 * s, 5 * s},
	} {
		v, answered := atItsTurn(c.opening, c.trip)
		if sent := poll(v, answered, answered+c.most, needy); len(sent) == 0 || sent[0].at < answered+c.least {
			t.Errorf("answered at %v by %s, it asked again at %v", answered, name, sent)
		}
	}
}

func TestANewcomerWhoseFirstContactsRefuseItAsksAgainAtOnceButOnlyOnce(t *testing.T) {
	v, now := atItsTurn(s/5, s/10)
	v.Rebuffed(now)
	sent := poll(v, now, now+s/10, needy)
	if len(sent) != 1 {
		t.Fatalf("it sent %v", sent)
	}
	now += s / 10
	v.Answered(now, sent[0].nonce, time.Minute)
	v.Hold(now)
	v.Rebuffed(now)
	if sent := poll(v, now, now+s, needy); len(sent) > 0 {
		t.Errorf("the second time, it sent %v", sent)
	}
}
