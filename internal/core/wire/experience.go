package wire

import (
	"encoding/binary"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// LongestExperience is the most time that an [Experience] can cover.
const LongestExperience = 10 * time.Minute

// An Experience's times are sent in ticks, and its bytes in thousands, so that at their largest they fit in a Hello's padding.
const (
	experienceTick = 10 * time.Millisecond
	mostKilobytes  = 1<<21 - 1
)

// Postmark says when an [Experience] was sent, by the broadcast's clock, or is 0 if its viewer did not know the time.
// It is in whole seconds, and comes round again every 18 hours.
type Postmark uint16

const postmarks = 1<<16 - 1

// PostmarkAt returns that of a time.
func PostmarkAt(t mesh.Time) Postmark { return Postmark(1 + t/time.Second%postmarks) }

// HeldUp returns how long it has been on its way, as in the socket of a tracker that was frozen, or 0 if that is too little to tell.
func (p Postmark) HeldUp(now mesh.Time) time.Duration {
	took := time.Duration((int(PostmarkAt(now))-int(p)+postmarks)%postmarks) * time.Second
	if p == 0 || took <= time.Second || took > LongestExperience {
		return 0
	}
	return took
}

// Carrier is who has sent a viewer some video.
type Carrier uint8

// The carriers. A relay that is a neighbour in the mesh passes for a viewer.
const (
	ByViewers Carrier = iota
	ByOrigin
	ByRelays
	ByCDN
	Carriers
)

// Experience is how a viewer has fared since its last one. It is sent with every Hello until one of those is answered. The zero Experience stands for none.
type Experience struct {
	Number byte          // from 1, and another for each
	Kind   byte          // of device and connection, which the mesh does not read
	Span   time.Duration // that it covers
	Age    time.Duration // since that ended, when it was sent
	Sent   Postmark

	FirstPicture time.Duration                   // the wait for that, if it came in this span
	Dark         time.Duration                   // with no picture, though the broadcast was on air and the player not paused
	Replayed     time.Duration                   // behind live
	Watched      [stream.MaxLayers]time.Duration // live, at the base, at two layers, and so on
	Bytes        [Carriers]int64
	Inside       Inside
}

// Inside is the parts of the bytes from viewers that came from the viewer's own site, and from the rest of its provider.
type Inside struct{ Site, Provider float64 }

// Kept returns how many of some bytes from viewers stayed inside the site, and how many inside the site or the provider.
func (in Inside) Kept(fromViewers float64) (site, provider float64) {
	return in.Site * fromViewers, min(in.Site+in.Provider, 1) * fromViewers
}

func (e *Experience) times() []*time.Duration {
	times := []*time.Duration{&e.Span, &e.Age, &e.FirstPicture, &e.Dark, &e.Replayed}
	for j := range e.Watched {
		times = append(times, &e.Watched[j])
	}
	return times
}

func (e Experience) append(b []byte) []byte {
	if b = append(b, e.Number); e.Number == 0 {
		return b
	}
	b = be.AppendUint16(append(b, e.Kind), uint16(e.Sent))
	for _, d := range e.times() {
		b = binary.AppendUvarint(b, uint64(min(max(*d, 0), LongestExperience).Round(experienceTick)/experienceTick))
	}
	for _, n := range e.Bytes {
		b = binary.AppendUvarint(b, uint64(min(max(n+500, 0)/1000, mostKilobytes)))
	}
	return append(b, fractionByte(e.Inside.Site), fractionByte(e.Inside.Provider))
}

func (r *reader) experience() Experience {
	number := r.u8()
	if number == 0 {
		return Experience{}
	}
	e := Experience{Number: number, Kind: r.u8(), Sent: Postmark(r.u16())}
	upto := func(most int64) int64 {
		n := r.uvarint()
		r.require(n <= uint64(most))
		return int64(n)
	}
	for _, d := range e.times() {
		*d = time.Duration(upto(int64(LongestExperience/experienceTick))) * experienceTick
	}
	for i := range e.Bytes {
		e.Bytes[i] = upto(mostKilobytes) * 1000
	}
	e.Inside = Inside{r.fraction(), r.fraction()}
	return e
}
