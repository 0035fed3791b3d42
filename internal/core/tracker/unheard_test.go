package tracker

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// unplugged loses whatever is sent.
type unplugged struct{ mesh.Network }

func (unplugged) Send(mesh.Addr, mesh.Frame) {}

func TestALoneTrackerSaysWhenItCannotPassReportsOn(t *testing.T) {
	lone := New(time.Hour, Config{Replica: true, Upload: mesh.Mbps}, unplugged{}, rand.New(rand.NewPCG(1, 1)))
	lone.Receive(time.Hour, mesh.Origin, mesh.Frame{Head: new(wire.Subscribe).Append(nil)})
	for _, silence := range []time.Duration{time.Second, 5 * time.Second} {
		lone.Receive(time.Hour+silence, mesh.FirstViewer, mesh.Frame{Head: (&wire.Hello{Stream: lone.tag}).Append(nil)})
		var got wire.Introduction
		if err := got.Decode(mesh.Frame{Head: lone.head}); err != nil || got.Unheard != (silence > time.Second) || got.ComeBack > time.Hour {
			t.Errorf("after %v, it answered %+v, %v", silence, got, err)
		}
	}
}

func TestAReportThatWasHeldUpDoesNotCutTheNextShort(t *testing.T) {
	member := New(time.Hour, Config{Upload: mesh.Mbps}, unplugged{}, rand.New(rand.NewPCG(1, 1)))
	var spans []time.Duration
	member.Listen(func(heard Testimony) { spans = append(spans, heard.Span) })
	for _, r := range [][2]byte{{7, 1}, {14, 2}, {20, 1}, {21, 3}} { // the second, and the number
		hello := wire.Hello{Stream: member.tag, State: mesh.Playing, Experience: wire.Experience{Number: r[1], Span: time.Duration(r[1]) * time.Second}}
		member.Receive(time.Hour+time.Duration(r[0])*time.Second, mesh.FirstViewer, mesh.Frame{Head: hello.Append(nil)})
	}
	if !slices.Equal(spans, []time.Duration{time.Second, 2 * time.Second, 3 * time.Second}) {
		t.Errorf("it heard %v", spans)
	}
}

func TestAReportThatWaitedInAFrozenTrackersSocketKeepsItsTime(t *testing.T) {
	const s = time.Second
	member := New(time.Hour, Config{Upload: mesh.Mbps}, unplugged{}, rand.New(rand.NewPCG(1, 1)))
	var covered [][2]time.Duration
	member.Listen(func(heard Testimony) {
		covered = append(covered, [2]time.Duration{heard.Until - heard.Span - time.Hour, heard.Until - time.Hour})
	})
	var last time.Duration
	for i, r := range []struct{ sent, read time.Duration }{{7 * s, 7 * s}, {14 * s, 26 * s}, {30 * s, 30 * s}} {
		e := wire.Experience{Number: byte(i + 1), Span: r.sent - last, Sent: wire.PostmarkAt(time.Hour + r.sent)}
		hello := wire.Hello{Stream: member.tag, State: mesh.Playing, Experience: e}
		member.Receive(time.Hour+r.read, mesh.FirstViewer, mesh.Frame{Head: hello.Append(nil)})
		last = r.sent
	}
	if want := [][2]time.Duration{{0, 7 * s}, {7 * s, 14 * s}, {14 * s, 30 * s}}; !slices.Equal(covered, want) {
		t.Errorf("the reports cover %v, want %v", covered, want)
	}
}
