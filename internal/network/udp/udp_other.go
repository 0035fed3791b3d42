//go:build !linux || plainudp

package udp

import (
	"errors"
	"net"
)

// system has only what package net offers. The tag plainudp lets Linux test it.
type system struct {
	conn *net.UDPConn
	in   [MaxPacket + 1]byte
}

func (s *Socket) adopt(conn *net.UDPConn) error {
	s.conn = conn
	return nil
}

func (s *Socket) close() error { return s.conn.Close() }

func (s *Socket) writeOne(packet []byte, to Path) bool {
	_, err := s.conn.WriteToUDPAddrPort(packet, to.Far)
	return err == nil
}

func (s *Socket) read(take func([]byte, Path)) (bool, error) {
	n, from, err := s.conn.ReadFromUDPAddrPort(s.in[:])
	if errors.Is(err, net.ErrClosed) {
		return false, err
	}
	if err == nil && n > 0 && n <= MaxPacket { // Windows reports an earlier packet's bounce here
		take(s.in[:n], Path{Far: Unmapped(from)})
	}
	return true, nil
}

type systemBatch struct{}

func (systemBatch) prepare() {}

func (b *Batch) write() {
	for _, r := range b.runs {
		b.writeSingly(r)
	}
}
