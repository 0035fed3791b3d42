package udp

import (
	"errors"
	"net"

	"layermesh/internal/network/host"
)

// plain has only what package net offers: a call for each packet.
type plain struct {
	conn host.UDPConn
	in   [MaxPacket + 1]byte
}

func (p *plain) close() error { return p.conn.Close() }

func (p *plain) writeOne(packet []byte, to Path) bool {
	_, err := p.conn.WriteToUDPAddrPort(packet, to.Far)
	return err == nil
}

func (p *plain) read(take func([]byte, Path), _ bool) (bool, error) {
	n, from, err := p.conn.ReadFromUDPAddrPort(p.in[:])
	if errors.Is(err, net.ErrClosed) {
		return false, err
	}
	if err == nil && n > 0 && n <= MaxPacket { // Windows reports an earlier packet's bounce here
		take(p.in[:n], Path{Far: Unmapped(from)})
	}
	return true, nil
}

func (p *plain) writeBatch(b *Batch) {
	for _, r := range b.runs {
		b.writeSingly(r)
	}
}
