package rtc

// A viewer can visit a tracker by a data channel straight to its UDP port, for a third of what a WebSocket costs.
// docs/developers/transport.md has the steps. Until a source has returned a stamp, nothing is kept or computed for it, but for that stamp.

import (
	"cmp"
	"crypto/sha256"
	"hash/maphash"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/stun/v4"

	"layermesh/internal/core/door"
	"layermesh/internal/core/mesh"
	"layermesh/internal/network/fair"
	"layermesh/internal/network/knock"
	"layermesh/internal/network/node"
	"layermesh/internal/network/transport"
	"layermesh/internal/network/udp"
)

const (
	// mostPending bounds the visits that have yet to finish their handshakes. The tracker's pool bounds the rest.
	mostPending = 6144
	// mostDesks bounds the certificates of one tracker. It has one for each name by which the origin calls it.
	mostDesks = 16
	// Checking Proofs takes a core at 3,000 visits a second, so up to mostInboxes guests are heard at once. If over mostBacklog
	// messages are waiting in one's inbox, its handshake is put off for backlogPause. The door then sees visits lag, and slows down.
	mostInboxes  = 6
	mostBacklog  = 64
	backlogPause = 2 * time.Millisecond
	// Many packets that are found waiting, when none has been read for leastStall, are old. To read them all takes under staleRead.
	leastStall = 750 * time.Millisecond
	staleRead  = 250 * time.Millisecond
	// A viewer's second knock, with its repeats, is over within knocksWithin of its check.
	knocksWithin = 2 * time.Second
	// Beyond what a visit usually takes, all visitors together may be sent talkShare of the upload, saved up for talkBurst.
	talkShare = 0.5
	talkBurst = time.Second
)

// Door admits visits, and keeps the account of their upload. It is an [httpd.Gate].
type Door interface {
	Knock(ip netip.Addr) (wait time.Duration, booked, ok bool)
	Reserve(ip netip.Addr, quoted mesh.Time)
	Favour(ip netip.Addr, quoted mesh.Time, stream uint64) bool
	Come(ip netip.Addr, p door.Pass, ahead int) bool
	Answering(waited time.Duration)
	Begin(came mesh.Time, bytes int)
	Sent(bytes, paid int)
	Upload() float64
}

// Reception takes the knocks and visits at one UDP port, for any number of trackers.
type Reception struct {
	socket  *udp.Socket
	door    Door
	opened  mesh.Time
	waiting chan *guest // for upload and CPU
	closed  chan struct{}
	inboxes []*inbox
	// Anyone can forge a knock, so those wait apart from the checks, which have shown a stamp.
	forKnocks, forChecks clerks

	// These belong to the socket's reader.
	knocks, calls census
	seen          recent
	unready       fair.Tally // sources that hold a turn for a stream which has yet to come back
	behind        mesh.Time  // since when the port has had packets waiting, or 0
	read          mesh.Time  // when it last was
	thawed        mesh.Time  // and when after a stall, if those have been waiting ever since, or 0

	mu sync.Mutex
	// The first stamps passes, and those of any are good. They are in order of their secrets, so the first is the same after a restart.
	stampers []stamper
	back     mesh.Time // when it last came back, or a stream did. Passes that were due before then are still good.

	desks   map[deskName]*desk
	guests  map[netip.AddrPort]*guest
	pending fair.Table[*guest]
	talk    fair.Bucket
}

// stamper is one that was made from a secret. Until there is any, the port has one of its own, with none.
type stamper struct {
	*knock.Stamper
	secret string
}

// desk is one tracker, under one certificate.
type desk struct {
	options []dtls.ClientOption
	board   *transport.SignalServer
	stream  uint64 // its tag
}

func newReception(socket *udp.Socket, gate Door) *Reception {
	seed := maphash.MakeSeed()
	r := &Reception{
		socket: socket, door: gate, opened: node.Now(), back: node.Now(), stampers: []stamper{{Stamper: knock.NewStamper()}},
		waiting: make(chan *guest, mostPending), closed: make(chan struct{}),
		knocks: census{seed: seed}, calls: census{seed: seed}, seen: recent{seed: seed},
		desks: map[deskName]*desk{}, guests: map[netip.AddrPort]*guest{},
	}
	for range min(runtime.GOMAXPROCS(0), mostInboxes) {
		r.inboxes = append(r.inboxes, newInbox())
	}
	r.forKnocks, r.forChecks = newClerks(r.closed, gate.Answering), newClerks(r.closed, gate.Answering)
	go r.usher()
	return r
}

// Receive opens a port that has no other use.
func Receive(address string, door Door) (*Reception, error) {
	socket, err := udp.Listen(address)
	if err != nil {
		return nil, err
	}
	r := newReception(socket, door)
	go func() {
		defer close(r.closed)
		for err == nil {
			_, err = socket.Read(func(packet []byte, from udp.Path) { r.take(packet, from) })
			r.hasRead()
		}
	}()
	return r, nil
}

