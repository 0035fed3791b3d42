package doctor

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strconv"
	"time"

	"github.com/pion/logging"
	"github.com/pion/stun/v4"
	"github.com/pion/turn/v5"

	"layermesh/internal/network/streamlink"
)

// icePatience allows for several lost packets.
const icePatience = 5 * time.Second

// checkSTUN asks a server for this machine's address, as a viewer would.
func checkSTUN(ctx context.Context, server streamlink.ICEServer) Finding {
	var mapped stun.XORMappedAddress
	err := withClient(ctx, server, func(ctx context.Context, c *turn.Client) error {
		result, err := c.PerformTransactionWithContext(stun.MustBuild(stun.TransactionID, stun.BindingRequest), c.STUNServerAddr(), false, ctx)
		if err != nil {
			return err
		}
		return mapped.GetFrom(result.Msg)
	})
	if err != nil {
		return fail("%s: %v", server.URL, err).so("Start that server, and open its UDP port to all; or name another in ice.")
	}
	return ok("%s sees this machine as %s", server.URL, mapped.IP)
}

// checkTURN takes an address on a server, and gives it back.
func checkTURN(ctx context.Context, server streamlink.ICEServer) Finding {
	var relayed net.Addr
	err := withClient(ctx, server, func(ctx context.Context, c *turn.Client) error {
		allocation, err := c.AllocateWithContext(ctx)
		if err != nil {
			return err
		}
		relayed = allocation.LocalAddr()
		_ = allocation.Close() // or else it expires
		return nil
	})
	if err != nil {
		return fail("%s: %v", server.URL, err).so("See that the server is running, that its port is open to all, and that it knows the user and password in ice.")
	}
	return ok("%s takes the password, and relays from %s", server.URL, relayed)
}

// withClient connects by the transport that the server's address names.
func withClient(ctx context.Context, server streamlink.ICEServer, use func(context.Context, *turn.Client) error) error {
	ctx, cancel := context.WithTimeout(ctx, icePatience)
	defer cancel()
	uri, err := stun.ParseURI(server.URL)
	if err != nil {
		return err
	}
	address := net.JoinHostPort(uri.Host, strconv.Itoa(uri.Port))
	socket, err := openSocket(ctx, uri, address)
	if err != nil {
		return err
	}
	defer socket.Close()
	client, err := turn.NewClient(&turn.ClientConfig{
		STUNServerAddr: address, TURNServerAddr: address, Username: server.Username, Password: server.Password,
		Conn: socket, LoggerFactory: &logging.DefaultLoggerFactory{Writer: io.Discard},
	})
	if err != nil {
		return err
	}
	defer client.Close()
	if err = client.Listen(); err == nil {
		err = use(ctx, client)
	}
	if err != nil && ctx.Err() != nil {
		return errors.New("no answer")
	}
	return err
}

func openSocket(ctx context.Context, uri *stun.URI, address string) (net.PacketConn, error) {
	dial := new(net.Dialer).DialContext
	if uri.IsSecure() {
		dial = new(tls.Dialer).DialContext
	} else if uri.Proto == stun.ProtoTypeUDP {
		return net.ListenPacket("udp4", ":0")
	}
	c, err := dial(ctx, "tcp4", address)
	if err != nil {
		return nil, err
	}
	return turn.NewSTUNConn(c), nil
}
