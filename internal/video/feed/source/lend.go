package source

import (
	"log/slog"
	"net"
)

// ownOnly is a listener on loopback that hangs up on the machine's other users. They can all read its address in ffmpeg's arguments.
type ownOnly struct {
	net.Listener
	log *slog.Logger
}

func (l ownOnly) Accept() (net.Conn, error) {
	for {
		c, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		} else if err = checkCaller(c); err == nil {
			return c, nil
		}
		l.log.Warn("refused a request for the input", "error", err)
		c.Close()
	}
}
