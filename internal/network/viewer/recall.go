package viewer

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/ticket"
	"layermesh/internal/network/transport"
)

// A server has recallWithin, and twice a segment's length, to send a part of it.
const recallWithin = 3 * time.Second

// Once a server has said how far back it goes, the others have secondOpinion to do so.
const secondOpinion = 300 * time.Millisecond

// The reasons that a segment cannot be recalled.
var (
	ErrGone        = errors.New("no relay or CDN has that segment")
	ErrUnavailable = errors.New("no relay or CDN has sent that segment")
	ErrDamaged     = errors.New("the relays and the CDN have only wrong copies of that segment")
)

// Recaller fetches older video from the CDN or a relay, for a viewer who has rewound. It checks that as the peer would, and the
// peer never sees it, so none is passed on or reported as played. Its methods wait for the network, and give up once stop is closed.
type Recaller struct {
	c        *courier
	fetched  func(by wire.Carrier, bytes int)
	lot      float64 // from 0 to 1: it says whether a cap on the CDN stops this viewer's replays
	absences absences
	// These belong to the loop.
	last   string // the source that last answered
	passes map[string]objects.Passes
}

// Recaller returns a new one, which tells of all that it fetches.
func (v *Viewer) Recaller(fetched func(by wire.Carrier, bytes int)) *Recaller {
	return &Recaller{c: v.courier, fetched: fetched, lot: rand.Float64(), absences: absences{of: map[string]absence{}}, passes: map[string]objects.Passes{}}
}

// server is a source as it was when a request began.
type server struct {
	address, folder, suffix string
	signed                  bool // it is in the broadcaster's list
	carrier                 wire.Carrier
	allowance               servers.Allowance
}

// servers returns those to try, in order: the last that answered, then the CDN, and then the relays. A CDN that the broadcaster limits comes last.
// Until the signed list has come, there may be others.
func (r *Recaller) servers() (all []server, signed bool) {
	r.c.v.loop.Do(func(mesh.Time) {
		_, signed = r.c.v.site.List()
		var last, caches, relays, limited []server
		for _, s := range r.c.sources {
			folder := strings.TrimSuffix(s.base, "/") + r.c.names.Folder(objects.Layer) + objects.PastName
			one := server{s.Address, folder, strings.TrimPrefix(s.Address, s.base), signed && !s.Spare, wire.ByCDN, r.c.v.allowance}
			if s.Relay {
				one.carrier, one.allowance = wire.ByRelays, unlimited
			}
			switch {
			case one.allowance != unlimited:
				limited = append(limited, one)
			case s.Address == r.last:
				last = append(last, one)
			case s.Relay:
				relays = append(relays, one)
			default:
				caches = append(caches, one)
			}
		}
		turn := int(r.c.id[0]) % max(len(relays), 1) // so that viewers spread over them
		all = slices.Concat(last, caches, relays[turn:], relays[:turn], limited)
	})
	return all, signed
}

var unlimited = servers.Allowance{Upper: servers.Unlimited}

var errBusy = errors.New("the server is full, or cannot tell yet")

// Reach returns the furthest back that any server goes, and the least far forward. Nobody signs that, so they are all asked.
func (r *Recaller) Reach(stop <-chan struct{}) (reach objects.Reach, err error) {
	type answer struct {
		objects.Reach
		err error
	}
	all, listed := r.servers()
	answers := make(chan answer, len(all))
	for _, s := range all {
		go func() {
			body, err := r.get(stop, s, objects.ReachName, objects.ReachLen, 0)()
			answers <- answer{objects.DecodeReach(body), cmp.Or(err, ErrGone)}
		}()
	}
	var failures []error
	var enough <-chan time.Time
	for range all {
		select {
		case <-enough:
			return reach, nil
		case a := <-answers:
			if a.First == 0 {
				failures = append(failures, a.err)
			} else if reach.First == 0 {
				reach, enough = a.Reach, time.After(secondOpinion)
			} else {
				reach.First, reach.Last = min(reach.First, a.First), min(reach.Last, a.Last)
			}
		}
	}
	if reach.First == 0 {
		err = verdict(failures, listed)
	}
	return reach, err
}

// Recalled is an older segment.
type Recalled struct {
	stream.Segment
	Layers int // to be shown
	Held   int // that came, or were not fetched only because they could not have been shown
}

// Wish is the most that is wanted of a segment. Kbps is a cap as [stream.Format.Within] takes it, since each segment has rates of its own.
type Wish struct{ Layers, Kbps int }

// Segment returns one for a decoder that has got to a playhead.
func (r *Recaller) Segment(stop <-chan struct{}, seq uint32, wish Wish, last stream.Playhead) (Recalled, error) {
	all, listed := r.servers()
	var failures []error
	for _, s := range all {
		found, err := r.segmentFrom(stop, s, seq, wish, last)
		select {
		case <-stop: // which says nothing of the server
			return found, ErrUnavailable
		default:
		}
		if err = r.absences.weigh(s.address, err); err == nil {
			r.c.v.loop.Do(func(mesh.Time) { r.last = s.address })
			return found, nil
		}
		failures = append(failures, err)
	}
	return Recalled{}, verdict(failures, listed)
}

