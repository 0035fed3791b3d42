package hls

import (
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/bubble"
	"layermesh/internal/lab/known"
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

func TestAPlaylistEndsIfTheFeedStoppedFirstButNeverEarly(t *testing.T) {
	for _, c := range []struct {
		story string
		had   int
	}{{"vvv", 3}, {"vvvvvvvvvv", 10}, {"vvvvvvvvee", 10}, {"vvvvvvvvvv", 8}, {"vvvvvvvvve", 8}} {
		all := broadcast(0, c.story)
		s, last := newSite(all[:c.had], nil), all[len(all)-1]
		s.Post(endedWith(last))
		s.SetTime(last.Due+2*last.Format.Segment, true)
		if lacks := s.Lacks(); c.had < len(all) {
			if text := s.ask("2.m3u8").Body.String(); strings.Contains(text, endList) || s.asCache("2.m3u8").Code != 503 || !slices.Equal(lacks, []uint32{9, 10}) {
				t.Errorf("with %d segments of %s, it lacks %v, and the playlist is\n%s", c.had, c.story, lacks, text)
			}
			for _, seg := range all[c.had:] {
				must(0, s.Add(seg, 1))
			}
		}
		if text := s.asCache("2.m3u8").Body.String(); !strings.HasSuffix(text, endList) || strings.Count(text, "#EXTINF") != strings.Count(c.story, "v") || s.Lacks() != nil {
			t.Errorf("with all of %s, the playlist is\n%s", c.story, text)
		}
	}
}

func TestAServerThatMayHaveMissedTheNextMatchDoesNotEndIt(t *testing.T) {
	all := steady(30)
	for fault, later := range map[string]func(site){
		"cut off":           func(s site) { s.SetTime(all[29].Due, false) },
		"frozen":            func(site) { time.Sleep(20 * time.Second) },
		"back in half-time": func(s site) { s.Hear(all[20].Mark()); s.SetTime(all[29].Due, true) },
	} {
		bubble.Test(t, func(t *testing.T) {
			s := newSite(all[:10], nil)
			if s.Post(endedWith(all[9])); !strings.HasSuffix(s.asCache("1.m3u8").Body.String(), endList) {
				t.Fatal("the first match has not ended")
			}
			if later(s); s.asCache("1.m3u8").Code != 503 || s.ask("1.m3u8").Code != 503 {
				t.Errorf("%s, it still gives the last match's playlist", fault)
			}
		})
	}
}

func TestALaterRunReplacesOneWhoseNumbersItUsesAgain(t *testing.T) {
	lost, again := broadcast(0, "vvvvvvvvpvv"), broadcast(0, "vvvvppvvvvvvvvvv")
	s := newSite(lost, nil).play(again[4:], nil)
	if text := s.ask("1.m3u8").Body.String(); !strings.Contains(text, "/16-") {
		t.Errorf("the playlist is\n%s", text)
	}
}

func TestAMatchEndsAtAServerThatCanNeverGetItsLastSegments(t *testing.T) {
	all := steady(10)
	s, other := newSite(all[:8], nil), newSite(all, nil)
	for _, s := range []site{s, other} {
		s.Post(endedWith(all[9]))
		s.SetTime(all[9].Due+time.Hour, true)
	}
	if got, want := s.ask("1.m3u8").Body.String(), other.ask("1.m3u8").Body.String(); got != want || !strings.HasSuffix(got, endList) {
		t.Fatalf("the playlist is\n%s", got)
	}
	if s.joined(t, "1.m3u8"); s.asCache("1.m3u8").Code != 503 {
		t.Error("a cache is not sent to a server that has the end")
	}
}

func TestAPresumedEndGivesWayToWhatIsLearnt(t *testing.T) {
	for _, story := range []string{"vvvvvvvvvv", "vvvvvvvvpv", "vvvvvvvvve", "vvvvvvvvee"} {
		all := broadcast(0, story+"ppvvvvvvv")
		presuming := func(t *testing.T) site {
			s := newSite(all[:8], nil)
			s.SetTime(all[9].Due+2*time.Second, false)
			s.Post(endedWith(all[9]))
			if s.SetTime(all[9].Due+span+2*time.Second, true); strings.Contains(s.ask("1.m3u8").Body.String(), endList) {
				t.Errorf("%s: it had no time to fetch the end", story)
			}
			s.SetTime(all[9].Due+span+3*time.Second, true)
			return s
		}
		bubble.Test(t, func(t *testing.T) {
			s, other := presuming(t), newSite(all[:10], nil)
			other.Post(endedWith(all[9]))
			for _, seg := range all[8:10] {
				must(0, s.Add(seg, 1))
			}
			if got, want := s.asCache("1.m3u8").Body.String(), other.asCache("1.m3u8").Body.String(); got != want {
				t.Errorf("%s: once it has the end, the playlist is\n%s", story, got)
			}
			if s = presuming(t).play(all[10:12], nil); s.asCache("1.m3u8").Code != 503 {
				t.Errorf("%s: a cache is given its guess as the next match begins", story)
			}
			if text := s.play(all[12:], nil).ask("1.m3u8").Body.String(); strings.Contains(text, endList) || strings.Count(text, "#EXTINF") != 9 {
				t.Errorf("%s: the next match's playlist is\n%s", story, text)
			}
			s = presuming(t)
			s.Hear(all[17].Mark())
			if s.SetTime(all[18].Due, true); s.ask("1.m3u8").Code != 503 {
				t.Errorf("%s: it ends a match that it has missed", story)
			}
		})
	}
}

func TestAServerThatMissedAnEndDoesNotListTwoMatchesAsOne(t *testing.T) {
	all := steady(12)
	s, second := newSite(nil, nil), endedWith(all[11])
	second.Matches[0].First = 9
	if s.Post(second); len(s.play(all, nil).list("1.m3u8")) != 4 {
		t.Errorf("the playlist is\n%s", s.ask("1.m3u8").Body)
	}
}

func TestAnEmptyFalseStartDoesNotHideTheEndOfTheMatchBefore(t *testing.T) {
	all := steady(10)
	s, p, later := newSite(all, nil), endedWith(all[9]), all[9].Due+time.Minute
	p.Matches, p.Count = append(p.Matches, programme.Match{ID: 2, State: programme.Ended, Start: later, End: later}), 2
	if s.Post(p.Bill()); !strings.HasSuffix(s.asCache("1.m3u8").Body.String(), endList) {
		t.Error("the playlist has not ended")
	}
}

// Known issue relay-presumed (relays): A cut-off relay that misses an encoder's restart and the match's end lists the last places
// under other URLs, until it reaches the origin.
func TestAPresumedEndContradictsNoOtherServer(t *testing.T) {
	if known.Bug(t, "relay-presumed", `has two entries`) {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		all := broadcast(0, "vvvvvvvvev")
		s, other := newSite(all[:8], nil), newSite(all, nil)
		other.Post(endedWith(all[9]))
		s.SetTime(all[9].Due+2*time.Second, false)
		s.Post(endedWith(all[9]))
		s.SetTime(all[9].Due+span+2*time.Second, true)
		s.ask("1.m3u8")
		s.SetTime(all[9].Due+span+3*time.Second, true)
		theirs := facts(other.ask("1.m3u8").Body.String())
		for place, entry := range facts(s.ask("1.m3u8").Body.String()) {
			if want, listed := theirs[place]; listed && entry != want {
				t.Errorf("place %d has two entries: %q and %q", place, entry, want)
			}
		}
	})
}
