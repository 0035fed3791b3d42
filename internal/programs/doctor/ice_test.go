package doctor

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/pion/logging"
	"github.com/pion/turn/v5"

	"layermesh/internal/network/ports"
	"layermesh/internal/network/streamlink"
)

func TestSTUNAndTURN(t *testing.T) {
	t.Parallel()
	udp, tcp := must(net.ListenPacket("udp4", "127.0.0.1:0")), must(net.Listen("tcp4", "127.0.0.1:0"))
	addresses := &turn.RelayAddressGeneratorStatic{RelayAddress: net.IPv4(127, 0, 0, 1), Address: "127.0.0.1"}
	server := must(turn.NewServer(turn.ServerConfig{
		Realm: "test", LoggerFactory: &logging.DefaultLoggerFactory{Writer: io.Discard},
		AuthHandler: func(r *turn.RequestAttributes) (string, []byte, bool) {
			return r.Username, turn.GenerateAuthKey("viewer", "test", "secret"), true
		},
		PacketConnConfigs: []turn.PacketConnConfig{{PacketConn: udp, RelayAddressGenerator: addresses}},
		ListenerConfigs:   []turn.ListenerConfig{{Listener: tcp, RelayAddressGenerator: addresses}},
	}))
	defer server.Close()
	check := func(ctx context.Context, server string) Finding {
		return iceChecks([]streamlink.ICEServer{must(streamlink.ParseICEServer(server))})[0].Run(ctx)
	}
	overUDP, overTCP := udp.LocalAddr().String(), tcp.Addr().String()+"?transport=tcp"
	want(t, check(t.Context(), "stun:"+overUDP), OK, "sees this machine as 127.0.0.1")
	want(t, check(t.Context(), "turn:viewer:secret@"+overUDP), OK, "relays from 127.0.0.1")
	want(t, check(t.Context(), "turn:viewer:secret@"+overTCP), OK, "relays from 127.0.0.1")
	want(t, check(t.Context(), "turn:viewer:wrong@"+overUDP), Fail, "user and password")
	want(t, check(t.Context(), "turn:viewer:secret@"+ports.Loopback()+"?transport=tcp"), Fail, "refused")
	want(t, iceChecks(nil)[0].Run(t.Context()), Fail, "coturn")

	mute := must(net.ListenPacket("udp4", "127.0.0.1:0"))
	defer mute.Close()
	soon, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	want(t, check(soon, "stun:"+mute.LocalAddr().String()), Fail, "no answer")
}
