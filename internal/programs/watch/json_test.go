package watch

import (
	"strings"
	"testing"
	"time"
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
