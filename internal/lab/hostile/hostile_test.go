package hostile_test

import (
	"fmt"
	"testing"
	"time"

	"layermesh/internal/core/peer"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/emulate"
	"layermesh/internal/lab/link"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
	"layermesh/internal/lab/sim"
)

const audience = `
viewers = 40
ramp_s = 2
score_from_s = 10
duration_s = 22
[stream]
segment_ms = 1000
delay_ms = 6000
layers_kbps = [100, 100]
[origin]
upload_mbps = 2
[network]
rtt_ms = [20, 120]
[[class]]
name = "honest"
share = 0.9
upload_mbps = [1, 2]
download_mbps = [10, 10]
[[class]]
name = "hostile"
share = 0.1
upload_mbps = [3, 3]
download_mbps = [10, 10]
behaviour = %q
`

// harm is what a run shows of its adversaries.
type harm struct {
	badBlocks, badManifests int   // that reached a viewer
	served, taken           int64 // bytes of blocks
	children                int   // the most that one ever had
}

// rejectionCounter counts what a verifier rejects.
type rejectionCounter struct {
	stream.Verifier
	harm *harm
}

func (w rejectionCounter) Open(raw []byte) (*stream.Manifest, error) {
	m, err := w.Verifier.Open(raw)
	if err != nil {
		w.harm.badManifests++
	}
	return m, err
}

func (w rejectionCounter) Check(m *stream.Manifest, piece int, data []byte) bool {
	ok := w.Verifier.Check(m, piece, data)
	if !ok {
		w.harm.badBlocks++
	}
	return ok
}

func TestEachDoesItsWorstAndBreaksNoPromise(t *testing.T) {
	for behaviour, shows := range map[scenario.Behaviour]func(harm) bool{
		scenario.Freeride:   func(h harm) bool { return h.served == 0 && h.children == 0 && h.taken > 0 },
		scenario.Corrupt:    func(h harm) bool { return h.badBlocks > 0 && h.badManifests == 0 },
		scenario.Blackhole:  func(h harm) bool { return h.served == 0 && h.children > 0 },
		scenario.Greedy:     func(h harm) bool { return h.served == 0 && h.taken > 0 },
		scenario.Overreach:  func(h harm) bool { return h.served == 0 && h.taken > 0 },
		scenario.Forge:      func(h harm) bool { return h.badManifests > 0 && h.badBlocks == 0 },
		scenario.Understate: func(h harm) bool { return h.served > h.taken && h.badManifests+h.badBlocks == 0 },
		scenario.Overstate:  func(h harm) bool { return h.served > h.taken && h.badManifests+h.badBlocks == 0 },
	} {
		t.Run(string(behaviour), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse(fmt.Appendf(nil, audience, behaviour))
			if err != nil {
				t.Fatal(err)
			}
			var h harm
			watch := func(c *peer.Config) { c.Verifier = rejectionCounter{c.Verifier, &h} }
			count := func(_ time.Duration, c *sim.Nodes) {
				for _, v := range c.Viewers {
					if v.Peer != nil && v.Plan.Class.Behaviour == behaviour {
						h.children = max(h.children, v.Peer.Stats().Children)
					}
				}
			}
			r, err := sim.Run(t.Context(), s, sim.Options{Cores: 1, Observe: count, Options: emulate.Options{Tune: watch}})
			if err != nil {
				t.Fatal(err)
			}
			for _, o := range r.Outcomes {
				if o.Line.Behaviour == behaviour {
					h.served += o.Usage.Bytes[link.Blocks]
					h.taken += o.Stats.FromPeers + o.Stats.FromOrigin
				}
			}
			if !shows(h) {
				t.Errorf("it did not behave as it should: %+v", h)
			}
			if vs := score.Of(r.Record).Violations; len(vs) > 0 {
				t.Error(vs)
			}
		})
	}
}
