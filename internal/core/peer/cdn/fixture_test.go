package cdn_test

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/cdn"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

const (
	ms    = time.Millisecond
	s     = time.Second
	epoch = 1_800_000_000 * s
	trip  = 40 * ms
)

var (
	key    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	id     = stream.Identity{Key: key.Public().(ed25519.PublicKey), Name: "test"}
	format = stream.Format{Segment: s, Delay: 8 * s, Ladder: []int{400, 500, 700}}

	paid          = cdn.Source{Address: "cdn"}
	relay, second = cdn.Source{Address: "relay", Relay: true}, cdn.Source{Address: "second", Relay: true, Spare: true}
)

// answer is a source's. One with a delay of [mesh.Never] does not come.
type answer struct {
	outcome cdn.Outcome
	body    []byte
	delay   time.Duration
}

// office is a whole viewer with no UDP, a tracker, some sources and the broadcast behind them, in virtual time.
// It fails the test if the viewer breaks a promise about what it plays, or when.
type office struct {
	*testing.T
	*peer.Peer
	now    mesh.Time
	events []event

	format   stream.Format
	segments map[uint32]stream.Segment
	newest   stream.Segment
	news     cdn.Edition
	paused   bool

	seed                       uint64
	skew                       time.Duration // of the viewer's clock
	download                   float64
	limit                      float64   // that the viewer has set on it
	free                       mesh.Time // when the downlink is
	tamper                     func(cdn.Request, *answer)
	trackerDown, ignoresRanges bool

	open     map[cdn.Request]int // by their place among the requests
	requests []cdn.Request
	hellos   int
	plays    []peer.Play
	first    mesh.Time // picture
	reason   status.Reason
	posted   []stream.Bulletin
}

type event struct {
	at mesh.Time
	do func()
}

// newOffice returns one whose broadcast has run for a while. The viewer has yet to join.
func newOffice(t *testing.T) *office { return officeOf(t, format) }

func officeOf(t *testing.T, f stream.Format) *office {
	t.Parallel()
	o := &office{T: t, format: f, now: epoch, segments: map[uint32]stream.Segment{}, open: map[cdn.Request]int{}, download: 20 * mesh.Mbps}
	o.broadcast()
	o.run(20*s + 300*ms)
	return o
}

func (o *office) join(sources ...cdn.Source) *office {
	cfg := peer.Config{Stream: id, Trackers: 1, Self: mesh.FirstViewer + mesh.Addr(o.seed), HTTPS: o, Download: o.limit, Posted: func(b stream.Bulletin) { o.posted = append(o.posted, b) }}
	o.Peer = peer.New(o.now+o.skew, cfg, o, o, rand.New(rand.NewPCG(1+o.seed, 2)))
	o.Sources.Use(o.now+o.skew, sources)
	return o
}

func (o *office) after(d time.Duration, do func()) {
	i, _ := slices.BinarySearchFunc(o.events, o.now+d+1, func(e event, t mesh.Time) int { return cmp.Compare(e.at, t) })
	o.events = slices.Insert(o.events, i, event{o.now + d, do})
}

// run lets time pass, and returns the layers of each segment that fell due, as digits.
func (o *office) run(d time.Duration) string {
	over, before := false, len(o.plays)
	for o.after(d, func() { over = true }); !over; {
		if o.Peer != nil && o.NextWake()-o.skew < o.events[0].at {
			o.now = max(o.now+time.Microsecond, o.NextWake()-o.skew)
			o.Wake(o.now + o.skew)
			continue
		}
		e := o.events[0]
		o.now, o.events = max(o.now, e.at), o.events[1:]
		e.do()
	}
	var layers strings.Builder
	for _, p := range o.plays[before:] {
		layers.WriteByte('0' + byte(p.Layers))
	}
	return layers.String()
}

// steady runs for so many segments, each of which must have so many layers.
func (o *office) steady(segments int, layers string) {
	o.Helper()
	if got := o.run(time.Duration(segments) * s); len(got) < segments-1 || strings.Trim(got, layers) != "" {
		o.Errorf("it played %q, and should have played %d of %s", got, segments, layers)
	}
}

func (o *office) broadcast() {
	if o.after(s, o.broadcast); o.paused {
		o.news.Notice = stream.Notice{At: o.now, Until: o.now + o.format.NoticeHolds(), Newest: o.newest.Mark()}.Sign(key, id.Name)
		return
	}
	var layers [][]byte
	for j, kbps := range o.format.Ladder {
		layers = append(layers, bytes.Repeat([]byte{byte(o.news.Next), byte(j)}, kbps*mesh.Kbps/2))
	}
	var err error
	if o.newest, err = stream.Sign(key, id.Name, o.format, o.news.Next, (o.now + o.format.Delay).Truncate(ms), layers); err != nil {
		o.Fatal(err)
	}
	o.segments[o.news.Next] = o.newest
	o.news.Next++
}

