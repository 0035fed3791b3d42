package summary

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
	"layermesh/internal/network/diary"
	"layermesh/internal/network/programme"
)

// Viewers report to one member, which passes their reports to a second. Both crash just before a save, and so with reports that they have answered.
func TestEachReportCountsOnceThoughEveryMemberCrashes(t *testing.T) {
	const crowd, length, step = 28, 26 * s, s / 4
	for _, crash := range []struct{ start, at, down time.Duration }{{0, 18 * s, 2 * s}, {0, 18 * s, 0}, {45 * s, 16 * s, 2 * s}, {0, 4 * s, 9 * s}} {
		t.Run(fmt.Sprint(crash.start, crash.at, crash.down), func(t *testing.T) {
			t.Parallel()
			m, id, began := match(1, crash.start, crash.start+length), script.Final().Identity, kickOff+crash.start
			now, folders := began, []string{t.TempDir(), t.TempDir()}
			var clerks [2]*Clerk
			var trackers [2]*tracker.Tracker
			start := func() {
				for i, folder := range folders {
					clerks[i] = NewClerk(folder, final, func() Air {
						return Air{Now: now, Format: format, Programme: programme.Programme{Matches: []programme.Match{m}, Count: 1}}
					})
					share := func(tally []byte) { trackers[1-i].Tally(now, mesh.Frame{Head: tally}, true) }
					trackers[i] = tracker.New(now, tracker.Config{Stream: id, Share: share}, new(answers), script.Rand(1, 0))
					trackers[i].Listen(clerks[i].Hear)
				}
			}
			start()
			var diaries []*diary.Diary
			for range crowd {
				diaries = append(diaries, diary.New(began))
			}
			for n := range int((length + 14*s) / step) {
				at := time.Duration(n) * step
				if now = began + at; at == crash.at+crash.down {
					start()
				}
				for _, d := range diaries {
					if at%s == 0 && at < length {
						d.Shown(now, 3, s)
					}
				}
				if at >= crash.at && at < crash.at+crash.down {
					continue
				}
				d := diaries[n%crowd] // so each reports every 7 s
				hello := wire.Hello{Stream: id.Tag(), State: mesh.Playing, Layers: 3, Experience: d.Report(now, peer.Stats{}), Previous: d.Previous(now)}
				trackers[0].Receive(now, mesh.FirstViewer+mesh.Addr(n%crowd), mesh.Frame{Head: hello.Append(nil)})
				trackers[0].Wake(now)
				if d.Answered(now, now); at%saveEvery == 0 {
					must(0, clerks[0].save(time.Minute))
					must(0, clerks[1].save(time.Minute))
				}
			}
			for _, c := range clerks {
				got := must(c.Sum(m))
				near(t, "seconds", 60*got.Minutes, crowd*length.Seconds(), 1e-9)
				near(t, "the peak", float64(got.Peak), crowd, 0)
			}
			now += openFor + time.Minute
			for _, c := range clerks {
				must(0, c.save(time.Minute))
				for sheet := range must(c.shelf.list(scope{})) {
					if saved := c.shelf.get(sheet); len(saved.Edge.Reports) > 0 {
						t.Errorf("minute %d still names %d viewers", sheet.minute, len(saved.Edge.Reports))
					}
				}
			}
		})
	}
}

