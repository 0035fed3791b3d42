package hls

import (
	"regexp"
	"strconv"
	"testing"
	"time"

	"layermesh/internal/video/media"
)

// RFC 8216, 4.3.4.2.
func TestNoSegmentIsOverItsVariantsBandwidth(t *testing.T) {
	for _, understated := range []int{1, 4} {
		all := steady(12)
		for i, seg := range all {
			h := seg.Heading
			h.Format.Ladder = nil
			for _, kbps := range seg.Format.Ladder {
				h.Format.Ladder = append(h.Format.Ladder, kbps/understated)
			}
			all[i] = must(h.Sign(signer, "final", media.Layers(seg, len(seg.Sizes))))
		}
		s := newSite(all, nil)
		said := regexp.MustCompile(`:BANDWIDTH=(\d+),`).FindAllStringSubmatch(s.ask("live.m3u8").Body.String(), -1)
		for j, variant := range s.list("live.m3u8") {
			for _, name := range s.list(variant) {
				if bits := 8 * s.ask(name).Body.Len(); bits > must(strconv.Atoi(said[j][1])) {
					t.Errorf("%s has %d bits, with %s", name, bits, said[j][0])
				}
			}
		}
	}
}

func TestThePeakOfShortSegmentsIsTakenOverHalfATargetDuration(t *testing.T) {
	var p peak
	for _, bytes := range []int{100, 100, 100, 700, 100, 100, 100, 100} {
		p.add(bytes, 250*time.Millisecond)
	}
	if p.bits != 8000 {
		t.Errorf("it is %v bits a second", p.bits)
	}
}
