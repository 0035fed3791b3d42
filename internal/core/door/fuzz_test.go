package door

import (
	"math"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

// Whatever it has been told, a door gives sane waits, and after a quiet hour it has forgotten everyone and lets a caller in.
func FuzzDoor(f *testing.F) {
	f.Add(uint8(10), uint8(2), []byte("\x00\x01\x01\x01\x01\x00\x02\x03\x00\x03\x03\x10\x04\x03\xf0\x09\x01\xff\x0a\x01\xff"))
	f.Fuzz(func(t *testing.T, upload, cores uint8, story []byte) {
		now := mesh.Time(1000 * time.Hour)
		rate := 2000 * (1 + float64(upload))
		d := New(now, Config{Upload: rate, Cores: int(cores % 4), Patience: UsualPatience})
		sane := func(what string, wait time.Duration) {
			if wait < 0 || wait > 2*LongestWait {
				t.Fatalf("%s gave a wait of %v", what, wait)
			}
		}
		for ; len(story) >= 3; story = story[3:] {
			from, n := mesh.Source(1+story[1]%16), time.Duration(story[2])
			switch story[0] % 16 {
			case 0:
				d.Call(now, from)
			case 1:
				wait, _ := d.Ask(now, from)
				sane("Ask", wait)
			case 2:
				sane("Quote", d.Quote(now, from))
			case 3:
				d.Reserve(now, from, now+d.Quote(now, from))
			case 4:
				d.Come(now, from, Pass{})
			case 5:
				d.Favour(now, from, now+d.Quote(now, from), uint64(n%3))
			case 6:
				wait, _ := d.AskFor(now, from, uint64(n%3))
				sane("AskFor", wait)
			case 7:
				now += n * n * time.Millisecond / 8
			case 8:
				d.Began(now, n*10*time.Millisecond, Way(story[1]%2))
			case 9:
				d.Behind(now, int(n), time.Duration(story[1])*10*time.Millisecond)
			case 10:
				d.Spent(int(n * n))
			case 11:
				d.Explain(now, from)
			case 12:
				d.Come(now, from, Pass{d.opened - 1 - n*time.Second, now})
			case 13:
				d.SetUpload(now, rate*(1+float64(n))/64)
			case 14:
				d.Come(now, from, Pass{now - time.Second, now - n*time.Millisecond})
			case 15:
				d.Restore(now, []Booking{{from, now + (n-40)*time.Second}})
			}
			if each := d.pace.each(); each <= 0 || math.IsNaN(d.pace.settled) {
				t.Fatalf("a visit takes %v", each)
			}
		}
		for range 3 {
			now += time.Hour
			d.forget(now)
		}
		if len(d.sources)+len(d.calls)+d.book.len() > 0 || d.Call(now, 99) != Enter {
			t.Fatalf("it keeps %d sources, %d calls and %d turns, with a wait of %v", len(d.sources), len(d.calls), d.book.len(), d.Wait(now))
		}
	})
}

// Two viewers behind one address reserve in another order than they were quoted, and neither comes.
func TestTurnsThatAreMissedOutOfOrderAreForgotten(t *testing.T) {
	now := mesh.Time(time.Hour)
	d := New(now, Config{Upload: 100_000, Patience: UsualPatience})
	d.Reserve(now, 1, now+2*time.Second)
	d.Reserve(now, 1, now+time.Second)
	for range 3600 {
		now += time.Second
		d.forget(now)
	}
	if s := d.sources[1]; s != nil {
		t.Errorf("an hour later, the source still has %d turns", len(s.turns))
	}
}
