package ingest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/publish"
	"layermesh/internal/ledger/store"
)

// roomy has a delay that outlasts an origin's listening, on any machine.
var roomy = stream.Format{Segment: 250 * time.Millisecond, Delay: 30 * time.Second, Ladder: format.Ladder}

// station is an origin that can lose its disk, with a lone tracker. It fails the test if a number is reused.
type station struct {
	*testing.T
	mu      sync.Mutex
	handler *Handler
	tracker *stream.Manifest
	video   map[uint32][]byte
	saved   []uint32 // on the present disk
}

func newStation(t *testing.T) *station {
	t.Parallel()
	s := &station{T: t, video: map[uint32][]byte{}}
	s.boot("final", true)
	return s
}

func (s *station) boot(name string, isNew bool) {
	s.handler, s.saved = watched(s, name, roomy, isNew, &s.tracker), nil
	inner := s.handler.Publish
	s.handler.Publish = func(h publish.Handover) (publish.Receipt, error) {
		r, err := inner(h)
		if err != nil || slices.Contains(s.saved, r.Seq) {
			return r, err
		} else if was := s.video[r.Seq]; was != nil && !bytes.Equal(was, h.Layers[0]) {
			s.Errorf("number %d was used again", r.Seq)
		}
		s.video[r.Seq], s.saved = h.Layers[0], append(s.saved, r.Seq)
		return r, nil
	}
}

func (s *station) feed() *Feed {
	return NewFeed(clientOf(func(w http.ResponseWriter, r *http.Request) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.handler.ServeHTTP(w, r)
	}), quiet)
}

// film runs a feed with so many new segments.
func film(ctx context.Context, feed *Feed, n int) error {
	for range n {
		feed.Add(Synthetic(roomy, rand.Uint32()))
	}
	feed.Close()
	return feed.Run(ctx)
}

// encode is a whole run of an encoder, which dies with its last segment in flight if that is given a fate.
func (s *station) encode(dir string, n int, fate func(deliver func())) {
	ctx, die := context.WithTimeout(s.Context(), time.Minute)
	defer die()
	feed := s.feed()
	inner := feed.client.HTTP.Transport
	feed.client.HTTP.Transport = failing(func(r *http.Request) (*http.Response, error) {
		if fate == nil || !strings.HasSuffix(r.URL.Path, fmt.Sprint(feed.name, "/", n-1)) {
			return inner.RoundTrip(r)
		}
		time.Sleep(2 * roomy.Segment) // until the timetable has room
		fate(func() { inner.RoundTrip(r) })
		die()
		return nil, io.EOF
	})
	defer feed.Remember(dir)()
	if err := film(ctx, feed, n); err != nil && fate == nil {
		s.Fatal(err)
	}
}

func (s *station) wantSaved(want string) {
	s.Helper()
	if got := fmt.Sprint(s.saved); got != want {
		s.Fatalf("the disk has %s, not %s", got, want)
	}
}

func TestSegmentsOutliveTheOriginsDiskAndACrashOfTheEncoder(t *testing.T) {
	s, dir := newStation(t), t.TempDir()
	s.encode(dir, 3, nil)
	s.boot("final", false)
	s.encode(dir, 0, nil)
	s.wantSaved("[1 2 3]")
}

func TestASegmentInFlightLeavesNoGap(t *testing.T) {
	for name, fate := range map[string]func(*station, func()){
		"it never arrived":       func(*station, func()) {},
		"a tracker has it":       func(_ *station, deliver func()) { deliver() },
		"only the lost disk did": func(s *station, deliver func()) { was := s.tracker; deliver(); s.tracker = was },
	} {
		t.Run(name, func(t *testing.T) {
			s, dir := newStation(t), t.TempDir()
			s.encode(dir, 3, func(deliver func()) { fate(s, deliver) })
			s.boot("final", false)
			s.encode(dir, 1, nil)
			s.wantSaved("[1 2 3 4]")
		})
	}
}

func TestVideoThatIsLeftOverIsNotBroadcastAsNew(t *testing.T) {
	for _, name := range []string{"final", "replay"} {
		t.Run(name, func(t *testing.T) {
			s, dir := newStation(t), t.TempDir()
			s.encode(dir, 3, func(func()) {})
			want := "[1 2 3]"
			if time.Sleep(publish.Notice(roomy)); name != "final" {
				s.video, s.tracker, want = map[uint32][]byte{}, nil, "[1]"
				s.boot(name, true)
			}
			s.encode(dir, 1, nil)
			s.wantSaved(want)
		})
	}
}

// If it were told to wait, it would hold up those of this broadcast that are to come back after it.
func TestWhatIsLeftOverFromAnotherBroadcastIsRefusedAtOnce(t *testing.T) {
	s := Segment{"main", 0, time.Now(), Synthetic(roomy, 0)}
	ack, _ := clientOf(origin(t, "final", roomy, true).ServeHTTP).Put(t.Context(), s, "")
	_, err := clientOf(origin(t, "replay", roomy, false).ServeHTTP).put(t.Context(), s, ack.Receipt, extras{leftover: true})
	wantStatus(t, err, http.StatusGone)
}

