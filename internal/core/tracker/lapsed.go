package tracker

// A viewer whose ticket has expired is served by nobody, but it has not left. It goes on reporting, so that a paywall's outage shows.

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// ticketless returns what the census is to believe of such a viewer. One that the site has declined is owed no picture.
func ticketless(r wire.Return, lapse wire.Lapse) wire.Return {
	r.Lapse, r.State, r.Unreached, r.Means = lapse, mesh.Queued, false, wire.Means{}
	if lapse&wire.Declined != 0 {
		r.Experience.Dark, r.Previous.Dark = 0, 0
	}
	return r
}

// acknowledge tells it that its report has been heard, and whether another is wanted. It gives no contacts or bulletins.
func (t *Tracker) acknowledge(now mesh.Time, to mesh.Addr, lot lot, m *wire.Hello) {
	earliest, latest := t.originTime(now)
	t.reply = wire.Introduction{
		Nonce: m.Nonce, ComeBack: lot.untilNextPeriod(earliest), OnPanel: t.panel.includes(lot), Floor: t.panel.Floor,
		Unheard: t.unheard(now), Newest: t.newest, Jumped: t.jumped, Contacts: t.reply.Contacts[:0],
	}
	t.holdBack(now, to, m.Experience)
	t.sendReply(to, earliest, latest)
}
