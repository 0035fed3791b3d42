//go:build js

package main

import (
	"time"

	"layermesh/internal/core/stream"
)

// A browser counts what it sends only in reports that are slow to come and dear to make, so
// the page reckons it up, at these prices.
const (
	packetHeaders  = 93
	tcpHeaders     = 52
	tcpPayload     = 1400
	handshakeBytes = 2100
	keepaliveRate  = 100 // bytes a second, for each connection
	// The meter is read several times for each frame, and a page's clock is slow to read.
	readsPerLook = 32
)

// meter is a [mesh.Meter] for the browser's connections. A page has one thread, so it needs no lock.
type meter struct {
	bytes              float64
	connections, reads int
	at                 time.Time
}

func packets(msg int) int { return (msg + stream.PacketLen - 1) / stream.PacketLen }

func (m *meter) sent(msg int) { m.bytes += float64(msg + packets(msg)*packetHeaders) }

// received charges an acknowledgement for every second packet.
func (m *meter) received(msg int) { m.bytes += float64(packets(msg)*packetHeaders) / 2 }

// receivedOnSocket does so at the price of TCP, by which a relay sends the video.
func (m *meter) receivedOnSocket(msg int) {
	m.bytes += float64((msg + 2*tcpPayload - 1) / (2 * tcpPayload) * tcpHeaders)
}

func (m *meter) opened() {
	m.bytes, m.connections = m.bytes+handshakeBytes, m.connections+1
}

func (m *meter) closed() {
	m.connections--
}

func (m *meter) read() int64 {
	if m.reads++; m.reads%readsPerLook == 0 {
		now := time.Now()
		m.bytes += float64(m.connections*keepaliveRate) * min(now.Sub(m.at), time.Second).Seconds()
		m.at = now
	}
	return int64(m.bytes)
}