// Addr returns the UDP address that it is listening on.
func (r *Reception) Addr() netip.AddrPort { return r.socket.Addr() }

// Close frees a port that [Receive] has opened.
func (r *Reception) Close() error { return r.socket.Close() }

// Host leads the visits for a secret's certificate to a stream's tracker, until that is dismissed.
func (r *Reception) Host(tag uint64, secret []byte, board *transport.SignalServer) {
	certificate := trackerCertificate(secret)
	d := &desk{board: board, stream: tag}
	for _, option := range visitOptions(certificate) {
		d.options = append(d.options, option)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	own := 0
	for _, other := range r.desks {
		if other.board == board {
			own++
		}
	}
	if own >= mostDesks {
		return
	}
	name := deskOf(sha256.Sum256(certificate.Certificate[0]))
	if r.desks[name] == nil {
		r.back = node.Now()
	}
	r.desks[name] = d
}

// Stamp has passes outlast a restart, if it is then given the same secret. That must not depend on which streams there are.
func (r *Reception) Stamp(secret []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	lasting := r.stampers[:len(r.stampers)-1]
	i, known := slices.BinarySearchFunc(lasting, string(secret), func(s stamper, secret string) int { return cmp.Compare(s.secret, secret) })
	if !known && len(lasting) < mostDesks {
		r.stampers = slices.Insert(slices.Clone(r.stampers), i, stamper{knock.LastingStamper(secret), string(secret)})
	}
}

// stamping returns those two fields.
func (r *Reception) stamping() (all []stamper, back mesh.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.stampers, r.back
}

// Dismiss undoes Host. Closing the tracker ends the visits that it has.
func (r *Reception) Dismiss(board *transport.SignalServer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for name, d := range r.desks {
		if d.board == board {
			delete(r.desks, name)
		}
	}
}

// hasRead follows each batch of packets.
func (r *Reception) hasRead() {
	now := node.Now()
	if now-r.read > leastStall {
		r.mu.Lock()
		r.thawed, r.back = now, now
		r.mu.Unlock()
	}
	if r.behind, r.read = r.came(), now; !r.socket.Backlogged() {
		r.behind, r.thawed = 0, 0
	}
}

// isStale reports whether the packet in hand has lain at the port through a stall. Its sender will repeat it, unless it has given up.
func (r *Reception) isStale() bool { return r.thawed != 0 && node.Now()-r.thawed < staleRead }

// came returns the earliest that the packet in hand may have reached the port.
func (r *Reception) came() mesh.Time { return cmp.Or(r.behind, node.Now()) }

// take reports whether a packet was a knock, or part of a visit.
func (r *Reception) take(packet []byte, from udp.Path) bool {
	if stunType(packet) != stun.BindingRequest {
		g := r.guestAt(from.Far)
		if g != nil {
			g.take(packet)
		}
		return g != nil
	}
	request := &stun.Message{Raw: packet}
	if request.Decode() != nil {
		return false
	}
	if knock.Is(request) {
		if !r.isStale() {
			r.knock(request, from)
		}
		return true
	}
	username, _ := request.Get(stun.AttrUsername)
	c, ok := parseCard(username)
	if ok && !r.isStale() {
		r.check(request, c, username, from)
	}
	return ok
}

func (r *Reception) guestAt(far netip.AddrPort) *guest {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.guests[far]
}

// deskFor returns nil if no tracker here has that certificate. It also reports whether there is any tracker at all.
func (r *Reception) deskFor(name deskName) (d *desk, open bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.desks[name], len(r.desks) > 0
}

// knock has one answered, unless its source has sent too many, or would give up a turn for the answer.
func (r *Reception) knock(request *stun.Message, from udp.Path) {
	now, ip := node.Now(), from.Far.Addr()
	if r.unready.Debt(now, fair.SourceOf(ip)) == 0 && r.knocks.mayAnswer(now, request, ip) {
		r.forKnocks.hand(r.came(), request, func(request *stun.Message) { r.answer(request, from) })
	}
}

// answer gives a knock its pass. With no tracker to call, only a socket's turn is worth telling.
func (r *Reception) answer(request *stun.Message, from udp.Path) {
	now, ip := node.Now(), from.Far.Addr()
	wait, booked, ok := r.door.Knock(ip)
	if _, open := r.deskFor(deskName{}); ok && (open || booked) {
		stampers, _ := r.stamping()
		r.write(knock.Answer(request, ip, stampers[0].Issue(now, fair.SourceOf(ip), wait, booked)), from, 0)
	}
}

// check takes an ICE check. A browser repeats one many times a second, and only the first is news.
func (r *Reception) check(request *stun.Message, c card, username []byte, from udp.Path) {
	if g := r.guestAt(from.Far); g != nil && g.username == string(username) {
		if g.isOwedAnswer() {
			r.forChecks.hand(r.came(), request, g.answer)
		}
		return
	}
	now, source := node.Now(), fair.SourceOf(from.Far.Addr())
	turn, genuine := r.verify(now, source, c)
	if !genuine || r.seen.has(now, source, username) || r.calls.count(now, source).recent > mostBySource {
		return
	}
	r.knocks.heed(source)
	if d, _ := r.deskFor(c.desk); d == nil && c.hasTurn() && turn-c.pass.Wait() < r.opened { // its holder shows it again if its knock goes unanswered
		r.unready.Add(now, source, knocksWithin, knocksWithin)
		return
	}
	name := string(username)
	if r.forChecks.hand(r.came(), request, func(request *stun.Message) { r.serve(request, c, name, from, turn, now) }) {
		r.seen.add(source, username)
	}
}

// serve takes a genuine card to the door.
func (r *Reception) serve(request *stun.Message, c card, username string, from udp.Path, turn, came mesh.Time) {
	ip := from.Far.Addr()
	d, _ := r.deskFor(c.desk)
	var told door.Pass
	if c.hasTurn() {
		told = door.Pass{Given: turn - c.pass.Wait(), Turn: turn}
	}
	switch {
	case c.reserves && d != nil && r.hasOthers(d) && r.door.Favour(ip, turn, d.stream):
		r.acknowledge(request, from)
	case c.reserves:
		r.door.Reserve(ip, turn)
	case d != nil && r.door.Come(ip, told, len(r.waiting)):
		r.admit(newGuest(r, d, from, username, came), request)
	}
}

// hasOthers reports whether the port has any other tracker than a desk's.
func (r *Reception) hasOthers(d *desk) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, other := range r.desks {
		if other.stream != d.stream {
			return true
		}
	}
	return false
}

