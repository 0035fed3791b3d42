// Package kit puts a layermesh viewer inside an app or a television. A [Session] joins a stream from its link, and serves it
// as HLS to the device's own player. It shares nothing until it is given consent.
//
// The API has only what gomobile can bind. See docs/developers/apps.md.
package kit

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/ticket"
	"layermesh/internal/programs/watch"
	"layermesh/internal/video/output"
)

// LeastUploadKbps is the lowest limit on upload. Under it, a viewer could not even ask for its own video.
const LeastUploadKbps = 100

// Refused begins the text of an error from [Tickets] if the site is working, and will not have this viewer. The viewer is shown the rest.
// The broadcaster's dashboard takes any other error for an outage.
const Refused = "refused: "

// Tickets gets tickets for a broadcast that is not open to all.
type Tickets interface {
	// Ticket asks the broadcaster's site for one, as docs/operators/tickets.md describes. It may block, and is called again
	// before each expires. The text of an error is shown to the viewer.
	Ticket(broadcast, key string) (string, error)
}

// Session is one device's viewing of one stream. Its methods may be called from any thread, also by its [Listener].
type Session struct {
	link  streamlink.Link
	board board

	mu         sync.Mutex
	consent    bool
	uploadKbps int
	mostKbps   int
	soundTrack string
	tickets    Tickets
	running    *run // nil before Start, and after Stop
}

// run is the time from a Start to its Stop.
type run struct {
	address  string
	controls watch.Controls
	cancel   context.CancelFunc
	ended    chan struct{}
}

// NewSession reads a stream's link, and contacts nobody.
func NewSession(link string) (*Session, error) {
	parsed, err := streamlink.Parse(link)
	if err != nil {
		return nil, err
	}
	return &Session{link: parsed, board: board{status: Status{State: StateStopped}}}, nil
}

// SetConsent says whether the user lets this device give video to other viewers. It does not until told so, and a change holds at once.
// Even without consent, the viewers from whom it fetches see its IP address.
func (s *Session) SetConsent(given bool) { s.change(func() { s.consent = given }) }

// SetUploadKbps limits all that it sends while it has consent. With 0, the default, it finds what the connection can spare.
func (s *Session) SetUploadKbps(kbps int) error {
	if kbps != 0 && kbps < LeastUploadKbps {
		return fmt.Errorf("an upload of %d kbit/s is too little; give at least %d, or withdraw consent", kbps, LeastUploadKbps)
	}
	s.change(func() { s.uploadKbps = kbps })
	return nil
}

// SetQualityKbps limits the video's bitrate, and so the download. The base is always fetched. With 0, the default, there is no limit.
func (s *Session) SetQualityKbps(kbps int) error {
	if kbps < 0 {
		return fmt.Errorf("a quality of %d kbit/s is negative; give 0 for no limit", kbps)
	}
	s.change(func() { s.mostKbps = kbps })
	return nil
}

// SetSoundTrack chooses a commentary by its name or language, from the next Start. With "", it plays the main sound.
func (s *Session) SetSoundTrack(track string) { s.change(func() { s.soundTrack = track }) }

// SetTickets says where to get tickets, from the next Start. Without it, the session asks at the link's own address for them.
func (s *Session) SetTickets(t Tickets) { s.change(func() { s.tickets = t }) }

// SetListener replaces the listener, which may be nil.
func (s *Session) SetListener(l Listener) { s.board.listen(l) }

// Status returns how the session is faring. It is at most a second old.
func (s *Session) Status() *Status { return s.board.read() }

// change makes one to the settings, and holds the viewer to them.
func (s *Session) change(edit func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	edit()
	if s.running != nil {
		s.running.controls.SetUpload(s.upload())
		s.running.controls.SetMostKbps(s.mostKbps)
	}
}

// upload returns the limit as the peer takes it.
func (s *Session) upload() float64 {
	if !s.consent {
		return -1
	}
	return float64(s.uploadKbps) * mesh.Kbps
}

func (s *Session) ticketSource() (ticket.Source, error) {
	switch app := s.tickets; {
	case s.link.Issuer == nil:
		return nil, nil
	case app != nil:
		return fromApp(app), nil
	case s.link.TicketURL != "":
		return ticket.FromSite(s.link.TicketURL), nil
	}
	return nil, errors.New("this broadcast needs a ticket, and its link does not say where to ask; call SetTickets first")
}

// fromApp goes by an error's text, since that is all that other languages can give one.
func fromApp(app Tickets) ticket.Source {
	return func(r ticket.Request) (string, error) {
		token, err := app.Ticket(r.Broadcast, ticket.KeyText(r.Key))
		if err != nil && strings.HasPrefix(err.Error(), Refused) {
			err = ticket.Refusal(strings.TrimPrefix(err.Error(), Refused))
		}
		return token, err
	}
}

// Start joins the stream, and returns the address of its HLS playlist without waiting for the network. The address is on loopback,
// and has a secret in it. Requests for it wait for the first picture. A session that is running returns the address that it has.
func (s *Session) Start() (string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.running != nil && s.board.read().State != StateFailed {
		return s.running.address, nil
	}
	s.stop()
	tickets, err := s.ticketSource()
	if err != nil {
		return "", err
	}
	hls := output.NewSecretHLS()
	cfg := watch.Config{
		Link: s.link, Tickets: tickets, SoundTrack: s.soundTrack,
		Network: rtc.Config{Listen: ":0", ICE: s.link.ICE, Loopback: s.link.IsLocal()},
		Video:   watch.Video{HLS: hls},
		Outputs: []watch.Output{&reporter{board: &s.board, hls: hls}},
	}
	cfg.Peer.Upload, cfg.Peer.MostKbps = s.upload(), s.mostKbps
	cfg.Peer.Ahead = watch.InHand // or a player that begins with the only segment listed runs dry. See journal/a-kit-for-apps.md
	if s.running, err = launch(cfg, &s.board); err != nil {
		return "", err
	}
	return s.running.address, nil
}

// launch returns once the viewer can be controlled.
func launch(cfg watch.Config, b *board) (*run, error) {
	address, stopServing, err := cfg.Video.HLS.Listen("127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	r, joined := &run{address: address, cancel: cancel, ended: make(chan struct{})}, make(chan struct{})
	cfg.Joined = func(c watch.Controls) {
		r.controls = c
		b.post(Status{State: StateJoining})
		close(joined)
	}
	var failure error
	go func() {
		defer close(r.ended)
		failure = watch.Run(ctx, cfg)
		stopServing()
		if failure != nil {
			b.end(StateFailed, failure.Error())
		}
	}()
	select {
	case <-joined:
		return r, nil
	case <-r.ended:
		cancel()
		return nil, failure
	}
}

// Stop leaves the mesh and closes the address. It takes up to a second. The session keeps its settings, and can be started again.
func (s *Session) Stop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stop()
}

func (s *Session) stop() {
	if s.running == nil {
		return
	}
	s.running.cancel()
	<-s.running.ended
	s.running = nil
	s.board.end(StateStopped, "")
}
