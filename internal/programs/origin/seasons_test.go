package origin

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/diary"
	"layermesh/internal/network/programme"
	"layermesh/internal/programs/export"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/library"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/origin/tally"
	"layermesh/internal/programs/summary"
	"layermesh/internal/video/clip"
)

var (
	seasons     = flag.Uint64("seasons", 10, "how many random seasons are played")
	firstSeason = flag.Uint64("first-season", 1, "the seed of the first")
)

// A season is a single origin whose operator gives orders, makes backups and restores them, all at random.
// What is true of each match comes from the operator's and the encoder's own clocks, and from no record of the origin's.
type season struct {
	t        *testing.T
	rng      *rand.Rand
	cfg      settings.Config
	origin   running
	lag      time.Duration // from a segment's first picture until it is ready
	stop     func()        // the encoder
	backups  []string
	restored bool // until it has been, every answer must be proved

	spells  []spell
	ended   map[uint32]bool    // by an order, whatever has been restored since
	titled  map[uint32]bool    // the matches with a title that the archive has had on its disk ever since
	minutes map[uint32]float64 // the most that any summary has given
	claims  int                // of a whole export, or a summary with no doubts

	mu   sync.Mutex
	made map[uint32]time.Time // each acknowledged segment's first picture
}

// A spell is a time for which the operator had a match on air. Its ID is 0 if there was no programme, or if the match
// had been ended, and was reopened on an older backup. That takes nothing from the match as it was sealed.
type spell struct {
	id       uint32
	from, to time.Time
}

func TestRandomRestoresNeverPassAPartOfAMatchOffAsWhole(t *testing.T) {
	claims := 0
	for seed := *firstSeason; seed < *firstSeason+*seasons; seed++ {
		memnet.Run(t, fmt.Sprint(seed), func(t *testing.T) { claims += playSeason(t, seed) })
	}
	if t.Logf("%d answers were called whole", claims); claims < int(*seasons) {
		t.Error("that is too few to show anything")
	}
}

func playSeason(t *testing.T, seed uint64) (claims int) {
	s := &season{t: t, rng: rand.New(rand.NewPCG(seed, 0)), cfg: testConfig(t), made: map[uint32]time.Time{}, titled: map[uint32]bool{}, ended: map[uint32]bool{}, minutes: map[uint32]float64{}}
	s.cfg.SegmentMs, s.cfg.LayersKbps, s.cfg.Admin, s.cfg.HistoryS = 1000, clip.Ladder()[:1], "127.0.0.1:8081", 10
	s.lag = []time.Duration{time.Second, 5 * time.Second}[s.rng.IntN(2)]
	s.origin = start(t, s.cfg, false)
	s.spells = []spell{{}}
	if s.rng.IntN(3) > 0 {
		for i := range 4 {
			s.give(control.Order{Action: programme.Schedule, Title: fmt.Sprint("fixture ", i), Planned: time.Now()})
		}
		s.give(control.Order{Action: programme.Start})
	}
	s.startEncoder()
	s.pass(12)
	s.backUp()
	for range 30 {
		s.step()
	}
	s.pass(15)
	s.check()
	s.stop()
	return s.claims
}

func (s *season) step() {
	title, soon := fmt.Sprint("match ", s.rng.Uint32()), time.Now().Add(time.Hour)
	p := s.origin.seat.Status().Programme
	var some programme.Match
	if len(p.Matches) > 0 {
		some = p.Matches[s.rng.IntN(len(p.Matches))]
	}
	orders := []control.Order{
		{Action: programme.Schedule, Title: title, Planned: soon}, {Action: programme.Change, Match: some.ID, Title: title}, {Action: programme.Cancel, Match: some.ID},
		{Action: programme.Start}, {Action: programme.Start}, {Action: programme.Start, Title: title}, {Action: programme.Start, Match: some.ID},
		{Action: programme.End}, {Action: programme.End},
	}
	switch n := s.rng.IntN(len(orders) + 5); n - len(orders) {
	case 0, 1:
		s.backUp()
	case 2, 3:
		s.fail(s.restore)
	case 4:
		s.fail(func() {})
	default:
		s.give(orders[n])
	}
	s.pass(s.rng.IntN(9))
}

