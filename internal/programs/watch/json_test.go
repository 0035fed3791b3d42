package watch

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/peer"
)

func TestAMissedDeadlineIsALineOfItsOwn(t *testing.T) {
	var lines, words strings.Builder
	p := newPlayer(nil)
	p.Missed(26750*time.Millisecond, 27*time.Second)
	e, _ := p.take()
	if err := e.tell([]Output{Text(&words, false), JSON(&lines)}, Status{}); err != nil {
		t.Fatal(err)
	}
	if want := `{"at_ms":26750,"missed":{"due_ms":27000}}` + "\n"; lines.String() != want {
		t.Errorf("got %q, want %q", &lines, want)
	}
}

func TestNumbersThatWereJumpedOverHaveNoLines(t *testing.T) {
	var lines strings.Builder
	p, out := newPlayer(nil), &jsonLines{Encoder: json.NewEncoder(&lines), length: time.Second}
	p.Missed(27*time.Second, 27*time.Second)
	p.Play(27500*time.Millisecond, peer.Play{Seq: 90, Unused: 27300 * time.Millisecond})
	p.Play(28300*time.Millisecond, peer.Play{Seq: 91, Unused: 28300 * time.Millisecond})
	for e, ok := p.take(); ok; e, ok = p.take() {
		if e.play != nil {
			*e.play, _ = p.video.play(t.Context(), e.at, *e.play)
		}
		if err := e.tell([]Output{out}, Status{}); err != nil {
			t.Fatal(err)
		}
	}
	if want := `{"at_ms":27000,"missed":{"due_ms":27000}}` + "\n" + `{"at_ms":28300,"missed":{"due_ms":28300}}` + "\n"; lines.String() != want {
		t.Errorf("got %q, want %q", &lines, want)
	}
}

// If the timetable slips as the numbers jump, the viewer tells of the same gap by the old one and by the new.
func TestAGapHasOneLineForEachSegmentsTimeThoughTheTimetableSlips(t *testing.T) {
	for slip := -400 * time.Millisecond; slip < time.Second; slip += 130 * time.Millisecond {
		var lines strings.Builder
		out := &jsonLines{Encoder: json.NewEncoder(&lines), length: time.Second}
		for due := 59 * time.Second; due < 62*time.Second; due += time.Second {
			if slip < 0 {
				out.Play(due+slip, peer.Play{Unused: due + slip})
			}
			if out.Missed(due, due); slip >= 0 {
				out.Play(due+slip, peer.Play{Unused: due + slip})
			}
		}
		if n := strings.Count(lines.String(), "missed"); n != 3 && slip < 900*time.Millisecond || n > 4 {
			t.Errorf("with a slip of %v, three deadlines had\n%s", slip, &lines)
		}
	}
}
