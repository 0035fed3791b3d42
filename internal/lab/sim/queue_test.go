package sim

import (
	"testing"
	"time"

	"layermesh/internal/lab/scenario"
)

// Every request and handshake waits behind that queue.
func TestSimulatedUplinksKeepAShortQueueHoweverLongTheyAreBusy(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("testdata/busy-uplinks.toml", scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	var seconds, samples float64
	_, err = Run(t.Context(), s, Options{Cores: 1, Observe: func(now time.Duration, c *Nodes) {
		for _, v := range c.Viewers {
			if v.Peer != nil && now.Seconds() >= s.ScoreFromS {
				u := v.Usage()
				seconds, samples = seconds+float64(u.Buffered)/float64(u.Sent())*now.Seconds(), samples+1
			}
		}
	}})
	if err != nil || samples == 0 {
		t.Fatal(err, samples)
	}
	ms := 1000 * seconds / samples
	if t.Logf("towards the end, the mean uplink has a queue of %.0f ms", ms); ms > 50 {
		t.Error("that is over 50 ms")
	}
}
