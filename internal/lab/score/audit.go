package score

import (
	"math"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
)

// What the audit forgives, as a real clock and whole messages cannot be exact.
const (
	playSlackMs     = 100
	skipSlackMs     = 1000
	announceSlackMs = 1000
	failoverMs      = float64(record.Failover / time.Millisecond)
	// catchUpMs is how long a viewer with nothing wrong may go without word of a segment.
	catchUpMs = 30_000
	// burstMs is what a full token bucket holds, and the slack of a clock.
	burstMs = 50 + playSlackMs
	// messageBytes covers a message that is counted whole on one side of a line.
	messageBytes = 20_000
	// Requests, acknowledgements and keepalives may take askingShare of what is played, and askingKbps.
	askingShare = 0.15
	askingKbps  = 50
	// originStride is the number of segments over which the origin's rate is checked.
	originStride = 5
)

func bytesIn(ms, kbps float64) float64 { return ms * kbps / 8 }

// wellFormed reports whether the record has the shape that scoring relies on.
func (s *scorer) wellFormed() bool {
	if len(s.Segments) == 0 {
		s.Violations.add(Malformed, "there are no segments")
	}
	layers := len(s.Scenario.Stream.LayersKbps)
	for _, segment := range s.Segments {
		if len(segment.Bytes) != layers || len(segment.CRC) != layers || segment.LayersKbps != nil && len(segment.LayersKbps) != layers {
			s.Violations.add(Malformed, "segment %d does not have the stream's %d layers", segment.Seq, layers)
		}
	}
	for _, v := range s.Viewers {
		if len(v.Rates) == 0 {
			s.Violations.add(Malformed, "viewer %d has no rates", v.ID)
		}
	}
	return len(s.Violations) == 0
}

// auditOrigin checks that segments came once each, on time and within the origin's upload.
func (s *scorer) auditOrigin() {
	run, first, last := s.Scenario, s.Segments[0], s.Segments[len(s.Segments)-1]
	if first.DueMs > run.ScoreFromS*1000 || last.DueMs < run.DurationS*1000 {
		s.Violations.add(Timetable, "segments fall due only from %.0f to %.0f ms", first.DueMs, last.DueMs)
	}
	for i, segment := range s.Segments {
		if want := first.Seq + uint32(i); segment.Seq != want {
			s.Violations.add(Numbering, "segment %d stands where %d should", segment.Seq, want)
		}
		drift := segment.HandedMs - first.HandedMs - float64(i)*run.Stream.SegmentMs
		wait, allowed, slew := window{segment.HandedMs, segment.AnnouncedMs}, float64(announceSlackMs), 1.0
		if s.lostLeader(window{wait.from - failoverMs, wait.to}) {
			// Until a new leader is sure of the time, it cannot allow for a follower's forwarding. The ingest's 0.2% then bounds the error.
			allowed, slew = failoverMs, max(slew, run.Stream.SegmentMs/500)
		}
		if late := flight(&segment).length() - run.Stream.DelayMs; math.Abs(drift) > playSlackMs || late != min(max(late, -1), slew) {
			s.Violations.add(Timetable, "segment %d was handed over at %.0f ms, to be due at %.0f", segment.Seq, segment.HandedMs, segment.DueMs)
		}
		if held := wait.length() - s.downtime(wait); held > allowed {
			s.Violations.add(LateAnnouncement, "the origin held segment %d for %.0f ms", segment.Seq, held)
		}
		if around := (window{wait.to - playSlackMs, wait.to + playSlackMs}); s.downtime(around) >= around.length() {
			s.Violations.add(Malformed, "segment %d was announced with the origin down", segment.Seq)
		}
		if i > 0 && segment.SentBytes < s.Segments[i-1].SentBytes {
			s.Violations.add(Malformed, "the origin's total falls at segment %d", segment.Seq)
		}
		if i < originStride {
			continue
		}
		before := s.Segments[i-originStride]
		most := bytesIn(segment.AnnouncedMs-before.AnnouncedMs+burstMs, run.Origin.UploadMbps*1000) + messageBytes
		if sent := segment.SentBytes - before.SentBytes; float64(sent) > most {
			s.Violations.add(OverUpload, "the origin sent %d bytes between segments %d and %d", sent, before.Seq, segment.Seq)
		}
	}
	for _, e := range run.Events {
		if e.Do == scenario.OriginLoss {
			s.auditLoss(e)
		}
	}
}