// An origin crashes at random, as often as every few seconds. Its disk is sometimes slow or full, and some of its answers are lost.
func TestEachReportCountsOnceThroughCrashesInARow(t *testing.T) {
	t.Parallel()
	const crowd, length, step = 8, 100 * s, s / 4
	for seed := range uint64(6) {
		m, id, rng, net := match(1, 0, length), script.Final().Identity, script.Rand(seed, 0), new(answers)
		now, folder := kickOff, t.TempDir()
		var clerk *Clerk
		var census *tracker.Tracker
		var diaries []*diary.Diary
		for range crowd {
			diaries = append(diaries, diary.New(now))
		}
		calls, crashes, mended := make([]mesh.Time, crowd), now, now
		for at := time.Duration(0); at < length+40*s; at += step {
			if now = kickOff + at; now >= crashes && at < length {
				clerk = NewClerk(folder, final, func() Air {
					return Air{Now: now, Format: format, Programme: programme.Programme{Matches: []programme.Match{m}, Count: 1}}
				})
				census = tracker.New(now, tracker.Config{Stream: id}, net, script.Rand(1, 0))
				census.Listen(clerk.Hear)
				census.AwaitSaving(clerk.Saved)
				crashes, mended = now+time.Duration(2+rng.IntN(int(2+4*seed)))*s, now+time.Duration(rng.IntN(int(1+3*seed)))*s
			}
			for i, d := range diaries {
				if at%s == 0 && at < length {
					d.Shown(now, 3, s)
				}
				if now < calls[i] {
					continue
				}
				hello := wire.Hello{Stream: id.Tag(), State: mesh.Playing, Layers: 3, Experience: d.Report(now, peer.Stats{}), Previous: d.Previous(now)}
				census.Receive(now, mesh.FirstViewer+mesh.Addr(i), mesh.Frame{Head: hello.Append(nil)})
				if calls[i] = now + net.last.ComeBack; !net.last.Unheard && rng.IntN(10) > 0 {
					d.Answered(now, now)
				}
			}
			if at%saveEvery == 3*step && now >= mended {
				must(0, clerk.save(time.Minute))
			}
		}
		near(t, fmt.Sprint("seconds, with seed ", seed), 60*must(clerk.Sum(m)).Minutes, crowd*length.Seconds(), 1e-9)
	}
}

// Members that have just started hand each other their reports, which the trackers may be about to pass on too.
func TestAReportThatIsHandedOverBeforeItIsHeardCountsOnce(t *testing.T) {
	m, report := match(1, 0, 60*s), watched(7*s, 53*s, 60*s)
	report.ID = 1
	c := clerkOf(t.TempDir(), m)
	late(c, encoded(report))
	c.Hear(report)
	near(t, "seconds", 60*must(c.Sum(m)).Minutes, 7, 1e-9)
}

func TestARelaysReportsAreNotTakenForRepeatsAfterARestart(t *testing.T) {
	m, folder := match(1, 0, 60*s), t.TempDir()
	for run := range 2 {
		c := clerkOf(folder, m)
		for i := range 2 {
			c.HearRelay(Relayed{Uptime: time.Duration(2*run+i) * 5 * s, Span: 5 * s, Segments: [9]int64{1: 5}})
		}
		near(t, "seconds", 60*must(c.Sum(m)).Minutes, float64(10*(run+1)), 1e-6)
	}
}

func TestAMinuteThatRelease05SavedCountsNoReportAgain(t *testing.T) {
	m, folder := match(1, 0, 60*s), t.TempDir()
	old, listed, fresh := watched(7*s, 0, 7*s), watched(7*s, 7*s, 14*s), watched(7*s, 8*s, 15*s)
	old.ID, listed.ID, fresh.ID = 0x101, 0x102, 0x201
	c := clerkOf(folder, m)
	c.Hear(old)
	c.Hear(listed)
	must(0, c.save(time.Minute))
	first := sheet{book{final, m.First}, int64(kickOff / time.Minute)}
	saved := c.shelf.get(first)
	if saved.Edge.From <= listed.Until {
		t.Errorf("a member of 0.5 would count the last report again: %+v", saved.Edge)
	}
	saved.Edge = edge{}
	theirs := fmt.Appendf(nil, `"edge":{"from":%d,"since":{"%d":%d}}`, kickOff+13*s, listed.ID, listed.Until)
	text := bytes.Replace(must(json.Marshal(saved)), []byte(`"edge":{}`), theirs, 1)
	must(0, os.WriteFile(filepath.Join(c.shelf.of(first.book), first.name()), text, 0o600))
	for range 2 {
		c = clerkOf(folder, m)
		c.Hear(old)
		c.Hear(listed)
		c.Hear(fresh)
		must(0, c.save(time.Minute))
		near(t, "seconds", 60*must(c.Sum(m)).Minutes, 21, 1e-9)
	}
}
