// Package recordtest makes up records without running a mesh, so that the code
// which reads them can be tested against answers known in advance.
package recordtest

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
)

// FirstPicture is how soon after its arrival a made-up viewer can play.
const FirstPicture = 1500 * time.Millisecond

// UploadUse is the part of its upload that every made-up node uses.
const UploadUse = 0.9

// Make returns the record of a run in which each viewer reports every segment
// exactly when it is due, with as many layers as the given function says. A
// negative number means that it was queued.
func Make(s *scenario.Scenario, layers func(v *scenario.Viewer, seq uint32) int) *record.Record {
	r := &record.Record{Scenario: s, Run: record.Run{Driver: "test"}}
	format := s.Format()
	for at := time.Duration(0); at < s.Duration(); at += format.Segment {
		announced := at
		for _, outage := range s.Outages() {
			if outage.Contains(announced) {
				announced = outage.To
			}
		}
		segment := record.Segment{
			Seq: uint32(len(r.Segments)), HandedMs: record.Millis(at), AnnouncedMs: record.Millis(announced), By: announcers(s, at),
			DueMs: record.Millis(at + format.Delay), SentBytes: int64(UploadUse * s.OriginUpload() * announced.Seconds()),
		}
		for j, kbps := range format.Ladder {
			segment.Bytes = append(segment.Bytes, int(float64(kbps)*mesh.Kbps*format.Segment.Seconds()))
			segment.CRC = append(segment.CRC, (segment.Seq<<8|uint32(j+1))*0x9e3779b1)
			r.Spread.Add(j, at%(format.Delay/2))
		}
		r.Segments = append(r.Segments, segment)
	}
	for _, v := range s.Plan().Audience {
		r.Viewers = append(r.Viewers, watch(r, &v, layers))
	}
	return r
}

// announcers returns the members of a group that are not lost, the leader first. They lead in turn.
func announcers(s *scenario.Scenario, at time.Duration) (by []int) {
	n := s.Members()
	if n == 1 {
		return nil
	}
	leader, present := 0, n
	for _, e := range s.Events {
		if e.Do != scenario.OriginLoss || at < e.Span().From {
			continue
		}
		if e.Pick == scenario.PickLeader {
			leader++
		}
		if e.Span().Contains(at) {
			present--
		}
	}
	for i := range present {
		by = append(by, (leader+i)%n)
	}
	return by
}

func watch(r *record.Record, v *scenario.Viewer, layers func(*scenario.Viewer, uint32) int) *record.Viewer {
	recorder := record.NewRecorder(v)
	blocked := v.Class.NAT == scenario.Blocked
	if !blocked {
		recorder.Neighbours(v.Join, 20)
	}
	if r.Scenario.CDN.Fill != "" {
		recorder.UseCDN()
	}
	var received record.Received
	for _, segment := range r.Segments {
		due := time.Duration(segment.DueMs) * time.Millisecond
		if due < v.Join+FirstPicture || due > v.Leave {
			continue
		}
		n, crc := layers(v, segment.Seq), uint32(0)
		if n < 0 || blocked && !r.Scenario.HasCDN(due, due) {
			n = 0
			recorder.State(due, mesh.Queued)
		} else if n > 0 {
			recorder.State(due, mesh.Playing)
			crc = segment.CRC[n-1]
			if received.Played += segment.Size(n); blocked {
				recorder.Fetched(segment.Seq, int(segment.Size(n)))
			}
		}
		if received.Played > 0 {
			recorder.Play(due, segment.Seq, max(n, 0), crc)
		}
	}
	var sent, peak int64
	for at := v.Join; at+time.Second <= v.Leave; at += time.Second {
		upload := int64(UploadUse * min(v.RateAt(at).Upload, v.RateAt(at+time.Second).Upload))
		if v.Class.KeepsUpload || blocked {
			upload = 0
		}
		sent, peak = sent+upload, max(peak, upload)
	}
	recorder.Sent(record.Sent{Blocks: sent - 2*(sent/25), Control: sent / 25, Headers: sent / 25}, peak)
	return recorder.Finish(v.Leave, received)
}
