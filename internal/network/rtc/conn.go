package rtc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/webrtc/v4"

	"layermesh/internal/network/transport"
)

// conn implements [transport.Conn]. pion's set-up calls may block, so they are
// all made by the connection's own goroutine, run.
type conn struct {
	stack  *Stack
	ev     transport.Events
	ctx    context.Context
	cancel context.CancelFunc

	answer     chan transport.Description
	candidates chan transport.Candidate
	lanes      atomic.Pointer[[2]lane] // once both are open
	remote     netip.Addr              // set before Opened
}

type lane struct {
	channel *webrtc.DataChannel
	io.ReadWriter
}

// Connect implements [transport.Stack].
func (s *Stack) Connect(offer *transport.Description, ev transport.Events) transport.Conn {
	c := &conn{
		stack: s, ev: ev,
		answer:     make(chan transport.Description, 1),
		candidates: make(chan transport.Candidate, transport.MaxCandidates),
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	s.pipes.Go(func() {
		pc, err := s.api.NewPeerConnection(s.config)
		if err == nil {
			defer pc.Close()
			_ = c.run(pc, offer) // whatever the reason, the mesh just tries someone else
		}
		c.cancel()
		ev.Closed()
		c.drain()
	})
	return c
}

func (c *conn) run(pc *webrtc.PeerConnection, offer *transport.Description) error {
	pc.OnConnectionStateChange(func(state webrtc.PeerConnectionState) {
		if state == webrtc.PeerConnectionStateFailed || state == webrtc.PeerConnectionStateClosed {
			c.cancel()
		}
	})
	var lanes [2]lane
	opened := make(chan struct{}, len(lanes))
	for i := range lanes {
		// Channels agreed in advance save the round trip that would announce them.
		channel, err := pc.CreateDataChannel("", &webrtc.DataChannelInit{Negotiated: new(true), ID: new(uint16(i))})
		if err != nil {
			return err
		}
		channel.OnOpen(func() { opened <- struct{}{} })
		lanes[i].channel = channel
	}
	if err := c.describe(pc, offer); err != nil {
		return err
	}

	for waiting := len(lanes); waiting > 0; {
		var candidates chan transport.Candidate
		if pc.RemoteDescription() != nil {
			candidates = c.candidates
		}
		var err error
		select {
		case answer := <-c.answer:
			err = pc.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer.SDP(false)})
		case candidate := <-candidates:
			err = pc.AddICECandidate(webrtc.ICECandidateInit{Candidate: candidate.SDP()})
		case <-opened:
			waiting--
		case <-c.ctx.Done():
			err = c.ctx.Err()
		}
		if err != nil {
			return err
		}
	}

	for i := range lanes {
		var err error
		if lanes[i].ReadWriter, err = lanes[i].channel.Detach(); err != nil {
			return err
		}
	}
	if pair, _ := pc.SCTP().Transport().ICETransport().GetSelectedCandidatePair(); pair != nil {
		c.remote, _ = netip.ParseAddr(pair.Remote.Address) // those with none all share a source
	}
	c.lanes.Store(&lanes)
	c.ev.Opened()
	// Only the control lane ends the connection, so that its last words are heard.
	go c.read(transport.Bulk, lanes[transport.Bulk])
	go func() {
		c.read(transport.Control, lanes[transport.Control])
		c.cancel()
	}()
	<-c.ctx.Done()
	return nil
}

// describe makes the offer or answer, and reports it as its candidates come in.
func (c *conn) describe(pc *webrtc.PeerConnection, offer *transport.Description) (err error) {
	var local webrtc.SessionDescription
	if offer == nil {
		local, err = pc.CreateOffer(nil)
	} else if err = pc.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeOffer, SDP: offer.SDP(true)}); err == nil {
		local, err = pc.CreateAnswer(nil)
	}
	if err != nil {
		return err
	}
	d, ok := transport.ParseSDP(local.SDP)
	if !ok {
		return errors.New("unusable local description")
	}

	var mu sync.Mutex
	sources := 2 // the finder and pion
	report := func(finished int, found ...transport.Candidate) {
		mu.Lock()
		defer mu.Unlock()
		for _, candidate := range found {
			d.Add(candidate)
		}
		sources -= finished
		c.ev.Described(d, sources == 0)
	}
	report(0, c.stack.finder.hosts()...)
	go func() { report(1, c.stack.finder.reflexive()...) }()
	pc.OnICECandidate(func(found *webrtc.ICECandidate) {
		if found == nil {
			report(1)
		} else if ip, err := netip.ParseAddr(found.Address); err == nil && found.Typ == webrtc.ICECandidateTypeRelay {
			report(0, transport.Candidate{Type: transport.Relayed, IP: ip, Port: found.Port})
		}
	})
	return pc.SetLocalDescription(local)
}

func (c *conn) read(id transport.Lane, l lane) {
	buf := make([]byte, transport.MaxMessage)
	for {
		n, err := l.Read(buf)
		if err != nil {
			return
		}
		c.ev.Message(id, bytes.Clone(buf[:n]))
	}
}

func (c *conn) drain() {
	for deadline := time.Now().Add(drainWait); c.Buffered(transport.Control) > 0 && time.Now().Before(deadline); {
		time.Sleep(drainPoll)
	}
}

// RemoteIP implements [transport.Located].
func (c *conn) RemoteIP() netip.Addr { return c.remote }

func (c *conn) Accept(answer transport.Description) { offerTo(c.answer, answer) }

func (c *conn) AddCandidate(candidate transport.Candidate) { offerTo(c.candidates, candidate) }

func (c *conn) Send(id transport.Lane, msg []byte) {
	if lanes := c.lanes.Load(); lanes != nil {
		_, _ = lanes[id].Write(msg) // read sees the same failure
	}
}

func (c *conn) Buffered(id transport.Lane) int {
	if lanes := c.lanes.Load(); lanes != nil {
		return int(lanes[id].channel.BufferedAmount())
	}
	return 0
}

func (c *conn) Close() { c.cancel() }

// offerTo sends v if the channel has room for it.
func offerTo[T any](ch chan<- T, v T) bool {
	select {
	case ch <- v:
		return true
	default:
		return false
	}
}
