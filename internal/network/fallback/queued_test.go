package fallback

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// stage has a real peer behind a fallback, and plays its only relay, its tracker and its player.
type stage struct {
	*script.Scene
	show   *script.Broadcast
	full   bool
	served bool

	state           mesh.State
	played, unaware int // the latter are skips at which it did not say that it was queued
}

func (s *stage) Near(mesh.Addr) bool                 { return false }
func (s *stage) Status(_ mesh.Time, r status.Reason) { s.state = r.State() }

func (s *stage) Play(_ mesh.Time, p peer.Play) {
	if p.Layers > 0 {
		s.played++
	}
}

func (s *stage) answer(sent script.Sent) {
	switch m := sent.Message().(type) {
	case *wire.Hello:
		if sent.To == first && s.full {
			s.Say(first, wire.KindDismiss)
		} else if sent.To == first && !s.served {
			s.Say(first, &wire.Invite{Stream: s.show.Tag(), Share: 1e6})
		}
		answer := &wire.Introduction{Nonce: m.Nonce, ComeBack: 10 * time.Second, Newest: s.show.Segment(s.show.Live(s.Now)).Mark()}
		answer.SetTime(s.Now, s.Now)
		s.Say(sent.To, answer)
	case *wire.Subscribe:
		s.served = true
		s.Give(first, s.show.Segment(s.show.Live(s.Now)), 0)
	case *wire.Request:
		for _, w := range m.Wants {
			if s.served {
				s.Give(first, s.show.Segment(w.Seq), w.Piece)
			}
		}
	}
}

func (s *stage) pass(p *peer.Peer, d time.Duration) {
	for end := s.Now + d; s.Now < end; {
		if seg := s.show.Segment(s.show.Live(s.Now)); s.served {
			s.Say(first, &wire.Advert{
				Sent: wire.StampAt(s.Now), Holdings: []wire.Holding{{Seq: seg.Seq, Pieces: seg.Upto(1)}},
				HasReport: true, Report: wire.Report{Upload: 1e6, Share: 1e6, Supply: 1e6, Yield: 0.26, Aim: 1},
			})
		}
		before := p.Stats().Skipped
		if s.Run(200 * time.Millisecond); s.state != mesh.Queued {
			s.unaware += int(p.Stats().Skipped - before)
		}
	}
}

// It is the same whether it was put out, or came from a relay that failed.
func TestAViewerInARelaysQueueSaysSoFromItsFirstSkip(t *testing.T) {
	s := &stage{Scene: script.NewScene(t), show: script.Final()}
	f := New(s.Now, s, []mesh.Addr{first}, s.Rand)
	p := peer.New(s.Now, peer.Config{Stream: s.show.Identity, Trackers: 1, Self: script.Me}, f, s, s.Rand)
	s.Machine, s.Hear = f.Wrap(p), s.answer
	if s.pass(p, 30*time.Second); s.played < 15 || s.unaware > 0 {
		t.Fatalf("with a place, it played %d and skipped %d", s.played, s.unaware)
	}
	s.full, s.served = true, false
	s.Say(first, wire.KindDismiss)
	if s.pass(p, 20*time.Second); !f.is(Queued) || s.state != mesh.Queued {
		t.Fatalf("with none, it is %v: %+v", s.state, f.Status())
	}
	if s.unaware > 0 {
		t.Errorf("it skipped %d before it said that it was queued", s.unaware)
	}
}

// dialled notes whether the real origin is called.
type dialled struct {
	*scene
	origin bool
}

func (d *dialled) Dial(to, _ mesh.Addr) { d.origin = d.origin || to == mesh.Origin }

func TestAViewerThatHasBeenInTheMeshGoesOnLookingForItFromARelaysQueue(t *testing.T) {
	const distant, colleague = 100, 200
	for parent, hellos := range map[mesh.Addr]mesh.Addr{distant: tracker, colleague: first} {
		s := newScene(full)
		d := &dialled{scene: s}
		s.f.net, s.parents = d, []mesh.Addr{parent}
		s.pass(10 * time.Second)
		s.parents = nil
		s.pass(3 * time.Second)
		s.want(t, Queued, first, hellos)
		if s.f.Dial(mesh.Origin, tracker); d.origin != (parent == distant) {
			t.Errorf("after parent %d, it called the origin: %v", parent, d.origin)
		}
	}
}
