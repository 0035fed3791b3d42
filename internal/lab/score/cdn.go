package score

import (
	"slices"
	"time"

	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
)

// blocked reports whether a viewer has no UDP.
func (s *scorer) blocked(v *record.Viewer) bool {
	c := s.Scenario.Class(v.Class)
	return c != nil && c.NAT == scenario.Blocked
}

// hasCDN reports whether there is a CDN, and it was up throughout a window.
func (s *scorer) hasCDN(w window) bool {
	return s.Scenario.HasCDN(time.Duration(w.from)*time.Millisecond, time.Duration(w.to)*time.Millisecond)
}

// auditCDN checks that an honest viewer's bytes from the CDN add up, and that it could have had them.
func (s *service) auditCDN(v *record.Viewer) {
	if v.Behaviour != scenario.Honest {
		return
	}
	run, blocked := s.Scenario, s.blocked(v)
	windowMs := run.Stream.DelayMs + run.Stream.SegmentMs
	var listed int64
	var download float64
	for _, rate := range v.Rates {
		download = max(download, rate.DownloadKbps())
	}
	if blocked && v.Neighbours > 0 {
		s.found.add(WrongCDN, "viewer %d has no UDP, but had neighbours", v.ID)
	}
	for p := range v.Plays.All() {
		i, ok := s.index(p.Seq)
		if !ok || int(p.Layers) > len(s.Segments[i].Bytes) {
			continue
		}
		segment := &s.Segments[i]
		switch listed += int64(p.CDNBytes); {
		case p.CDNBytes > 0 && s.cdnDown(window{segment.HandedMs, segment.DueMs + skipSlackMs}):
			s.found.add(WrongCDN, "viewer %d had segment %d from a CDN that was down", v.ID, p.Seq)
		case run.CDN.Fill == scenario.FillBase && (int(p.CDNBytes) > 2*segment.Bytes[0] || blocked && p.Layers > 1):
			s.found.add(WrongCDN, "viewer %d had more than the base of segment %d from it", v.ID, p.Seq)
		case float64(p.CDNBytes) > bytesIn(windowMs, download):
			s.found.add(WrongCDN, "viewer %d had more of segment %d than its download carries", v.ID, p.Seq)
		case blocked && int64(p.CDNBytes) < segment.Size(int(p.Layers)):
			s.found.add(WrongCDN, "viewer %d has no UDP, but had some of segment %d from the mesh", v.ID, p.Seq)
		}
	}
	// A window before its first picture, and one as it leaves, belong to no play.
	unlisted := 2 * bytesIn(windowMs, max(s.ladder[len(run.Stream.LayersKbps)], float64(run.Stream.MostKbps)))
	if v.CDNBytes < listed || float64(v.CDNBytes-listed) > unlisted || v.CDNBytes > 0 && run.CDN.Fill == "" {
		s.found.add(WrongCDN, "viewer %d had %d bytes in all, and its plays list %d", v.ID, v.CDNBytes, listed)
	}
}

// cdnDown reports whether one outage covers a whole window.
func (s *scorer) cdnDown(w window) bool {
	return slices.ContainsFunc(s.Scenario.Events, func(e scenario.Event) bool {
		return e.Do == scenario.CDNOutage && e.AtS*1000 <= w.from && w.to <= (e.AtS+e.ForS)*1000
	})
}

// videoShare is the most of an upload that WebRTC's headers leave for video.
const videoShare = 0.89

// summariseCDN finds what the mesh spared a CDN. The origin's bytes count against that, and so do those that were fetched in vain.
func (s *scorer) summariseCDN(scored []*Moment) {
	if s.Scenario.CDN.Fill == "" {
		s.Moot = append(s.Moot, "saving_of_bound", "cdn_requests")
	}
	var saved, wanted, upload, requests, plays, twice, played float64
	for _, m := range scored {
		saved, wanted = saved+m.PlayedKbps()-m.FetchedKbps, wanted+m.CapsKbps
		upload += m.UploadKbps - s.Scenario.Origin.UploadMbps*1000
	}
	first, last := scored[0], scored[len(scored)-1]
	saved -= float64(len(scored)) * ratio(8*float64(last.SentBytes-first.SentBytes), last.AnnouncedMs-first.AnnouncedMs)
	for i, v := range s.Viewers {
		if v.Behaviour != scenario.Honest {
			continue
		}
		for range v.Plays.All() {
			plays++
		}
		requests, twice, played = requests+float64(v.CDNAsked), twice+float64(v.Received.Duplicate), played+float64(s.Outcomes[i].PlayedBytes)
	}
	if s.Scenario.Network.Wire == scenario.WebRTC {
		upload *= videoShare
	}
	s.Figures["saving_of_bound"], s.Figures["cdn_requests"], s.Figures["duplicates"] = ratio(saved, min(wanted, upload)), ratio(requests, plays), ratio(twice, played)
}
