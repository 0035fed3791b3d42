package emulate

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
)

var simBeat, _ = strconv.Atoi(os.Getenv("BEAT"))
var always = os.Getenv("ALWAYS") != ""
var onTime, allTime, said time.Duration

type held struct {
	at   mesh.Time
	from mesh.Addr
	f    mesh.Frame
}

// beater stands in for a tab's long beat.
type beater struct {
	*peer.Peer
	on         bool
	next, last mesh.Time
	q          []held
	waited     time.Duration
}

func (b *beater) Receive(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	if b.on && !from.IsTracker() {
		b.q = append(b.q, held{now, from, mesh.Frame{Head: bytes.Clone(f.Head), Body: f.Body}})
	} else {
		b.Peer.Receive(now, from, f)
	}
}

func (b *beater) NextWake() mesh.Time {
	if b.on {
		return b.next
	}
	return min(b.next, b.Peer.NextWake())
}

func (b *beater) Wake(now mesh.Time) {
	if b.on && now < b.next {
		return
	}
	for _, h := range b.q {
		b.waited = now - h.at
		b.Peer.Receive(now, h.from, h.f)
	}
	b.q, b.waited = b.q[:0], 0
	if b.Peer.NextWake() <= now {
		b.Peer.Wake(now)
	}
	if now >= b.next {
		if allTime += min(now-b.last, time.Second); b.on {
			onTime += now - b.last
		}
		if allTime > said+1000*time.Second {
			said = allTime
			fmt.Println("on_beat", float64(onTime)/float64(allTime))
		}
		b.last, b.on = now, b.Leisured(now) || always && b.Stats().Played > 2
		b.OnLongBeat(b.on)
		if b.next = now + 500*time.Millisecond; b.on {
			b.next = now + b.Beat(now)
		}
	}
}
