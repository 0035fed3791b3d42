package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"time"

	srt "github.com/datarhei/gosrt"
)

// A passphrase is of SRT's own length, and has nothing that a sender would read otherwise in an address.
var usablePassphrase = regexp.MustCompile(`^[^&+%#\s]{10,79}$`)

// prepareSRT takes the settings by ffmpeg's names and in its units, which are also those of OBS.
func (s *Source) prepareSRT() error {
	c, mode := srt.DefaultConfig(), s.setting("mode")
	c.Passphrase, c.StreamId = cmp.Or(s.setting("passphrase"), s.Passphrase), s.setting("streamid")
	if id, err := url.PathUnescape(c.StreamId); err == nil {
		c.StreamId = id
	}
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
		}, s.admitStream)
		return s.guard(c.Passphrase != "", "set "+PassphraseVariable+" to 10 to 79 letters, digits and dashes, and add ?passphrase= and the same to the sender's address")
	case mode != "" && mode != "caller":
		return errors.New("SRT's mode must be caller or listener")
	}
	s.open = func(ctx context.Context) (Opening, error) {
		conn, err := srt.DialWithContext(ctx, "srt", s.address.host, c)
		if err != nil {
			return Opening{}, fmt.Errorf("%w; check the address and any passphrase, or add --listen to wait for a sender such as OBS", err)
		}
		return s.stream(Pushed, closing(ctx, conn)), nil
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