// pass lets so many seconds go by, with one viewer. It ends between two segments' first pictures, so that no order is near one.
func (s *season) pass(seconds int) {
	for range seconds {
		time.Sleep(time.Second)
		second := wire.Experience{Number: 1, Kind: diary.Kind("phone", "wifi", "mesh"), Span: time.Second}
		second.Watched[0] = time.Second
		s.origin.tally.Hear(tracker.Testimony{Experience: second, Until: s.origin.seat.Status().Time, Viewers: 1})
	}
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1400 * time.Millisecond)))
}

func (s *season) startEncoder() {
	feed := ingest.NewFeed(must(ingest.NewClient("http://"+s.cfg.Admin, must(s.origin.folder.Token(folder.IngestTokenFile)))), quiet)
	feed.Acked = func(seg ingest.Segment, ack ingest.Ack) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.made[ack.Seq] = seg.Ready.Add(-s.lag)
	}
	ctx, cancel := context.WithCancel(s.t.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() { feed.Run(ctx) })
	tasks.Go(func() {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		for n := 0; ctx.Err() == nil; n++ {
			feed.AddFrom(clip.Segment(n, clip.Ladder())[:1], ledger.Source{Making: s.lag})
			time.Sleep(time.Second)
		}
	})
	s.stop = func() { cancel(); tasks.Wait() }
}

// give has an order carried out if it can be, and notes what is then on air.
func (s *season) give(o control.Order) {
	given := time.Now()
	err := s.origin.desk.Obey(s.t.Context(), o)
	s.t.Logf("%s: %s %d %q: %v", given.Format(time.TimeOnly), o.Action, o.Match, o.Title, err)
	if err != nil {
		return
	}
	p := s.origin.seat.Status().Programme
	live, _ := p.Live()
	if last := s.spells[len(s.spells)-1]; p.OnAir() && last.to.IsZero() && (last.id == live.ID || live.Unplanned) {
		return
	}
	if last := s.spells[len(s.spells)-1]; last.to.IsZero() {
		s.ended[last.id] = true
	}
	s.goOffAir(given)
	if live.Unplanned || s.ended[live.ID] {
		live.ID = 0
	}
	if p.OnAir() {
		s.spells = append(s.spells, spell{id: live.ID, from: given})
	}
}

func (s *season) goOffAir(at time.Time) {
	if last := &s.spells[len(s.spells)-1]; last.to.IsZero() {
		last.to = at
	}
}

func (s *season) backUp() {
	synctest.Wait()
	s.backups = append(s.backups, filepath.Join(s.t.TempDir(), "backup"))
	must(0, os.CopyFS(s.backups[len(s.backups)-1], os.DirFS(s.cfg.Data)))
	s.t.Logf("%s: backup %d", time.Now().Format(time.TimeOnly), len(s.backups)-1)
}

// fail stops the origin, does something to its folder, and starts it again. It checks every answer on the way.
func (s *season) fail(meanwhile func()) {
	s.check()
	was := s.origin.seat.Status()
	must(0, s.origin.stop())
	s.t.Logf("%s: stopped", time.Now().Format(time.TimeOnly))
	for _, m := range must(library.OpenArchive(s.t.Context(), s.cfg, "", "")).Programme().Matches {
		if m.Title != "" {
			s.titled[m.ID] = true
		}
	}
	meanwhile()
	s.check()
	time.Sleep(time.Duration(s.rng.IntN(12)) * time.Second)
	s.origin = start(s.t, s.cfg, false)
	s.check()
	if s.pass(1); s.origin.seat.Status().Lost { // a viewer redials
		must(s.origin.seat.Submit(ledger.Handover{Receipt: ledger.Receipt{Mark: was.Last, Format: ledger.WithLadder(was.Format)}}))
	}
}

// restore puts back a backup. Any of its parts may be from another, or be missing. The archive and the summaries may have been on a disk of their own.
func (s *season) restore() {
	s.goOffAir(time.Now())
	s.restored = true
	usual := s.rng.IntN(len(s.backups))
	for _, part := range []string{folder.BroadcastsDir, "archive", "summaries"} {
		from, path := usual, filepath.Join(s.cfg.Data, part)
		switch fate := s.rng.IntN(6); {
		case fate < 2 && part != folder.BroadcastsDir:
			continue
		case fate == 2:
			from = s.rng.IntN(len(s.backups))
		case fate == 3:
			from = -1
		}
		s.t.Logf("%s is from backup %d", part, from)
		must(0, os.RemoveAll(path))
		if from >= 0 {
			must(0, os.MkdirAll(filepath.Join(s.backups[from], part), 0o700))
			must(0, os.CopyFS(path, os.DirFS(filepath.Join(s.backups[from], part))))
		}
		if part == "archive" {
			clear(s.titled)
		}
	}
	if s.rng.IntN(2) == 0 {
		s.t.Log("the encoder is new")
		s.stop()
		s.startEncoder()
	}
}

