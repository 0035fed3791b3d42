//go:build !plainudp

package udp

import (
	"bytes"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"layermesh/internal/network/ports"
)

func TestPacketsArriveWithoutGSO(t *testing.T) {
	s := listen(t, "127.0.0.1:0")
	s.noGSO.Store(true)
	checkBatches(t, s)
}

// The kernel refuses GSO on a socket that sends no checksums.
func TestPacketsArriveWhenGSOIsRefused(t *testing.T) {
	s := listen(t, "127.0.0.1:0")
	s.port.Control(func(fd uintptr) {
		if err := unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_NO_CHECK, 1); err != nil {
			t.Fatal(err)
		}
	})
	checkBatches(t, s)
}

func TestAPacketIsKnownToHaveWaited(t *testing.T) {
	const rest = 20 * time.Millisecond
	s := listen(t, ":0")
	if !s.Stamp() {
		t.Fatal("the socket does not stamp")
	}
	s.ReadNow(func([]byte, Path) { t.Error("a packet came from nowhere") })
	// The kernel begins to stamp a little later, and until then gives the time of reading.
	for waited := time.Duration(0); waited < rest; {
		sent := time.Now()
		s.Write([]byte{1}, local(s))
		time.Sleep(rest)
		s.Read(func([]byte, Path) { waited = s.Waited() })
		if waited > time.Since(sent) {
			t.Fatalf("it waited %v, of %v", waited, time.Since(sent))
		}
	}
}

// next returns the path of the next packet.
func next(t *testing.T, s *Socket) (path Path) {
	for !path.Far.IsValid() {
		if _, err := s.Read(func(_ []byte, from Path) { path = from }); err != nil {
			t.Fatal("nothing came")
		}
	}
	return path
}

func TestAnAnswerComesFromTheAddressThatWasCalled(t *testing.T) {
	server, client := listen(t, ":0"), listen(t, "127.0.0.1:0")
	called := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), server.Addr().Port())
	client.Write([]byte{1}, Path{Far: called})
	back, batch := next(t, server), server.NewBatch()
	batch.Queue([]byte{2}, back)
	batch.Queue([]byte{3}, back)
	batch.Flush()
	if got := next(t, client); got.Far != called {
		t.Errorf("it came from %v", got.Far)
	}
}

// This runs itself again in a network of its own, where packets for a host that is not there wait for its ARP.
func TestPacketsThatCannotLeaveHoldUpNoOthers(t *testing.T) {
	const inside = "TEST_IN_OWN_NETWORK"
	if os.Getenv(inside) == "" {
		cmd := exec.Command("sh", "-ec", `ip link set lo up; ip link add near type veth peer name far; ip addr add 192.0.2.1/24 dev near; ip link set near up; ip link set far up
			echo ready; exec "$0" -test.run "$1"`, os.Args[0], t.Name())
		cmd.Env = append(os.Environ(), inside+"=1")
		cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWUSER | unix.CLONE_NEWNET, UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}}
		if out, err := cmd.CombinedOutput(); !bytes.HasPrefix(out, []byte("ready")) {
			t.Skipf("no network can be made here: %v %s", err, out)
		} else if err != nil {
			t.Fatalf("%s", out)
		}
		return
	}
	s, healthy := listen(t, ":0"), listen(t, "127.0.0.1:0")
	s.port.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF, 8<<10) })
	for range 50 {
		s.Write(make([]byte, 1200), Path{Far: netip.MustParseAddrPort("192.0.2.2:9")})
	}
	if s.Write([]byte{1}, local(healthy)); next(t, healthy) != local(s) {
		t.Error("it came from another port")
	}
	for range 10 {
		listen(t, "127.0.0.1:0").Write([]byte{2}, local(s))
		next(t, s)
	}
}

// A server that restarts within its process binds its port again at once.
func TestCloseFreesThePortThoughACallIsUnderWay(t *testing.T) {
	address := ports.Loopback()
	s, inside := listen(t, address), make(chan struct{})
	go s.port.Control(func(uintptr) {
		close(inside)
		time.Sleep(200 * time.Millisecond) // as a thread does that has lost its processor
	})
	<-inside
	s.Close()
	listen(t, address)
}
