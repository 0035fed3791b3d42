//go:build linux

package main

import (
	"fmt"
	"math"
	"slices"
)

// These limits are the ones that docs/lab.md gives for a simulated run.
const (
	lateMs       = 100    // the latest that a segment may be played
	reportMs     = 1000   // the latest that a skip may be reported
	outageMs     = 3000   // a segment is not owed if the origin was away for more of its delay
	joinMs       = 10_000 // the base is owed from the first picture, or this long after arriving
	mostDark     = 10     // segments without a picture, unless told queued
	queueCover   = 1.25   // a viewer may be queued if the cover was under this ...
	queueAfterMs = 20_000 // ... within this long
)

func (c *checker) checkViewers() {
	byHash := map[string]event{}
	for id, e := range c.made {
		for i, hash := range e.Hashes {
			byHash[hash] = event{ID: id, Layers: i + 1}
		}
	}
	var all tally
	for _, v := range c.viewers {
		c.checkReasons(v)
		t := c.checkService(v, c.checkPlays(v, byHash))
		all = tally{all.owed + t.owed, append(all.missed, t.missed...), all.queued + t.queued}
	}
	offAir, early := 0, 0
	for _, a := range c.acked {
		if !c.onAir(a) {
			offAir++
		}
		if c.beforePause(a) {
			early++
		}
	}
	c.expect(baseOnTime, 3*offAir < early, c.began, "%d segments were off air, so too little was owed", offAir)
	c.notes = append(c.notes, fmt.Sprintf("%d segments, %d of them off air; %d viewers missed %d of the %d owed to them, and were rightly queued for %d",
		len(c.acked), offAir, len(c.viewers), len(all.missed), all.owed, all.queued))
}

// checkPlays checks what no fault excuses, and returns the viewer's reports by number.
func (c *checker) checkPlays(v *node, byHash map[string]event) map[int]event {
	reports, last, state := map[int]event{}, 0, "joining"
	for _, e := range v.said {
		if e.Kind == told {
			state = e.Text
			continue
		}
		c.expect(inOrder, last == 0 || e.Seq == last+1, e.At, "%s reported %d after %d", v.name, e.Seq, last)
		if reports[e.Seq], last = e, e.Seq; e.Layers == 0 {
			continue
		}
		c.expect(toldTruly, state == "playing" || state == "base_only", e.At, "%s played %d, and was %s", v.name, e.Seq, state)
		is := byHash[e.Text]
		if _, ok := c.numbered[e.Seq]; !ok { // it was signed, but its encoder died before hearing so
			c.numbered[e.Seq] = event{ID: is.ID, Due: e.Due}
		}
		want := c.numbered[e.Seq]
		c.expect(rightBytes, is.ID == want.ID && is.Layers == e.Layers && e.Due == want.Due, e.At,
			"%s played %d layers of %d, which is %s, but had %d layers of %q, due %d ms later", v.name, e.Layers, e.Seq, want.ID, is.Layers, is.ID, e.Due-want.Due)
		at := e.At
		if v.paused.within(e.Ms, e.At) > 0 { // it was frozen between playing and saying so
			at = e.Ms
		}
		c.expect(onTime, at <= want.Due+lateMs && at >= want.Due-segmentMs, e.At, "%s played %d at %+d ms from its due time", v.name, e.Seq, at-want.Due)
	}
	return reports
}

type tally struct {
	owed   int
	missed []int
	queued int
}

