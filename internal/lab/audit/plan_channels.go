//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
)

// channels audits one channel, which nothing excuses, while another of the same origin fails: its feed stops, its disk fills,
// its audience is killed and comes back at once, and its folder is lost, first under the running origin and then across a crash.
var channels = &plan{name: "channels", cores: 2, originKbps: 8000, tests: append(slices.Clip(usual), channelsApart), write: func(s *script) {
	const folder = dataDir + "/channels/south"
	shell(`printf '[[channel]]\nname = "main"\n[[channel]]\nname = "south"\n' >/run/origin.toml; mkdir -p %[1]s; mount -t tmpfs -o size=64m none %[1]s`, folder)
	south, audience := s.beside("south"), []int{10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21}
	start := func() {
		south.note(event{Kind: started, Node: origin})
		s.start(originHost, origin, s.plan.originKbps, nil, append(s.originArgs(), "-c", "/run/origin.toml")...)
		s.awaitLink(originHost)
		s.note(event{Kind: linked, Text: s.link})
	}
	gather := func() { each(audience, func(host int) { south.startViewer(host, []int{meagre, fast}[host%2]) }) }
	s.at(0, start, func() { south.link = s.running[originHost].Next() }, s.encoder.restart, south.encoder.restart, gather)
	for host := range 8 {
		s.join(float64(host)/4, host, []int{fast, slow}[host%2])
	}
	s.at(25, south.encoder.pause)
	s.at(37, south.encoder.restart)
	s.at(50, func() { shell("! cat /dev/zero >%s/ballast 2>/dev/null", folder) })
	s.at(62, func() { shell("rm %s/ballast", folder) })
	s.at(75, func() { south.signal(killed, audience...) }, gather)
	s.at(100.5, func() {
		south.note(event{Kind: diskLost, Node: origin})
		shell("until rm -rf %s/*; do :; done", folder) // a file may be written meanwhile
	})
	s.at(115.5, s.killOrigin, func() { shell("mount -o remount,ro %s", folder) })
	s.at(116.5, start)
	s.at(140, s.stopOrigin, func() {
		south.note(event{Kind: ended})
		events, err := readRecord(filepath.Join(south.router.Logs, "record.jsonl"))
		must(err)
		var said bytes.Buffer
		v := check(&plan{only: true, tests: []string{rightBytes, inOrder, numbering}}, events)
		v.print(&said)
		s.observe(channelsApart, len(v.broken) == 0, "of the channel that failed:\n%s", &said)
	})
}}

// beside returns another channel of the same origin, which has a record of its own.
func (w *world) beside(channel string) *world {
	other := &world{plan: w.plan, settings: w.settings, router: w.router, hosts: w.hosts}
	other.router.Logs = filepath.Join(w.router.Logs, channel)
	must(os.MkdirAll(other.router.Logs, 0o755))
	f, err := os.Create(filepath.Join(other.router.Logs, "record.jsonl"))
	must(err)
	other.recorder = &recorder{out: json.NewEncoder(f)}
	other.encoder = newEncoder(other.recorder, w.plan, originHost)
	other.encoder.admin += "/channels/" + channel
	return other
}
