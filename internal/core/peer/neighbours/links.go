package neighbours

import (
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// links is every way in which a neighbour is gained or lost. Each loss has a [Cause].
type links struct {
	*Config
	book     *addressBook
	dialer   *dialer
	exchange *exchange
}

// addParent subscribes to a node that the viewer is connected to.
func (l *links) addParent(s *Situation, c contact) {
	if l.Parents.Has(c.addr) {
		return
	}
	i := l.Parents.Add(s.Now, c.addr, c.via)
	if i < 0 {
		l.decline(s.Now, c.addr)
		return
	}
	l.exchange.begin(i)
Tr(l.Self, s.Now, "parent", int64(c.addr-mesh.FirstViewer), l.Parents.Len(), l.dialer.walled(s.Now)) //TR
	l.exchange.provider.mark(c.addr)
	l.Fetcher.Subscribe(s.Now, i, s.Aim, l.Budget.Upload())
	if c.addr != mesh.Origin && l.Parents.Short() > 0 {
		l.exchange.askParent(s.Now, i)
	}
}

// decline tells a node that is no parent that it is not wanted as one.
func (l *links) decline(now mesh.Time, addr mesh.Addr) {
	l.Uplink.Send(now, addr, wire.KindUnsubscribe.Append(l.Uplink.Buffer()))
	l.dialer.release(addr)
}

// turnAway tells a node that is no child that it is not wanted as one.
func (l *links) turnAway(now mesh.Time, addr mesh.Addr) {
	l.Uplink.Send(now, addr, wire.KindDismiss.Append(l.Uplink.Buffer()))
	l.dialer.release(addr)
}

// forgetParent and forgetChild end one direction of a link, if there is one, and say nothing.
func (l *links) forgetParent(now mesh.Time, addr mesh.Addr, why Cause) {
	if i := l.Parents.Index(addr); i >= 0 {
		l.Parents.Remove(i)
Tr(l.Self, now, "lost", int64(addr-mesh.FirstViewer), why) //TR
		l.Fetcher.Forget(i)
		l.Parted(now, addr, why)
	}
}

func (l *links) forgetChild(now mesh.Time, addr mesh.Addr, why Cause) {
	if l.Server.Forget(addr) {
		l.Parted(now, addr, why)
	}
}

func (l *links) dropParent(now mesh.Time, addr mesh.Addr, why Cause) {
	l.forgetParent(now, addr, why)
	l.decline(now, addr)
}

func (l *links) dropChildren(now mesh.Time, why Cause) {
	for _, c := range slices.Backward(l.Server.Children()) {
		l.forgetChild(now, c.Addr, why)
		l.turnAway(now, c.Addr)
	}
}

// forget ends all dealings with a node whose connection has gone.
func (l *links) forget(now mesh.Time, addr mesh.Addr, why Cause) {
	l.forgetParent(now, addr, why)
	l.forgetChild(now, addr, why)
	l.dialer.end(addr)
}

func (l *links) hangUp(now mesh.Time, addr mesh.Addr, why Cause) {
	l.forget(now, addr, why)
	l.Uplink.Hangup(addr)
}

// shun also avoids the node for a while.
func (l *links) shun(now mesh.Time, addr mesh.Addr, why Cause) {
	if !l.related(addr) && !l.book.shunned.has(now, addr) {
		l.Parted(now, addr, why)
	}
	l.book.shun(now, addr)
	l.hangUp(now, addr, why)
}