func (r *Recaller) segmentFrom(stop <-chan struct{}, s server, seq uint32, wish Wish, last stream.Playhead) (seg Recalled, err error) {
	if r.lot < s.allowance.NoReplays {
		return seg, errBusy
	}
	id := r.c.v.link.Stream
	pass, err := r.pass(stop, s, seq)
	if err != nil {
		return seg, err
	}
	raw, err := r.get(stop, s, pass.Name(objects.Object{Kind: objects.Manifest, Seq: seq}), stream.MaxManifestLen, 0)()
	if err != nil {
		return seg, err
	}
	if seg.Manifest, err = id.Open(raw); err != nil || seg.Seq != seq {
		return seg, ErrDamaged
	}
	most := min(wish.Layers, seg.Format.Within(wish.Kbps))
	for most > 1 && seg.Format.Rate(most)-seg.Format.Rate(1) > s.allowance.Upper {
		most--
	}
	most = min(max(most, 1), len(seg.Sizes))
	wanted, _ := last.Could(seg.Manifest, most)
	seg.Pieces = make([][]byte, seg.Manifest.Pieces())
	seg.Held, err = r.layersFrom(stop, s, pass, seg.Segment, wanted)
	seg.Layers, _ = last.Could(seg.Manifest, seg.Held)
	if seg.Held == wanted {
		seg.Held = most
	}
	return seg, err
}

// layersFrom fills in so many of a segment's lowest layers, and returns how many of them came.
func (r *Recaller) layersFrom(stop <-chan struct{}, s server, pass objects.Pass, seg stream.Segment, wanted int) (layers int, err error) {
	var drawn wire.Drawn
	var answers []func() ([]byte, error)
	for j, size := range seg.Sizes[:wanted] {
		answers = append(answers, r.get(stop, s, pass.Name(objects.Object{Kind: objects.Layer, Seq: seg.Seq, Layer: j + 1}), size, seg.Format.Segment))
	}
	for j, answer := range answers {
		body, failure := answer()
		if j == 0 {
			drawn.Base, err = uint64(len(seg.Raw)+len(body)), failure
		} else {
			drawn.Upper += uint64(len(body))
		}
		if layers == j && objects.Fill(r.c.v.link.Stream, seg, j+1, body) {
			layers++
		}
	}
	if s.carrier == wire.ByCDN {
		r.c.v.loop.Do(func(mesh.Time) { r.c.v.peer.Sources.Charge(drawn) })
	}
	if layers == 0 && err == nil {
		err = ErrDamaged
	}
	return layers, err
}

// pass returns that of a segment, which is empty at an open broadcast.
func (r *Recaller) pass(stop <-chan struct{}, s server, seq uint32) (pass objects.Pass, _ error) {
	v, proof := r.c.v, ""
	if v.link.Issuer == nil {
		return nil, nil
	}
	v.loop.Do(func(now mesh.Time) {
		if v.tickets == nil || v.tickets.Status(now).State == ticket.Lacking {
			return
		}
		// A proof works for whoever is sent it, and anyone can write a link.
		if pass = r.passes[s.address].ForPast(seq); pass == nil && s.signed {
			proof = v.endpoint.ProveTicket(now, r.c.names)
		}
	})
	if pass != nil {
		return pass, nil
	} else if proof == "" {
		return nil, ErrUnavailable
	}
	passes, err := r.get(stop, s, objects.PassesName+strconv.Itoa(int(seq))+"/"+proof, objects.MaxPassesLen, 0)()
	v.loop.Do(func(mesh.Time) { r.passes[s.address] = passes })
	return objects.Passes(passes).ForPast(seq), err
}

// get makes a request, and returns the step that waits for its answer.
func (r *Recaller) get(stop <-chan struct{}, s server, name string, limit int, length time.Duration) func() ([]byte, error) {
	select {
	case <-stop:
		return func() ([]byte, error) { return nil, ErrUnavailable }
	default:
	}
	replies, overdue := make(chan transport.Reply, 1), time.After(recallWithin+2*length)
	cancel := r.c.stack.Fetch(s.folder+name+s.suffix, "", limit, func(reply transport.Reply) { replies <- reply })
	return func() ([]byte, error) {
		var reply transport.Reply
		select {
		case reply = <-replies:
		case <-overdue:
			cancel()
		case <-stop:
			cancel()
		}
		switch reply.Status {
		case 200:
			r.fetched(s.carrier, len(reply.Body))
			return reply.Body, nil
		case 403: // the server has another secret now
			r.c.v.loop.Do(func(mesh.Time) { delete(r.passes, s.address) })
		case 404:
			return nil, ErrGone
		case 429, 503:
			return nil, errBusy
		}
		return nil, ErrUnavailable
	}
}
