// Package udp reads and writes a socket's packets in batches. On Linux a batch takes one system call, and a run of
// packets for one address passes through the kernel as one (GSO and GRO). Elsewhere each packet takes a call.
package udp

import (
	"net"
	"net/netip"
	"time"

	"layermesh/internal/network/host"
)

const (
	// MaxPacket is more than any WebRTC stack sends. Longer packets are dropped as they arrive.
	MaxPacket = 2048

	// socketBuffer holds a burst from every parent at once. The system may grant less.
	socketBuffer = 4 << 20
	// A batch is full once it has batchBytes or batchRuns.
	batchBytes = 128 << 10
	batchRuns  = 64
	// The limits of a run are those of the oldest kernels that have GSO.
	runPackets = 64
	runBytes   = 65_000
)

// Socket is a UDP port. One goroutine at a time may call Read.
// Writes report no errors: a failure is a lost packet, since the network may come back.
type Socket struct {
	addr   netip.AddrPort
	way    way
	full   bool          // the last batch
	waited time.Duration // the packet in hand
	system
}

// way is how packets come and go: plainly, or by the system's own calls for batches.
type way interface {
	read(take func([]byte, Path), wait bool) (more bool, err error)
	writeOne(packet []byte, to Path) (left bool)
	writeBatch(*Batch)
	close() error
}

// Path is the two ends of a packet's way. A host may have several addresses, and a firewall lets in only what comes from the one that was called.
type Path struct {
	Far  netip.AddrPort
	Near netip.Addr // if it is not valid, the system chooses
}

// Batch is packets that are to leave together. A socket may have several, each for one goroutine at a time.
type Batch struct {
	socket *Socket
	systemBatch
	out  []byte
	runs []run
}

// run is packets for one address that follow each other in a batch. All but the last have the same length.
type run struct {
	to         Path
	start, end int
	each       int
}

// Listen opens a port.
func Listen(address string) (*Socket, error) {
	opened, err := host.ListenUDP(address)
	if err != nil {
		return nil, err
	}
	s := &Socket{addr: Unmapped(opened.LocalAddr().(*net.UDPAddr).AddrPort()), way: &plain{conn: opened}}
	conn, ofKernel := opened.(*net.UDPConn)
	if !ofKernel {
		return s, nil
	}
	_, _ = conn.SetReadBuffer(socketBuffer), conn.SetWriteBuffer(socketBuffer)
	return s, s.adopt(conn)
}

// Addr returns the address that the socket is bound to.
func (s *Socket) Addr() netip.AddrPort { return s.addr }

// Close frees the port.
func (s *Socket) Close() error { return s.way.close() }

// Unmapped writes an IPv4 address as one, whatever socket it came by.
func Unmapped(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }

// Read waits for packets, and lends each of a batch to take. It fails only once the socket is closed.
// It reports whether more may be waiting.
func (s *Socket) Read(take func(packet []byte, from Path)) (more bool, err error) {
	return s.way.read(take, true)
}

// Stamp has the system note when each packet arrives, and reports whether it can.
func (s *Socket) Stamp() bool { return s.stamp() }

// ReadNow is Read, but does not wait. It is only for a socket that stamps.
func (s *Socket) ReadNow(take func(packet []byte, from Path)) (more bool, err error) {
	return s.way.read(take, false)
}

// Waited returns how long the packet that is being lent lay unread, or 0 if it has no stamp.
func (s *Socket) Waited() time.Duration { return s.waited }

// Backlogged reports whether the last Read is known to have left packets waiting. A system that has no batches cannot tell.
func (s *Socket) Backlogged() bool { return s.full }

// Write sends one packet at once. It may be called from anywhere.
func (s *Socket) Write(packet []byte, to Path) { s.way.writeOne(packet, to) }

// NewBatch returns an empty batch.
func (s *Socket) NewBatch() *Batch {
	b := &Batch{socket: s, out: make([]byte, 0, batchBytes+MaxPacket)}
	b.prepare()
	return b
}

// Buffer returns room for the next packet. One that is built there is queued without a copy.
func (b *Batch) Buffer() []byte { return b.out[len(b.out):] }

// Queue adds a packet to the batch.
func (b *Batch) Queue(packet []byte, to Path) {
	start := len(b.out)
	b.out = append(b.out, packet...)
	if n := len(b.runs); n > 0 && b.runs[n-1].takes(len(packet), to) {
		b.runs[n-1].end = len(b.out)
	} else if len(packet) > 0 {
		b.runs = append(b.runs, run{to, start, len(b.out), len(packet)})
	}
}

// Full reports whether the batch must be flushed before more is queued.
func (b *Batch) Full() bool { return len(b.out) >= batchBytes || len(b.runs) >= batchRuns }

func (r run) takes(packet int, to Path) bool {
	n := r.end - r.start
	return to == r.to && packet <= r.each && n%r.each == 0 && n/r.each < runPackets && n+packet <= runBytes
}

// Flush sends the batch.
func (b *Batch) Flush() {
	if len(b.runs) > 0 {
		b.socket.way.writeBatch(b)
		b.out, b.runs = b.out[:0], b.runs[:0]
	}
}

// writeSingly sends a run with a call for each packet, and reports whether the last left.
func (b *Batch) writeSingly(r run) (left bool) {
	for ; r.start < r.end; r.start += r.each {
		left = b.socket.way.writeOne(b.out[r.start:min(r.start+r.each, r.end)], r.to)
	}
	return left
}
