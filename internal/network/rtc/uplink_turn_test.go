package rtc

import (
	"net"
	"testing"

	"github.com/pion/transport/v5/stdnet"
)

func TestTURNOverTCPIsCounted(t *testing.T) {
	server, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	var u uplink
	c, err := turnNet{&stdnet.Net{}, &u}.DialTCP("tcp4", nil, server.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if n, err := c.Write(make([]byte, 5000)); err != nil || u.sent.Load() <= int64(n) {
		t.Errorf("it wrote %d bytes, and counted %d with their headers; error %v", n, u.sent.Load(), err)
	}
}
