package rtc

import "net"

const (
	// The kinds of DTLS record, and the length of a record's header, which ends with that of the rest.
	changeCipher    = 20
	handshakeRecord = 22
	applicationData = 23
	recordHeader    = 13
	// mostHandshake is some thirty tries at a handshake. pion would keep ten megabytes of one.
	mostHandshake = 64 << 10
)

// records stands between ICE and DTLS, as a net.PacketConn. It bounds the handshake that
// the far end may send, and what that may draw.
type records struct {
	net.Conn
	account   *account
	handshake int // bytes taken
}

func (r *records) ReadFrom(b []byte) (int, net.Addr, error) {
	for {
		n, err := r.Read(b)
		if err != nil {
			return 0, nil, err
		}
		if n > maxPacket { // which only TURN could bring
			continue
		}
		if !hasHandshake(b[:n]) {
			return n, nil, nil
		}
		if r.handshake+n <= mostHandshake {
			r.handshake += n
			return n, nil, nil
		}
	}
}

// WriteTo treats every failure as a lost packet. The agent says when the path is gone for good.
func (r *records) WriteTo(b []byte, _ net.Addr) (int, error) {
	if b[0] == applicationData || r.account.afford(len(b)+headersIPv4) { // data has been paid for above
		_, _ = r.Write(b)
	}
	return len(b), nil
}

// hasHandshake reports whether any of a packet's records is part of one.
func hasHandshake(packet []byte) bool {
	for len(packet) >= recordHeader {
		if packet[0] == handshakeRecord || packet[0] == changeCipher {
			return true
		}
		packet = packet[min(len(packet), recordHeader+int(be.Uint16(packet[recordHeader-2:]))):]
	}
	return false
}
