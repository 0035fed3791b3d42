//go:build linux

package main

import (
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"layermesh/internal/lab/rig"
)

// partition lets some hosts reach only each other, or ends that. The encoder is
// on the router, and always reaches the origin.
func (w *world) partition(kind string, hosts ...int) { w.filter("far", kind, kind == cut, hosts) }

// strand takes UDP from some viewers, or gives it back. The trackers speak TCP.
func (w *world) strand(kind string, hosts ...int) { w.filter("alone", kind, kind == stranded, hosts) }

// filter adds hosts to one of the router's sets, or takes them out.
func (w *world) filter(set, kind string, add bool, hosts []int) {
	for _, host := range hosts {
		w.note(event{Kind: kind, Node: w.running[host].Name})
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

// hideTrackers takes TCP and visits by UDP from everyone, so that word of a pause can come only through the mesh.
func (w *world) hideTrackers() {
	w.note(event{Kind: hidden})
	shell("nft 'add rule ip audit router ip protocol tcp drop; add rule ip audit router ct mark 1 drop'")
}

// throttle slows a host's download or its upload, and returns what undoes that.
func (w *world) throttle(host, kbps int, upload bool) (undo func()) {
	at, device, name := w.router, fmt.Sprint("h", host), w.running[host].Name
	if upload {
		at, device = w.hosts[host], "eth0"
	}
	w.note(event{Kind: hindered, Node: name, Text: fmt.Sprintf("%d kbit/s at %s", kbps, device)})
	at.Shape(device, kbps, 1600, 16000)
	return func() {
		at.Shell("tc qdisc del dev %s root", device)
		w.note(event{Kind: relieved, Node: name})
	}
}

// detour is the delay in milliseconds on the way from each host to the lone tracker, and back.
type detour struct{ there, back [hostCount]atomic.Int64 }

// divert sends all that is for the lone tracker by way of the audit, unknown to either end.
// Not every kernel can delay packets, and the audit passes on only TCP.
func divert() *detour {
	d := new(detour)
	l, err := net.Listen("tcp", ":8082")
	must(err)
	shell(`nft 'add chain ip audit detour { type nat hook prerouting priority -100; }
		add rule ip audit detour ip daddr %s tcp dport 8082 redirect
		insert rule ip audit router ip daddr %[1]s udp dport 8082 drop'`, address(trackerHost))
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
	rig.Carry(from, to, func() time.Duration { return time.Duration(ms.Load()) * time.Millisecond })
}