// The second encoder has the floor, so the first is either turned away or has nothing to send.
func TestAnEncoderThatWasReplacedStillGivesBackItsSegments(t *testing.T) {
	for _, more := range []int{0, 1} {
		t.Run(fmt.Sprint(more, " more to come"), func(t *testing.T) {
			s := newStation(t)
			first, second := s.feed(), s.feed()
			film(t.Context(), first, 2)
			time.Sleep(publish.Notice(roomy))
			film(t.Context(), second, 2)
			s.boot("final", false)
			film(t.Context(), second, 1)
			s.handler.heard += time.Hour
			if more > 0 {
				first.Add(Synthetic(roomy, 0))
				first.put(t.Context(), first.queue[0])
			} else {
				first.check(t.Context())
			}
			slices.Sort(s.saved)
			if len(s.saved) != 5 || s.saved[3] != 4 {
				t.Fatalf("the disk has %v", s.saved)
			}
		})
	}
}

func TestTwoEncodersCanShareAFolderAndOneInheritsFromBoth(t *testing.T) {
	s, dir := newStation(t), t.TempDir()
	idle := s.feed()
	done := idle.Remember(dir)
	film(t.Context(), idle, 2)
	time.Sleep(publish.Notice(roomy))
	s.encode(dir, 2, nil)
	done()
	s.boot("final", false)
	s.encode(dir, 0, nil)
	s.wantSaved("[1 2 3 4]")
}

func TestSegmentsLeaveTheEncodersDiskOnceTheyAreDue(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	feed := NewFeed(clientOf(origin(t, "final", format, true).ServeHTTP), quiet)
	done := feed.Remember(dir)
	count := func() int {
		names, _ := filepath.Glob(filepath.Join(dir, "*", "*.segment"))
		return len(names)
	}
	feed.Acked = func(Segment, Ack) {
		if n := count(); n > format.Window()+3 {
			t.Errorf("%d segments are kept", n)
		}
	}
	film(t.Context(), feed, 30)
	time.Sleep(format.Delay + 2*format.Segment)
	feed.check(t.Context())
	if done(); count() != 0 {
		t.Errorf("%d segments are left", count())
	}
}

// hung is a disk that takes no file until it is closed.
type hung struct {
	store.FS
	until <-chan struct{}
}

func (d hung) Create(name string) (store.File, error) {
	<-d.until
	return d.FS.Create(name)
}

func TestABadDiskAtTheEncoderDoesNotStopTheBroadcast(t *testing.T) {
	broken := &store.Mem{}
	broken.FailAfter(3)
	for name, disk := range map[string]store.FS{"full": &store.Mem{Capacity: 1}, "broken": broken, "hung": hung{&store.Mem{}, t.Context().Done()}} {
		t.Run(name, func(t *testing.T) {
			s := newStation(t)
			feed := s.feed()
			defer feed.inherit([]store.FS{disk})()
			film(t.Context(), feed, 3)
			s.wantSaved("[1 2 3]")
		})
	}
}

// A disk that fills or loses power may forget, but must not say that nothing was tried once it has been told otherwise.
func TestTheEncodersDiskNeverVouchesWrongly(t *testing.T) {
	given := receipt{place: publish.Receipt{Seq: 1, Due: time.Hour}, format: roomy}.String()
	s := Segment{"feed", 1, time.Now(), Synthetic(roomy, 1)}
	tried := &kept{Segment: s, sum: digest(s.id(), s.Layers...)}
	for room := 0; room < 1500; room += 50 {
		disk := &store.Mem{}
		m := memory{disk: disk}
		m.write(holdings{receipt: given, settled: true})
		disk.Capacity = room + 1
		err := m.write(holdings{receipt: given, settled: true, tried: tried})
		disk.PowerLoss(rand.New(rand.NewPCG(uint64(room), 0)))
		h := recall(disk)
		if h.receipt != given || h.settled != (err == nil) || h.settled && !slices.EqualFunc(h.tried.Layers, s.Layers, bytes.Equal) {
			t.Fatalf("with room for %d bytes, and %v, the disk says %+v", room, err, h)
		}
	}
}

// An origin that is started again on an empty folder begins another broadcast, before anyone can stop it.
func TestAReceiptOutlivesAnotherBroadcast(t *testing.T) {
	s, dir := newStation(t), t.TempDir()
	s.encode(dir, 3, nil)
	video := s.video
	s.video, s.tracker = map[uint32][]byte{}, nil
	s.boot("accident", true)
	s.encode(dir, 1, nil)

	s.video, s.tracker = video, nil
	s.boot("final", false)
	for len(s.saved) == 0 {
		s.encode(dir, 1, nil)
	}
}
