package fetch

import (
	"layermesh/internal/core/knob"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/parents"
)

func (f *Fetcher) movable(now mesh.Time, r *request) (to parents.Set) {
	if knob.Move == 0 || !r.patient || r.slices.bytes > 0 || now-r.at < f.Parents.At(r.parent).RTT()+knob.MoveAfter || !f.Window.Contains(r.Seq) {
		return 0
	}
	for i := range f.Window.Holders(r.Seq, r.Piece).All() {
		if f.requests.blocks[i] == 0 && now > f.subscriptions[i].claimed && f.Parents.At(i).Report().Upload < knob.Y*125000 && f.subscriptions[i].wait < knob.Move && !f.Parents.At(i).IsOrigin() {
			to |= parents.Only(i)
		}
	}
	return to
}

func (f *Fetcher) move(now mesh.Time) {
	for _, a := range f.round.Asks {
		for i := range f.requests.askedOf(a.Ref).All() {
			if r := &f.requests.all[f.requests.index(i, a.Ref)]; knob.Move > 0 && r.patient && r.slices.bytes == 0 && f.subscriptions[i].cancel(a.Ref) {
				f.requests.close(i, a.Ref)
				knob.Count["moved"]++
			}
		}
	}
}
