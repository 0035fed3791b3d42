//go:build !linux || plainudp

package udp

import "net"

// system adds nothing here. The tag plainudp lets Linux test that.
type system struct{}

func (s *Socket) adopt(*net.UDPConn) error { return nil }

type systemBatch struct{}

func (systemBatch) prepare() {}

func (s *Socket) stamp() bool { return false }
