//go:build !race

package peer_test

// One address, which is a new parent three times a second.

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// revolve has an address keep two manifests in three from a viewer. It offers them first, and just before a request is
// overdue it says Dismiss and Invite, to wipe its record, and sends a block that was not asked for, to seem proven.
// It is also the viewer's child, so that the connection stays open.
func (a *alias) revolve(victims []*townNode) {
	type link struct {
		round  int       // counts the requests that were sat on
		asked  bool      // in this round
		spare  wire.Ref  // the last block that was given
		turned mesh.Time // when it last became a parent anew
	}
	links := map[mesh.Addr]*link{}
	turn := func(to mesh.Addr) {
		l, live := links[to], a.show.Live(a.now)
		l.round, l.asked, l.turned = l.round+1, false, a.now
		a.say(to, &wire.Subscribe{Stream: a.show.Tag(), Beyond: 1 << 30})
		a.say(to, wire.KindDismiss)
		a.say(to, &wire.Invite{Stream: a.show.Tag(), Share: 4e9})
		m := wire.Advert{Sent: wire.StampAt(a.now), HasReport: true, Report: wire.Report{Upload: 4e9, Share: 4e9}}
		for seq := live - 7; seq <= live+1; seq++ {
			if seq%3 != 0 {
				m.Holdings = append(m.Holdings, wire.Holding{Seq: seq, Pieces: stream.Only(stream.ManifestPiece)})
			}
		}
		a.say(to, &m)
		if seq := (live - 3) / 3 * 3; l.spare.Seq != seq { // three seconds old or more, so any viewer could have it by now
			l.spare = wire.Ref{Seq: seq, Piece: a.show.Segment(seq).Manifest.Pieces()}
		}
		if l.spare.Piece > 1 {
			l.spare.Piece--
			a.give(to, l.spare)
		}
	}
	a.connected = func(to mesh.Addr) { links[to] = &link{}; turn(to) }
	a.hear = func(from mesh.Addr, m script.Message) {
		if r, ok := m.(*wire.Request); ok && len(r.Wants) > 0 && !links[from].asked {
			l := links[from]
			round := l.round
			l.asked = true
			a.after(210*time.Millisecond, func() {
				if l.round == round {
					turn(from)
				}
			})
		}
	}
	a.every(time.Second, func() {
		for _, v := range victims {
			if !a.linked[a.pair(v.addr)] {
				a.Dial(v.addr, mesh.Tracker(0))
			} else if l := links[v.addr]; l != nil && !l.asked && a.now-l.turned > 500*time.Millisecond {
				turn(v.addr)
			}
		}
	})
}

func TestAParentCannotWipeItsRecordAndSitOnManifestsForEver(t *testing.T) {
	t.Parallel()
	for name, victims := range map[string]int{"one viewer": 1, "everyone": 60} {
		t.Run(name, func(t *testing.T) {
			w := newFrugalTown(t, []int{400, 500, 700, 1000, 1400}, 8*mesh.Mbps)
			w.settle(60, townUploads...)
			g := &gang{town: w}
			w.viewers = w.viewers[60-victims:]
			g.alias().revolve(w.viewers)
			w.run(20 * time.Second)
			if got, up, _ := g.cost(time.Minute); got < 0.99 {
				t.Errorf("they had %.1f%% of their pictures, and say %v; one address sent %.1f Mbps. One played %s", 100*got, gangReasons(w.viewers), up, w.viewers[0].picture)
			}
		})
	}
}
