package watch

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io"
	"sync/atomic"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/neighbours"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/extras"
	"layermesh/internal/programs/explain"
	"layermesh/internal/video/hls"
	"layermesh/internal/video/media"
	"layermesh/internal/video/timed"
)

// Line is one line of the JSON output. It has one of Play, Missed and Status.
type Line struct {
	AtMs   int64       `json:"at_ms"` // on this computer's clock, from the Unix epoch
	Play   *PlayLine   `json:"play,omitempty"`
	Missed *MissedLine `json:"missed,omitempty"`
	Status *StatusLine `json:"status,omitempty"`
}

// PlayLine is a segment that was played, or with no layers, skipped.
type PlayLine struct {
	Seq    uint32 `json:"seq"`
	Layers int    `json:"layers"`
	DueMs  int64  `json:"due_ms,omitempty"` // on the origin's clock
	Bytes  int    `json:"bytes,omitempty"`
	SHA256 string `json:"sha256,omitempty"` // of the layers joined, base first

	Timed []TimedLine `json:"timed,omitempty"`

	SoundTrack string    `json:"sound_track,omitempty"` // the name of the one that was played, if there is a choice
	Subtitles  []CueLine `json:"subtitles,omitempty"`

	Unwritten bool `json:"unwritten,omitempty"` // it came in time, but could not be given to the player
}

// TimedLine is a piece of a segment's timed data.
type TimedLine struct {
	Type     timed.Kind `json:"type"`
	OffsetMs int64      `json:"offset_ms"` // from the segment's first picture
	Data     []byte     `json:"data"`
	// ElapsedMs is set only for a break whose start or end was missed. It is how long before the segment that was.
	ElapsedMs int64 `json:"elapsed_ms,omitempty"`
}

// CueLine is a segment's part of a subtitle.
type CueLine struct {
	Track    string `json:"track"`
	Language string `json:"language"`
	FromMs   int64  `json:"from_ms"` // from the segment's first picture
	ToMs     int64  `json:"to_ms"`
	Text     string `json:"text"`
}

// MissedLine is a deadline that came with no word of whether a segment was made for it.
type MissedLine struct {
	DueMs int64 `json:"due_ms"` // on the origin's clock
}

// StatusLine is a [Status]. Its counts are since the start.
type StatusLine struct {
	State        string `json:"state"`
	Reason       string `json:"reason"`
	Message      string `json:"message"`             // what a person is told
	WaitMs       int64  `json:"wait_ms,omitempty"`   // until its turn, if the reason is in_line
	Unwritten    bool   `json:"unwritten,omitempty"` // the video comes, and it is the player that is not receiving it
	Diagnosis    string `json:"diagnosis,omitempty"`
	Relay        string `json:"relay,omitempty"`
	Aim          int    `json:"aim"`
	Parents      int    `json:"parents"`
	Children     int    `json:"children"`
	Mates        int    `json:"mates"`             // in its site, beside those
	Follows      bool   `json:"follows,omitempty"` // another viewer fetches from outside for it
	UploadKbps   int    `json:"upload_kbps"`       // what the uplink is thought to carry
	OverheadKbps int    `json:"overhead_kbps"`     // the part of that which is not video
	DownloadKbps int    `json:"download_kbps"`     // as estimated; 0 if no limit has been met
	Played       int    `json:"played"`
	Skipped      int    `json:"skipped"`
	FromOrigin   int64  `json:"from_origin_bytes"`
	FromPeers    int64  `json:"from_peers_bytes"`
	FromSite     int64  `json:"from_site_bytes"`     // of those from peers
	FromProvider int64  `json:"from_provider_bytes"` // likewise, but for its site
	FromCDN      int64  `json:"from_cdn_bytes"`
	Served       int64  `json:"served_bytes"`

	Changes  map[string]int `json:"changes,omitempty"`  // how often it has come to each reason
	Partings map[string]int `json:"partings,omitempty"` // neighbours lost, by cause

	Programme *ProgrammeLine `json:"programme,omitempty"`

	Ticket        string `json:"ticket"`
	TicketProblem string `json:"ticket_problem,omitempty"`
}

// JSON returns an output that writes a [Line] for everything that happens.
func JSON(w io.Writer) Output { return &jsonLines{Encoder: json.NewEncoder(w)} }

type jsonLines struct {
	*json.Encoder
	teller explain.Teller
	late   timed.Latecomer
	marks  atomic.Pointer[[]byte] // the body of that bulletin
	missed mesh.Time              // the last deadline to have had a line with no number
	length time.Duration          // of a segment
}

