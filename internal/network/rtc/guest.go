package rtc

import (
	"cmp"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/stun/v4"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/fair"
	"layermesh/internal/network/node"
	"layermesh/internal/network/sctp"
	"layermesh/internal/network/transport"
	"layermesh/internal/network/udp"
)

const (
	// handshakeBytes is paid before a handshake begins. A visit may be sent usualVisit before it has to share with the rest.
	handshakeBytes = 800
	usualVisit     = 3000
	// A browser checks its path many times a second at first, and needs one answer. Another follows after checkAgain, in case that was lost.
	// Most visits are over within unchecked, and get no more. One that stays gets an answer as often as consentEvery, since Chromium
	// checks every 2.5 s while it has them, and twenty times a second while it does not.
	checkAgain   = 450 * time.Millisecond
	unchecked    = 5 * time.Second
	consentEvery = 800 * time.Millisecond
	// A visitor's last packets are known for its own until afterwards has passed. Nothing else at the port need search for their keys.
	afterwards = 2 * time.Second
)

// guest is the tracker's end of a visit. It is ICE-lite, and DTLS's client: that way it sends no cookie and the shorter flights, and says when the sums are done.
type guest struct {
	channel
	reception *Reception
	desk      *desk
	inbox     *inbox
	path      udp.Path
	source    mesh.Source
	username  string
	came      mesh.Time

	state    sync.Mutex
	flights  *flights  // until the handshake is over
	reached  mesh.Time // when it began its part, so a check had been answered; or 0
	answered mesh.Time
	sent     int
}

func newGuest(r *Reception, d *desk, path udp.Path, username string, now mesh.Time) *guest {
	g := &guest{reception: r, desk: d, path: path, source: fair.SourceOf(path.Far.Addr()), username: username, came: now, answered: now}
	g.inbox = r.inboxes[rand.N(len(r.inboxes))]
	g.flights, g.write = newFlights(g.send), g.send
	return g
}

// isOwedAnswer reports whether it is time to answer another check, and takes it that one will be.
func (g *guest) isOwedAnswer() bool {
	g.state.Lock()
	defer g.state.Unlock()
	now, pause := node.Now(), checkAgain
	if g.reached != 0 {
		pause = max(consentEvery, g.reached+unchecked-g.answered)
	}
	due := now >= g.answered+pause
	if due {
		g.answered = now
	}
	return due
}

func (g *guest) answer(request *stun.Message) {
	if answer := answerCheck(request, g.path.Far, trackerPassword); answer != nil {
		g.send(answer)
	}
}

// take is given every other packet from the visitor's address.
func (g *guest) take(packet []byte) {
	if isProtected(packet) {
		g.post(packet)
		return
	}
	g.state.Lock()
	f := g.flights
	g.reached = cmp.Or(g.reached, node.Now())
	g.state.Unlock()
	if f != nil {
		f.post(packet)
	}
}

func (g *guest) send(packet []byte) {
	cost := len(packet) + headers(g.path.Far.Addr().Is4())
	g.state.Lock()
	before := g.sent
	g.sent += cost
	g.state.Unlock()
	if before+cost <= usualVisit || g.reception.affords(g.source, cost) {
		g.reception.write(packet, g.path, min(max(handshakeBytes-before, 0), cost))
	}
}

// shakeHands gives the visit to its tracker, unless the handshake fails.
func (g *guest) shakeHands() {
	k, err := g.secure()
	g.reception.settle(g)
	if err != nil {
		g.leave()
		return
	}
	events := g.desk.board.AcceptChannel(&g.channel, g.path.Far.Addr(), nonceOf(k))
	g.deliver = func(msg []byte) {
		if len(msg) > transport.MaxSocketMessage {
			g.Close()
		} else {
			g.inbox.put(delivery{events: &events, msg: msg})
		}
	}
	g.ended = func() {
		g.inbox.put(delivery{events: &events})
		g.leave()
	}
	g.start(k, sctp.NewHost(visitPacket))
}

func (g *guest) secure() (*keys, error) {
	defer g.dropFlights()
	options := append([]dtls.ClientOption{dtls.WithKeyLogWriter(g.flights)}, g.desk.options...)
	secure, err := dtls.ClientWithOptions(g.flights, net.UDPAddrFromAddrPort(g.path.Far), options...)
	if err != nil {
		return nil, err
	}
	return g.flights.shake(secure, true)
}

func (g *guest) dropFlights() {
	g.state.Lock()
	defer g.state.Unlock()
	g.flights = nil
}

// leave answers no more checks, and soon forgets the visit.
func (g *guest) leave() {
	g.state.Lock()
	defer g.state.Unlock()
	g.answered = node.Now() + afterwards
	time.AfterFunc(afterwards, func() { g.reception.forget(g) })
}

// evict ends a visit, however far it has got. It does nothing to nil.
func (g *guest) evict() {
	if g == nil {
		return
	}
	g.state.Lock()
	f := g.flights
	g.state.Unlock()
	if f != nil {
		f.Close()
	}
	g.Close()
}
