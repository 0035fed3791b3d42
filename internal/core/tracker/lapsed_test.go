package tracker

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

func TestViewersWhoseTicketsHaveExpiredAreCountedAsDarkAndGivenNobody(t *testing.T) {
	c := newCrowd(t, 3)
	c.arrive(100, 10*time.Second)
	c.say = func(viewer mesh.Addr, m *wire.Hello) bool {
		m.Lapse = []wire.Lapse{0, wire.Declined, wire.Expired, wire.Expired | wire.Declined}[viewer%4]
		return true
	}
	c.run(time.Minute)
	got := c.census()
	if got.Audience != 75 || got.Lapsed != 25 || got.Declined != 25 || got.NoRoom+got.Unreached > 0 || got.BaseOnTime > 0.67 {
		t.Errorf("the census is %+v", got)
	}
	c.hello(0, c.next, wire.Hello{First: true, Upload: 1e6, Nonce: 7, Lapse: wire.Expired})
	if c.answer.Nonce != 7 || len(c.answer.Contacts) > 0 {
		t.Errorf("one is told %+v", c.answer)
	}
}

func TestATestimonySaysThatATicketHasExpiredUnlessTheSiteDeclinedIt(t *testing.T) {
	for lapse, want := range map[wire.Lapse]bool{0: false, wire.Expired: true, wire.Expired | wire.Declined: false} {
		var heard []Testimony
		c := newCensus(0, nil)
		c.heard = func(t Testimony) { heard = append(heard, t) }
		c.count(time.Minute, lot{}, wire.Return{Addr: mesh.FirstViewer, Lapse: lapse, Experience: wire.Experience{Number: 1, Span: time.Second}})
		if len(heard) != 1 || heard[0].Lapsed != want {
			t.Errorf("with the lapse %d, it has heard %+v", lapse, heard)
		}
	}
}
