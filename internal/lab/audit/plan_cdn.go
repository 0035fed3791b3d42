//go:build linux

package main

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
)

const ownCDN = "LAYERMESH_ORIGIN_CDN=http://" + outside

// badCDN has a CDN fill in for eight viewers who are short of upload, and carry three who have no UDP, while it fails in seven ways.
var badCDN = &plan{name: "cdn", cores: 1, originKbps: 5000, tests: append(slices.Clip(usual), fewRequests),
	settings: []string{ownCDN, "LAYERMESH_ORIGIN_CDN_FILL=all"}, write: func(s *script) {
		const video = ".layer .video"
		c, dependants := newCDN(s.world), []int{8, 9, 10}
		enlist("alone", true, dependants...)
		s.at(0, s.startOrigin, s.encoder.restart)
		for host := range 11 {
			s.join(2+float64(host)/4, host, 2*baseKbps)
		}
		s.at(45, func() {
			for _, host := range dependants {
				name := s.running[host].Name
				requests := s.count(func(e event) bool { return e.Kind == fetched && e.Node == name })
				s.observe(fewRequests, requests*2 <= 5*s.encoder.newest(), "%s made %d requests for %d segments", name, requests, s.encoder.newest())
			}
		})
		c.fail(s, 45, 57, &cdnFault{"deaf to ranges", func(_ *cdn, r *http.Request, body []byte) []byte {
			r.Header.Del("Range")
			return body
		}})
		for i, fault := range []*cdnFault{
			only("corrupt", video, stained), only("a segment behind", video+" .manifest", mistaken),
			only("a byte out", video, func(_ *cdn, _ *http.Request, body []byte) []byte { return append([]byte{0}, body...) }),
			only("cutting files short", video, func(_ *cdn, _ *http.Request, body []byte) []byte { return body[:len(body)/4] }),
			{"frozen", frozen}, {"dead", dead},
		} {
			c.fail(s, float64(60+25*i), float64(72+25*i), fault, dependants...)
		}
		s.crash(215.5, 216.5)
		s.at(235, s.stopOrigin)
	}}

// commentary has three viewers choose one, which the CDN then corrupts, mistakes, holds back and refuses. Then the origin crashes.
var commentary = &plan{name: "commentary", cores: 2, originKbps: 8000, tests: append(slices.Clip(usual), languages), settings: []string{ownCDN}, write: func(s *script) {
	const seconds, file = 150, "/run/match.mp4"
	var cues strings.Builder
	for n := range seconds {
		fmt.Fprintf(&cues, "%d\n00:%02d:%02d,200 --> 00:%02[2]d:%02[3]d,800\n%s%d\n\n", n+1, n/60, n%60, saying, n)
	}
	must(os.WriteFile("/run/cues.srt", []byte(cues.String()), 0o600))
	shell(`ffmpeg -nostdin -v error -f lavfi -i testsrc2=s=320x180:r=%d -f lavfi -i sine=500:r=48000 -f lavfi -i sine=1500:r=48000 -i /run/cues.srt -t %d -map 0 -map 1 -map 2 -map 3 \
		-c:v libx264 -preset ultrafast -c:a aac -aac_coder fast -c:s mov_text -metadata:s:a:0 language=eng -metadata:s:a:1 language=spa -metadata:s:s:0 language=deu %s`, framesEach, seconds, file)
	c, listeners := newCDN(s.world), []int{5, 6, 7}
	s.begin(5, func() { s.encode(file) })
	for _, host := range listeners {
		recording := fmt.Sprintf("/run/%d.mp4", host)
		s.at(5, func() {
			s.startViewer(host, fast, "--sound-track", "es", "-o", recording)
			s.note(event{Kind: listens, Node: s.running[host].Name})
		})
		s.at(140, func() {
			recorded, _ := os.ReadFile(recording)
			s.observe(languages, len(recorded) > 0 && !bytes.Contains(recorded, []byte(stain)), "%s has %d bytes, or some that the CDN made up", recording, len(recorded))
		})
	}
	for i, fault := range []*cdnFault{only("corrupt", ".sound", stained), only("a segment behind", ".sound", mistaken), only("frozen", ".sound", frozen), {"dead", dead}} {
		c.fail(s, float64(25+22*i), float64(35+22*i), fault)
	}
	s.crash(115.5, 116.5)
	s.at(140, s.stopOrigin)
}}
