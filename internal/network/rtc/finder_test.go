package rtc

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
)

func TestAnOfferNamesTheRoutersNewAddress(t *testing.T) {
	t.Parallel()
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	var outside atomic.Int32 // the port that the router gives
	go func() {
		for buffer := make([]byte, 1500); ; {
			n, from, err := server.ReadFrom(buffer)
			if err != nil {
				return
			}
			if request := (stun.Message{Raw: buffer[:n]}); request.Decode() == nil {
				mapped := &stun.XORMappedAddress{IP: net.IPv4(203, 0, 113, 1), Port: int(outside.Load())}
				server.WriteTo(stun.MustBuild(stun.NewTransactionIDSetter(request.TransactionID), stun.BindingSuccess, mapped).Raw, from)
			}
		}
	}()
	outside.Store(40000)
	s, err := Listen(Config{Listen: "127.0.0.1:0", ICE: []streamlink.ICEServer{{URL: "stun:" + server.LocalAddr().String()}}})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for range 2 {
		port, named := uint16(outside.Load()), make(chan bool, 10)
		c := s.Connect(nil, transport.Events{Closed: func() {}, Described: func(d transport.Description, _ bool) {
			if slices.ContainsFunc(d.Candidates, func(c transport.Candidate) bool { return c.Type == transport.Reflexive && c.Port == port }) {
				named <- true
			}
		}})
		select {
		case <-named:
		case <-time.After(5 * time.Second):
			t.Errorf("port %d was never named", port)
		}
		c.Close()
		outside.Add(1)
		time.Sleep(stunSure)
	}
}
