package congestion_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/congestion"
)

// Each character of a story takes a second. In it come prompt frames that offer nothing
// new, from two parents (.) or from one (,); a late frame (L), or none (space); or a new segment is offered by two parents (2),
// by one of them (1), or by the origin (o); or a request is held up (H) or served (S);
// or a new parent is heard (n).
func TestStories(t *testing.T) {
	const ann, bob = mesh.Addr(100), mesh.Addr(101)
	for _, c := range []struct {
		name, story string
		congested   bool
	}{
		{"all is well", "2222", false},
		{"silence is no sign", "22        ", false},
		{"a late frame stands through silence", "22     L        ", true},
		{"and through a lull in the queue", "22  L222", true},
		{"but not once a request is served", "22  L22S", false},
		{"nor if prompt parents have nothing new", "22  L..", false},
		{"a new parent cannot show that the queue has gone", "22  Lnnnn", true},
		{"requests are held up while the stream goes on", "22H2222222", true},
		{"and then the parents give the viewer up", "22H222        ", true},
		{"they are held up in a pause", "22H...        ", false},
		{"but the last parent to stay may be starved itself", "22H,,,,,    ", true},
		{"one parent's word does not hide a pause", "22H1111", false},
		{"the origin's is enough", "22Hoooo", true},
	} {
		var s congestion.Signs
		for i, event := range c.story {
			now := time.Duration(i+1) * time.Second
			switch event {
			case 'L':
				s.Heard(now, ann, 2*time.Second, 0)
			case 'n':
				s.Heard(now, bob+1, 0, now)
			case ',':
				s.Heard(now, ann, 0, 0)
			case 'H':
				s.HeldUp()
			case 'S':
				s.Served()
			case '.', '1', '2', 'o':
				s.Heard(now, ann, 0, 0)
				s.Heard(now, bob, 0, 0)
				for _, by := range map[rune][]mesh.Addr{'1': {ann}, '2': {ann, bob}, 'o': {mesh.Origin}}[event] {
					s.Offered(now, uint32(i+1), by, false)
				}
			}
		}
		if got := s.Congested(time.Second); got != c.congested {
			t.Errorf("%s: congested is %v", c.name, got)
		}
	}
}

func TestOneSlowParentAmongPromptOnesIsNoSign(t *testing.T) {
	var s congestion.Signs
	s.Heard(time.Second, 100, 0, 0)
	if s.Heard(1200*time.Millisecond, 101, 3*time.Second, 0); s.Congested(time.Second) {
		t.Error("it blames its own link")
	}
}
