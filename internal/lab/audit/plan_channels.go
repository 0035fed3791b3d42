//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const secondData = disk + "/second"

// channels kills an origin that has two channels, and cuts its power, just as one or the other acknowledges a segment.
// The second channel has its own encoder, viewers and record, which is held to the same promises.
var channels = &plan{name: "channels", cores: 1, originKbps: 8000, blockDevice: true, roomy: true, tests: append(slices.Clip(usual), nothingLost, secondChannel), write: func(s *script) {
	second, judge := s.addChannel()
	both := map[string]*world{"first.toml": s.world, "second.toml": second}
	start := func() { s.startChannels(both) }
	s.at(0, start, s.encoder.restart)
	s.at(3.4, second.encoder.restart) // so that the two differ in numbers and in phase
	for host := range 4 {
		s.join(4+float64(host)/4, host, fast)
		s.at(4+float64(host)/4, func() { second.startViewer(4+host, fast) })
	}
	for i, outage := range []float64{1, 1, 3, 2, 12} {
		from := float64(16 + 15*i)
		s.at(from, []*world{second, s.world}[i%2].encoder.awaitAck, func() { second.note(event{Kind: killed, Node: origin}) }, s.killOrigin)
		if i >= 2 {
			s.at(from, s.disk.cutPower)
		}
		s.at(from, func() { second.note(event{Kind: surveyed, IDs: second.encoder.segmentsIn(secondData)}) })
		s.at(from+outage, start)
		s.at(from+outage+8, s.encoder.probeSoon, second.encoder.probeSoon)
	}
	s.at(112, judge, s.stopOrigin)
}}

// addChannel writes the settings of two channels. It returns the second's world, and what checks its record.
func (w *world) addChannel() (second *world, judge func()) {
	const settings = "data = '%s'\nlisten = '%s:%d'\nadmin = '%[2]s:%[4]d'\n"
	must(os.WriteFile("/run/first.toml", fmt.Appendf(nil, settings+"upload_mbps = %s\nother_channels = ['second.toml']\n", dataDir, address(originHost), 8080, 8081, mbps(w.plan.originKbps)), 0o600))
	must(os.WriteFile("/run/second.toml", fmt.Appendf(nil, settings, secondData, address(originHost), 8090, 8091), 0o600))
	shell("mkdir %[1]s; echo %[2]s >%[1]s/ingest.token; sync -f %[1]s", secondData, token)
	f, err := os.Create(filepath.Join(w.logs, "second.jsonl"))
	must(err)
	r := &recorder{out: json.NewEncoder(f)}
	p := &plan{originKbps: w.plan.originKbps, tests: append(slices.Clip(usual), nothingLost)}
	second = &world{processes: &processes{recorder: r, plan: p, program: w.program, logs: w.logs}, encoder: newEncoder(r, p, originHost)}
	second.encoder.admin = "http://" + address(originHost) + ":8091"
	return second, func() {
		r.note(event{Kind: ended})
		events, err := readRecord(f.Name())
		must(err)
		var said strings.Builder
		v := check(p, events)
		v.print(&said)
		w.observe(secondChannel, len(v.broken) == 0, "%s shows:\n%s", f.Name(), &said)
	}
}

// startChannels starts the origin, and waits for the link of each channel, which is named by its settings file.
func (w *world) startChannels(channels map[string]*world) {
	lines := make(chan string, len(channels))
	channels["second.toml"].note(event{Kind: started, Node: origin})
	w.start(originHost, origin, w.plan.originKbps, func(line []byte) { lines <- string(line) }, "origin", "-c", "/run/first.toml")
	for range channels {
		select {
		case line := <-lines:
			words := strings.Fields(line)
			channel := channels[filepath.Base(strings.TrimSuffix(words[0], ":"))]
			channel.link = words[1]
			channel.note(event{Kind: linked, Text: channel.link})
		case <-w.running[originHost].gone:
			must(errors.New("the origin did not start; see origin.log"))
		}
	}
}
