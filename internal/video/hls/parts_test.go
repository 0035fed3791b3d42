package hls

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

// inGroups returns what an origin signs of a feed, with a letter for each of its segments: v is signed, p is signed after a pause, and - is dropped.
func inGroups(feed []mediatest.Grouped, story string) (all []stream.Segment, signed []mediatest.Grouped) {
	last := stream.Heading{Due: kickOff - time.Second}
	for i, letter := range story {
		if letter == '-' {
			continue
		}
		g := feed[i%len(feed)]
		h := stream.Heading{Seq: last.Seq + 1, Due: last.Due + time.Second, Format: stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{400, 600, 2000, 300}}}
		if len(g.Layers[1]) == 0 {
			h.Format.Ladder = []int{400, 1, 1500, 200}
		}
		if letter == 'p' {
			h.Due += 20 * time.Second
		}
		last = h.After(last, stream.Contents{Breaks: letter == 'p' || i > 0 && story[i-1] == '-', Coding: must(media.ReadCoding(g.Layers))})
		all, signed = append(all, must(last.Sign(signer, "final", g.Layers))), append(signed, g)
	}
	return all, signed
}

func TestAPlayerMayChangeItsVariantAtEveryPartThroughAChangeOfLadder(t *testing.T) {
	t.Parallel()
	all, feed := inGroups(slices.Concat(mediatest.Groups(t, 0, 8, 108, 180), mediatest.Groups(t, 8, 6, 0, 144)), "vvv--vvvvvvvvv")
	s := newSite(all[:7], nil)
	before := s.ask("live.m3u8").Body.String()
	if s.play(all[7:8], nil); strings.Count(before, "#EXT-X-STREAM-INF") != 4 || !slices.Equal(s.list("live.m3u8"), []string{"1.m3u8", "3.m3u8", "4.m3u8"}) {
		t.Errorf("the master playlist is\n%s\nand then\n%s", before, s.ask("live.m3u8").Body)
	}
	s.play(all[8:], nil)

	// The second part is cut short, and the third has no key frame but the base's.
	parts := [][]int{{0, 1}, {2}, {3}, {4, 5}, {6, 7}, {8, 9}, {10, 11}}
	for turn := range 4 {
		var played []byte
		var want []string
		for i, segments := range parts {
			layers := (i+turn)%4 + 1
			_, body := s.get(s.list(fmt.Sprint(layers, ".m3u8"))[i])
			if played = append(played, body...); i == 2 {
				layers = 1
			}
			for _, n := range segments {
				want = append(want, feed[n].Shows[layers-1]...)
			}
		}
		if got := mediatest.Digests(t, played); !slices.Equal(got, want) {
			t.Errorf("turn %d: got %d pictures, which are not the %d that were encoded", turn, len(got), len(want))
		}
	}
	if text := s.ask("4.m3u8").Body.String(); strings.Count(text, "#EXTINF:2.0000") != 5 || strings.Count(text, "#EXTINF:1.0000") != 2 {
		t.Errorf("the playlist is\n%s", text)
	}
}

func TestAPartOfWhichALayerWasMissedIsGivenWholeInALowerVariant(t *testing.T) {
	t.Parallel()
	all, feed := inGroups(mediatest.Groups(t, 0, 8, 108, 180), "vvvvvvvv")
	var want []string
	for n, layers := range []int{2, 2, 4, 4, 1, 1, 3, 3} {
		want = append(want, feed[n].Shows[layers-1]...)
	}
	if got := mediatest.Digests(t, newSite(all, map[uint32]int{2: 2, 5: 1, 8: 3}).joined(t, "4.m3u8")); !slices.Equal(got, want) {
		t.Errorf("got %d pictures, which are not the %d that were encoded", len(got), len(want))
	}
	if pictures, _ := decode(t, newSite(all, map[uint32]int{3: noneOfIt}).joined(t, "2.m3u8")); pictures != 8*mediatest.GroupFPS {
		t.Errorf("with a blank, there are %d pictures", pictures)
	}
}

func TestAPartIsListedOnceItIsWholeOrEndsItsMatch(t *testing.T) {
	t.Parallel()
	all, feed := inGroups(mediatest.Groups(t, 0, 2, 108, 180), "vvvvvvvvv")
	s := newSite(all, nil)
	if name := s.names.Name(entryOf(all[8].Heading, 9).object(4)); len(s.list("4.m3u8")) != 4 || s.ask(name).Code != 404 {
		t.Errorf("half a part draws %d, and the playlist is\n%s", s.ask(name).Code, s.ask("4.m3u8").Body)
	}
	s.Post(endedWith(all[8]))
	got := mediatest.Digests(t, s.joined(t, "4.m3u8"))
	if text := s.ask("4.m3u8").Body.String(); !strings.HasSuffix(text, endList) || !slices.Equal(got[8*mediatest.GroupFPS:], feed[8].Shows[3]) {
		t.Errorf("there are %d pictures, and the playlist is\n%s", len(got), text)
	}
}

func TestNoServerContradictsAnotherAboutParts(t *testing.T) {
	t.Parallel()
	all, _ := inGroups(slices.Concat(mediatest.Groups(t, 0, 2, 108, 180), mediatest.Groups(t, 2, 2, 0, 144)), "-vvvvvvvpvvvv-vvvp--vvvvvvpvvv")
	wantNoContradiction(t, all)
}
