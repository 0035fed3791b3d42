package fetch_test

// What the viewer tells its parents, and what it makes of their answers.

import (
	"testing"
	"time"

	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestAParentHearsOfANewAimAtOnceAndOnlyOnce(t *testing.T) {
	v := newViewer(t)
	v.add(ann, trickle, 0)
	v.Aim = 1
	v.round()
	if told := script.Heard[*wire.Request](v.Scene, ann); len(told) != 1 || told[0].Aim != 1 {
		t.Errorf("it was told %v", told)
	}
	if v.round(); len(v.Sent) > 0 {
		t.Error("it was told again")
	}
}

func TestAParentHearsAtOnceOfALongQueueThatAllItsBlocksMet(t *testing.T) {
	for _, c := range []struct {
		why  string
		late []time.Duration
		told time.Duration // or 0 if it can wait for the next request
	}{
		{"a short queue", []time.Duration{100 * ms}, 0},
		{"a long one", []time.Duration{600 * ms, 400 * ms, 800 * ms}, 400 * ms},
		{"one block held up", []time.Duration{10 * ms, 800 * ms}, 0},
	} {
		v := newViewer(t)
		v.add(ann, trickle, 0)
		for i, late := range c.late {
			v.giveLate(ann, v.seg, 1+i, late)
		}
		v.round()
		var told time.Duration
		for _, m := range script.Heard[*wire.Request](v.Scene, ann) {
			told = m.Receipt.Delay
		}
		if told != c.told {
			t.Errorf("%s: it was told of %v, want %v", c.why, told, c.told)
		}
	}
}

// The parent may have forgotten what it served, and would cut off a child that asked for more.
func TestAfterSubscribingAgainAViewerAsksNoMoreThanANewChildMay(t *testing.T) {
	v := newViewer(t)
	v.Starting = true
	v.add(ann, plenty, 3)
	v.offer(ann, base)
	asked := v.round()[ann]
	_, beyond := v.Window.Span()
	v.offerOf(ann, beyond, base) // the advert cannot be used, so it must be had again
	v.wait(200 * ms)
	if v.round(); !v.Told(ann, wire.KindSubscribe) {
		t.Fatal("it did not subscribe again")
	}
	v.serve(ann, asked)
	v.offer(ann, v.seg.Upto(2))
	if open := v.round()[ann].Len(); open != serving.FirstOpen {
		t.Errorf("it asked for %d blocks", open)
	}
}

func TestAParentIsBarrenOnceItHasLostEveryRequestThatItWouldAllow(t *testing.T) {
	for served, barren := range []bool{true, false} {
		v := newViewer(t)
		v.add(ann, trickle, served)
		v.offer(ann, base)
		v.round()
		v.wait(4 * time.Second)
		if v.round(); v.Barren(v.Now, v.Parents.Index(ann)) != barren {
			t.Errorf("it served %d blocks and lost one: barren is %v", served, !barren)
		}
	}
}

func TestManifestsThatTwoParentsSendLateShowAChokedUplink(t *testing.T) {
	for _, c := range []struct {
		why       string
		out, back time.Duration // how long the request took, and the answer
		choked    bool
	}{
		{"both are prompt", 100 * ms, 0, false},
		{"the requests are held up", 800 * ms, 0, true},
		{"it is the answers that are", 0, 800 * ms, false},
	} {
		v := newViewer(t)
		v.add(ann, trickle, 0)
		v.add(bob, trickle, 0)
		v.wait(2 * time.Second)
		one, other := v.show.Segment(v.seg.Seq+1), v.show.Segment(v.seg.Seq+2)
		v.offerOf(ann, one.Seq, stream.Only(stream.ManifestPiece))
		v.offerOf(bob, other.Seq, stream.Only(stream.ManifestPiece))
		v.round()
		v.Now += c.out + c.back
		v.giveLate(ann, one, stream.ManifestPiece, c.back)
		v.giveLate(bob, other, stream.ManifestPiece, c.back)
		if choked := v.Congestion.Choked(v.Now); choked != c.choked {
			t.Errorf("%s: choked is %v", c.why, choked)
		}
	}
}

func TestTheOriginIsToldOfTheBlocksThatOthersMayNotSendInTime(t *testing.T) {
	const top = 1 << (2 * blocks) // the block that Ann serves
	for _, c := range []struct {
		why        string
		share, age float64
		served     int
		needs      stream.Set
	}{
		{"it is too soon to tell", trickle, 0.1, 1, 0},
		{"a parent that serves has all but one", trickle, 0.4, 1, first},
		{"one that only says so", trickle, 0.4, 0, base | upper},
		{"the base is late", trickle, 0.7, 1, base},
		{"the origin is much of the supply", plenty, 0.4, 1, base | upper&^top},
	} {
		v := newViewer(t)
		v.add(ann, trickle, c.served)
		v.add(origin, c.share, 0)
		v.offer(ann, (base|upper)&^first)
		v.ageTo(c.age)
		v.round()
		var needs stream.Set
		for _, m := range script.Heard[*wire.Needs](v.Scene, origin) {
			for _, h := range m.Holdings {
				needs |= h.Pieces
			}
		}
		if needs != c.needs {
			t.Errorf("%s: it needs %b, want %b", c.why, needs, c.needs)
		}
	}
}
