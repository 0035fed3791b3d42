package hls

import (
	"strings"
	"testing"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/programme"
)

const endList = "#EXT-X-ENDLIST\n"

func endedWith(last stream.Segment) programme.Programme {
	return programme.Programme{Count: 1, Matches: []programme.Match{{ID: 1, State: programme.Ended, First: 1, Last: last.Seq, End: last.Due + last.Format.Segment}}}
}

func TestEachMatchHasAPlaylistOfItsOwnWhichEnds(t *testing.T) {
	s, all := newSite(nil, nil), steady(20)
	s.play(all[:8], nil).Post(endedWith(all[9]))
	if text := s.play(all[8:9], nil).asCache("1.m3u8").Body.String(); strings.Contains(text, endList) {
		t.Fatalf("with a segment to go, the playlist is\n%s", text)
	}
	final := s.play(all[9:10], nil).asCache("1.m3u8").Body.String()
	if w := s.asCache("live.m3u8"); !strings.HasSuffix(final, endList) || len(s.list("1.m3u8")) != 10 || w.Code != 503 || !strings.Contains(w.Body.String(), "no match is live") {
		t.Fatalf("at the end the master playlist draws %s, and a variant is\n%s", w.Body, final)
	}
	if text := s.play(all[10:15], nil).asCache("1.m3u8").Body.String(); text != final {
		t.Fatalf("before the next match can be listed, the playlist is\n%s", text)
	}
	text := s.play(all[15:16], nil).asCache("1.m3u8").Body.String()
	if strings.Contains(text, endList) || !strings.Contains(text, "#EXT-X-MEDIA-SEQUENCE:11\n") || s.asCache("live.m3u8").Code != 200 {
		t.Errorf("the next match's playlist is\n%s", text)
	}
}

func TestAPlaylistEndsIfTheFeedStoppedFirstOrItsEndWasMissed(t *testing.T) {
	all := steady(10)
	for had, last := range map[int]int{3: 3, 10: 10, 8: 10} {
		s := newSite(all[:had], nil)
		s.Post(endedWith(all[last-1]))
		s.SetTime(all[last-1].Due+2*all[0].Format.Segment, true)
		if text := s.asCache("2.m3u8").Body.String(); !strings.HasSuffix(text, endList) {
			t.Errorf("with %d segments of %d, the playlist is\n%s", had, last, text)
		}
	}
}
