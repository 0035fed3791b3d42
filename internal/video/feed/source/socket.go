package source

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"regexp"
	"time"

	srt "github.com/datarhei/gosrt"
)

const (
	// mostCallers may be kept at once that have not yet shown themselves to be senders. One more ends the oldest's turn.
	mostCallers = 64
	// busyWait is how long a sender waits for the last one's opening to end.
	busyWait   = 1500 * time.Millisecond
	srtAdvice  = "use SRT with a passphrase"
	callAdvice = "; check the address and any secret, or add --listen to wait for a sender such as OBS"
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
		limits[n] = time.AfterFunc(silenceLimit+latency(conn), func() { conn.Close() })
		go func(limit *time.Timer) {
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
		}(limits[n])
	}
}

// latency returns for how long a connection holds back what it is sent, as its two ends have agreed.
func latency(conn net.Conn) time.Duration {
	var stats srt.Statistics
	if c, isSRT := conn.(srt.Conn); isSRT {
		c.Stats(&stats)
	}
	return time.Duration(stats.Instantaneous.MsRecvTsbPdDelay) * time.Millisecond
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

// prepareSocket is for a bare stream on TCP or TLS.
func (s *Source) prepareSocket() error {
	if s.address.scheme == "tcp" && s.number("listen") > 0 {
		s.listen(func() (net.Listener, error) { return net.Listen("tcp", s.address.host) }, admitStream)
		return s.guard(false, srtAdvice)
	}
	s.Open = func(ctx context.Context) (Opening, error) {
		conn, err := s.dial(ctx, s.address.host, s.address.scheme == "tls")
		return stream(Pulled, conn), err
	}
	return nil
}

// A passphrase is of SRT's own length, and has nothing that a sender would read otherwise in an address.
var usablePassphrase = regexp.MustCompile(`^[^&+%#\s]{10,79}$`)

// prepareSRT takes the settings by ffmpeg's names and in its units, which are also those of OBS.
func (s *Source) prepareSRT() error {
	c, mode := srt.DefaultConfig(), s.setting("mode")
	c.Passphrase, c.StreamId = cmp.Or(s.setting("passphrase"), s.Passphrase), unescaped(s.setting("streamid"))
	latency := s.number("latency")
	for name, d := range map[string]*time.Duration{"rcvlatency": &c.ReceiverLatency, "peerlatency": &c.PeerLatency} {
		*d = cmp.Or(time.Duration(cmp.Or(s.number(name), latency))*time.Microsecond, *d)
	}
	for name, n := range map[string]*uint32{"ffs": &c.FC, "mss": &c.MSS, "rcvbuf": &c.ReceiverBufferSize, "lossmaxttl": &c.LossMaxTTL} {
		*n = cmp.Or(uint32(s.number(name)), *n)
	}
	c.ConnectionTimeout = cmp.Or(time.Duration(s.number("connect_timeout"))*time.Millisecond, c.ConnectionTimeout)
	c.PBKeylen, c.PayloadSize = cmp.Or(s.number("pbkeylen"), c.PBKeylen), min(c.PayloadSize, c.MSS-srt.UDP_HEADER_SIZE-srt.SRT_HEADER_SIZE)
	s.options.take("-enforced_encryption", "-recv_buffer_size", "-nakreport", "-tlpktdrop")
	switch err := c.Validate(); {
	case c.Passphrase != "" && !usablePassphrase.MatchString(c.Passphrase):
		return errors.New("SRT cannot use that passphrase; choose 10 to 79 letters, digits and dashes")
	case err != nil:
		return fmt.Errorf("SRT cannot use those settings: %w", err)
	case s.Listen || mode == "listener":
		s.listen(func() (net.Listener, error) {
			l, err := srt.Listen("srt", s.address.host, c)
			return srtListener{l, s, c.Passphrase}, err
		}, admitStream)
		return s.guard(c.Passphrase != "", "set "+PassphraseVariable+" to 10 to 79 letters, digits and dashes, and add ?passphrase= and the same to the sender's address")
	case mode != "" && mode != "caller":
		return errors.New("SRT's mode must be caller or listener")
	}
	s.Open = func(ctx context.Context) (Opening, error) {
		conn, err := srt.DialWithContext(ctx, "srt", s.address.host, c)
		if err != nil {
			return Opening{}, errors.New(err.Error() + callAdvice)
		}
		return stream(Pushed, closing(ctx, conn)), nil
	}
	return nil
}

// srtListener is a [net.Listener] that accepts only callers who have the passphrase.
type srtListener struct {
	srt.Listener
	source     *Source
	passphrase string
}

func (l srtListener) Close() error { l.Listener.Close(); return nil }

func (l srtListener) Accept() (net.Conn, error) {
	for {
		call, err := l.Accept2()
		if err != nil {
			return nil, net.ErrClosed
		}
		switch wanted := l.passphrase != ""; {
		case call.IsEncrypted() && !wanted:
			err = errors.New("it has a passphrase, and the encoder was given none")
		case wanted && !call.IsEncrypted():
			err = errors.New("it has no passphrase")
		case wanted && call.SetPassphrase(l.passphrase) != nil:
			err = errors.New("its passphrase is not the encoder's")
		default:
			return call.Accept()
		}
		call.Reject(srt.REJ_BADSECRET)
		l.source.turnAway(call.RemoteAddr(), err)
	}
}
