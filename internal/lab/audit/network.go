//go:build linux

package main

import (
	"fmt"
	"net"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// router joins the hosts. It counts what they send, and can drop it or slow it down.
type router struct{ *processes }

// build makes the hosts, and the sets that the faults put them in.
func (r *router) build() {
	shell(`mount -t proc none /proc; mount -t tmpfs none /run
		ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward
		for set in far alone office strict severed mute lossy; do nft "add table ip audit; add set ip audit $set { type ipv4_addr; }"; done
		nft 'add chain ip audit router { type filter hook forward priority 0; }
			add chain ip audit apart
			add rule ip audit apart ip saddr @far ip daddr != @far drop
			add rule ip audit apart ip saddr != @far ip daddr @far drop
			add rule ip audit apart ip saddr @mute drop
			add rule ip audit apart ip saddr @lossy numgen random mod 10 0 drop
			add rule ip audit apart ip daddr @lossy numgen random mod 10 0 drop
			add rule ip audit apart accept
			add set ip audit sent { type ipv4_addr; flags dynamic; }
			add rule ip audit router ip saddr @severed ip daddr != @severed tcp dport %[1]d drop
			add rule ip audit router ip saddr != @severed ip daddr @severed tcp dport %[1]d drop
			add rule ip audit router ip saddr @severed ip daddr != @severed tcp sport %[1]d drop
			add rule ip audit router ip saddr != @severed ip daddr @severed tcp sport %[1]d drop
			add rule ip audit router tcp dport %[1]d jump apart
			add rule ip audit router tcp sport %[1]d jump apart
			add rule ip audit router update @sent { ip saddr counter }
			add rule ip audit router ip saddr @far ip daddr != @far drop
			add rule ip audit router ip saddr != @far ip daddr @far drop
			add rule ip audit router ip saddr @alone ip protocol udp drop
			add rule ip audit router ip daddr @alone ip protocol udp drop
			add rule ip audit router ip saddr @office ip daddr != @office ip protocol udp drop
			add rule ip audit router ip saddr != @office ip daddr @office ip protocol udp drop
			add rule ip audit router ip saddr @strict ip daddr @strict drop'`, memberPort)
	for host := range routerHost { // with no GSO on the wire, so that the router counts each packet's headers
		shell(`ip netns add h%[1]d; ip link add h%[1]d type veth peer eth0 netns h%[1]d
			ip addr add %[2]s.1/24 dev h%[1]d; ip link set h%[1]d up
			printf '%%s\n' 'link set lo up' 'link set eth0 up gso_max_segs 1' 'addr add %[2]s.2/24 dev eth0' \
				'route add default via %[2]s.1' | ip -n h%[1]d -batch -`, host, network(host))
	}
}

// countUploads notes every second what each host has sent. The encoder is on the router, so its answers are left out, as is what members send each other.
func (r *router) countUploads() {
	counter := regexp.MustCompile(`([\d.]+) counter packets \d+ bytes (\d+)`)
	for range time.Tick(time.Second) {
		asked := time.Now().UnixMilli()
		out, err := exec.Command("nft", "list", "set", "ip", "audit", "sent").Output()
		must(err)
		for _, m := range counter.FindAllStringSubmatch(string(out), -1) {
			if name, ok := r.residents.Load(m[1]); ok {
				bytes, err := strconv.ParseInt(m[2], 10, 64)
				must(err)
				r.note(event{Kind: counted, Node: name.(string), Bytes: bytes, Ms: time.Now().UnixMilli() - asked})
			}
		}
	}
}

// partition lets some hosts reach only each other, or ends that. The encoder is
// on the router, and always reaches the origin.
func (r *router) partition(kind string, hosts ...int) { r.filter("far", kind, kind == cut, hosts) }

// strand takes UDP from some viewers, or gives it back. The trackers speak TCP.
func (r *router) strand(kind string, hosts ...int) { r.filter("alone", kind, kind == stranded, hosts) }

// sever lets some members' ports for each other reach only those members, or ends that. Viewers and encoders still reach them.
func (r *router) sever(kind string, members ...int) {
	r.filter("severed", kind, kind == cut, hostsOf(members))
}

// filter adds hosts to one of the router's sets, or takes them out.
func (r *router) filter(set, kind string, add bool, hosts []int) {
	for _, host := range hosts {
		r.note(event{Kind: kind, Node: r.running[host].name})
	}
	enlist(set, add, hosts...)
}

// enlist is filter with no record, for a network that is no fault and excuses nothing.
func enlist(set string, add bool, hosts ...int) {
	var addresses []string
	for _, host := range hosts {
		addresses = append(addresses, address(host))
	}
	shell("nft %s element ip audit %s '{ %s }'", map[bool]string{true: "add", false: "delete"}[add], set, strings.Join(addresses, ","))
}

// hideTrackers takes TCP from everyone, so that word of a pause can come only through the mesh.
func (r *router) hideTrackers() {
	r.note(event{Kind: hidden})
	shell("nft add rule ip audit router ip protocol tcp drop")
}

// throttle slows a host's download or its upload, and returns what undoes that.
func (r *router) throttle(host, kbps int, upload bool) (undo func()) {
	tc, device, name := "tc", fmt.Sprint("h", host), r.running[host].name
	if upload {
		tc, device = "tc -n "+device, "eth0"
	}
	r.note(event{Kind: hindered, Node: name, Text: fmt.Sprintf("%d kbit/s at %s", kbps, device)})
	shell("%s qdisc add dev %s root tbf rate %dkbit burst 1600 limit 16000", tc, device, kbps)
	return func() {
		shell("%s qdisc del dev %s root", tc, device)
		r.note(event{Kind: relieved, Node: name})
	}
}

// detour is the delay in milliseconds on the way from each host to the lone tracker, and back.
type detour struct{ there, back [hostCount]atomic.Int64 }

// divert sends all that is for the lone tracker by way of the audit, unknown to either end.
// Not every kernel can delay packets.
func divert() *detour {
	d := new(detour)
	l, err := net.Listen("tcp", ":8082")
	must(err)
	shell(`nft 'add chain ip audit detour { type nat hook prerouting priority -100; }
		add rule ip audit detour ip daddr %s tcp dport 8082 redirect'`, address(trackerHost))
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			far, err := net.Dial("tcp", address(trackerHost)+":8082")
			if err != nil {
				near.Close()
				continue
			}
			host := near.RemoteAddr().(*net.TCPAddr).IP.To4()[2]
			go delay(near, far, &d.there[host])
			go delay(far, near, &d.back[host])
		}
	}()
	return d
}

func delay(from, to net.Conn, ms *atomic.Int64) {
	type parcel struct {
		data []byte
		due  time.Time
	}
	underway := make(chan parcel, 1024)
	defer close(underway)
	go func() {
		defer to.Close()
		for p := range underway {
			time.Sleep(time.Until(p.due))
			to.Write(p.data)
		}
	}()
	for {
		data := make([]byte, 1<<14)
		n, err := from.Read(data)
		if err != nil {
			return
		}
		underway <- parcel{data[:n], time.Now().Add(time.Duration(ms.Load()) * time.Millisecond)}
	}
}
