package source

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"

	"layermesh/internal/lab/bubble"
	"layermesh/internal/network/ports"
)

func TestAGroupIsHeardAloneOnAPortThatOthersShare(t *testing.T) {
	_, port, _ := net.SplitHostPort(ports.Loopback())
	var own *datagrams
	for _, group := range []string{"239.1.1.2:", "239.1.1.1:"} {
		var err error
		if own, err = listenUDP(t.Context(), group+port, "127.0.0.1", "", "127.0.0.2"); err != nil {
			t.Fatal(err)
		}
	}
	// Each is sent from an address on loopback, and so by that interface.
	for _, route := range []string{"127.0.0.1 239.1.1.2", "127.0.0.1 127.0.0.1", "127.0.0.2 239.1.1.1", "127.0.0.1 239.1.1.1"} {
		from, to, _ := strings.Cut(route, " ")
		conn, err := (&net.Dialer{LocalAddr: &net.UDPAddr{IP: net.ParseIP(from)}}).Dial("udp", to+":"+port)
		if err != nil {
			t.Fatal(err)
		}
		conn.Write([]byte(route))
		conn.Close()
	}
	b := make([]byte, 100)
	own.SetReadDeadline(time.Now().Add(time.Minute))
	if n, err := own.Read(b); string(b[:n]) != "127.0.0.1 239.1.1.1" {
		t.Errorf("it heard %q (%v)", b[:n], err)
	}
}

func TestASecondSenderOnUDPWaitsForTheFirstToStop(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		own, err := listenUDP(t.Context(), "127.0.0.1:0", "", "", "")
		if err != nil {
			t.Fatal(err)
		}
		first, _ := net.Dial("udp", own.LocalAddr().String())
		second, _ := net.Dial("udp", own.LocalAddr().String())
		defer first.Close()
		defer second.Close()
		got := make([]byte, 4)
		for i, senders := range [][]net.Conn{{first}, {second, first, second}, {second}} {
			for _, conn := range senders {
				conn.Write(map[net.Conn][]byte{first: {'1'}, second: {'2'}}[conn])
			}
			own.Read(got[i:])
			if i == 1 { // it is still the first's turn
				n, from, _ := own.ReadFromUDPAddrPort(got[2:])
				own.take(from, got[2:][:n])
				time.Sleep(time.Second)
			}
		}
		if string(got) != "1122" {
			t.Errorf("it heard %q", got)
		}
	})
}

func TestAnSRTSenderMayAskForALongLatency(t *testing.T) {
	t.Parallel()
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	address, c := ports.Loopback(), srt.DefaultConfig()
	s, err := New(Config{Input: "srt://" + address, Listen: true})
	if err != nil {
		t.Fatal(err)
	}
	c.PeerLatency = silenceLimit + time.Second/2
	go func() {
		for Pause(ctx, 100*time.Millisecond) {
			if conn, err := srt.DialWithContext(ctx, "srt", address, c); err == nil {
				for closing(ctx, conn); err == nil && Pause(ctx, 20*time.Millisecond); {
					_, err = conn.Write([]byte("feed"))
				}
			}
		}
	}()
	if _, err = s.Open(ctx); err != nil {
		t.Error(err)
	}
	s.Close()
}
