package rig

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"
)

// wasEmpty says whether we began in a network namespace that nobody else was using.
var wasEmpty = sync.OnceValue(func() bool {
	addresses, _ := net.InterfaceAddrs()
	interfaces, _ := net.Interfaces()
	return len(addresses) == 0 && len(interfaces) > 0 && !slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 })
})

// Claim comes before any change to our own network. It brings loopback up, or fails and names the target of make that gives a new namespace.
func (h Host) Claim(target string) {
	if h.T.Helper(); !wasEmpty() {
		h.T.Fatal("this rewires the network, so it needs an empty namespace: run make " + target)
	}
	h.Shell("ip link set lo up")
}

// AddLAN gives the host an address, and a default route to nowhere, without which Chromium offers no address.
func (h Host) AddLAN(ip string) {
	h.Shell(`ip link add lan type veth peer name nowhere; ip addr add %s/24 dev lan
		ip link set lan addrgenmode none up; ip link set nowhere addrgenmode none up; ip route add default dev lan`, ip)
}

// Namespace returns a host with a new network, which lasts as long as the test, and the name by which `ip link` knows that.
func (h Host) Namespace() (_ Host, netns string) {
	holder := h.Start(Job{Name: "namespaces"}, "unshare", "--net", "sh", "-c", "echo $$; exec sleep infinity")
	if netns = holder.Next(); netns == "" {
		h.T.Fatal("cannot make a network namespace: ", holder.Log())
	}
	h.Enter = []string{"nsenter", "--net", "--target", netns}
	return h, netns
}

// Attach returns a new host, whose eth0 is wired to a new device of this one. The caller gives that the gateway's address, or a bridge.
func (h Host) Attach(device, ip, gateway string) Host {
	computer, netns := h.Namespace()
	h.Shell("ip link add name %s up type veth peer name eth0 netns %s", device, netns)
	computer.Shell(`printf '%%s\n' 'link set lo up' 'link set eth0 up' 'addr add %s/24 dev eth0' 'route add default via %s' | ip -batch -`, ip, gateway)
	return computer
}

// Shape limits what leaves by a device. The burst and the queue are in bytes.
func (h Host) Shape(device string, kbps, burst, queue int) {
	h.Shell("tc qdisc replace dev %s root tbf rate %dkbit burst %d limit %d", device, kbps, burst, queue)
}

// A Count is one of the firewall's. That of an element of a set has its address.
type Count struct {
	Address        string
	Packets, Bytes int64
}

func (c Count) Megabits() float64 { return float64(c.Bytes) / 125_000 }

var counter = regexp.MustCompile(`(\S*) counter packets (\d+) bytes (\d+)`)

// Counts returns those in a part of the firewall, such as "set ip audit sent", in order.
func (h Host) Counts(part string) (counts []Count) {
	for _, m := range counter.FindAllSubmatch(h.Shell("nft list %s", part), -1) {
		packets, _ := strconv.ParseInt(string(m[2]), 10, 64)
		bytes, _ := strconv.ParseInt(string(m[3]), 10, 64)
		counts = append(counts, Count{string(m[1]), packets, bytes})
	}
	return counts
}

// Filter adds a table of rules to the firewall, at a hook such as input or output. It returns what reads their counters.
// The table is there until Unfilter, or the end of the test.
func (h Host) Filter(table, hook string, rules ...string) (read func() []Count) {
	script := fmt.Sprintf("add table inet %[1]s; add chain inet %[1]s rules { type filter hook %[2]s priority 0; }", table, hook)
	for _, rule := range rules {
		script += fmt.Sprintf("; add rule inet %s rules %s", table, rule)
	}
	h.Shell("nft '%s'", script)
	h.T.Cleanup(func() { h.Unfilter(table) })
	return func() []Count { return h.Counts("table inet " + table) }
}

func (h Host) Unfilter(table string) {
	h.Shell("nft 'add table inet %s; delete table inet %[1]s'", table)
}

// Carry passes on each read after a delay, in order, and closes the far end after the last.
func Carry(from io.Reader, to io.WriteCloser, delay func() time.Duration) {
	type parcel struct {
		due  time.Time
		data []byte
	}
	underway := make(chan parcel, 10_000)
	defer close(underway)
	go func() {
		defer to.Close()
		for p := range underway {
			time.Sleep(time.Until(p.due))
			to.Write(p.data)
		}
	}()
	for buffer := make([]byte, 1<<14); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		underway <- parcel{time.Now().Add(delay()), bytes.Clone(buffer[:n])}
	}
}