// checkService checks that a viewer got what it was owed, or was told why not.
func (c *checker) checkService(v *node, reports map[int]event) (t tally) {
	var early, unhidden tally
	first, dark := math.MaxInt, 0
	for seq := range reports {
		first = min(first, seq)
	}
	for _, a := range c.acked {
		if a.Due < v.joined || a.Due+reportMs > v.left {
			continue
		}
		report, reported := reports[a.Seq]
		c.expect(pauses, !reported || report.At >= a.ready, report.At, "%s skipped %d, which was not made for another %d ms", v.name, a.Seq, a.ready-report.At)
		reachable := c.onAir(a) && v.absent.within(a.ready, a.Due) == 0
		if a.Seq > first && v.paused.within(a.ready, a.Due+reportMs) == 0 {
			// One that cannot know of a segment need only say that it has no stream.
			state, cannotKnow := v.state(a.Due+reportMs), !reachable && v.stranded.within(a.ready, a.Due) == 0
			c.expect(onTime, reported && report.At <= a.Due+reportMs || cannotKnow && (state == "off_air" || state == "queued"),
				a.Due, "%s had said nothing of %d a second after it was due, and was %s", v.name, a.Seq, state)
		}
		if v.stranded.within(a.ready, a.Due) == a.Due-a.ready && c.onAir(a) {
			c.expect(toldTruly, v.state(a.Due) != "off_air", a.Due, "%s could reach a tracker, and was off_air when %d was due", v.name, a.Seq)
		}
		if !reachable || a.ready < v.joined {
			dark = 0
			continue
		}
		queued := v.state(a.Due) == "queued"
		if dark++; report.Layers > 0 || queued {
			dark = 0
		}
		c.expect(notStarved, dark != mostDark, a.Due, "%s had no picture for %d segments up to %d, and was %s", v.name, dark, a.Seq, v.state(a.Due))
		switch {
		case a.Seq < first && a.Due < v.joined+joinMs:
		case report.Layers == 0 && queued && c.coverWasUnder(queueCover, a.Due):
			t.queued++
		default:
			if t.owed++; report.Layers == 0 {
				t.missed = append(t.missed, a.Seq)
			}
		}
		if c.beforePause(a) {
			early = t
		}
		if a.Due+reportMs <= c.hidden { // likewise, the last act buys no allowance
			unhidden = t
		}
	}
	for _, t := range []tally{early, unhidden, t} {
		c.expect(baseOnTime, len(t.missed) <= max(1, t.owed/100), v.joined, "%s (%d kbit/s) missed %d of %d: %v", v.name, v.kbps, len(t.missed), t.owed, t.missed)
	}
	return t
}

// beforePause reports whether a segment was made before the feed first paused. Those are
// also judged by themselves, so that the easier ones after it buy no allowance.
func (c *checker) beforePause(a *ack) bool { return c.unfed.within(0, a.ready) == 0 }

// checkPauses checks that once the last segment has been played, and until the feed
// returns, each viewer that has had time to ask says that the broadcast is off air.
// One that arrives meanwhile is not told to wait for room while it finds that out.
func (c *checker) checkPauses() {
	for _, pause := range c.unfed {
		for _, v := range c.viewers {
			for _, e := range v.said {
				if e.Kind == told && v.joined > pause.from && e.At < pause.to {
					c.expect(toldTruly, e.Text != "queued", e.At, "%s arrived in a pause, and was queued", v.name)
				}
			}
			for at := pause.from + delayMs + segmentMs + reportMs; at < min(pause.to, v.left); at += segmentMs / 4 {
				if at > v.joined+joinMs && v.absent.within(at-2*reportMs, at) == 0 {
					c.expect(pauses, v.state(at) == "off_air", at, "%s was %s in a pause", v.name, v.state(at))
				}
			}
		}
	}
}

// onAir reports whether the origin had a fair chance to spread a segment.
func (c *checker) onAir(a *ack) bool {
	away := a.At - a.ready + c.origin.absent.within(a.At, a.Due)
	return away <= outageMs && (a.lost == 0 || a.lost-a.At > outageMs)
}

// coverWasUnder reports whether upload has lately been under so many times the base for everyone.
func (c *checker) coverWasUnder(cover float64, now int64) bool {
	for at := now - queueAfterMs; at <= now; at += segmentMs / 4 {
		supply, demand := originKbps, 0
		for _, v := range c.viewers {
			if v.joined <= at && v.absent.within(at, at+1) == 0 {
				supply, demand = supply+v.kbps, demand+layerKbps
			}
		}
		if float64(supply) < cover*float64(demand) {
			return true
		}
	}
	return false
}

// state returns what a viewer had last been told at a time.
func (v *node) state(at int64) string {
	for _, e := range slices.Backward(v.said) {
		if e.Kind == told && e.At <= at {
			return e.Text
		}
	}
	return "joining"
}
