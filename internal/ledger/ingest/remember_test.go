package ingest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/programme"
)

// encode is a whole run of an encoder.
func (s *station) encode(dir string, n int) {
	feed := s.feed()
	defer feed.Remember(dir)()
	s.film(feed, n)
}

func (s *station) loseDisk() { s.boot("final", false, &store.Mem{}) }

func TestSegmentsOutliveTheOriginsDiskAndACrashOfTheEncoder(t *testing.T) {
	withStation(t, func(s *station) {
		dir := s.TempDir()
		s.encode(dir, 3)
		s.loseDisk()
		s.encode(dir, 0)
		s.wantNumbers(1, 2, 3)
	})
}

func TestReceiptsThatTheLastReleaseKeptAreRead(t *testing.T) {
	for _, name := range []string{listFile, staleFile} {
		withStation(t, func(s *station) {
			s.loseDisk()
			dir, video, due := s.TempDir(), []byte("video"), (s.now() + usual.Delay).Milliseconds()
			sum := digest("old/7", video)
			given := fmt.Sprintf("%x.8.%d.%d.1000.8000.%x.1.0.8", s.handler.Stream.Tag(), due, due-7000, sum)
			folder := filepath.Join(dir, fmt.Sprintf("feed-%016x-0", digest(DefaultURL+Path)))
			os.Mkdir(folder, 0o700)
			os.WriteFile(filepath.Join(folder, fmt.Sprintf(segmentFile, sum)), video, 0o600)
			os.WriteFile(filepath.Join(folder, name), fmt.Appendf(nil, `{"Receipt":%q,"Settled":true,"Tries":{"Series":"x","Count":8},
				"Kept":[{"Feed":"old","Index":7,"Ready":"2000-01-01T00:00:00Z","Sizes":[5],"Sum":%d,"Receipt":%[1]q}]}`, given, sum), 0o600)
			s.encode(dir, 0)
			s.wantNumbers(8)
		})
	}
}

func TestVideoThatIsLeftOverIsNotBroadcastAsNew(t *testing.T) {
	withStation(t, func(s *station) {
		dir := s.TempDir()
		s.encode(dir, 3)
		s.boot("replay", true, &store.Mem{})
		s.encode(dir, 1)
		s.wantNumbers(1)
	})
}

// The second encoder has the turn, so the first is either turned away or has nothing to send.
func TestAnEncoderThatWasReplacedStillGivesBackItsSegments(t *testing.T) {
	for _, more := range []int{0, 1} {
		withStation(t, func(s *station) {
			first, second := s.feed(), s.feed()
			s.film(first, 2)
			s.film(second, 2)
			s.loseDisk()
			s.film(second, 0)
			s.film(first, more)
			s.wantNumbers(1, 2, 3, 4)
		})
	}
}

func TestTwoEncodersCanShareAFolderAndOneInheritsFromBoth(t *testing.T) {
	withStation(t, func(s *station) {
		dir, idle := s.TempDir(), s.feed()
		done := idle.Remember(dir)
		s.film(idle, 2)
		s.encode(dir, 2)
		done()
		s.loseDisk()
		s.encode(dir, 0)
		s.wantNumbers(1, 2, 3, 4)
	})
}

func TestSegmentsLeaveTheEncodersDiskOnceTheyAreDue(t *testing.T) {
	withStation(t, func(s *station) {
		dir, feed := s.TempDir(), s.feed()
		done := feed.Remember(dir)
		count := func() int {
			names, _ := filepath.Glob(filepath.Join(dir, "*", "*.segment"))
			return len(names)
		}
		if s.film(feed, 30); count() == 0 || count() > usual.Window()+2 {
			s.Errorf("%d segments are kept", count())
		}
		time.Sleep(usual.Delay + 2*usual.Segment)
		feed.check(s.Context())
		if done(); count() != 0 {
			s.Errorf("%d segments are left", count())
		}
	})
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
	for _, kind := range []string{"full", "broken", "hung"} {
		withStation(t, func(s *station) {
			broken, feed := &store.Mem{}, s.feed()
			broken.FailAfter(3)
			disks := map[string]store.FS{"full": &store.Mem{Capacity: 1}, "broken": broken, "hung": hung{&store.Mem{}, s.Context().Done()}}
			defer feed.inherit([]store.FS{disks[kind]})()
			s.film(feed, 3)
			s.wantNumbers(1, 2, 3)
		})
	}
}

// An origin that is started again on an empty folder begins another broadcast, before anyone can stop it.
func TestAReceiptOutlivesAnotherBroadcast(t *testing.T) {
	withStation(t, func(s *station) {
		dir := s.TempDir()
		s.encode(dir, 3)
		s.boot("accident", true, &store.Mem{})
		s.encode(dir, 1)
		s.loseDisk()
		s.encode(dir, 1)
		s.with(func(l *ledger.Ledger) {
			l.Amend(s.now(), ledger.Amendment{Order: &programme.Order{Action: programme.Start}}, func(error) {})
		})
		if s.encode(dir, 4); len(s.numbers()) == 0 || s.numbers()[0] <= 3 {
			s.Errorf("it went on with %v", s.numbers())
		}
	})
}

func FuzzList(f *testing.F) {
	f.Add(`{"Receipt":"1.8.9000.2000.1000.8000.2.1.0.8","Kept":[{"Feed":"old","Index":7,"Sizes":[5,-1],"Sum":2}]}`)
	f.Fuzz(func(t *testing.T, text string) {
		disk := &store.Mem{}
		store.WriteFile(disk, listFile, []byte(text))
		if h := recall(disk); h.receipt != "" && !strings.Contains(h.receipt, ".") {
			t.Errorf("%q was taken for a receipt", h.receipt)
		}
	})
}
