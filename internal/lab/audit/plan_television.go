//go:build linux

package main

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"layermesh/internal/lab/rig"
)

// televisions asks two relays for every segment that either lists, while each in turn loses the mesh or restarts.
var televisions = &plan{name: "televisions", cores: 2, originKbps: 8000, settings: []string{twoRelays}, tests: append(slices.Clip(usual), hlsTrue), write: func(s *script) {
	var began int64
	s.at(0, func() { began = time.Now().UnixMilli() })
	s.begin(4, s.startEncoder)
	s.at(0, func() { s.startRelay(relayHost) }, func() { s.startRelay(otherRelayHost) })
	sets := []*television{{world: s.world, variant: 0}, {world: s.world, variant: 2}}
	for _, tv := range sets {
		s.at(20, func() { go tv.watch(s.hlsPath()) })
		s.at(125, tv.judge)
	}
	for host, away := range map[int]span{relayHost: {70, 75}, otherRelayHost: {35, 47}} {
		tv := &television{world: s.world, variant: 1, only: host}
		s.at(20, func() { go tv.watch(s.hlsPath()) })
		s.at(125, func() { tv.judgeAlone(span{began + 1000*away.from, began + 1000*away.to}, sets[0].groupEnds()) })
	}
	s.at(35, func() { s.strand(stranded, otherRelayHost) })
	s.at(47, func() { s.strand(rescued, otherRelayHost) })
	s.send(70, killed, relayHost)
	s.at(75, func() { s.startRelay(relayHost) })
	s.crash(105.5, 106.5)
	s.at(126, s.stopOrigin)
}}

// hlsPath returns the folder of the playlists, which the first relay has logged.
func (w *world) hlsPath() string {
	path := regexp.MustCompile(`/hls/\w+/`).FindString(w.running[relayHost].Log())
	if path == "" {
		must(errors.New("the relay did not log its HLS address"))
	}
	return path
}

func askRelay(host int, path string) (int, []byte) {
	return rig.Outcome(client.Get("http://" + address(host) + ":8083" + path))
}

// entry is an address in a playlist. One of video holds as many segments as its duration says: a group is listed as one.
type entry struct {
	name     string
	segments int
}

// listed returns the entries of a playlist, or none if it is refused.
func listed(host int, path string) (entries []entry) {
	status, body := askRelay(host, path)
	if status != http.StatusOK {
		return nil
	}
	var seconds float64
	for _, line := range strings.Split(string(body), "\n") {
		fmt.Sscanf(line, "#EXTINF:%g", &seconds)
		if line != "" && line[0] != '#' {
			entries = append(entries, entry{line, int(math.Round(seconds * 1000 / segmentMs))})
		}
	}
	return entries
}

// latest returns the entries that hold the last so many segments.
func latest(entries []entry, segments int) []entry {
	first := len(entries)
	for first > 0 && segments > 0 {
		first--
		segments -= entries[first].segments
	}
	return entries[first:]
}

// television reads one variant as a cache in front of both relays would, or as a player at one of them.
type television struct {
	*world
	variant int
	only    int // the host of that one, or 0

	mu      sync.Mutex
	numbers []int // of which it got the pictures
	ends    []int // of the entries that held them
}

var segmentName = regexp.MustCompile(`(\d)/(\d+)[^/]*$`)

func (tv *television) watch(folder string) {
	type fetch struct {
		host int
		name string
	}
	done, sums := map[fetch]bool{}, map[string][sha256.Size]byte{}
	for range time.Tick(segmentMs * time.Millisecond) {
		for _, host := range []int{relayHost, otherRelayHost} {
			if tv.only != 0 && host != tv.only {
				continue
			}
			variants := listed(host, folder+"live.m3u8")
			if len(variants) <= tv.variant {
				continue
			}
			for _, e := range latest(listed(host, folder+variants[tv.variant].name), 4) {
				name := e.name
				if done[fetch{host, name}] {
					continue
				}
				request, err := http.NewRequest("GET", "http://"+address(host)+":8083"+folder+name, nil)
				must(err)
				if tv.only == 0 {
					request.Header.Set("Via", "1.1 audit")
					request.Header.Set("Layermesh-Last-Resort", "0")
				}
				response, err := client.Do(request)
				status, stream := rig.Outcome(response, err)
				if tv.only != 0 && status != 0 {
					tv.observe(hlsTrue, status == http.StatusOK, "a player asked for %s, which was listed, and got %d", name, status)
				}
				if status != http.StatusOK {
					continue
				}
				done[fetch{host, name}] = true
				got, sum := response.Request.URL.Path, sha256.Sum256(stream) // after any redirection
				if before, ok := sums[got]; ok {
					tv.observe(hlsTrue, before == sum, "%s was asked for twice, and its bytes compared", got)
				}
				sums[got] = sum
				tv.check(got, e.segments, stream)
			}
		}
	}
}

