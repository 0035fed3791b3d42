package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/core/servers"
	"layermesh/internal/lab/rig"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/web"
)

const (
	// An attack builds up before the newcomer arrives, and then lasts over a delay
	// more, so that some segments spend their whole lives under it.
	usualBuildUp = 6 * time.Second
	atItsHeight  = 10 * time.Second
	// What is promised meanwhile.
	firstPicture = 10 * time.Second
	mostLate     = time.Second

	proxyIP = "127.0.250.1"
)

// siege is a broadcast whose public port is under attack.
type siege struct {
	*broadcast
	link          streamlink.Link
	public, admin string
	sources       int
	loneTracker   bool
	buildUp       time.Duration
	viewers       []*viewer
}

// attacks are parts that the stranger plays. The reports come first, while the census is of honest viewers.
var attacks = []string{"false-reports", "idle-connections", "unread-replies", "mute-identities", "prying-offers", "babble"}

func TestNoStrangerStopsTheMatch(t *testing.T) {
	stranger()                // is built before anything is timed
	var sieges sync.WaitGroup // all at once, however few the cores: they mostly wait
	defer sieges.Wait()
	for _, c := range []struct {
		target  string
		sources int
	}{{"origin", 1}, {"origin", 100}, {"tracker", 100}} {
		sieges.Go(func() {
			t.Run(fmt.Sprint(c.target, " from ", c.sources), func(t *testing.T) {
				s := newSiege(t, c.target == "tracker", c.sources)
				for i, attack := range attacks {
					t.Run(attack, func(t *testing.T) { s.withstand(t, attack, ownIP(i)) })
				}
			})
		})
	}
}

// prepare returns an origin of fifteen copies that has yet to start.
func prepare(t *testing.T, ladder []int) *siege {
	s := &siege{public: ports.Loopback(), admin: ports.Loopback(), buildUp: usualBuildUp}
	s.broadcast = newBroadcast(t, ladder, 15, "--admin", s.admin, "--listen", s.public)
	return s
}

func newSiege(t *testing.T, loneTracker bool, sources int) *siege {
	ladder, audience := modestLadder, 6
	if *full {
		ladder, audience = fullLadder, 30
	}
	s := prepare(t, ladder)
	s.sources, s.loneTracker = sources, loneTracker
	fewFiles := []string{"sh", "-c", `ulimit -n 4096 && exec "$@"`, "sh"}
	s.command, s.env = slices.Concat(fewFiles, s.command), append(s.env, "LAYERMESH_ORIGIN_PROXIES="+proxyIP)
	if loneTracker {
		s.public = ports.Loopback()
		s.env = append(s.env, "LAYERMESH_ORIGIN_OWN_TRACKER=false", "LAYERMESH_ORIGIN_TRACKERS=http://"+s.public)
	}
	s.start()
	if s.link = must(streamlink.Parse(s.broadcast.link)); loneTracker {
		start(t, nil, append(fewFiles, program, "tracker", s.broadcast.link, "--listen", s.public, "--proxies", proxyIP, "--upload-mbps", s.mbps(15))...)
	}
	s.seat(audience)
	s.await(s.viewers, "[1-5]", "before any attack")
	return s
}

// seat starts the honest viewers.
func (s *siege) seat(viewers int, flags ...string) {
	for range viewers {
		s.viewers = append(s.viewers, s.watch(nil, append(flags, loopback)...))
	}
}

// withstand holds the broadcast to its promises for the length of one attack.
func (s *siege) withstand(t *testing.T, attack string, newcomer ownIP) {
	began, attackTime := time.Now(), s.buildUp+atItsHeight
	ctx, stop := context.WithTimeout(t.Context(), attackTime)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	// An attacker would have a computer of its own, so it gets only the CPU that is left.
	running.Go(func() { t.Log(s.play(t, "nice", attack, attackTime, fmt.Sprint("-sources=", s.sources))) })
	if attack == "false-reports" && !s.loneTracker { // which shows its census to nobody
		running.Go(func() { s.watchTheCensus(t, ctx) })
	}
	running.Go(func() { s.watchTheOrigin(t, ctx) })

	time.Sleep(s.buildUp)
	s.arrive(t, newcomer)
	<-ctx.Done()
	wantTheBase(t, s.viewers, began)
}

// play runs the stranger under a wrapper, which decides how it shares the CPU.
func (s *siege) play(t *testing.T, wrapper, part string, length time.Duration, flags ...string) string {
	ctx, stop := context.WithTimeout(t.Context(), length+patience)
	defer stop()
	out, err := exec.CommandContext(ctx, wrapper, slices.Concat([]string{stranger(), fmt.Sprint("-for=", length)}, flags, []string{part, s.broadcast.link})...).CombinedOutput()
	if err != nil {
		t.Errorf("the stranger says %v: %s", err, out)
	}
	return strings.TrimSpace(string(out))
}

var stranger = sync.OnceValue(func() string { return build("layermesh/internal/lab/e2e/stranger") })

// watchTheCensus checks that no false report counts for more than one viewer, and that no true one is lost.
func (s *siege) watchTheCensus(t *testing.T, ctx context.Context) {
	const newcomers = 2 // one by a socket, and one by UDP
	// The base on time is unknown while all are joining, and again once liars who are most of the panel fall silent.
	known, knownBy := false, time.Now().Add(10*time.Second)
	for honest := float64(len(s.viewers)); ctx.Err() == nil; time.Sleep(time.Second) {
		metrics, liars := s.port().Metrics(), float64(s.sources)
		audience, ratio, reports := metrics.Sum("viewers"), metrics.Sum("base_on_time_ratio"), metrics.Sum("census_reports")
		known = known || reports > 0
		lost := audience < honest || reports == 0 && liars < honest && time.Now().After(knownBy)
		if lost || audience > honest+newcomers+liars || reports > honest+newcomers+liars || (1-ratio)*reports > liars+0.5 {
			t.Errorf("the audience reads %.0f, and the base on time %.3f from %.0f reports", audience, ratio, reports)
			return
		}
	}
	if !known {
		t.Error("the base on time was never known")
	}
}

