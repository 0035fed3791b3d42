package link

import (
	"testing"
	"time"
)

func TestTicketsAreChargedToVisitsHandshakesAndRenewals(t *testing.T) {
	const size = 400
	plain, paid := linked(Config{Upload: fast}), linked(Config{Upload: fast, Tickets: Tickets{size, 20 * time.Second}})
	extra := func() int64 { return paid.links[bob].Sent() - plain.links[bob].Sent() }
	if got := extra(); got < 3*size || got > 3*size+socketHeaders {
		t.Errorf("a visit and two handshakes cost %d bytes more", got)
	}
	before := extra()
	plain.run(16 * time.Second)
	paid.run(16 * time.Second)
	if got, least := extra()-before, int64(socketBytes+3*size); got < least || got > least+1000 {
		t.Errorf("a renewal cost %d bytes, want a little over %d", got, least)
	}
}