// lostLeader reports whether the scenario takes a group's leader away at some time in a window.
func (s *scorer) lostLeader(w window) bool {
	return slices.ContainsFunc(s.Scenario.Events, func(e scenario.Event) bool {
		return e.Do == scenario.OriginLoss && e.Pick == scenario.PickLeader && w.from <= e.AtS*1000 && e.AtS*1000 <= w.to
	})
}

// auditLoss checks that a member really was missing, and that it was the leader if the event says so.
func (s *scorer) auditLoss(e scenario.Event) {
	leader, from, to := -1, e.AtS*1000, (e.AtS+e.ForS)*1000
	for _, segment := range s.Segments {
		switch {
		case len(segment.By) == 0:
			s.Violations.add(WrongMembers, "nobody announced segment %d", segment.Seq)
		case segment.AnnouncedMs < from:
			leader = segment.By[0]
		case segment.HandedMs <= from, e.ForS > 0 && segment.HandedMs+failoverMs >= to:
		case len(segment.By) >= s.Scenario.Members(), e.Pick == scenario.PickLeader && slices.Contains(segment.By, leader):
			s.Violations.add(WrongMembers, "segment %d was announced by a member that was lost", segment.Seq)
		}
	}
}

// auditUpload checks that a viewer kept to its link, in all and in its busiest second.
func (s *service) auditUpload(v *record.Viewer, canSend float64) {
	fastest := 0.0
	for _, rate := range v.Rates {
		fastest = max(fastest, rate.UploadKbps())
	}
	sent, peak := float64(v.SentBytes), float64(v.PeakBytes)
	if sent > canSend+bytesIn(burstMs-playSlackMs, fastest)+messageBytes || peak > bytesIn(1000+burstMs, fastest)+messageBytes {
		s.found.add(OverUpload, "viewer %d sent %d bytes, %d of them in one second", v.ID, v.SentBytes, v.PeakBytes)
	}
	// A stay may begin and end part of the way through a second.
	if seconds := stay(v).length()/1000 + 2; sent > peak*seconds {
		s.found.add(Malformed, "viewer %d sent more on average than at its peak", v.ID)
	}
}

// auditKept checks that a viewer who chose to share nothing sent no more than it takes to ask.
func (s *service) auditKept(v *record.Viewer, played int64) {
	if s.keepsUpload(v) && float64(v.SentBytes) > askingShare*float64(played)+bytesIn(stay(v).length(), askingKbps)+messageBytes {
		s.found.add(Unwilling, "viewer %d sent %d bytes, and played %d", v.ID, v.SentBytes, played)
	}
}

// auditPlays checks what an honest viewer's player was handed, and when,
// and returns how many bytes that came to, and how many of them the mesh brought.
func (s *service) auditPlays(v *record.Viewer) (played, fromMesh int64) {
	if v.Behaviour != scenario.Honest {
		return 0, 0
	}
	missed := s.auditMissed(v)
	next := -1 // the index of the segment that should come next, once one has come
	for p := range v.Plays.All() {
		i, ok := s.index(p.Seq)
		if !ok || int(p.Layers) > len(s.Segments[i].CRC) {
			s.found.add(UnknownSegment, "viewer %d played %d layers of segment %d", v.ID, p.Layers, p.Seq)
			continue
		}
		if next >= 0 && i != next {
			s.found.add(OutOfOrder, "viewer %d went from segment %d to %d", v.ID, s.Segments[next-1].Seq, p.Seq)
		}
		s.auditPlay(v, p, &s.Segments[i], missed[i])
		size := s.Segments[i].Size(int(p.Layers))
		played, fromMesh = played+size, fromMesh+max(size-int64(p.CDNBytes), 0)
		next = i + 1
	}
	for i := next; i >= 0 && i < len(s.Segments); i++ {
		if segment := &s.Segments[i]; s.answerable(v, segment) && !(missed[i] && s.mayNotKnow(v, segment)) {
			s.found.add(Unreported, "viewer %d neither played nor skipped segment %d", v.ID, segment.Seq)
			break
		}
	}
	return played, fromMesh
}

