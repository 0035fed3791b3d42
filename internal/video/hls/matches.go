package hls

import (
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/programme"
)

// Each match is a presentation of its own, at the same address. Its variants end with EXT-X-ENDLIST, and stay
// so until the next match has enough segments to be listed. Meanwhile there is no master playlist.

// endings is the matches that are known to have ended, oldest first. A bulletin has only the last.
type endings []programme.Match

// Post takes the signed programme, whenever that changes.
func (s *Server) Post(p programme.Programme) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.offAir = !p.OnAir()
	if m, _ := p.Latest(); m.Last > 0 && (len(s.endings) == 0 || m.Last > s.endings[len(s.endings)-1].Last) {
		s.endings = append(s.endings[max(len(s.endings)+1-mostRuns, 0):], m)
	}
}

// around returns the number that the match of a segment comes after, or 0, and whether that match has nothing more to list.
// A server that has missed a match's last manifests goes by the time.
func (e endings) around(seq uint32, now mesh.Time) (after uint32, over bool) {
	for _, m := range slices.Backward(e) {
		if m.Last < seq {
			return m.Last, over
		}
		over = seq == m.Last || now >= m.End
	}
	return 0, over
}

// excuse says why a playlist is not ready.
func (s *Server) excuse() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.offAir {
		return "no match is live; try again once the next has started"
	}
	return "this relay has too little of the broadcast; try again in a moment"
}
