package sctp

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
)

// The kinds of chunk (RFC 9260, 3758, 6525 and 8260).
const (
	chunkData            = 0
	chunkInit            = 1
	chunkInitAck         = 2
	chunkAck             = 3
	chunkHeartbeat       = 4
	chunkHeartbeatAck    = 5
	chunkAbort           = 6
	chunkShutdown        = 7
	chunkCookie          = 10
	chunkCookieAck       = 11
	chunkInterleaved     = 64
	chunkReset           = 130
	chunkSkip            = 192
	chunkSkipInterleaved = 194
)

// The flags of a chunk of data. The last is from RFC 7053.
const lastPart, firstPart, unordered, ackAtOnce = 1, 2, 4, 8

const (
	// The parameters of a heartbeat, of a greeting, of a reset and of an abort.
	heartbeatInfo = 1
	stateCookie   = 7
	extensions    = 0x8008
	closeStreams  = 13
	userAbort     = 12

	port          = 5000
	binaryMessage = 53 // RFC 8831
)

// Lengths. All but the first two are of what follows a chunk's own header.
const (
	commonHeader = 12
	chunkHeader  = 4
	dataHeader   = 12
	ackHeader    = 12
	greetingLen  = 16
)

var (
	be         = binary.BigEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func appendHeader(b []byte, tag uint32) []byte {
	return be.AppendUint32(be.AppendUint32(be.AppendUint32(b, port<<16|port), tag), 0)
}

// withChecksum completes a packet. Those that arrive are not checked, since DTLS has done better.
func withChecksum(packet []byte) []byte {
	binary.LittleEndian.PutUint32(packet[8:], crc32.Checksum(packet, castagnoli))
	return packet
}

// fields yields a packet's chunks or a chunk's parameters, as far as they make sense: the first two bytes of each, and its value.
func fields(b []byte) iter.Seq2[uint16, []byte] {
	return func(yield func(uint16, []byte) bool) {
		for len(b) >= chunkHeader {
			n := int(be.Uint16(b[2:]))
			if n < chunkHeader || n > len(b) || !yield(be.Uint16(b), b[chunkHeader:n]) {
				return
			}
			b = b[min(len(b), padded(n)):]
		}
	}
}

func appendField(b []byte, head uint16, value []byte) []byte {
	return pad(append(be.AppendUint16(be.AppendUint16(b, head), uint16(chunkHeader+len(value))), value...))
}

func padded(n int) int { return (n + 3) &^ 3 }

func pad(b []byte) []byte { return append(b, "\x00\x00\x00"[:-len(b)&3]...) }

// greeting is what an end says of itself in an INIT or INIT ACK.
type greeting struct{ tag, window, tsn uint32 }

func parseGreeting(b []byte) (g greeting, ok bool) {
	if len(b) >= greetingLen {
		g = greeting{tag: be.Uint32(b), window: be.Uint32(b[4:]), tsn: be.Uint32(b[12:])}
	}
	return g, g.tag != 0
}

// chunk offers every stream, as RFC 8831 advises, skips, and resets, by which a browser says that it has closed a channel.
func (g greeting) chunk(kind byte, cookie []byte) []byte {
	b := be.AppendUint32(be.AppendUint32(be.AppendUint32(be.AppendUint32(nil, g.tag), g.window), 0xffff_ffff), g.tsn)
	if cookie != nil {
		b = appendField(b, stateCookie, cookie)
	}
	offered := []byte{chunkReset, chunkSkip}
	unpadded := len(b) + chunkHeader + len(offered) // a chunk's length leaves out its last padding
	return appendField(nil, uint16(kind)<<8, appendField(b, extensions, offered)[:unpadded])
}