func (s *service) auditPlay(v *record.Viewer, p record.Play, segment *record.Segment, missed bool) {
	at := float64(p.AtMs)
	late := at - segment.DueMs
	overdue := p.Layers > 0 && late > playSlackMs || at > reportBy(v, segment) && !missed && s.answerable(v, segment)
	if overdue || -late > s.earlyMs() {
		s.found.add(Mistimed, "viewer %d reported segment %d, with %d layers, %+.0f ms from when it was due", v.ID, p.Seq, p.Layers, late)
	}
	if p.Layers == 0 {
		return
	}
	if p.CRC != segment.CRC[p.Layers-1] {
		s.found.add(WrongBytes, "viewer %d, in %d layers of segment %d", v.ID, p.Layers, p.Seq)
	}
	if around := (window{at - playSlackMs, segment.DueMs + playSlackMs}); !told(v, mesh.Playing, around) && !told(v, mesh.BaseOnly, around) {
		s.found.add(WrongState, "viewer %d played segment %d without being told that it was playing", v.ID, p.Seq)
	}
}

// auditMissed checks the deadlines that were reported with no number, and
// returns the indexes of the segments for which that was in time.
func (s *service) auditMissed(v *record.Viewer) map[int]bool {
	if len(v.Missed) == 0 {
		return nil
	}
	inTime, last := map[int]bool{}, -1
	for _, m := range v.Missed {
		i := int(math.Round((m.DueMs() - s.Segments[0].DueMs) / s.Scenario.Stream.SegmentMs))
		if i <= last || i >= len(s.Segments) || s.layers[i] > 0 || m.AtMs() < s.Segments[i].DueMs-s.earlyMs() {
			s.found.add(FalseMiss, "viewer %d said at %.0f ms that it had missed the deadline at %.0f", v.ID, m.AtMs(), m.DueMs())
			continue
		}
		inTime[i], last = m.AtMs() <= reportBy(v, &s.Segments[i]), i
	}
	return inTime
}

// earlyMs returns how early a segment may be reported. A viewer knows the time only to within a round trip.
func (s *scorer) earlyMs() float64 {
	return max(s.Scenario.Stream.SegmentMs, s.Scenario.Network.RTTMs[1])
}

// reportBy returns by when a skip must be reported: skipSlackMs after it is due, of the time for which the viewer's computer runs.
func reportBy(v *record.Viewer, segment *record.Segment) float64 {
	by := segment.DueMs + skipSlackMs
	for _, stall := range v.Stalls {
		if stall[0] <= by {
			by += max(stall[1]-max(stall[0], segment.DueMs), 0)
		}
	}
	return by
}

// answerable reports whether a viewer must report a segment's deadline on time. It must
// if it was running, even behind a partition, and the origin was up.
func (s *scorer) answerable(v *record.Viewer, segment *record.Segment) bool {
	w := window{segment.HandedMs, reportBy(v, segment) + 1}
	for _, cut := range v.CutOff {
		if s.mayBeFrozen(window{max(cut[0], w.from), min(cut[1], w.to)}) {
			return false
		}
	}
	return v.JoinedMs <= w.from && w.to <= v.LeftMs && s.downtime(flight(segment)) == 0
}

// mayBeFrozen reports whether a pause can be why a viewer was cut off for a while. Its record does not say.
func (s *scorer) mayBeFrozen(w window) bool {
	return w.length() > 0 && slices.ContainsFunc(s.Scenario.Events, func(e scenario.Event) bool {
		return e.Do == scenario.Pause && w.to >= (e.AtS-1)*1000 && w.from <= (e.AtS+e.OverS+e.ForS+1)*1000
	})
}

// mayNotKnow reports whether a viewer can have left without learning that a segment was made.
func (s *scorer) mayNotKnow(v *record.Viewer, segment *record.Segment) bool {
	last := window{v.LeftMs - catchUpMs, v.LeftMs}
	if segment.DueMs > last.from || !inTouch(v, last) || s.downtime(last) > 0 || s.blocked(v) && !s.hasCDN(last) {
		return true
	}
	upload, download := link(v, last)
	return download < v.Rates[0].DownloadKbps() || upload < v.Rates[0].UploadKbps()-1
}

// auditBalance checks that somebody paid for every byte that was played.
func (s *scorer) auditBalance() {
	sent, played := s.Segments[len(s.Segments)-1].SentBytes, int64(0)
	for i, v := range s.Viewers {
		if played += s.Outcomes[i].MeshBytes; !s.blocked(v) {
			sent += v.SentBytes
		}
	}
	if _, leastCost := allowances(s.Scenario.Network.Wire); float64(played)*leastCost > float64(sent) {
		s.Violations.add(OutOfNowhere, "%d bytes were played, and %d sent", played, sent)
	}
}
