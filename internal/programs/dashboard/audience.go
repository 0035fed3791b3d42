package dashboard

import (
	"layermesh/internal/core/ladder"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
)

// audience is every viewer once.
type audience struct {
	Total  int `json:"audience"`
	Margin int `json:"margin"`

	// These add up to Total, but for rounding.
	Playing         int `json:"playing"`
	BaseOnly        int `json:"base_only"`
	Joining         int `json:"joining"`
	Waiting         int `json:"waiting"` // for room in the mesh
	WaitingAtRelays int `json:"queued_at_relays"`
	Unreached       int `json:"unreached"` // without a picture, since they have no parent
	Lapsed          int `json:"lapsed"`    // likewise, since their tickets have expired
	OffAir          int `json:"off_air"`

	Declined int `json:"-"` // by the broadcaster's site, and so not in Total

	Layers     []int   `json:"layers"`  // viewers playing none, one, and so on
	Reports    int     `json:"reports"` // without any, BaseOnTime is unknown
	BaseOnTime float64 `json:"-"`

	Children    int  `json:"children"`  // fed by the origin's members
	AtRelays    int  `json:"at_relays"` // with a place there
	Televisions bool `json:"televisions"`
}

// count reads a census. The relays say how many of its viewers they serve, and how many wait for them.
func count(c tracker.Census, relays []Relay, f stream.Format) audience {
	a := audience{
		Total: c.Audience, Margin: c.Margin, Playing: c.States[mesh.Playing], BaseOnly: c.States[mesh.BaseOnly], OffAir: c.States[mesh.OffAir],
		Waiting: c.NoRoom, Unreached: c.Unreached, Lapsed: c.Lapsed, Declined: c.Declined, Layers: c.Layers[:len(f.Ladder)+1],
	}
	a.Joining = max(c.States[mesh.Joining]+c.States[mesh.Queued]-a.Waiting-a.Unreached-a.Lapsed, 0)
	a.Reports, a.BaseOnTime = c.Reports, c.BaseOnTime
	for _, r := range relays {
		queued := min(r.Queued, a.Waiting) // one viewer may wait at several
		a.AtRelays, a.Waiting, a.WaitingAtRelays = a.AtRelays+r.Children, a.Waiting-queued, a.WaitingAtRelays+queued
	}
	return a
}

// watched returns the bytes a second that a server would have to send to give each viewer the picture that it has.
// Only the highest rendition counts, though the mesh carries those below it too.
func (a audience) watched(l ladder.Layout) (rate float64) {
	if a.Reports == 0 { // or viewers who have gone would pass for bandwidth saved
		return 0
	}
	for layers := 1; layers < len(a.Layers); layers++ {
		rate += float64(a.Layers[layers]) * float64(l.Shown(layers)) * mesh.Kbps
	}
	return rate
}

// played returns the bytes a second that are carried to them for that.
func (a audience) played(l ladder.Layout) (rate float64) {
	if a.Reports == 0 {
		return 0
	}
	for layers, n := range a.Layers {
		rate += float64(n) * stream.Format{Ladder: l.Kbps}.Rate(layers)
	}
	return rate
}
