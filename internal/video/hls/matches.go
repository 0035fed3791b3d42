package hls

import (
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/programme"
)

// Each match is a presentation of its own, at the same address. Its variants end with EXT-X-ENDLIST, and stay
// so until the next match has enough segments to be listed. Meanwhile there is no master playlist.

// mostLacked is as many as a playlist of usual segments lists.
const mostLacked = 2 * leastListed

// endings is the matches that are known to have ended, oldest first. A bulletin has only the last few.
type endings []ending

type ending struct {
	programme.Match
	heard mesh.Time
}

// finality says whether a list of segments ends its match.
type finality int

const (
	running  finality = iota
	presumed          // the match is over, and blanks stand for last segments that could not be had
	whole
)

// Post takes the signed programme, whenever that changes.
func (s *Server) Post(p programme.Programme) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.offAir = !p.OnAir()
	for _, m := range p.Matches {
		if m.State == programme.Ended && m.Last > 0 && (len(s.endings) == 0 || m.Last > s.endings[len(s.endings)-1].Last) {
			s.hear(stream.Mark{Seq: m.Last, Due: m.End})
			s.endings = append(s.endings[max(len(s.endings)+1-mostRuns, 0):], ending{m, s.now()})
		}
	}
}

// Hear takes the origin's signed word that a segment has been made, and is due by some time.
func (s *Server) Hear(m stream.Mark) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hear(m)
}

func (s *Server) hear(m stream.Mark) {
	if m.Seq > s.made.Seq || m.Seq == s.made.Seq && m.Due < s.made.Due {
		s.made = m
	}
}

// behind reports whether a segment is due that is later than any of which the server has had a manifest. The caller holds the lock.
func (s *Server) behind() bool { return s.learnt < s.made.Seq && s.now() >= s.made.Due }

// Lacks returns the numbers that its playlists should end with, and that it knows nothing of.
func (s *Server) Lacks() (numbers []uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for seq := max(s.learnt, s.made.Seq-min(s.made.Seq, mostLacked)) + 1; seq <= s.made.Seq && s.behind(); seq++ {
		numbers = append(numbers, seq)
	}
	return numbers
}

// horizon returns the last segment that can be listed, and the timeline that has it. The caller holds the lock.
func (s *Server) horizon() (known timeline, last uint32, over finality) {
	known, last, over = s.horizonAt(s.timeline.due(s.now()))
	if over == running {
		return s.horizonAt(s.timeline.whole(last))
	}
	return known, last, over
}

func (s *Server) horizonAt(last uint32) (timeline, uint32, finality) {
	switch _, ended := s.endings.around(last); {
	case last == 0 || ended.Last == 0:
	case last == ended.Last, s.empty.Seq >= ended.Last && s.empty.Seq-s.empty.Run.Vacant == s.timeline.upTo(last, 1)[0].index: // the rest have no video
		return s.timeline, last, whole
	case s.now() > max(ended.End, ended.heard)+span: // by which a television has played all that it had
		return s.timeline.stretched(last, ended.Last), ended.Last, presumed
	}
	return s.timeline, last, running
}

// around returns the number that the match of a segment comes after, or 0, and that match if it has ended.
func (e endings) around(seq uint32) (after uint32, ended ending) {
	for _, m := range slices.Backward(e) {
		if m.Last < seq {
			return m.Last, ended
		} else if m.Has(seq) { // the server may have missed the end of the one before
			return m.First - 1, m
		}
		ended = m
	}
	return 0, ended
}

// lapsed reports whether the playlists end a match that another may have followed, unseen. They would end that one too. The caller holds the lock.
func (s *Server) lapsed() bool {
	return s.closed != running && (s.behind() && s.made.Seq > s.closedBy || s.now() > max(s.endedAt, s.touched)+leastListed*s.format.Segment)
}

// excuse says why a playlist is not ready.
func (s *Server) excuse() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.offAir && s.inTouch {
		return "no match is live; try again once the next has started"
	}
	return "this relay has too little of the broadcast; try again in a moment"
}
