package hls

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/timed"
)

// station is an encoder and an origin. It keeps what the origin signs.
type station struct {
	encoder Reminder
	origin  Marks
	last    stream.Heading
	gap     time.Duration
	aired   []aired
	body    []byte
	posts   int
}

type aired struct {
	stream.Heading
	base, bulletin []byte
}

// tell plays a story, with some events by their letters' places. Each letter is a second: v is video, d video that is
// dropped, p a pause of the feed, r video after a restart of the origin, and e video after a restart of the encoder.
func tell(story string, events map[int]timed.Event) *station {
	s := &station{last: stream.Heading{Due: kickOff}}
	for i, letter := range story {
		s.step(letter, events[i])
	}
	return s
}

func (s *station) step(letter rune, event timed.Event) {
	switch letter {
	case 'p':
		s.gap += time.Second
		return
	case 'e':
		s.encoder, s.gap = Reminder{}, s.gap+time.Second
	case 'r':
		s.origin = Marks{}
		if n := len(s.aired); n > 0 { // a ledger announces its newest segment again
			s.origin.Read(s.aired[n-1].Heading, s.aired[n-1].base)
		}
	}
	var base []byte
	if event.Data != nil {
		base = boxes(event)
	}
	base = s.encoder.Append(base, time.Second)
	if letter == 'd' {
		s.gap += time.Second
		return
	}
	h := stream.Heading{Seq: s.last.Seq + 1, Due: s.last.Due + time.Second + s.gap, Format: stream.Format{Segment: time.Second, Delay: 8 * time.Second}}
	s.last, s.gap = h.After(s.last, stream.Contents{Breaks: s.gap > 0}), 0
	s.origin.Read(s.last, base)
	if next := s.origin.Bulletin(s.body); next != nil {
		s.body, s.posts = next, s.posts+1
	}
	s.aired = append(s.aired, aired{s.last, base, s.body})
}

// lists returns the tags that a relay which runs for some segments has at each. It has the bulletin a delay before the segments.
func (s *station) lists(from, to int) map[int]string {
	var relay Marks
	var known timeline
	lists := map[int]string{}
	for i, a := range s.aired {
		known.learn(a.Heading)
		if i >= from && i < to {
			relay.Post(s.aired[min(i+8, len(s.aired)-1)].bulletin)
			relay.Read(a.Heading, a.base)
			lists[i] = string(relay.ranges.tags(known.upTo(a.Seq, listedOf(time.Second)), 0))
		}
	}
	return lists
}

// agreed returns every tag that is listed, and checks that all relays list the same whenever they start.
func (s *station) agreed(t *testing.T) (tags []string) {
	t.Helper()
	want := s.lists(0, len(s.aired))
	for from := range s.aired {
		for i, got := range s.lists(from, from+3) {
			if got != want[i] {
				t.Fatalf("having started at %d, at %d it lists\n%swhere the others list\n%s", from, i, got, want[i])
			}
		}
		for line := range strings.Lines(want[from]) {
			tag := regexp.MustCompile(`#EXT-X-DATERANGE:|=0xFC\w+|17987616|START-DATE="[^"]*",|"|\n`).ReplaceAllString(line, "")
			if !slices.Contains(tags, tag) {
				tags = append(tags, tag)
			}
		}
	}
	return tags
}

func TestABreakHasOneIDAtEveryRelayAcrossAnyDiscontinuity(t *testing.T) {
	const out, in = "ID=splice-1-03000,PLANNED-DURATION=30.000,SCTE35-OUT", "ID=splice-1-03000,SCTE35-IN,DURATION="
	for name, c := range map[string]struct{ gap, lasts string }{
		"a pause":               {"pppvv", "13.000"},
		"an outage":             {"dddrv", "13.000"},
		"two outages":           {"drdrv", "13.000"},
		"an encoder's restart":  {"ppevv", "14.000"},
		"both of them restart":  {"pedrv", "14.000"},
		"a restart with no gap": {"vvrvv", "13.000"},
	} {
		t.Run(name, func(t *testing.T) {
			s := tell("vvvvv"+c.gap+strings.Repeat("v", 60), map[int]timed.Event{2: spliceOut, 15: spliceIn})
			if tags := s.agreed(t); !slices.Equal(tags, []string{out, in + c.lasts}) {
				t.Errorf("they list %q", tags)
			}
			if s.posts > 3 || len(decodeMarks(s.body)) > 0 {
				t.Errorf("there were %d bulletins, and the last is %s", s.posts, s.body)
			}
		})
	}
}

