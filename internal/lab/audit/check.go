//go:build linux

package main

import (
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strings"
)

// The promises, as journal/independent-check.md numbers them.
const (
	rightBytes    = "1 only the encoder's bytes are played"
	inOrder       = "2a each segment is reported once, in order"
	onTime        = "2b nothing is played late, and nothing stalls"
	baseOnTime    = "3 each live viewer gets 99% of the base"
	numbering     = "4a no gap or reuse in the numbering"
	nothingLost   = "4b nothing acknowledged is lost"
	notStarved    = "5 nobody is silently starved"
	answers       = "6 the ingest answers as documented"
	timetable     = "7 due times stay in place"
	carriesOn     = "8 processes carry on, under the same link"
	pauses        = "9 a pause is told as one, and costs no video"
	toldTruly     = "10 a viewer is told the state that it is in"
	reasons       = "11 each state has a reason, which can be true"
	uploads       = "12 nobody sends more than its limit"
	firstCome     = "13 newcomers cost those who were there first at most two segments"
	oneOrigin     = "14 of two origins with one key and name, one gives way"
	outputs       = "15 what is reported as played is written, and nothing written is lost"
	relayHealth   = "16 a relay that lacks the stream says so"
	noPrying      = "17 an offer from outside draws no probe of a private address"
	pageKeeps     = "18 the page fetches and shares only when asked, under its policy"
	hlsTrue       = "19 HLS has the encoder's pictures, the same from each relay, and outlives one"
	ticketsHold   = "20 only a valid ticket is served"
	trueFigures   = "21 the operator's figures are true, and private"
	noSignal      = "22 with no origin, viewers say that they have no signal"
	trueHealth    = "23 a member says it is well only when it has a majority, and has caught up"
	needsMajority = "24 nothing is acknowledged without a majority"
	changes       = "25 servers can be changed in mid-match, and an unsafe change is refused"
	exportsWhole  = "26 an export has each acknowledged segment's bytes, or names the hole truly"
	ordersKept    = "27 a confirmed order is carried out once, and never lost"
	onlyMatches   = "28 only a match's video goes out"
	sameProgramme = "29 no member answers with an old programme"
	sameSummary   = "30 every member gives the same summary, and a true one"
	replays       = "31 older video is served as it was broadcast"
	ownBytes      = "32 the loader gives a player only what its own CDN has for it"
	playsOn       = "33 a player with the loader never stalls, and sees no error"
	loaderObeys   = "34 the loader carries when it can, and stays out when it must"
	fewRequests   = "35 a viewer asks a CDN at most 2.5 times a segment"
	languages     = "36 a commentary is played if it is true, and subtitles keep to their pictures"
	staysInside   = "37 a site draws at most 2.5 copies"
	channelsApart = "38 a channel that fails gives no wrong video or number"
	doorHolds     = "39 the door keeps its rate, and the turns that it gives"
)

var promises = []string{rightBytes, inOrder, onTime, baseOnTime, numbering, nothingLost, notStarved, answers, timetable, carriesOn, pauses, toldTruly, reasons, uploads,
	firstCome, oneOrigin, outputs, relayHealth, noPrying, pageKeeps, hlsTrue, ticketsHold, trueFigures, noSignal, trueHealth, needsMajority, changes,
	exportsWhole, ordersKept, onlyMatches, sameProgramme, sameSummary, replays, ownBytes, playsOn, loaderObeys, fewRequests, languages, staysInside, channelsApart, doorHolds}

// verdict is what a record shows.
type verdict struct {
	plan   *plan
	began  int64
	tested map[string]int // so that a promise cannot hold for want of trying
	broken map[string][]string
	known  map[string]bool // broken by the plan's known bug
	notes  []string
}

// expect tests a promise once.
func (v *verdict) expect(promise string, kept bool, at int64, format string, args ...any) {
	if v.plan.only && !slices.Contains(v.plan.tests, promise) {
		return
	}
	if v.tested[promise]++; !kept {
		v.broken[promise] = slices.Compact(append(v.broken[promise], fmt.Sprintf("%5.1f s: ", v.second(at))+fmt.Sprintf(format, args...)))
	}
}

// setAside takes out the complaints that are the symptom of the plan's known bug, and returns them.
func (v *verdict) setAside() (known []string) {
	if v.plan.bug == "" {
		return nil
	}
	symptom := regexp.MustCompile(v.plan.symptom)
	for _, promise := range promises {
		for _, complaint := range v.broken[promise] {
			if symptom.MatchString(complaint) {
				known, v.known[promise] = append(known, complaint), true
			}
		}
		if v.broken[promise] = slices.DeleteFunc(v.broken[promise], symptom.MatchString); len(v.broken[promise]) == 0 {
			delete(v.broken, promise)
		}
	}
	return known
}

func (v *verdict) second(at int64) float64 { return float64(at-v.began) / 1000 }

func (v *verdict) print(w io.Writer) {
	const examples = 8
	for _, p := range promises {
		broken := v.broken[p]
		if v.tested[p] == 0 {
			continue
		}
		if len(broken) == 0 {
			fmt.Fprintf(w, "%-7s %s (%d checks)\n", map[bool]string{true: "KNOWN", false: "holds"}[v.known[p]], p, v.tested[p])
			continue
		}
		fmt.Fprintf(w, "BROKEN  %s (%d of %d checks)\n", p, len(broken), v.tested[p])
		for _, b := range broken[:min(len(broken), examples)] {
			fmt.Fprintln(w, "       ", b)
		}
	}
	for _, note := range v.notes {
		fmt.Fprintln(w, note)
	}
}