// check looks in a transport stream for pieces of the pictures that the encoder made under its number, and the next ones if it holds several.
func (tv *television) check(name string, segments int, stream []byte) {
	const packetLen = 188
	var payload []byte
	for packet := range slices.Chunk(stream[:len(stream)/packetLen*packetLen], packetLen) {
		header := 4
		if packet[3]&0x20 != 0 {
			header += 1 + int(packet[4])
		}
		payload = append(payload, packet[min(header, packetLen):]...)
	}
	m := segmentName.FindStringSubmatch(name)
	if m == nil {
		must(errors.New("cannot tell the layer and number of " + name))
	}
	layer, _ := strconv.Atoi(m[1])
	seq, _ := strconv.Atoi(m[2])
	if layer == 0 {
		tv.observe(hlsTrue, tv.only != 0, "%s is a blank, which only a player may be given", name)
		return
	}
	for i := range segments {
		tv.find(name, seq+i, layer, payload)
	}
	tv.mu.Lock()
	defer tv.mu.Unlock()
	tv.ends = append(tv.ends, seq+segments-1)
}

// find looks for the pictures of one segment.
func (tv *television) find(name string, seq, layer int, payload []byte) {
	const pieceLen = 24
	if made := tv.encoder.layer(seq, layer); made != nil {
		_, pictures, _ := bytes.Cut(made, []byte("mdat"))
		pictures, _, _ = bytes.Cut(pictures, []byte("ftyp"))
		found := 0
		for i := range 8 { // some may lie across the end of a picture
			if at := len(pictures) * (i + 1) / 10; bytes.Contains(payload, pictures[at:at+pieceLen]) {
				found++
			}
		}
		tv.observe(hlsTrue, found >= 5, "%s had %d of 8 pieces of the encoder's pictures of %d", name, found, seq)
	}
	tv.mu.Lock()
	defer tv.mu.Unlock()
	tv.numbers = append(tv.numbers, seq)
}

func (tv *television) judge() {
	const owed = 95 // of the 105 s for which it is on
	tv.mu.Lock()
	defer tv.mu.Unlock()
	got := slices.Compact(slices.Sorted(slices.Values(tv.numbers)))
	tv.observe(hlsTrue, len(got) >= owed && got[len(got)-1]-got[0] == len(got)-1, "with one relay always well, a television got %v", got)
}

// groupEnds returns the last number of each entry, in order.
func (tv *television) groupEnds() []int {
	tv.mu.Lock()
	defer tv.mu.Unlock()
	return slices.Sorted(slices.Values(tv.ends))
}

// judgeAlone lets a player at one relay lack only what was on its way while that relay was away.
// An entry is listed a quarter of a second after its last segment is due, and the player asks only once a second.
func (tv *television) judgeAlone(away span, ends []int) {
	const first, last, fetchedMs = 15, 112, 250 + segmentMs + 100
	dues := tv.encoder.dueTimes()
	tv.mu.Lock()
	defer tv.mu.Unlock()
	for seq := first; seq <= last; seq++ {
		i, _ := slices.BinarySearch(ends, seq)
		excused := i < len(ends) && away.from < dues[ends[i]]+fetchedMs && dues[seq]-delayMs <= away.to+segmentMs/2
		tv.observe(hlsTrue, excused || slices.Contains(tv.numbers, seq), "a player at %s was owed the pictures of %d", address(tv.only), seq)
	}
}