// truth returns each match's segments, and for how long it was on air. It requires every segment to have had an order.
func (s *season) truth() (segments map[uint32][]uint32, lengths map[uint32]time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	segments, lengths = map[uint32][]uint32{}, map[uint32]time.Duration{}
	for seq, made := range s.made {
		i := slices.IndexFunc(s.spells, func(sp spell) bool { return made.After(sp.from) && (sp.to.IsZero() || made.Before(sp.to)) })
		if i < 0 {
			s.t.Fatalf("segment %d went out, though it was made at %s, with nothing on air", seq, made.Format(time.TimeOnly))
		}
		segments[s.spells[i].id] = append(segments[s.spells[i].id], seq)
	}
	for _, sp := range s.spells {
		if !sp.to.IsZero() {
			lengths[sp.id] += sp.to.Sub(sp.from)
		}
	}
	return segments, lengths
}

func (s *season) check() {
	segments, lengths := s.truth()
	kept, _ := library.OpenArchive(s.t.Context(), s.cfg, "", "") // one that is refused has no matches
	for id := range s.titled {
		if m, err := kept.Match(id); m.Title == "" {
			s.t.Fatalf("match %d had a title, and is now %+v (%v)", id, m, err)
		}
	}
	for _, m := range kept.Programme().Matches {
		if m.ID != 0 && !m.Unplanned && len(segments[m.ID]) > 0 {
			s.checkExport(kept, m, segments[m.ID], lengths[m.ID])
		}
		s.checkSummary(m.ID)
	}
}

// checkExport requires one that says that it is proved to have, or to name, every segment, and one with no holes to last as long as its match.
func (s *season) checkExport(kept library.Kept, m programme.Match, want []uint32, length time.Duration) {
	part, err := export.Select(s.t.Context(), kept.Stock, kept.Read, m)
	if err != nil {
		return
	}
	got := must(part.Write(s.t.Context(), 1, &nowhere{}))
	if got.Unproved != nil && !s.restored {
		s.t.Fatalf("with no restore, %+v is not proved: %v", m, got.Unproved)
	} else if got.Unproved != nil {
		return
	}
	for _, seq := range want {
		named := slices.ContainsFunc(got.Holes, func(h export.Hole) bool { return h.Segments.First <= seq && seq <= h.Segments.Last })
		if !named && (seq < got.Span.First || seq > got.Span.Last) {
			s.t.Fatalf("%+v had segment %d, and its export is %+v", m, seq, got)
		}
	}
	if len(got.Holes) == 0 && !got.Open {
		if s.claims++; got.Segments > len(want)+1 || got.Length < length-2*time.Second { // the answer to its last may have been lost
			s.t.Fatalf("%+v had %d segments in %v, and its export is %+v", m, len(want), length, got)
		}
	}
}

func (s *season) checkSummary(id uint32) {
	got, err := tally.Summarise(s.t.Context(), s.cfg, "", "", id)
	if err != nil || got.Match != id || id == 0 {
		return
	} else if len(got.Doubts) == 0 && got.Minutes < s.minutes[id]-1e-6 {
		s.t.Fatalf("match %d had %.2f minutes, and now has %.2f with no doubts", id, s.minutes[id], got.Minutes)
	} else if len(got.Doubts) == 0 {
		s.claims++
	} else if !s.restored && !awaitsLastReports(got) {
		s.t.Fatalf("with no restore, match %d has the doubts %q", id, got.Doubts)
	}
	s.minutes[id] = max(s.minutes[id], got.Minutes)
}

// awaitsLastReports reports whether a match has only just left the screens, and its summary's one doubt says so.
func awaitsLastReports(s summary.Summary) bool {
	return !s.Live && time.Since(s.End) < 20*time.Second && len(s.Doubts) == 1 && strings.Contains(s.Doubts[0], "have yet to report")
}

// nowhere is a file that keeps nothing.
type nowhere struct{ at int64 }

func (n *nowhere) Sync() error { return nil }

func (n *nowhere) Write(b []byte) (int, error) {
	n.at += int64(len(b))
	return len(b), nil
}

func (n *nowhere) Seek(offset int64, whence int) (int64, error) {
	if whence == io.SeekStart {
		n.at = 0
	}
	n.at += offset
	return n.at, nil
}
