package watch

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
	"layermesh/internal/programs/explain"
)

var fiveLayers = stream.Segment{Manifest: &stream.Manifest{Sizes: make([]int, 5)}}

func TestAPersonIsToldEachPieceOfNewsOnce(t *testing.T) {
	var b strings.Builder
	out := Text(&b, false)
	out.Status(1*time.Second, Status{Diagnosis: transport.NoOrigin})
	out.Status(6*time.Second, Status{Diagnosis: transport.NoTracker})
	out.Status(7*time.Second, Status{Diagnosis: transport.NoOrigin})
	for i, layers := range []int{3, 0, 0, 2} {
		out.Play(0, peer.Play{Seq: uint32(7 + i), Layers: layers, Segment: fiveLayers})
	}
	out.Status(8*time.Second, Status{Stats: peer.Stats{State: mesh.Playing, Reason: status.Playing, Parents: 9, Children: 4, Skipped: 2, FromPeers: 250_000}})
	const want = privacy + `
Joining the broadcast. The picture usually starts in a few seconds.
joining  parents 0 children 0  Mbps 0.0 in 0.0 out
The broadcast is not reaching you. If your internet is working, keep this open, and it will play as soon as it can.
joining  parents 0 children 0  Mbps 0.0 in 0.0 out
joining  parents 0 children 0  Mbps 0.0 in 0.0 out
Skipping from segment 8, which did not come in time.
Live.
playing #10  layers 2/5  skips 2  parents 9 children 4  Mbps 2.0 in 0.0 out
`
	if b.String() != want {
		t.Errorf("got:\n%swant:\n%s", &b, want)
	}
}

func TestAStuckOutputCostsSegmentsAndNotMemory(t *testing.T) {
	ctx, stop := context.WithCancelCause(t.Context())
	p := newPlayer(stop)
	for seq := range uint32(mostEvents + 100) {
		p.Play(time.Duration(seq)*time.Second, peer.Play{Seq: seq, Layers: 5, Segment: fiveLayers})
	}
	if len(p.events) > mostEvents+int(mostStuck.Seconds())+1 {
		t.Errorf("it holds %d events", len(p.events))
	}
	for seq := range uint32(mostEvents) {
		if e, _ := p.take(); e.play.Seq != seq || (e.play.Layers > 0) != (seq < mostWaiting) {
			t.Fatalf("event %d is segment %d with %d layers", seq, e.play.Seq, e.play.Layers)
		}
	}
	if context.Cause(ctx) != errNotRead {
		t.Error("it would have gone on for ever")
	}
}

// untilDiagnosed ends the viewing with the first diagnosis.
type untilDiagnosed struct {
	Output
	got  transport.Diagnosis
	stop context.CancelFunc
}

func (u *untilDiagnosed) Status(_ mesh.Time, s Status) error {
	if u.got = s.Diagnosis; u.got != transport.NoProblem {
		u.stop()
	}
	return nil
}

func TestAViewerSaysWhenNoTrackerAnswers(t *testing.T) {
	wantDiagnosis(t, "http://127.0.0.1:1", transport.NoTracker)
}

func TestAViewerSaysWhenItsTrackersCertificateIsBad(t *testing.T) {
	tracker := httptest.NewTLSServer(nil) // whose authority nobody knows
	defer tracker.Close()
	wantDiagnosis(t, tracker.URL, transport.UntrustedTracker)
}

func TestAViewerSaysWhenItsTrackerIsOfAnotherVersion(t *testing.T) {
	const challenge, outdated = 0x82, 0x8f
	tracker := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if ws, err := websocket.Accept(w, r, nil); err == nil {
			defer ws.CloseNow()
			ws.Write(r.Context(), websocket.MessageBinary, append([]byte{challenge, wire.Version + 1}, make([]byte, 16)...))
			ws.Read(r.Context())
			ws.Write(r.Context(), websocket.MessageBinary, []byte{outdated})
			ws.Read(r.Context())
		}
	}))
	defer tracker.Close()
	wantDiagnosis(t, tracker.URL, transport.NewerTracker)
}

func wantDiagnosis(t *testing.T, tracker string, want transport.Diagnosis) {
	ctx, stop := context.WithTimeout(t.Context(), 30*time.Second)
	defer stop()
	out := &untilDiagnosed{stop: stop}
	err := Run(ctx, Config{
		Link:    streamlink.Link{Trackers: []string{tracker}},
		Network: rtc.Config{Listen: "127.0.0.1:0"},
		Outputs: []Output{out},
	})
	if err != nil || out.got != want {
		t.Errorf("got %q, %v", out.got, err)
	}
}

func TestTheReasonForAWaitIsGivenAndSoIsAChangeOfIt(t *testing.T) {
	var text, json strings.Builder
	outputs := []Output{Text(&text, false), JSON(&json)}
	var now mesh.Time
	for r, want := range map[status.Reason]explain.Message{status.ClockUnsure: explain.Untimed, status.NoSignal: explain.NotReaching} {
		for range 10 {
			now += time.Second
			event{at: now, reason: r}.tell(outputs, Status{})
		}
		if !strings.Contains(text.String(), want.String()) || !strings.Contains(json.String(), `"state":"queued","reason":"`+r.String()+`","message":"`+want.String()) {
			t.Errorf("for %v, got:\n%s%s", r, &text, &json)
		}
	}
}

func TestVideoFromACDNCountsAsReceived(t *testing.T) {
	var text, lines strings.Builder
	var s Status
	s.FromPeers, s.FromCDN = 125_000, 250_000
	Text(&text, false).Status(time.Second, s)
	JSON(&lines).Status(time.Second, s)
	if !strings.Contains(text.String(), "Mbps 3.0 in") || !strings.Contains(lines.String(), `"from_cdn_bytes":250000`) {
		t.Errorf("it says:\n%s%s", &text, &lines)
	}
}
