package score

import (
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
)

// drainMs is how long a mesh that was tight has to let its queue in.
const drainMs = 20_000

// allowances returns, for a wire, the cover under which a mesh may turn newcomers
// away, and the fewest bytes that can be sent for one that is played.
func allowances(w scenario.Wire) (tightCover, leastCost float64) {
	if w == scenario.WebRTC {
		return 1.40, 1.06
	}
	return 1.25, 1
}

// supply is what the live viewers could take and give during one segment.
type supply struct {
	caps, blocked byLayers[int] // those that the mesh can reach, and the rest
	upload        float64
}

// bound returns the most of a segment that viewers with some caps could play together. A group's large
// segment may use the upload that its small ones leave, so there each has a part of the upload that goes by its size.
func (s *scorer) bound(m *Moment, caps byLayers[int]) float64 {
	wanted := m.total(caps, len(m.Bytes))
	if !s.Scenario.Stream.Groups {
		return min(m.UploadKbps, wanted)
	}
	nominal := 0.0
	for layers, n := range caps {
		nominal += float64(n) * m.Nominal[layers]
	}
	return wanted * min(m.UploadKbps/max(nominal, 1), 1)
}

// describeSegments gives each its rates, and its worth.
func (s *scorer) describeSegments() {
	s.Moments = make([]Moment, len(s.Segments))
	for i, segment := range s.Segments {
		m := &s.Moments[i]
		m.Segment, m.Nominal = segment, s.ladderOf(&segment)
		m.LogWorth = s.appraise(m)
		for j := range m.Bytes {
			m.Kbps[j+1] = float64(m.Size(j+1)) * 8 / s.Scenario.Stream.SegmentMs
		}
	}
}

// measureSupply works out what was possible for each segment.
func (s *scorer) measureSupply() {
	parts := eachShard(s, func(_ int, viewers []*record.Viewer) []supply {
		supplies := make([]supply, len(s.Segments))
		for _, v := range viewers {
			blocked := s.blocked(v)
			for i := range s.Segments {
				if most, upload := s.capacity(v, flight(&s.Segments[i]), &s.Moments[i].Nominal); most > 0 && blocked {
					supplies[i].blocked[most]++
				} else if most > 0 {
					supplies[i].caps[most]++
					supplies[i].upload += upload
				}
			}
		}
		return supplies
	})

	run, queueUntil := s.Scenario, 0.0
	tightCover, _ := allowances(run.Network.Wire)
	for i, segment := range s.Segments {
		m := &s.Moments[i]
		m.UploadKbps = run.Origin.UploadMbps * 1000
		m.OffAir = s.downtime(flight(&segment)) > offAirMs
		m.Scored = !m.OffAir && m.DueMs >= run.ScoreFromS*1000 && m.DueMs+playSlackMs < run.DurationS*1000

		var caps byLayers[int]
		for _, part := range parts {
			m.UploadKbps += part[i].upload
			for layers, n := range part[i].caps {
				caps[layers] += n
				m.Live += n + part[i].blocked[layers]
				m.CapsKbps += float64(n+part[i].blocked[layers]) * m.Kbps[layers]
			}
		}
		m.BoundKbps = s.bound(m, caps)
		for m.FairLayers = len(m.Bytes); m.FairLayers > 1 && m.total(caps, m.FairLayers) > usable*m.UploadKbps; {
			m.FairLayers--
		}
		if m.Cover = m.UploadKbps / (float64(m.Live) * s.ladder[1]); m.Cover < tightCover {
			queueUntil = m.DueMs + drainMs
		}
		m.MayQueue = m.DueMs <= queueUntil && !s.hasCDN(window{m.HandedMs - drainMs, m.DueMs})
	}
}
