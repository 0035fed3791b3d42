package rtc

import (
	"bytes"
	"net"
	"sync/atomic"
)

const (
	// The kinds of DTLS record, and the length of a record's header, which ends with that of the rest.
	changeCipher    = 20
	alertRecord     = 21
	handshakeRecord = 22
	applicationData = 23
	recordHeader    = 13
	// mostHandshake is some thirty tries at a handshake. pion would keep ten megabytes of one.
	mostHandshake = 64 << 10
)

// records carries a DTLS handshake for pion, as a net.PacketConn. It bounds what
// the far end may send, and what that may draw.
type records struct {
	net.Conn               // from which it reads
	write     func([]byte) // which loses what it cannot send: the agent says when the path is gone for good
	account   *account
	handshake int // bytes taken

	last   atomic.Pointer[[]byte] // packet to be written
	gagged atomic.Bool
}

func (r *records) ReadFrom(b []byte) (int, net.Addr, error) {
	for {
		n, err := r.Read(b)
		if err != nil {
			return 0, nil, err
		}
		if r.handshake+n <= mostHandshake {
			r.handshake += n
			return n, nil, nil
		}
	}
}

func (r *records) WriteTo(b []byte, _ net.Addr) (int, error) {
	if !r.gagged.Load() {
		r.last.Store(new(bytes.Clone(b)))
		r.repeat()
	}
	return len(b), nil
}

// gag loses all that pion writes from now on. It would number its records as the [link] does, and no number may be used twice.
func (r *records) gag() { r.gagged.Store(true) }

// repeat sends the last packet.
func (r *records) repeat() {
	if last := r.last.Load(); last != nil && r.account.afford(len(*last)+headersIPv4) {
		r.write(*last)
	}
}

func recordLen(header []byte) int { return recordHeader + int(be.Uint16(header[recordHeader-2:])) }

// isProtected reports whether a packet begins with a record that only follows a handshake.
func isProtected(packet []byte) bool {
	return len(packet) >= recordHeader && (packet[0] == applicationData || packet[0] == alertRecord && be.Uint16(packet[3:]) == epoch)
}
