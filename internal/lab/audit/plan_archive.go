//go:build linux

package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"time"
)

// archived gives a plan disks with room for an archive, and expects exports of it.
func archived(p *plan) *plan {
	p.roomy, p.cores, p.tests = true, 2, append(slices.Clip(p.tests), exportsWhole)
	return p
}

// exportAll has each member of three export a match, each at another layer.
func (s *script) exportAll(match listedMatch) {
	each(upTo(3), func(m int) { s.export(export{host: memberHost + m, match: match, layer: m + 1}) })
}

// awaitRefilled is awaitWhole for a member that has lost its disk. It has as long to get the log, and then copyingMs for the archive.
func (s *script) awaitRefilled(m int) {
	each(upTo(s.plan.members), func(member int) {
		if member == m {
			s.awaitWell(member, copyingMs)
		} else {
			s.awaitWell(member, 0)
		}
	})
}

const copyingMs = 60_000

// awaitWell gives a member recoveryMs, and so much more while it keeps up with the log.
func (s *script) awaitWell(m int, moreMs int64) {
	for began := time.Now(); time.Since(began).Milliseconds() < recoveryMs+moreMs; time.Sleep(100 * time.Millisecond) {
		newest := slices.Max(slices.Collect(maps.Keys(s.encoder.dueTimes())))
		h := healthAt(memberAdmin(m))
		copying := h.Read && h.Seq >= newest-1 && h.Cause == "catching_up"
		if h.Well() || !copying && time.Since(began).Milliseconds() > recoveryMs {
			break
		}
	}
	s.group.expectHealth("", m)
}

// archives takes every member's disk in turn, and then the power from all. A new relay then replays older video.
// Last, each member exports from its own disk alone.
var archives = archived(groupPlan("archives", 3, func(s *script) {
	s.beginGroup(s.startEncoder)
	everything := func() { s.exportAll(listedMatch{}) }
	s.at(10.5, s.takeImages)
	s.strike(14, 26, onAck(death), 0)
	s.strike(30, 41, freezing, 0)
	for m, lose := range []fault{blanking, rollingBack, blanking} {
		s.at(float64(48+27*m), func() { onAck(lose)(s, m)() }, func() { s.awaitRefilled(m) }, everything)
	}
	s.strike(118, 130, onAck(powerCut), 0, 1, 2)
	s.at(140, everything)
	s.at(140, func() {
		s.group.order(true, 0, "add", "relay", "http://"+address(relayHost)+":8083")
		s.link = s.group.presentLink(0)
		s.startRelay(relayHost)
		time.Sleep(10 * time.Second) // from its start, however long the exports took
	}, s.rewind)
	s.endGroup(165, 0, 1, 2)
	s.at(165, everything)
}, replays))

// loneArchive kills one origin, cuts its power, leaves its archive no room, and at last puts back an old image of its disk.
var loneArchive = archived(&plan{name: "lone-archive", originKbps: 8000, blockDevice: true, encoderKeeps: true, tests: usual, write: func(s *script) {
	whole := func() { s.export(export{host: originHost, layer: 3}) }
	holed := func() { s.export(export{host: originHost, layer: 1, diskLost: true}) }
	s.begin(4, s.startEncoder)
	s.at(12, s.encoder.awaitAck)
	s.crash(12, 13)
	s.at(22, s.encoder.awaitAck)
	s.crash(22, 23, s.disk.cutPower)
	s.at(28, func() { shell("fallocate -l 1500M %s/ballast", disk) })
	s.at(36, func() { shell("rm %s/ballast", disk) })
	s.at(40, whole)
	s.crash(44, 56, whole)
	s.at(66, whole, s.disk.snapshot)
	s.crash(82, 83, s.disk.rollBack)
	s.at(100, holed)
	s.at(110, s.stopOrigin, holed)
}})

// rewind observes that a relay gives the base of one segment in twelve that have fallen due. It may ask for patience.
func (s *script) rewind() {
	key, err := base64.RawURLEncoding.DecodeString(regexp.MustCompile(`key=([\w-]+)`).FindStringSubmatch(s.link)[1])
	must(err)
	tag := sha256.Sum256(slices.Concat([]byte("layermesh stream\x00"), key, []byte("audit")))
	const cachedMs = 2000 // the origin and the relay each keep the reach for a second
	past := s.encoder.dueTimes()
	maps.DeleteFunc(past, func(_ int, due int64) bool { return due > time.Now().UnixMilli()-cachedMs })
	for some := range slices.Chunk(slices.Sorted(maps.Keys(past)), 12) {
		path := fmt.Sprintf("/objects/%x/past/1/%d.layer", tag[:8], some[0])
		status, body := askRelay(relayHost, path)
		for limit := time.Now().Add(outageMs * time.Millisecond); status == http.StatusTooManyRequests && time.Now().Before(limit); {
			time.Sleep(200 * time.Millisecond)
			status, body = askRelay(relayHost, path)
		}
		s.observe(replays, bytes.Equal(body, s.encoder.layer(some[0], 1)), "%s got %d and %d bytes, which had to be the encoder's", path, status, len(body))
	}
}