func TestABreakThatBeganInAnOutageIsListedByEveryRelay(t *testing.T) {
	s := tell("vvvvddddddr"+strings.Repeat("v", 30), map[int]timed.Event{6: spliceOut, 20: spliceIn})
	want := []string{"ID=splice-1-07000,PLANNED-DURATION=30.000,SCTE35-OUT", "ID=splice-1-07000,SCTE35-IN,DURATION=14.000"}
	if tags := s.agreed(t); !slices.Equal(tags, want) {
		t.Errorf("they list %q", tags)
	}
}

func TestABreakThatALongPauseOutlastedDoesNotBeginAgain(t *testing.T) {
	s := tell("vvvv"+strings.Repeat("p", 90)+strings.Repeat("v", 15)+"rvvvdrvvvv", map[int]timed.Event{2: spliceOut})
	if tags := s.agreed(t); len(tags) != 1 {
		t.Errorf("they list %q", tags)
	}
}

func TestABroadcastWithNoDiscontinuityNeedsNoBulletin(t *testing.T) {
	if s := tell(strings.Repeat("v", 40), map[int]timed.Event{2: spliceOut, 9: spliceIn}); s.posts != 0 {
		t.Errorf("it posted %s", s.body)
	}
}

func TestRelaysAgreeOnRandomBreaksAndFaults(t *testing.T) {
	for seed := range uint64(40) {
		rng, s := rand.New(rand.NewPCG(seed, 0)), tell("v", nil)
		for i := range 70 {
			var event timed.Event
			if i%7 == 3 {
				event = timed.Event{Kind: timed.SCTE35, Data: mediatest.Splice(uint32(i/14), i%14 == 3, 0)}
			}
			s.step(rune("vvvvvvvvvvvvddppre"[rng.IntN(18)]), event)
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) { s.agreed(t) })
	}
}

func TestTheBulletinKeepsWithinItsLimitAndKeepsTheBreak(t *testing.T) {
	events := map[int]timed.Event{0: spliceOut}
	for i := range 10 {
		events[i+1] = timed.Event{Kind: timed.DateRange, Data: fmt.Appendf(nil, `ID="%d",X-A="%01000d"`, i, 0)}
	}
	s := tell("vvvvvvvvvvvpvvv", events)
	if marks := decodeMarks(s.body); len(s.body) > stream.MaxBulletinLen || len(marks) < 5 || marks[0].Kind != timed.SCTE35 || s.posts != 1 {
		t.Errorf("after %d posts, it has %d bytes and %d marks", s.posts, len(s.body), len(marks))
	}
}

func TestAServerThatAwaitsTheDateOfABreakLeavesThePlaylistToAnother(t *testing.T) {
	all := reminded(withEvents(broadcast(0, "vvvvpvvvvvvvvvvvvvv"), map[int]timed.Event{2: spliceOut}))
	early, late := newSite(all, nil), newSite(all[5:18], nil)
	if code := late.asCache("1.m3u8").Code; code != 503 {
		t.Errorf("a cache is answered %d", code)
	}
	late.PostMarks(early.marks.Bulletin(nil))
	got, want := late.play(all[18:], nil).asCache("1.m3u8").Body.String(), early.asCache("1.m3u8").Body.String()
	if got != want || strings.Count(got, "SCTE35-OUT") != 1 {
		t.Errorf("it lists\n%swhere the others list\n%s", got, want)
	}
}

func FuzzMarks(f *testing.F) {
	f.Add(tell("vvpv", map[int]timed.Event{0: spliceOut}).body)
	f.Fuzz(func(t *testing.T, body []byte) {
		var m Marks
		m.Post(body)
		tags := string(m.ranges.tags([]entry{{seq: stream.MaxSeq}}, 0))
		if len(m.ranges) > mostRanges || strings.Count(tags, "\n") > len(m.ranges) {
			t.Errorf("it lists\n%s", tags)
		}
	})
}
