package swarm

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"strconv"

	"layermesh/internal/lab/gateway"
	"layermesh/internal/lab/scenario"
	sockets "layermesh/internal/network/host"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
)

// gatewayServer is where real viewers come in: a gateway, and the web server in front of it.
type gatewayServer struct {
	link    streamlink.Link
	gateway *gateway.Gateway
	stop    func() // the server
}

// openGateway returns nil if the host is to have none.
func (h *host) openGateway() (*gatewayServer, error) {
	if h.Gateway == "" || h.Rank != h.origin() {
		return nil, nil
	}
	listener, err := sockets.Listen(h.Gateway)
	if err != nil {
		return nil, err
	}
	address := listener.Addr().String()
	if bound := listener.Addr().(*net.TCPAddr); bound.IP.IsUnspecified() {
		name, _, _ := net.SplitHostPort(h.Hosts[h.Rank])
		address = net.JoinHostPort(name, strconv.Itoa(bound.Port))
	}
	d := &gatewayServer{link: streamlink.Link{Stream: h.env.Stream, Trackers: []string{"http://" + address}}}
	d.gateway = gateway.Open(gateway.Config{
		Link: d.link, Key: h.env.Key, RTC: rtc.Config{Listen: net.JoinHostPort(h.UDP, "0"), Loopback: true},
		Now: h.run.Now, World: h.env.World, Carrier: h.newCarrier(), WebRTC: h.Scenario.Network.Wire == scenario.WebRTC,
	})
	mux := http.NewServeMux()
	mux.Handle(streamlink.TrackerPath, d.gateway)
	if h.Page != nil {
		mux.Handle("/", h.Page)
	}
	d.stop = serve(listener, mux)
	return d, nil
}

func (d *gatewayServer) close() {
	d.stop()
	d.gateway.Close()
}

// serve answers requests until stop is called. A run goes on without its visitors, so failure is silent.
func serve(listener net.Listener, handler http.Handler) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	go httpd.Serve(ctx, listener, handler, slog.New(slog.DiscardHandler))
	return stop
}