func (o *office) allow(a servers.Allowance) {
	b := stream.Bulletin{Topic: stream.Allowance, Version: uint64(o.now / ms), Body: a.Encode()}
	o.news.Bulletins = []stream.Bulletin{b.Sign(key, id.Name)}
}

// lookUp returns what an honest source has.
func (o *office) lookUp(r cdn.Object) answer {
	switch seg, made := o.segments[r.Seq]; {
	case r.Kind == cdn.Time:
		return answer{body: cdn.Reading{Earliest: o.now, Latest: o.now, Newest: o.newest.Mark(), News: o.news}.Encode()}
	case r.Kind == cdn.News && r.Seq-cdn.NewsAt(o.now-10*s).Seq < 80:
		return answer{body: o.news.Encode()}
	case r.Kind == cdn.News, !made:
		return answer{outcome: cdn.NotYet}
	case r.Kind == cdn.Video:
		return answer{body: seg.Joined()}
	case r.Kind == cdn.Layer:
		return answer{body: slices.Concat(seg.Layer(r.Index - 1)...)}
	default:
		return answer{body: slices.Clone(seg.Pieces[r.Index])}
	}
}

func (o *office) Get(r cdn.Request, limit int) {
	if o.open[r] != 0 {
		o.Errorf("%v is open twice", r)
	}
	o.requests = append(o.requests, r)
	place := len(o.requests)
	o.open[r] = place
	o.after(trip/2, func() {
		a := o.lookUp(r.Object)
		if len(a.body) > limit {
			o.Errorf("%v has %d bytes, over its limit of %d", r, len(a.body), limit)
		}
		if r.To > 0 && a.body != nil && !o.ignoresRanges {
			a.body = a.body[r.From:r.To]
		}
		if o.tamper != nil {
			o.tamper(r, &a)
		}
		if a.delay != mesh.Never {
			o.after(trip/2+a.delay, func() { o.deliver(r, place, a) })
		}
	})
}

func (o *office) deliver(r cdn.Request, place int, a answer) {
	if o.open[r] != place {
		return
	}
	o.free = max(o.free, o.now) + time.Duration(float64(len(a.body))/o.download*float64(s))
	o.after(o.free-o.now, func() {
		if o.open[r] == place {
			delete(o.open, r)
			o.Sources.Answer(o.now+o.skew, r, a.outcome, a.body)
		}
	})
}

func (o *office) Cancel(r cdn.Request) {
	if o.open[r] == 0 {
		o.Errorf("%v was cancelled, but is not open", r)
	}
	delete(o.open, r)
}

func (o *office) Dial(_, _ mesh.Addr) {}
func (o *office) Hangup(mesh.Addr)    {}

func (o *office) Send(to mesh.Addr, f mesh.Frame) {
	var hello wire.Hello
	if o.hellos++; hello.Decode(f) != nil || o.trackerDown {
		return
	}
	reply := wire.Introduction{Nonce: hello.Nonce, ComeBack: 15 * time.Minute, Ward: 9, Newest: o.newest.Mark()}
	reply.SetTime(o.now+trip/2, o.now+trip/2)
	o.after(trip, func() { o.Receive(o.now+o.skew, to, mesh.Frame{Head: reply.Append(nil)}) })
}

func (o *office) Status(_ mesh.Time, r status.Reason) { o.reason = r }

func (o *office) Play(_ mesh.Time, p peer.Play) {
	if n := len(o.plays); n > 0 && p.Seq <= o.plays[n-1].Seq {
		o.Errorf("segment %d came after %d", p.Seq, o.plays[n-1].Seq)
	}
	o.plays, o.first = append(o.plays, p), cmp.Or(o.first, o.now)
	if p.Layers == 0 {
		return
	}
	seg := o.segments[p.Seq]
	if early := seg.Due - o.now; early < 0 || early > o.format.Segment {
		o.Errorf("segment %d was played %v before it was due", p.Seq, early)
	}
	if n := seg.Upto(p.Layers).Len(); !slices.EqualFunc(seg.Pieces[:n], p.Segment.Pieces[:n], bytes.Equal) {
		o.Errorf("segment %d has wrong bytes", p.Seq)
	}
}
