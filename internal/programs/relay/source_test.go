package relay

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/objectserver"
)

// feed is a source whose peer is played by a test.
type feed struct {
	*source
	at     mesh.Time
	key    ed25519.PrivateKey
	signed stream.Format
}

func newFeed() *feed {
	public, key, _ := ed25519.GenerateKey(nil)
	f := &feed{at: time.Hour, key: key, signed: format}
	f.source = &source{
		Identity: stream.Identity{Key: public}, objects: objectserver.New(objectserver.Config{}), now: func() mesh.Time { return f.at }, opened: func(*stream.Manifest) {},
	}
	f.clock.Observe(f.at, f.at, f.at)
	f.next(1, true)
	return f
}

// next gives the source a manifest, and perhaps its blocks, a second after the last.
func (f *feed) next(seq uint32, blocks bool) {
	f.at += time.Second
	seg := must(stream.Sign(f.key, "", f.signed, seq, f.at+f.signed.Delay, [][]byte{{1}, {2}, {3}}))
	m := must(f.Open(seg.Raw))
	for piece := 1; blocks && piece < len(seg.Pieces); piece++ {
		f.Check(m, piece, seg.Pieces[piece])
	}
}

// docs/operators/relays.md: /healthz gives 503 while a relay lacks the stream.
func TestARelayIsUnwellWithoutTheBaseButNotForOneThatIsLostToEveryone(t *testing.T) {
	f := newFeed()
	for seq := uint32(2); seq < 30; seq++ {
		if f.next(seq, seq != 5 && seq < 20); !f.well(f.at) && seq < 25 {
			t.Fatal("it is unwell at", seq)
		}
	}
	if f.well(f.at) {
		t.Error("it is well with only manifests")
	}
}

// The origin's first notice of a pause comes a segment and a quarter of the delay after its last segment.
func TestARelayIsUnwellInASilenceButNotBeforeANoticeIsDueOrInAPause(t *testing.T) {
	f := newFeed()
	f.signed.Delay = 30 * time.Second
	f.next(2, true)
	for range 3 {
		if f.at += f.signed.Segment + f.signed.Delay/4; !f.well(f.at) {
			t.Error("it is unwell")
		}
		f.noticed(f.at, wire.Notice{})
	}
	if f.well(f.at + f.signed.Delay/2) {
		t.Error("it is well after half of the delay with no word")
	}
}

func TestARelayServesWhatItHasCheckedAcrossAJumpInTheNumbers(t *testing.T) {
	f := newFeed()
	seqs := []uint32{1, 4, 13, 17, 18, 101}
	for _, seq := range seqs[1:] {
		f.next(seq, true)
		f.Check(f.newest, 1, []byte("forged"))
	}
	for _, seq := range seqs {
		w := httptest.NewRecorder()
		if f.objects.ServeHTTP(w, httptest.NewRequest(http.MethodGet, fmt.Sprint(f.objects.Folder(), "1/", seq, ".layer"), nil)); w.Body.String() != "\x01" {
			t.Errorf("the base of %d is %q", seq, w.Body)
		}
	}
}

func TestARelayPassesOnAllOfItsDoubtAboutTheTime(t *testing.T) {
	const trip, spread = 200 * time.Millisecond, 500 * time.Millisecond
	f := newFeed()
	f.clock = clock.Clock{}
	f.clock.ObserveRange(mesh.Tracker(0), f.at-trip, f.at, 7, f.at, f.at+spread)
	name, earliest, latest, known := f.time(f.at)
	if !known || name != 7 || earliest > f.at || latest < f.at+trip+spread || latest-earliest > trip+spread+5*time.Millisecond {
		t.Errorf("its bounds are %v and %v from its tracker's earlier one, on clock %d", earliest-f.at, latest-f.at, name)
	}
}

func TestARelayPassesOnNoTimeThatAManifestHasShownToBeWrong(t *testing.T) {
	f := newFeed()
	f.clock.SetDelay(format.Delay)
	f.clock.Witness(f.at, &stream.Manifest{Heading: stream.Heading{Seq: 1, Due: f.at + time.Minute, Format: format}})
	if _, _, _, known := f.time(f.at); known {
		t.Error("it gives the time")
	}
}

func TestARelayFetchesWhatTheMeshOrItsOwnUploadHasRoomForUnlessTheBaseIsLate(t *testing.T) {
	f := newFeed()
	q := quality{source: f.source, upload: 100 * mesh.Mbps}
	layers := func(children int, tide float64) int {
		return q.layers(f.at, peer.Stats{Played: 1, Children: children, Tide: tide * mesh.Mbps}, 0)
	}
	if got := []int{layers(10, 0.3), layers(40, 0.3), layers(100, 0.3), layers(100, 0.5), layers(100, 2)}; !slices.Equal(got, []int{3, 2, 1, 2, 3}) {
		t.Error(got)
	}
	f.next(2, false)
	f.at += 5 * time.Second
	during := layers(10, 5)
	if f.at += retreat; during != 1 || layers(10, 5) != 3 {
		t.Error("with a late base, it took", during)
	}
}

func TestABurstOfSkipsDoesNotCostTelevisionsTheNextSegment(t *testing.T) {
	p := player{&Relay{plays: make(chan peer.Play, mostWaiting)}}
	for seq := range uint32(100) {
		p.Play(0, peer.Play{Seq: seq})
	}
	waiting := len(p.plays)
	if p.Play(0, peer.Play{Seq: 100, Layers: 1}); len(p.plays) == waiting {
		t.Error("it was dropped")
	}
}