// Posted implements [bulletinOutput].
func (j *jsonLines) Posted(b stream.Bulletin) {
	if b.Topic == stream.Marks {
		j.marks.Store(new(bytes.Clone(b.Body)))
	}
}

// earlier returns the origin's word on the timed data from before a segment's run.
func (j *jsonLines) earlier(h stream.Heading) []timed.Event {
	if body := j.marks.Load(); body != nil {
		return hls.Earlier(h, *body)
	}
	return nil
}

func (j *jsonLines) Play(at mesh.Time, p peer.Play) error {
	if p.Unused != 0 {
		if p.Unused < j.missed {
			return nil
		}
		return j.Missed(at, p.Unused)
	}
	line := PlayLine{Seq: p.Seq, Layers: p.Layers, Unwritten: isUnwritten(p)}
	if p.Layers > 0 {
		j.length = p.Segment.Format.Segment
		digest := sha256.New()
		for layer := range p.Layers {
			for _, block := range p.Segment.Layer(layer) {
				digest.Write(block)
				line.Bytes += len(block)
			}
		}
		base := bytes.Join(p.Segment.Layer(0), nil)
		for _, e := range j.late.Missed(base, p.Segment.Format.Segment, p.Segment.Run.Count, j.earlier(p.Segment.Heading)) {
			line.Timed = append(line.Timed, TimedLine{Type: e.Kind, Data: e.Data, ElapsedMs: max(-e.At.Milliseconds(), 1)})
		}
		for _, e := range timed.Events(base) {
			line.Timed = append(line.Timed, TimedLine{Type: e.Kind, OffsetMs: e.At.Milliseconds(), Data: e.Data})
		}
		for _, track := range media.ReadSubtitles(base) {
			for _, c := range track.Cues {
				line.Subtitles = append(line.Subtitles, CueLine{track.Name, track.Language, c.From.Milliseconds(), c.To.Milliseconds(), c.Text})
			}
		}
		if sounds := extras.Sounds(p.Segment.Heading); len(sounds) > 0 {
			line.SoundTrack = sounds[len(p.Segment.Annex)].Name
		}
		line.DueMs, line.SHA256 = p.Segment.Due.Milliseconds(), hex.EncodeToString(digest.Sum(nil))
	}
	return j.Encode(Line{AtMs: at.Milliseconds(), Play: &line})
}

// Missed writes one line for each segment's time. Across a jump, a deadline can come by the old timetable and by the new.
func (j *jsonLines) Missed(at, due mesh.Time) error {
	if (due - j.missed).Abs() < j.length*9/10 {
		return nil
	}
	j.missed = due
	return j.Encode(Line{AtMs: at.Milliseconds(), Missed: &MissedLine{due.Milliseconds()}})
}

func (j *jsonLines) Status(at mesh.Time, s Status) error {
	return j.Encode(Line{AtMs: at.Milliseconds(), Status: &StatusLine{
		State: s.State.String(), Reason: s.Reason.String(), Diagnosis: s.Diagnosis.String(), Aim: s.Aim, Parents: s.Parents, Children: s.Children,
		Message:   s.Message(at, &j.teller).String(),
		WaitMs:    s.Wait.Milliseconds(),
		Programme: programmeLine(s.Showing),
		Unwritten: s.Unwritten, Ticket: s.Ticket.State.String(), TicketProblem: s.Ticket.Message,
		UploadKbps: int(s.Upload / mesh.Kbps), OverheadKbps: int((s.Upload - s.Goodput) / mesh.Kbps),
		DownloadKbps: int(s.Download / mesh.Kbps), Relay: s.Relay,
		Changes: named[status.Reason](s.Changes[:]), Partings: named[neighbours.Cause](s.Partings[:]),
		Played: s.Played, Skipped: s.Skipped, FromOrigin: s.FromOrigin, FromPeers: s.FromPeers, FromCDN: s.FromCDN, Served: s.ServedBytes,
		FromSite: s.FromSite, FromProvider: s.FromProvider, Mates: s.Site.Mates, Follows: s.Site.Follows,
	}})
}

// named returns the counts that are not 0, under the names of their indexes.
func named[T interface {
	~uint8
	String() string
}](counts []int) map[string]int {
	m := map[string]int{}
	for i, n := range counts {
		if n > 0 {
			m[T(i).String()] = n
		}
	}
	return m
}
