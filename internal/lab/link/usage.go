package link

import (
	"time"

	"layermesh/internal/core/mesh"
)

// Use is something that upload is spent on.
type Use uint8

// The uses of upload.
const (
	Control Use = iota // manifests, and every frame that is not a block
	Blocks
	Headers       // of the packets of those two
	Acks          // and keepalives
	Handshakes    // and hang-ups
	Introductions // whatever a tracker sends
	Resends       // of lost packets
	HTTPS         // requests to a CDN and acknowledgements, or the origin's answers to it
	uses
)

// Usage is what a link has been charged for.
type Usage struct {
	Frames     int64           // that it was asked to send
	SentFor    [purposes]int64 // the machine's own frames, by Purpose
	Packets    int64           // with acknowledgements and repairs
	Bytes      [uses]int64     // by Use
	Buffered   int64           // of those, the bytes that have yet to leave the WebRTC wire's buffer
	Peak       int64           // the most bytes in any second
	Overflowed int64           // packets that met a full buffer in the uplink
	Spilt      int64           // and in the downlink
	Dropped    int64           // frames, either way, that would have waited too long
}

// Sent returns all the bytes charged.
func (u Usage) Sent() (bytes int64) {
	for _, n := range u.Bytes {
		bytes += n
	}
	return bytes
}

// Add counts another link's usage in.
func (u *Usage) Add(other Usage) {
	for i, n := range other.Bytes {
		u.Bytes[i] += n
	}
	for i, n := range other.SentFor {
		u.SentFor[i] += n
	}
	u.Frames += other.Frames
	u.Packets += other.Packets
	u.Overflowed += other.Overflowed
	u.Spilt += other.Spilt
	u.Dropped += other.Dropped
	u.Peak = max(u.Peak, other.Peak)
}

// The busiest second is found to within one bin.
const (
	bins    = 10
	binSpan = time.Second / bins
)

// meter finds the most bytes sent in a sliding second.
type meter struct {
	end       mesh.Time // of the current bin
	current   int64
	sum, most int64 // of the earlier bins in the second; of any second
	next      int
	earlier   [bins - 1]int32
}

func (m *meter) add(at mesh.Time, bytes int64) {
	for at >= m.end {
		m.most = m.peak()
		m.sum += m.current - int64(m.earlier[m.next])
		m.earlier[m.next], m.current = int32(m.current), 0
		m.next = (m.next + 1) % len(m.earlier)
		if m.end += binSpan; m.sum == 0 {
			m.end = at + binSpan
		}
	}
	m.current += bytes
}

// rewind says that all that was added will have left by a given time after all.
func (m *meter) rewind(to mesh.Time) { m.end = min(m.end, to+binSpan) }

func (m *meter) peak() int64 { return max(m.most, m.sum+m.current) }
