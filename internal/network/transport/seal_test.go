package transport

import (
	"testing"

	"layermesh/internal/core/mesh"
)

// offerOf returns the offer that a rig sends a neighbour, for an address.
func (r *rig) offerOf(to mesh.Addr) signal {
	carrier := Anonymous()
	p := r.neighbour(carrier)
	r.site.loop.Do(func(mesh.Time) { r.Dial(to, carrier.addr) })
	r.last().Described(sample, true)
	_, s, _ := openEnvelope(p.sent[0])
	return s
}

func TestOfTwoWhoDialAtOnceThroughNeighboursOneAnswers(t *testing.T) {
	low, high := newRig(t), newRig(t)
	if low.Addr() > high.Addr() {
		low, high = high, low
	}
	up, down, astray := low.offerOf(high.Addr()), high.offerOf(low.Addr()), low.offerOf(anonymousBit)
	var reply signal
	offers := func(r *rig, from mesh.Addr, s signal) (still bool) {
		carrier := r.neighbour(Anonymous())
		if carrier.Message(Control, envelope(msgRelayed, from, s)); len(carrier.sent) > 0 {
			_, reply, _ = openEnvelope(carrier.sent[0])
		}
		r.site.loop.Do(func(mesh.Time) { still = r.handshakes[from].offerer })
		return still
	}
	if !offers(low, high.Addr(), down) {
		t.Fatal("the lower address's offer did not stand")
	}
	crossed := reply
	if !offers(high, low.Addr(), astray) || !offers(high, low.Addr(), crossed) {
		t.Error("an offer that was sealed for someone else ended the dial")
	}
	if offers(high, low.Addr(), up); offers(high, low.Addr(), crossed) {
		t.Error("the lower address's offer did not stand")
	}
}

func TestAForgedOfferNeitherHoldsUpADialNorEndsAnAnswer(t *testing.T) {
	r, dialler, carrier := newRig(t), newRig(t), Anonymous()
	honest, forger := r.neighbour(carrier), r.neighbour(Anonymous())

	forger.Message(Control, envelope(msgRelayed, anonymousBit, offer))
	forged := r.last()
	if r.site.loop.Do(func(mesh.Time) { r.Dial(anonymousBit, carrier.addr) }); r.last() == forged {
		t.Error("the dial waits for a handshake that will never be proved")
	}

	honest.Message(Control, envelope(msgRelayed, dialler.Addr(), dialler.offerOf(r.Addr())))
	answer := r.last()
	if forger.Message(Control, envelope(msgRelayed, dialler.Addr(), offer)); answer.closed {
		t.Error("the answer to a real offer was given up for a forged one")
	}
}

func TestAPastCarrierCannotEndADialWithAnOldOffer(t *testing.T) {
	low, high := newRig(t), newRig(t)
	if low.Addr() > high.Addr() {
		low, high = high, low
	}
	kept := low.offerOf(high.Addr())
	low.site.loop.Do(func(now mesh.Time) { low.handshakes[high.Addr()].fail(now) })
	high.offerOf(low.Addr())
	dial := high.last()
	if high.neighbour(Anonymous()).Message(Control, envelope(msgRelayed, low.Addr(), kept)); dial.closed {
		t.Error("an old offer ended the dial")
	}
}