// span is a stretch of time.
type span struct{ from, to int64 }

type spans []span

func (s *spans) open(at int64) {
	s.shut(at)
	*s = append(*s, span{at, math.MaxInt64})
}

func (s spans) shut(at int64) {
	if len(s) > 0 {
		s[len(s)-1].to = min(s[len(s)-1].to, at)
	}
}

// within returns how much of a stretch the spans take up.
func (s spans) within(from, to int64) (ms int64) {
	for _, each := range s {
		ms += max(0, min(each.to, to)-max(each.from, from))
	}
	return ms
}

// node is what happened to one viewer, or to the origin in all its lives.
type node struct {
	name         string
	kbps         int
	joined, left int64
	paused       spans
	stranded     spans
	hindered     spans
	absent       spans // dead, paused, cut off, stranded or hindered
	earlyMs      int64 // how long before its due time it may report a segment
	said         []event
	counts       []event // of its upload
}

// checker holds a record to the promises.
type checker struct {
	verdict
	origin   node
	tracker  node
	hidden   int64       // when the trackers were put out of reach, or 0
	busiest  map[int]int // the most sent, by limit
	viewers  []*node
	relays   []*node
	members  map[string]*node
	unfed    spans
	parted   spans            // the encoder could not reach an origin that was running
	made     map[string]event // by ID
	acked    []*ack           // in the order of their first acknowledgement
	numbered map[int]event    // the ID and due time that each number stands for
	twins    map[int]event    // the same, by a second origin
}

func check(p *plan, events []event) *verdict {
	c := &checker{made: map[string]event{}, numbered: map[int]event{}, twins: map[int]event{}, busiest: map[int]int{}, members: map[string]*node{}}
	c.origin = node{name: origin, kbps: p.originKbps}
	c.verdict = verdict{plan: p, began: events[0].At, tested: map[string]int{}, broken: map[string][]string{}, known: map[string]bool{}}
	c.gather(events)
	c.checkIngest(events)
	c.checkFeedOrder()
	c.checkGroup(events)
	c.checkProgramme(events)
	for _, e := range events {
		if e.Kind == inRush {
			c.checkTurn(c.viewers[slices.IndexFunc(c.viewers, func(v *node) bool { return v.name == e.Node })])
		}
	}
	c.checkViewers()
	c.checkLoader(events)
	c.checkLanguages(events)
	c.checkPauses()
	c.checkOutages()
	c.checkUploads()
	for _, promise := range p.tests {
		if c.tested[promise] == 0 {
			c.expect(promise, false, c.began, "the record does not test this")
		}
	}
	return &c.verdict
}

// gather sorts the record by node.
func (c *checker) gather(events []event) {
	nodes, link, stalls := map[string]*node{origin: &c.origin, "tracker": &c.tracker}, "", ""
	for _, e := range events {
		n := nodes[e.Node]
		switch e.Kind {
		case made:
			e.At -= e.Ms
			c.made[e.ID] = e
		case observed:
			c.expect(e.Promise, e.Kept, e.At, "%s", e.Text)
		case started:
			if n == nil {
				n = &node{name: e.Node, kbps: e.Kbps, joined: e.At, left: events[len(events)-1].At, earlyMs: segmentMs}
				if nodes[e.Node] = n; strings.HasPrefix(e.Node, "v") {
					c.viewers = append(c.viewers, n)
				} else if strings.HasPrefix(e.Node, "relay") {
					c.relays = append(c.relays, n)
				} else if strings.HasPrefix(e.Node, "m") {
					c.members[e.Node] = n
				}
			}
			n.absent.shut(e.At)
		case killed, died:
			c.expect(carriesOn, e.Kind == killed, e.At, "%s ended by itself: %s", e.Node, e.Text)
			n.left = e.At
			n.absent.open(e.At)
		case paused:
			n.paused.open(e.At)
			n.absent.open(e.At)
		case cut:
			n.absent.open(e.At)
		case stranded:
			n.stranded.open(e.At)
			n.absent.open(e.At)
		case hindered:
			n.hindered.open(e.At)
			n.absent.open(e.At)
		case distant:
			n.earlyMs = max(n.earlyMs, e.Ms)
		case heldUp:
			c.parted = append(c.parted, span{e.At, e.At + e.Ms})
		case noFeed:
			c.unfed.open(e.At)
		case newFeed:
			c.unfed.shut(e.At)
		case resumed, healed, rescued, relieved:
			n.hindered.shut(e.At)
			n.paused.shut(e.At)
			n.stranded.shut(e.At)
			n.absent.shut(e.At)
		case played, missed, told:
			n.said = append(n.said, e)
		case counted:
			n.counts = append(n.counts, e)
		case hidden:
			c.hidden = e.At
		case linked:
			c.expect(carriesOn, link == "" || link == e.Text, e.At, "the link became %s", e.Text)
			link = e.Text
		case stalled:
			stalls += fmt.Sprintf(" %d ms at %.1f s;", e.Ms, c.second(e.At))
		}
	}
	if stalls == "" {
		stalls = " none"
	}
	c.notes = append(c.notes, "stalls of the audit's own timer, of 100 ms or more:"+stalls)
}
