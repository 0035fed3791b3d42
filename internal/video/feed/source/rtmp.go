package source

import (
	"bytes"
	"cmp"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"strings"
	"time"

	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/message"

	"layermesh/internal/video/feed/demux"
)

const (
	// leastKeyLen makes a stream key too long to guess.
	leastKeyLen = 16
	// handshakeLen is what each end sends before its first message, and mostGreeting bounds all that comes before a feed.
	handshakeLen, mostGreeting = 1 + 2*1536, 1 << 20
)

func (s *Source) prepareRTMP() error {
	app, key, _ := strings.Cut(strings.Trim(s.address.path, "/"), "/")
	if deeper, rest, ok := strings.Cut(key, "/"); ok { // as ffmpeg has it
		app, key = app+"/"+deeper, rest
	}
	app, key = cmp.Or(s.options.take("-rtmp_app"), app), cmp.Or(s.options.take("-rtmp_playpath"), key, s.StreamKey)
	if s.number("listen") > 0 || s.Listen {
		address := hostPort.FindStringSubmatch(s.address.host)
		s.listen(func() (net.Listener, error) { return net.Listen("tcp", address[1]+cmp.Or(address[2], ":1935")) },
			func(conn net.Conn) (Opening, error) { return s.admitRTMP(&recorder{Conn: conn}, key) })
		return s.guard(len(key) >= leastKeyLen, fmt.Sprintf("set %s to %d or more letters and digits, and give the sender the same as its stream key", StreamKeyVariable, leastKeyLen))
	}
	if key == "" {
		app, key = "", app
	}
	target := &url.URL{Scheme: s.address.scheme, User: s.address.userinfo(), Host: s.address.host, Path: "/" + app, Fragment: strings.TrimSuffix(key+"?"+s.address.query, "?")}
	s.Open = func(ctx context.Context) (Opening, error) {
		var r *recorder
		client := &gortmplib.Client{URL: target, DialTLSContext: func(_ context.Context, _, address string) (net.Conn, error) {
			conn, err := s.dial(ctx, address, target.Scheme == "rtmps")
			r = &recorder{Conn: conn}
			return r, err
		}}
		greeting, stop := context.WithTimeout(ctx, silenceLimit)
		defer stop()
		if err := client.Initialize(greeting); err != nil {
			return Opening{}, errors.New(strings.ReplaceAll(err.Error(), cmp.Or(key, "\x00"), "KEY") + callAdvice) // a server may repeat it
		}
		return s.rtmp(r, client), nil
	}
	return nil
}

func (s *Source) admitRTMP(r *recorder, key string) (Opening, error) {
	conn := &gortmplib.ServerConn{RW: r}
	if conn.Initialize() != nil || conn.AcceptConn() != nil || !conn.Publish {
		return Opening{}, errors.New("it is not an RTMP sender")
	} else if given := conn.URL.Path; subtle.ConstantTimeCompare([]byte(given[max(0, len(given)-len(key)):]), []byte(key)) == 0 {
		conn.RejectAction()
		return Opening{}, errors.New("its stream key is not the encoder's")
	} else if err := conn.AcceptAction(); err != nil {
		return Opening{}, err
	}
	_, err := r.Read(make([]byte, 1))
	return s.rtmp(r, conn), err
}

// recorder keeps what is read while gortmplib greets the other end.
type recorder struct {
	net.Conn
	read bytes.Buffer
}

func (r *recorder) Read(b []byte) (int, error) {
	return io.TeeReader(io.LimitReader(r.Conn, mostGreeting-int64(r.read.Len())), &r.read).Read(b)
}

// rtmp reads the connection's messages again from the first, and undecoded: gortmplib's own reader ends the call at any codec that it does not know.
func (s *Source) rtmp(r *recorder, conn gortmplib.Conn) Opening {
	return Opening{Pace: Pushed, Read: func(to demux.Sink) error {
		r.read.Next(handshakeLen)
		counted := &acknowledger{from: io.MultiReader(&r.read, r.Conn), conn: conn, count: handshakeLen}
		tags := demux.FLV{To: to}
		return demux.Ended(readMessages(counted, func(m rtmpMessage) error {
			var b [6]byte
			copy(b[:], m.body)
			switch message.Type(m.kind) {
			case message.TypeSetWindowAckSize:
				counted.window = number(b[:4])
			case message.TypeUserControl:
				if message.UserControlType(number(b[:2])) == message.UserControlTypePingRequest {
					return conn.Write(&message.UserControlPingResponse{ServerTime: number(b[2:])})
				}
			}
			return tags.Add(m.kind, time.Duration(m.ms)*time.Millisecond, m.body)
		}))
	}}
}

// acknowledger tells the other end how much has been read, as often as that has asked.
type acknowledger struct {
	from                io.Reader
	conn                gortmplib.Conn
	count, told, window uint32
}

func (a *acknowledger) Read(b []byte) (int, error) {
	if a.window > 0 && a.count-a.told >= a.window {
		a.told = a.count
		if err := a.conn.Write(&message.Acknowledge{Value: a.count}); err != nil {
			return 0, err
		}
	}
	n, err := a.from.Read(b)
	a.count += uint32(n)
	return n, err
}
