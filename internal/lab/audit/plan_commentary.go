//go:build linux

package main

import (
	"bytes"
	"encoding/binary"
)

const chooseCommentary = "--sound-track=es"

// commentaries kills the leader, takes every member's disk in turn, and then cuts the power, while the feed has a commentary.
// Every member must export all of it, and a new relay must serve all of it.
var commentaries = archived(groupPlan("commentaries", 3, func(s *script) {
	const feed = "/run/feed.ts"
	shell("ffmpeg -v error -f lavfi -i testsrc2=s=320x180:r=%d -f lavfi -i sine=r=48000 -f lavfi -i anoisesrc -map 0 -map 1 -map 2 -t 150 -c:v libx264 -preset ultrafast -c:a mp2 %s", framesEach, feed)
	s.encoder.commentated = true
	s.beginGroup(func() { s.encode(feed, "--commentary", "2,es,Español") })
	everything := func() {
		each(upTo(3), func(m int) { s.export(export{host: memberHost + m, layer: m + 1, commentary: true}) })
	}
	s.at(5, func() {
		s.group.order(true, 0, "add", "relay", "http://"+address(relayHost)+":8083")
		s.link = s.group.presentLink(0)
		s.startRelay(relayHost)
		s.startViewer(8, middling, chooseCommentary)
	})
	s.strike(14, 26, onAck(death), 0)
	for m := range 3 {
		s.at(float64(32+22*m), func() { onAck(blanking)(s, m)() }, s.awaitWhole, everything)
	}
	s.strike(100, 102, onAck(powerCut), 0, 1, 2)
	served := func() { s.replay("sound", 1, func(seq int) []byte { return s.encoder.numbered(seq).commentary }) }
	s.at(110, everything, served)
	s.send(115, killed, relayHost)
	s.at(115, func() { s.startRelay(relayHost) })
	s.at(125, served)
	s.endGroup(135, 0, 1, 2)
	s.at(135, everything, func() { s.exportAll(listedMatch{}) })
}, replays))

// splitCommentary takes the lmst boxes out of a base, as docs/commentary.md says that the origin does, and returns their track.
func splitCommentary(layer []byte) (base, track []byte) {
	for len(layer) > 0 {
		box := layer[:binary.BigEndian.Uint32(layer)]
		if layer = layer[len(box):]; string(box[4:8]) == "lmst" {
			track = append(track, bytes.SplitN(box[8:], []byte{0}, 3)[2]...)
		} else {
			base = append(base, box...)
		}
	}
	return base, track
}
