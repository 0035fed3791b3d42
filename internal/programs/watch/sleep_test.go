package watch

import (
	"context"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// A laptop sleeps for five hours of a broadcast that goes on. The peer then reports every skip within one call,
// during which Run may take no event, since it waits for the same loop to get its statistics.
func TestAViewerThatHasSleptForFiveHoursCarriesOn(t *testing.T) {
	ctx, stop := context.WithCancelCause(t.Context())
	defer stop(nil)
	p := newPlayer(stop)
	s, show := script.NewScene(t), script.Final()
	s.Machine = peer.New(s.Now, peer.Config{Stream: show.Identity, Trackers: 1, Self: script.Me}, s, p, s.Rand)
	s.Hear = func(f script.Sent) {
		if m, ok := f.Message().(*wire.Hello); ok {
			live := show.Segment(show.Live(s.Now))
			s.Say(f.To, &wire.Introduction{Nonce: m.Nonce, Time: s.Now, ComeBack: time.Minute, Newest: live.Mark(), Contacts: []mesh.Addr{script.Ann}})
		}
	}
	s.Run(0)
	s.Connect(script.Ann)
	pictures := 0
	for i := range 200 {
		if i == 150 {
			s.Now += 5 * time.Hour
		}
		live := show.Segment(show.Live(s.Now))
		s.Say(script.Ann, &wire.Advert{Sent: wire.StampAt(s.Now)})
		for piece := range live.Pieces {
			s.Give(script.Ann, live, piece)
		}
		for s.Run(100 * time.Millisecond); len(p.events) > 0; { // an output that keeps up
			if e, _ := p.take(); e.play != nil && e.play.Layers > 0 {
				pictures++
			}
		}
	}
	if pictures == 0 {
		t.Fatal("it never had a picture")
	}
	if err := context.Cause(ctx); err != nil {
		t.Errorf("watch exits with: %v", err)
	}
}
