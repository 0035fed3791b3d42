package transport

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"layermesh/internal/core/mesh"
)

// pair is two viewers, two honest neighbours of both, and a third that has kept offers which each once made to the other.
type pair struct {
	ends     [2]*rig // the lower address first
	carriers [2]mesh.Addr
	pipes    [2][3]*pipe // of each end, to each neighbour
	kept     [2][][]byte // for each end
}

const replayer = 2

func newPair(t *testing.T) *pair {
	p := &pair{ends: [2]*rig{newRig(t), newRig(t)}}
	if p.ends[0].Addr() > p.ends[1].Addr() {
		slices.Reverse(p.ends[:])
	}
	for i, r := range p.ends {
		far := p.ends[1-i].Addr()
		for range 2 {
			p.kept[1-i] = append(p.kept[1-i], envelope(msgRelayed, r.Addr(), r.offerOf(far)))
			r.site.loop.Do(func(mesh.Time) { r.handshakes[far].discard() })
		}
	}
	for n := range 3 {
		id := Anonymous()
		if p.pipes[0][n], p.pipes[1][n] = p.ends[0].neighbour(id), p.ends[1].neighbour(id); n != replayer {
			p.carriers[n] = id.addr
		}
	}
	return p
}

func (p *pair) handshake(end int) (c *conn) {
	p.ends[end].site.loop.Do(func(mesh.Time) { c = p.ends[end].handshakes[p.ends[1-end].Addr()] })
	return c
}

func (p *pair) dial(end int) {
	p.ends[end].site.loop.Do(func(mesh.Time) { p.ends[end].Dial(p.ends[1-end].Addr(), p.carriers[end]) })
}

// carry passes on what an end has sent through an honest neighbour, and reports whether there was anything.
func (p *pair) carry(end, carrier int) bool {
	if c := p.handshake(end); c != nil {
		c.pipe.(*pipe).Described(sample, true)
	}
	var sent [][]byte
	p.ends[end].site.loop.Do(func(mesh.Time) { sent, p.pipes[end][carrier].sent = p.pipes[end][carrier].sent, nil })
	for _, msg := range sent {
		_, s, _ := openEnvelope(msg)
		p.pipes[1-end][carrier].Message(Control, envelope(msgRelayed, p.ends[end].Addr(), s))
	}
	return len(sent) > 0
}

// settle carries signals until there are no more, and says what is wrong then.
func (p *pair) settle(dialled [2]bool) error {
	for quiet, n := 0, 0; quiet < 4; n++ {
		if quiet++; p.carry(n%2, n/2%2) {
			quiet = 0
		}
		if n > 100 {
			return fmt.Errorf("the signals never end")
		}
	}
	low, high := p.handshake(0), p.handshake(1)
	if low == nil || high == nil || low.session != high.session || low.offerer == high.offerer || !low.answered() || !high.answered() {
		return fmt.Errorf("the two do not have one handshake")
	}
	if dialled[0] && !low.dialled || dialled[1] && !high.dialled {
		return fmt.Errorf("a dial was forgotten")
	}
	return nil
}

// Whoever dials, and in whatever order signals and old offers arrive, the two end up in one handshake.
func TestNoOrderOfOldOffersKeepsTwoViewersApart(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for trial := range 600 {
		t.Run("", func(t *testing.T) {
			p, story := newPair(t), ""
			var dialled [2]bool
			for step := 0; step < 10 || dialled == [2]bool{}; step++ {
				end, n := random.IntN(2), random.IntN(2)
				switch what := random.IntN(6); {
				case what == 0 && !dialled[end]:
					p.dial(end)
					dialled[end], story = true, story+fmt.Sprintf("%d dials; ", end)
				case what <= 2 && trial%4 != 0:
					p.pipes[end][replayer].Message(Control, p.kept[end][n])
					story += fmt.Sprintf("%d is played offer %d; ", end, n)
				case what == 3:
					if c := p.handshake(end); c != nil && !slices.Contains(p.carriers[:], c.via) {
						c.pipe.(*pipe).Closed()
						story += fmt.Sprintf("%d has its answer to one broken; ", end)
					}
				case p.carry(end, n):
					story += fmt.Sprintf("%d is heard through %d; ", end, n)
				}
			}
			if err := p.settle(dialled); err != nil {
				t.Errorf("%s%v", story, err)
			}
		})
	}
}
