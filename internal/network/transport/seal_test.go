package transport

import (
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/known"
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
	offers := func(r *rig, from mesh.Addr, s signal) (still bool) {
		r.neighbour(Anonymous()).Message(Control, envelope(msgRelayed, from, s))
		r.site.loop.Do(func(mesh.Time) { still = r.handshakes[from].offerer })
		return still
	}
	if !offers(high, low.Addr(), astray) {
		t.Error("an offer that was sealed for someone else ended the dial")
	}
	if !offers(low, high.Addr(), down) || offers(high, low.Addr(), up) {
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

// A seal says whose an offer is, but not when it was made.
func TestAPastCarrierCannotEndADialWithAnOldOffer(t *testing.T) {
	if known.Bug(t, "sec-12", `an old offer ended the dial`) {
		return
	}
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
