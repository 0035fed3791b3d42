package summary

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/network/programme"
)

// season runs a clerk through a match of three minutes and into the next, until a time from the kick-off.
func season(folder string, until time.Duration) (programme.Match, Air) {
	one, two := match(1, 0, 180*s), match(2, 300*s, 3600*s)
	one.Changed = one.Stop
	air := Air{Format: format, Programme: programme.Programme{Matches: []programme.Match{one, two}, Count: 2}}
	c := NewClerk(folder, final, func() Air { return air })
	for air.Now = kickOff; air.Now <= kickOff+until; air.Now += 30 * s {
		air.Last = stream.Mark{Seq: 1, Due: air.Now}
		if air.Now == kickOff+90*s {
			c.Hear(watched(7*s, 70*s, 77*s))
		}
		must(0, c.save(time.Minute))
	}
	return one, air
}

func TestARestoreLeavesDoubtsOnlyOfAMatchWhoseCountWasNotSealed(t *testing.T) {
	t.Parallel()
	for until, want := range map[time.Duration]int{14 * time.Minute: 1, 17 * time.Minute: 0} {
		folder := t.TempDir()
		m, air := season(folder, until)
		if got := must(Saved(folder, final, air, m)).Doubts; len(got) != 0 {
			t.Errorf("with no restore, it says %q", got)
		}
		air.Doubted = archive.Spans{{First: m.Last + 10, Last: m.Last + 10}}
		if got := must(Saved(folder, final, air, m)).Doubts; len(got) != want {
			t.Errorf("from a backup of %v after the kick-off, it says %q", until, got)
		}
	}
}

func TestAMinuteWhoseFileHasGoneIsDoubted(t *testing.T) {
	t.Parallel()
	for _, until := range []time.Duration{4 * time.Minute, 17 * time.Minute} {
		folder := t.TempDir()
		m, air := season(folder, until)
		second := sheet{book{final, m.First}, int64(kickOff/time.Minute) + 1}
		must(0, os.Remove(filepath.Join(newShelf(folder).of(second.book), second.name())))
		if got := must(Saved(folder, final, air, m)).Doubts; len(got) != 1 {
			t.Errorf("%v after the kick-off, it says %q", until, got)
		}
	}
}

func TestAMatchIsDoubtedIfTheOriginWasOffForItsLastReports(t *testing.T) {
	t.Parallel()
	for until, want := range map[time.Duration]int{180 * s: 1, 210 * s: 0} {
		folder := t.TempDir()
		m, air := season(folder, until)
		air.Now = kickOff + time.Hour
		stopped := must(Saved(folder, final, air, m)).Doubts
		restarted := must(NewClerk(folder, final, func() Air { return air }).Sum(m)).Doubts
		if len(stopped) != want || len(restarted) != want {
			t.Errorf("stopped %v after the kick-off, it says %q, and once started again %q", until, stopped, restarted)
		}
	}
}

// flipDigit changes one bit of the first digit after some text, which leaves it a digit.
func flipDigit(path, after string) {
	data := must(os.ReadFile(path))
	data[bytes.Index(data, []byte(after))+len(after)] ^= 1
	must(0, os.WriteFile(path, data, 0o600))
}

func TestAMatchIsDoubtedWhateverItsFilesLose(t *testing.T) {
	t.Parallel()
	m := match(1, 30*s, 150*s) // which is in three minutes
	m.Changed = m.Stop
	for story, befall := range map[string]func(files []string, old []byte){
		"":                     func([]string, []byte) {},
		"the first is missing": func(files []string, _ []byte) { must(0, os.Remove(files[0])) },
		"a bit is flipped":     func(files []string, _ []byte) { flipDigit(files[1], `"watched":[0,0,`) },
		"an old one is back":   func(files []string, old []byte) { must(0, os.WriteFile(files[2], old, 0o600)) },
	} {
		folder, air := t.TempDir(), Air{Format: format, Programme: programme.Programme{Matches: []programme.Match{m}, Count: 1}}
		c := NewClerk(folder, final, func() Air { return air })
		var files []string
		for i := range int64(3) {
			one := sheet{book{final, m.First}, int64(kickOff/time.Minute) + i}
			files = append(files, filepath.Join(c.shelf.of(one.book), one.name()))
		}
		var old []byte
		for at := 40 * s; at <= 170*s; at += 10 * s {
			if air.Now = kickOff + at; at <= 150*s {
				c.Hear(watched(10*s, at-10*s, at))
			}
			if must(0, c.save(time.Minute)); at == 130*s {
				old = must(os.ReadFile(files[2]))
			}
		}
		befall(files, old)
		if got := must(Saved(folder, final, air, m)); (got.Doubts == nil) != (story == "") {
			t.Errorf("when %q, it says %q", story, got.Sentences())
		}
	}
}
