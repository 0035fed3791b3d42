package source

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"

	"net"
	"time"
)

const (
	// mostCallers may be kept at once that have not yet shown themselves to be senders. One more ends the oldest's turn.
	mostCallers = 64
	// busyWait is how long a sender waits for the last one's opening to end.
	busyWait = 1500 * time.Millisecond
)

// sender is a caller that has given any secret and begun to send. Only then has it a turn, so no other can keep the real sender out.
type sender struct {
	Opening
	conn net.Conn
}

// listen has the source wait for senders. Admit takes a caller as far as that.
func (s *Source) listen(bind func() (net.Listener, error), admit func(net.Conn) (Opening, error)) {
	s.Open = func(ctx context.Context) (o Opening, err error) {
		if s.senders == nil {
			l, err := bind()
			if err != nil {
				return o, err
			}
			s.senders, s.Close = make(chan sender), l.Close
			go s.answer(l, admit)
		}
		select {
		case sender := <-s.senders:
			s.Log.Info("a sender has called", "from", closing(ctx, sender.conn).RemoteAddr().String())
			return sender.Opening, nil
		case <-ctx.Done():
			return o, ctx.Err()
		}
	}
}

func (s *Source) answer(l net.Listener, admit func(net.Conn) (Opening, error)) {
	var limits [mostCallers]*time.Timer
	for n := 0; ; n = (n + 1) % mostCallers {
		conn, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // as when the program is out of files
			time.Sleep(time.Second)
			continue
		}
		if limits[n] != nil && limits[n].Stop() {
			limits[n].Reset(0)
		}
		limit := time.AfterFunc(silenceLimit, func() { conn.Close() })
		limits[n] = limit
		go func() {
			o, err := admit(conn)
			if !limit.Stop() {
				err = errors.New("it sent no feed in time")
			} else if err == nil {
				select {
				case s.senders <- sender{o, conn}:
					return
				case <-time.After(busyWait):
					err = errors.New("another sender is on air")
				}
			}
			s.turnAway(conn.RemoteAddr(), err)
			conn.Close()
		}()
	}
}

func (s *Source) turnAway(from net.Addr, why error) {
	s.noisy.Do(func() { s.Log.Warn("a caller was turned away", "from", from.String(), "why", why) })
}

// admitStream waits for a caller's first bytes.
func admitStream(conn net.Conn) (Opening, error) {
	r := bufio.NewReaderSize(conn, 1<<17) // which always has room for a datagram
	_, err := r.Peek(1)
	return stream(Pushed, r), err
}

// dial calls over TCP, or TLS.
func (s *Source) dial(ctx context.Context, address string, secure bool) (conn net.Conn, err error) {
	if dialer := (&net.Dialer{Timeout: silenceLimit}); secure {
		conn, err = (&tls.Dialer{NetDialer: dialer, Config: s.secure}).DialContext(ctx, "tcp", address)
	} else {
		conn, err = dialer.DialContext(ctx, "tcp", address)
	}
	if err != nil {
		return nil, err
	}
	return closing(ctx, conn), nil
}

// prepareSocket is for a bare stream on UDP, TCP or TLS.
func (s *Source) prepareSocket() error {
	if listens := s.number("listen") > 0; listens && s.address.scheme == "tls" {
		return errors.New("a listener can have a secret only with SRT or RTMP; use one of those")
	} else if listens && s.address.scheme == "tcp" {
		s.listen(func() (net.Listener, error) { return net.Listen("tcp", s.address.host) }, admitStream)
	} else if s.Open = s.listenUDP; s.address.scheme != "udp" {
		s.Open = func(ctx context.Context) (Opening, error) {
			conn, err := s.dial(ctx, s.address.host, s.address.scheme == "tls")
			return stream(Pulled, conn), err
		}
		return nil
	}
	return s.guard(false, "use SRT with a passphrase")
}

func (s *Source) listenUDP(ctx context.Context) (Opening, error) {
	at, err := net.ResolveUDPAddr("udp", s.address.host)
	var conn *net.UDPConn
	if err == nil && at.IP.IsMulticast() {
		conn, err = net.ListenMulticastUDP("udp", nil, at)
	} else if err == nil {
		conn, err = net.ListenUDP("udp", at)
	}
	if err != nil {
		return Opening{}, err
	}
	closing(ctx, conn).SetReadBuffer(8 << 20) // or as much as the system allows
	return admitStream(conn)
}