// acknowledge answers a reservation, which tells its sender to knock again for an earlier turn.
func (r *Reception) acknowledge(request *stun.Message, from udp.Path) {
	if answer := answerCheck(request, from.Far, trackerPassword); answer != nil {
		r.write(answer, from, 0)
	}
}

// verify reports whether a card's pass is good for what it asks. It returns the turn.
func (r *Reception) verify(now mesh.Time, from mesh.Source, c card) (turn mesh.Time, ok bool) {
	stampers, back := r.stamping()
	if !c.hasTurn() {
		back = r.opened
	}
	for _, s := range stampers {
		switch {
		case ok:
		case c.reserves:
			turn, ok = s.Turn(now, from, c.pass)
		default:
			turn, ok = s.Admits(now, back, from, c.pass)
			turn += c.pass.Wait()
		}
	}
	return turn, ok
}

// admit answers a guest's first check, and has it wait for its handshake.
func (r *Reception) admit(g *guest, request *stun.Message) {
	r.mu.Lock()
	replaced := r.guests[g.path.Far]
	var victim *guest
	if r.pending.Len() >= mostPending {
		victim, _ = r.pending.Victim(g.came)
		r.pending.Remove(victim)
	}
	r.guests[g.path.Far] = g
	r.pending.Add(g.came, g.source, g)
	r.mu.Unlock()
	replaced.evict()
	victim.evict()
	if offerTo(r.waiting, g) {
		g.answer(request)
	} else {
		r.settle(g)
		r.forget(g)
	}
}

// usher begins the handshakes, in order.
func (r *Reception) usher() {
	for {
		select {
		case g := <-r.waiting:
			if node.Now()-g.came > visitHandshake { // its visitor has given up
				r.settle(g)
				g.leave()
				continue
			}
			if g.inbox.pending.Load() > mostBacklog {
				time.Sleep(backlogPause)
			}
			r.door.Begin(g.came, handshakeBytes)
			go g.shakeHands()
		case <-r.closed:
			return
		}
	}
}

// settle takes in that a guest's handshake is over.
func (r *Reception) settle(g *guest) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pending.Remove(g)
}

func (r *Reception) forget(g *guest) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.guests[g.path.Far] == g {
		delete(r.guests, g.path.Far)
	}
}

// affords reports whether a source may be sent so many more bytes than its visits usually take.
func (r *Reception) affords(source mesh.Source, bytes int) bool {
	rate := talkShare * r.door.Upload()
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.talk.Spend(node.Now(), source, float64(bytes), rate, rate*talkBurst.Seconds())
}

// write sends a packet, of whose cost some has been paid.
func (r *Reception) write(packet []byte, to udp.Path, paid int) {
	r.door.Sent(len(packet)+headers(to.Far.Addr().Is4()), paid)
	r.socket.Write(packet, to)
}