func wantTheBase(t *testing.T, viewers []*viewer, since time.Time) {
	for _, v := range viewers {
		if layers := v.Layers(since); strings.Contains(layers, "0") || len(layers) < int(time.Since(since).Seconds())-1 {
			t.Errorf("a viewer played %q", layers)
		}
	}
}

// watchTheOrigin checks that a segment is saved and announced every second.
func (s *siege) watchTheOrigin(t *testing.T, ctx context.Context) {
	var last int
	for moved := time.Now(); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		health := s.port().Health()
		if health.Seq > last {
			last, moved = health.Seq, time.Now()
		}
		if health.Status != "on_air" || time.Since(moved) > s.format.Segment+mostLate {
			t.Errorf("the origin is %q, and has been at segment %d for %v", health.Status, last, time.Since(moved))
			return
		}
	}
}

// port returns the admin port, which is asked on a new connection each time, as by an encoder that had just restarted.
func (s *siege) port() rig.Admin {
	client := &http.Client{Timeout: mostLate, Transport: &http.Transport{DisableKeepAlives: true}}
	return rig.Admin{Client: client, URL: "http://" + s.admin, Token: rig.Token(s.data())}
}

// arrive has an honest newcomer load the page, if it was built, and then watch.
func (s *siege) arrive(t *testing.T, from ownIP) {
	began, client := time.Now(), &http.Client{Transport: &http.Transport{DialContext: from.dial}}
	client.Timeout = firstPicture
	defer client.CloseIdleConnections()
	core, _ := web.Core()
	for _, path := range []string{"/", "/" + core} {
		reply, err := client.Get(s.link.Trackers[0] + path)
		if err == nil {
			_, err = io.Copy(io.Discard, reply.Body)
		}
		if err != nil || reply.StatusCode >= http.StatusInternalServerError {
			t.Errorf("the newcomer cannot load %s: %v %v", path, err, reply)
		}
	}
	loaded, b, link := time.Since(began), *s.broadcast, s.link
	link.Trackers = []string{strings.Replace(link.Trackers[0], s.public, from.forward(t, s.public), 1)}
	b.t, b.link = t, link.String()
	bySocket := b.watch(nil, loopback)
	fingerprint, doors := streamlink.OpenDirect(s.link.Direct[s.link.Trackers[0]])
	link.Direct = map[string]servers.Direct{link.Trackers[0]: streamlink.NewDirect(fingerprint, from.forwardUDP(t, doors[0]))}
	b.link = link.String()
	for _, v := range []*viewer{bySocket, b.watch(nil, loopback)} {
		for ; strings.Trim(v.Layers(began), "0") == ""; time.Sleep(50 * time.Millisecond) {
			if time.Since(began) > firstPicture {
				t.Error("the newcomer has no picture; it has an old link:", v == bySocket)
				return
			}
		}
	}
	t.Logf("the newcomer had the page in %.1f s, and a picture with either link in %.1f s", loaded.Seconds(), time.Since(began).Seconds())
}

// ownIP is an honest newcomer's address. On Linux, all of 127.0.0.0/8 is loopback.
type ownIP byte

func (h ownIP) ip() net.IP { return net.IPv4(127, 0, 200, 1+byte(h)) }

func (h ownIP) dial(ctx context.Context, _, address string) (net.Conn, error) {
	return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: h.ip()}}).DialContext(ctx, "tcp", address)
}

// forward returns an address that leads to another from this one, since
// a watch process cannot choose its own.
func (h ownIP) forward(t *testing.T, to string) string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { l.Close() })
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			go func() {
				defer in.Close()
				if out, err := h.dial(t.Context(), "tcp", to); err == nil {
					go func() { io.Copy(out, in); out.Close() }()
					io.Copy(in, out)
				}
			}()
		}
	}()
	return l.Addr().String()
}

// forwardUDP is forward for a tracker's UDP port. Each of the newcomer's ports has one of its own, as at a NAT.
func (h ownIP) forwardUDP(t *testing.T, to netip.AddrPort) netip.AddrPort {
	near := must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	t.Cleanup(func() { near.Close() })
	go func() {
		mapped, packet := map[netip.AddrPort]*net.UDPConn{}, make([]byte, 2048)
		for n, from, err := near.ReadFromUDPAddrPort(packet); err == nil; n, from, err = near.ReadFromUDPAddrPort(packet) {
			if mapped[from] == nil {
				mapped[from] = must(net.DialUDP("udp", &net.UDPAddr{IP: h.ip()}, net.UDPAddrFromAddrPort(to)))
				defer mapped[from].Close()
				go carryBack(mapped[from], near, from)
			}
			mapped[from].Write(packet[:n])
		}
	}()
	return near.LocalAddr().(*net.UDPAddr).AddrPort()
}

func carryBack(far, near *net.UDPConn, to netip.AddrPort) {
	packet := make([]byte, 2048)
	for n, err := far.Read(packet); err == nil; n, err = far.Read(packet) {
		near.WriteToUDPAddrPort(packet[:n], to)
	}
}
