package rtc

// SCTP acknowledges every second packet, which on a slow uplink under a fast download takes a
// third of it. Each acknowledgement covers all before it, so of those that fall close together only
// the last is needed. Routers thin TCP's in the same way. pion has no setting for this.

import (
	"net/netip"
	"sync"
	"time"
)

const (
	// A bare acknowledgement is one DTLS record of application data. With ChaCha20 it is ackLen
	// long, and every packet that has a message in it, or tells of a gap, is longer.
	ackLen = recordHeader + sctpHeader + 16 + 16 // the record's header, SCTP's, the chunk, and the tag
	// One waits for ackHold, which is far less than the 200 ms that a sender must allow for,
	// and stands for at most ackStretch, so that the sender's window keeps moving.
	ackHold    = 20 * time.Millisecond
	ackStretch = 5
)

// ackFilter sends one connection's packets, less the acknowledgements that a later one makes needless.
type ackFilter struct {
	write func(packet []byte, to netip.AddrPort)

	mu    sync.Mutex
	held  [ackLen]byte
	to    netip.AddrPort
	count int // of those that held stands for
	timer *time.Timer
}

func (f *ackFilter) send(packet []byte, to netip.AddrPort) {
	if len(packet) != ackLen || packet[0] != applicationData {
		f.write(packet, to)
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	copy(f.held[:], packet)
	switch f.to, f.count = to, f.count+1; {
	case f.count == ackStretch:
		f.flushLocked()
	case f.timer == nil:
		f.timer = time.AfterFunc(ackHold, f.flush)
	case f.count == 1:
		f.timer.Reset(ackHold)
	}
}

func (f *ackFilter) flush() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.flushLocked()
}

func (f *ackFilter) flushLocked() {
	if f.count > 0 {
		f.count = 0
		f.write(f.held[:], f.to)
	}
}
