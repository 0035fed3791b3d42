package source

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"

	"net"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

const (
	// mostCallers may be kept at once that have not yet shown themselves to be senders. One more ends the oldest's turn.
	mostCallers = 64
	// busyWait is how long a sender waits for the last one's opening to end.
	busyWait = 1500 * time.Millisecond
)

// door is a listener. A caller has its turn only once it has given any secret and begun to send, so no other can keep the real sender out.
type door struct {
	senders chan sender
	close   func()
	noisy   rate.Sometimes
}

type sender struct {
	Opening
	conn net.Conn
}

// listen has the source wait for senders. Admit takes a caller as far as that.
func (s *Source) listen(bind func() (net.Listener, error), admit func(net.Conn) (Opening, error)) {
	s.open = func(ctx context.Context) (Opening, error) {
		if s.door == nil {
			l, err := bind()
			if err != nil {
				return Opening{}, err
			}
			s.door = &door{make(chan sender), func() { l.Close() }, rate.Sometimes{First: 10, Interval: time.Second}}
			go s.answer(l, admit)
		}
		select {
		case sender := <-s.door.senders:
			s.Log.Info("a sender has called", "from", closing(ctx, sender.conn).RemoteAddr().String())
			return sender.Opening, nil
		case <-ctx.Done():
			return Opening{}, ctx.Err()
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
				case s.door.senders <- sender{o, conn}:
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
	s.door.noisy.Do(func() { s.Log.Warn("a caller was turned away", "from", from.String(), "why", why) })
}

// admitStream waits for a caller's first bytes.
func (s *Source) admitStream(conn net.Conn) (Opening, error) {
	r := bufio.NewReaderSize(conn, 1<<16)
	_, err := r.Peek(1)
	return s.stream(Pushed, r), err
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
	local, from := s.setting("localaddr"), s.setting("sources")
	switch listens := s.number("listen") > 0; {
	case s.address.scheme == "udp":
		s.open = func(ctx context.Context) (Opening, error) {
			r, err := s.listenUDP(ctx, local, from)
			if err != nil {
				return Opening{}, err
			}
			_, err = r.Peek(1)
			return s.stream(Pushed, r), err
		}
	case listens && s.address.scheme == "tls":
		return errors.New("cannot listen with TLS; use SRT with a passphrase")
	case listens:
		s.listen(func() (net.Listener, error) { return net.Listen("tcp", s.address.host) }, s.admitStream)
	default:
		s.open = func(ctx context.Context) (Opening, error) {
			conn, err := s.dial(ctx, s.address.host, s.address.scheme == "tls")
			return s.stream(Pulled, conn), err
		}
		return nil
	}
	return s.guard(false, "use SRT with a passphrase")
}

// listenUDP joins any multicast group on the interface that has the local address, and takes packets only from the listed hosts, if there are any.
func (s *Source) listenUDP(ctx context.Context, local, from string) (*bufio.Reader, error) {
	at, err := net.ResolveUDPAddr("udp", s.address.host)
	if err != nil {
		return nil, err
	}
	var conn *net.UDPConn
	if at.IP.IsMulticast() {
		conn, err = net.ListenMulticastUDP("udp", interfaceAt(local), at)
	} else {
		conn, err = net.ListenUDP("udp", at)
	}
	if err != nil {
		return nil, err
	}
	closing(ctx, conn).SetReadBuffer(8 << 20) // as much as the system allows
	// The buffer always has room for a whole datagram.
	return bufio.NewReaderSize(readerFunc(func(b []byte) (int, error) {
		for {
			n, sender, err := conn.ReadFromUDP(b)
			if err != nil || slices.Contains(strings.Split(cmp.Or(from, sender.IP.String()), ","), sender.IP.String()) {
				return n, err
			}
		}
	}), 1<<17), nil
}

func interfaceAt(ip string) *net.Interface {
	all, _ := net.Interfaces()
	for _, i := range all {
		if addresses, _ := i.Addrs(); slices.ContainsFunc(addresses, func(a net.Addr) bool { return strings.HasPrefix(a.String(), ip+"/") }) {
			return &i
		}
	}
	return nil
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(b []byte) (int, error) { return f(b) }
