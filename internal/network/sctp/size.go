package sctp

// A path may drop long packets in silence, so they begin short, and grow once a longer one has been acknowledged (RFC 8899).
// A chunk that has left can never be cut again. So the longer packet, the probe, is made of two chunks that each fit
// in a short one, and if it is lost they are sent again like any others. It carries no padding, and draws no packet of its own.

// A lost probe is tried again when probeBackOff times as many packets have left, and probeGap more. So a few losses by
// chance cost a wide path little time, and a narrow one loses ten of its first four million packets.
const probeBackOff, probeGap = 4, 16

// size is what is known of the longest packet that reaches the far end.
type size struct {
	proven, most int

	probe    uint64 // the number of the last packet that was longer than proven,
	probeLen int
	next     uint64 // and of the first that may be so again
}

// mayProbe reports whether a packet of this number may be longer than is proven.
func (z *size) mayProbe(packet uint64) bool { return z.proven < z.most && packet >= z.next }

// left takes a packet of data that leaves.
func (z *size) left(packet uint64, length int) {
	if length > z.proven {
		z.probe, z.probeLen, z.next = packet, length, probeBackOff*packet+probeGap
	}
}

// arrived takes one that is acknowledged. A chunk that has been sent again is of a later packet, and so proves nothing.
func (z *size) arrived(packet uint64) {
	if packet == z.probe {
		z.proven, z.next = z.probeLen, 0
	}
}
