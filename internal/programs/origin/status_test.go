package origin

import (
	"errors"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"testing"
	"testing/synctest"
	"time"

	"layermesh/internal/core/seeder"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/publish"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/node"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/dashboard"
)

func TestTheStatusIsOnAirOnceASegmentIsAcknowledged(t *testing.T) {
	// The announcer keeps real time, so segments are long enough for no delay in the test to matter.
	format := stream.Format{Segment: time.Minute, Delay: time.Minute, Ladder: []int{1}}
	cfg := publish.Config{Key: must(CreateKey(filepath.Join(t.TempDir(), "key"))), Format: format, New: true}
	synctest.Test(t, func(t *testing.T) {
		s := &Server{
			ctx: t.Context(), cfg: Config{Data: t.TempDir()}, log: quiet, dashboard: dashboard.New(), link: streamlink.Link{Trackers: []string{"http://localhost"}},
			announcer: newAnnouncer(must(publish.Open(node.Now(), cfg, &store.Mem{})), quiet),
			seeding: &seeding{
				reckonReserve: func(stream.Format) {},
				loop:          node.NewLoop(), udp: func() int64 { return 0 },
				seeder: seeder.NewSeeder(node.Now(), seeder.Config{Format: format, Upload: 1}, nil, node.Rand()),
			},
		}
		defer s.seeding.loop.Stop()
		scrape := func() string {
			synctest.Wait()
			w := httptest.NewRecorder()
			s.dashboard.ServeHTTP(w, httptest.NewRequest("GET", "/metrics", nil))
			return regexp.MustCompile(`layermesh_status{status="(\w+)"} 1`).FindStringSubmatch(w.Body.String())[1]
		}
		s.announcer.resume(&cache{})
		s.watch()
		must(s.announcer.publish(publish.Handover{ID: "first", Handed: node.Now(), Layers: [][]byte{{1}}}))
		time.Sleep(300 * time.Millisecond)
		soon := scrape()
		time.Sleep(dashboard.Interval)
		if later := scrape(); later != string(dashboard.OnAir) {
			t.Fatalf("even at the next look, the status is %s", later)
		}
		if soon != string(dashboard.OnAir) {
			t.Errorf("just after an acknowledgement, the status is %s", soon)
		}
	})
}

func TestOverdueSegmentsAreNotOnAir(t *testing.T) {
	format := stream.Format{Segment: time.Minute, Delay: time.Minute, Ladder: []int{1}}
	cfg := publish.Config{Key: must(CreateKey(filepath.Join(t.TempDir(), "key"))), Format: format, New: true}
	a := newAnnouncer(must(publish.Open(node.Now(), cfg, &store.Mem{})), quiet)
	a.resume(&cache{})
	for _, c := range []struct {
		age  time.Duration
		want dashboard.Status
	}{{10 * time.Minute, dashboard.Recovering}, {0, dashboard.OnAir}} {
		must(a.publish(publish.Handover{ID: c.age.String(), Handed: node.Now() - c.age, Layers: [][]byte{{1}}}))
		if got := a.condition().status; got != c.want {
			t.Errorf("after a segment that was %v old, the status is %s", c.age, got)
		}
	}
}

func TestADiskThatNobodyIsTryingIsNotFailing(t *testing.T) {
	format, disk := stream.Format{Segment: time.Minute, Delay: time.Minute, Ladder: []int{1}}, &store.Mem{}
	cfg := publish.Config{Key: must(CreateKey(filepath.Join(t.TempDir(), "key"))), Format: format, New: true}
	a := newAnnouncer(must(publish.Open(node.Now(), cfg, disk)), quiet)
	a.resume(&cache{})
	want := func(when string, status dashboard.Status) {
		if got := a.condition().status; got != status {
			t.Errorf("%s, the status is %s", when, got)
		}
	}
	disk.FailAfter(0)
	a.publish(publish.Handover{ID: "refused", Handed: node.Now(), Layers: [][]byte{{1}}})
	want("while the disk fails", dashboard.Failing)
	a.fed, a.tried = a.fed-time.Hour, a.tried-time.Hour
	want("long after the encoder has stopped trying it", dashboard.NoFeed)
}

func TestAnOriginThatRefusesNewSegmentsIsNotOnAirForThoseThatItGotBack(t *testing.T) {
	format, disk := stream.Format{Segment: time.Minute, Delay: 8 * time.Minute, Ladder: []int{1}}, &store.Mem{}
	cfg := publish.Config{Key: must(CreateKey(filepath.Join(t.TempDir(), "key"))), Format: format, New: true}
	first, now := must(publish.Open(node.Now(), cfg, disk)), node.Now()
	old := publish.Handover{ID: "old", Handed: now - 4*time.Minute, Layers: [][]byte{{1}}}
	must(first.Publish(old.Handed, old))
	backup := disk.Snapshot()
	lost := publish.Handover{ID: "lost", Handed: now - 3*time.Minute, Layers: [][]byte{{2}}}
	lost.Again = must(first.Publish(lost.Handed, lost)).Receipt

	cfg.New = false
	a := newAnnouncer(must(publish.Open(node.Now(), cfg, backup)), quiet)
	a.resume(&cache{})
	must(a.publish(lost))
	if _, err := a.publish(publish.Handover{ID: "new", Handed: now, Layers: [][]byte{{3}}}); !errors.Is(err, publish.ErrListening) {
		t.Fatalf("the new segment got %v", err)
	}
	if got := a.condition().status; got != dashboard.Recovering {
		t.Errorf("the status is %s", got)
	}
}
