package diary

import (
	"fmt"
	"testing"
	"time"

	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/status"
)

const s = time.Second

// Each letter is a second: a picture of so many layers, a skip, five late skips at once, silence, unwatched, replayed, off air, and no signal.
func TestEachSecondIsAccountedForOnce(t *testing.T) {
	for story, want := range map[string]string{
		"..112":                 "first 2s, watched 2s+1s, dark 0s, replayed 0s",
		".11x1xx1":              "first 1s, watched 4s+0s, dark 3s, replayed 0s",
		".11.....X11":           "first 1s, watched 5s+0s, dark 5s, replayed 0s",
		".11......":             "first 1s, watched 2s+0s, dark 6s, replayed 0s",
		"...............1":      "first 15s, watched 1s+0s, dark 5s, replayed 0s",
		"................":      "first 0s, watched 0s+0s, dark 6s, replayed 0s",
		".1uuuurrrr1":           "first 1s, watched 2s+0s, dark 0s, replayed 4s",
		".o.............n...22": "first 0s, watched 0s+2s, dark 4s, replayed 0s", // the origin takes out what was in no match
		".11o.....11o.....":     "first 1s, watched 4s+0s, dark 0s, replayed 0s",
	} {
		d := New(time.Hour)
		now := time.Hour
		for _, letter := range story {
			switch letter {
			case 'X':
				for range 5 {
					d.Shown(now, 0, 0)
				}
				d.Shown(now, 1, s)
			case '1', '2':
				d.Status(now, status.Playing)
				d.Shown(now, int(letter-'0'), s)
			case 'x':
				d.Shown(now, 0, 0)
			case 'r':
				d.Replayed(s)
				fallthrough
			case 'u':
				d.Unwatched(now, s)
			case 'o':
				d.Status(now, status.Paused)
			case 'n':
				d.Status(now, status.NoSignal)
			}
			now += s
		}
		e := d.Report(now, peer.Stats{})
		if got := fmt.Sprintf("first %v, watched %v+%v, dark %v, replayed %v", e.FirstPicture, e.Watched[0], e.Watched[1], e.Dark, e.Replayed); got != want {
			t.Errorf("%s: %s, want %s", story, got, want)
		}
	}
}

func TestAnExperienceIsRepeatedUntilAHelloThatCarriedItIsAnswered(t *testing.T) {
	d := New(0)
	d.Describe("phone", "wifi")
	first := d.Report(7*s, peer.Stats{FromPeers: 5000, ServedBytes: 1})
	d.Answered(8*s, 6*s)
	again := d.Report(20*s, peer.Stats{FromPeers: 6000})
	if again.Age -= 13 * s; again != first || fmt.Sprint(Names(first.Kind)) != "phonewifisharing" {
		t.Fatalf("it sent %+v, and then %+v", first, again)
	}
	d.Answered(21*s, 20*s)
	if soon := d.Report(22*s, peer.Stats{}); soon.Number != 0 {
		t.Error("it sent another before a tracker would take one")
	}
	if next := d.Report(28*s, peer.Stats{FromPeers: 9000}); next.Number == first.Number || next.Span != 21*s || next.Bytes[0] != 4000 {
		t.Errorf("the next is %+v", next)
	}
}
