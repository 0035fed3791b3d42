//go:build netns

package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/pion/logging"
	"github.com/pion/turn/v5"

	"layermesh/internal/lab/rig"
)

// The test's own network namespace plays the internet, with the origin and a
// STUN and TURN server at this address.
const (
	serverIP   = "198.18.0.1"
	stunServer = "stun:" + serverIP + ":3478"
	turnServer = "turn:viewer:secret@" + serverIP + ":3478"
)

// shell runs a script in the given process's network namespace, or in ours.
func shell(t *testing.T, in []string, format string, args ...any) []byte {
	t.Helper()
	return on(t, in...).Shell(format, args...)
}

func startInternet(t *testing.T) {
	on(t).Claim("test-netns")
	shell(t, nil, "ip addr add %s/32 dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward", serverIP)
	socket, err := net.ListenPacket("udp4", serverIP+":3478")
	if err != nil {
		t.Fatal(err)
	}
	server, err := turn.NewServer(turn.ServerConfig{
		Realm:         "test",
		LoggerFactory: &logging.DefaultLoggerFactory{Writer: io.Discard},
		AuthHandler: func(r *turn.RequestAttributes) (string, []byte, bool) {
			return r.Username, turn.GenerateAuthKey("viewer", "test", "secret"), true
		},
		PacketConnConfigs: []turn.PacketConnConfig{{
			PacketConn:            socket,
			RelayAddressGenerator: &turn.RelayAddressGeneratorStatic{RelayAddress: net.ParseIP(serverIP), Address: serverIP},
		}},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
}

// home is a computer behind a router that translates addresses, lets in only
// replies, and has a slow uplink: at first, with a whole second of buffer.
type home struct {
	t                *testing.T
	router, computer []string
	kbps             int
	buffer           time.Duration
}

// newHome connects the n'th home. A strict NAT picks a new port for each
// destination, which defeats STUN.
func newHome(t *testing.T, n, kbps int, delay time.Duration, strict bool) *home {
	router, netns := on(t).Namespace()
	computer := router.Attach("lan", fmt.Sprint("192.168.1.", 100+n), "192.168.1.1") // every home has the same range, but a different address in it
	ports := ""
	if strict {
		ports = "fully-random"
	}
	rig.Cable(t, "wan", fmt.Sprint("home", n), delay)
	shell(t, nil, `ip link set wan netns %[2]s
		ip addr add 198.18.%[1]d.1/24 dev home%[1]d; ip link set home%[1]d up`, n, netns)
	router.Shell(`ip addr add 198.18.%[1]d.2/24 dev wan; ip addr add 192.168.1.1/24 dev lan
		ip link set wan up; ip route add default via 198.18.%[1]d.1
		echo 1 >/proc/sys/net/ipv4/ip_forward
		nft 'add table ip home
			add chain ip home out { type nat hook postrouting priority srcnat; }
			add rule ip home out oifname wan masquerade %[2]s
			add chain ip home in { type filter hook input priority filter; policy drop; }'`, n, ports)
	h := &home{t: t, router: router.Enter, computer: computer.Enter, buffer: time.Second}
	h.shape(kbps)
	return h
}

func (h *home) shape(kbps int) {
	h.kbps = kbps
	shape(h.t, h.router, "wan", kbps, h.buffer)
}

// shape limits what leaves by an interface.
func shape(t *testing.T, in []string, device string, kbps int, buffer time.Duration) {
	burst := max(5<<10, kbps*5/8) // 5 ms of a fast link, or a late timer would slow it
	on(t, in...).Shape(device, kbps, burst, burst+kbps*int(buffer.Milliseconds())/8)
}

// counters returns the bytes that have left by the uplink, and those waiting to.
func (h *home) counters() (sent, waiting int) {
	var qdiscs []struct{ Bytes, Backlog int }
	if err := json.Unmarshal(shell(h.t, h.router, "tc -s -j qdisc show dev wan"), &qdiscs); err != nil {
		h.t.Fatal(err)
	}
	return qdiscs[0].Bytes, qdiscs[0].Backlog
}

// queue returns how long a packet from elsewhere in the house would now wait.
func (h *home) queue() time.Duration {
	_, waiting := h.counters()
	return time.Duration(waiting) * 8 * time.Millisecond / time.Duration(h.kbps)
}
