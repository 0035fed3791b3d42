package emulate

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/ledger/store"
)

func newTestEnv(seed int64, events ...scenario.Event) *Env {
	s := &scenario.Scenario{
		Seed: seed, DurationS: 30, Events: events, Origin: scenario.Origin{UploadMbps: 10},
		Stream:  scenario.Stream{SegmentMs: 1000, DelayMs: 4000, LayersKbps: []float64{100, 200}, SizeJitter: 0.3},
		Network: scenario.Network{RTTMs: scenario.Range{20, 20}},
	}
	return NewEnv(s.Plan(), Options{})
}

// broadcast runs a broadcaster with no audience, and returns the lines so far.
func broadcast(t *testing.T, s *Env, disks []store.FS, lines []record.Segment, from, to mesh.Time) []record.Segment {
	b := s.NewBroadcaster(from, BroadcasterConfig{
		Disks: disks, Resume: lines, Note: func(place int, l record.Segment) { lines = record.Place(lines, place, l) },
	})
	for b.NextWake() < to {
		if b.Wake(b.NextWake()); b.Err != nil {
			t.Fatal(b.Err)
		}
	}
	return lines
}

func blankDisks(n int) (disks []store.FS) {
	for range n {
		disks = append(disks, new(store.Mem))
	}
	return disks
}

// wantOnlyDelays fails unless the lines are those wanted, but that the ones from first up to end come in the 100 ms after a time.
func wantOnlyDelays(t *testing.T, story any, got, want []record.Segment, first, end int, ms float64) {
	t.Helper()
	for i := first; i < min(end, len(got)); i++ {
		if at := got[i].AnnouncedMs; at >= ms && at <= ms+100 {
			got[i].AnnouncedMs = want[i].AnnouncedMs
		} else {
			t.Fatalf("%v: segment %d was announced at %v ms", story, got[i].Seq, at)
		}
	}
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%v:\ngot  %v\nwant %v", story, got, want)
	}
}

func TestOutageDelaysAnnouncementsAndChangesNothingElse(t *testing.T) {
	const end = 20 * time.Second
	want := broadcast(t, newTestEnv(0), blankDisks(1), nil, 0, end)
	// Each seed cuts the power at its own step of saving the sixth segment.
	for seed := range int64(40) {
		s := newTestEnv(seed, scenario.Event{Do: scenario.OriginCrash, AtS: 5, ForS: 6.5})
		wantOnlyDelays(t, seed, broadcast(t, s, blankDisks(1), nil, 0, end), want, 5, 12, 11_500)
	}

	s, disks := newTestEnv(0), blankDisks(1)
	killed := broadcast(t, s, disks, nil, 0, 5*time.Second)
	wantOnlyDelays(t, "in a new process", broadcast(t, s, disks, killed, 11_500*time.Millisecond, end), want, 5, 12, 11_500)
}

func TestTheLossOfAMemberCostsOnlyAnElection(t *testing.T) {
	const end = 50 * time.Second
	want := broadcast(t, newTestEnv(0), blankDisks(1), nil, 0, end)
	for _, how := range scenario.Losses {
		for _, pick := range []string{scenario.PickLeader, scenario.PickFollower} {
			t.Run(how+" of the "+pick, func(t *testing.T) {
				t.Parallel()
				for seed := range int64(4) {
					s := newTestEnv(seed, scenario.Event{Do: scenario.OriginLoss, Pick: pick, How: how, AtS: 35 + 0.012*float64(seed), ForS: 8})
					s.Plan.Origin.Members = 3
					got := broadcast(t, s, blankDisks(3), nil, 0, end)
					if len(got) != len(want) {
						t.Fatalf("seed %d: there are %d segments", seed, len(got))
					}
					for i, line := range got {
						lost, missing := i > 35 && i < 42, i >= 35 && i <= 42
						if n := len(line.By); lost && n != 2 || !missing && n != 3 || lost && slices.Contains(line.By, got[34].By[0]) == (pick == scenario.PickLeader) {
							t.Errorf("seed %d: segment %d was announced by %v, where %v had", seed, line.Seq, line.By, got[34].By)
						}
						late := line.AnnouncedMs - line.HandedMs
						if line.By, line.AnnouncedMs = nil, want[i].AnnouncedMs; late > 1000 || !reflect.DeepEqual(line, want[i]) {
							t.Errorf("seed %d: got %v after %v ms, want %v", seed, line, late, want[i])
						}
					}
				}
			})
		}
	}
}

func TestANumberThatIsSignedTwiceGetsTwoLines(t *testing.T) {
	s, lines := newTestEnv(0), 0
	b := s.NewBroadcaster(0, BroadcasterConfig{Disks: blankDisks(1), Note: func(place int, _ record.Segment) { lines = place + 1 }})
	for _, n := range []int{0, 0, 1} {
		seg, err := stream.Sign(s.Key, s.Stream.Name, s.Plan.Format(), 1, s.Epoch+time.Minute, b.feeder.encode(n))
		if err != nil {
			t.Fatal(err)
		}
		if b.note(0, announcement{Mark: seg.Mark(), Raw: seg.Raw}); lines != n+1 {
			t.Errorf("after %d different segments there are %d lines", n+1, lines)
		}
	}
}

func TestTheCacheTakesNothingOnTrustButTheSameMemory(t *testing.T) {
	s := newTestEnv(0)
	e := encoder{format: s.Plan.Format()}
	layers := e.encode(0)
	line := e.describe(0, layers)
	signed, err := stream.Sign(s.Key, s.Stream.Name, e.format, 1, time.Hour, layers)
	if err != nil {
		t.Fatal(err)
	}
	seg := s.verifier.add(signed)
	spoil := func(b []byte) []byte { return append([]byte{b[0], b[1], ^b[2]}, b[3:]...) }

	for name, c := range map[string]struct {
		change func([]byte) []byte
		good   bool
	}{
		"the same":  {func(b []byte) []byte { return b }, true},
		"a copy":    {bytes.Clone, true},
		"spoiled":   {spoil, false},
		"cut short": {func(b []byte) []byte { return b[:len(b)-1] }, false},
	} {
		held := stream.Segment{Manifest: seg.Manifest, Pieces: slices.Clone(seg.Pieces)}
		held.Pieces[1] = c.change(held.Pieces[1])
		_, err := s.verifier.Open(c.change(seg.Raw))
		block, crc := s.verifier.Check(seg.Manifest, 1, held.Pieces[1]), s.verifier.checksum(held, 2) == line.CRC[1]
		if (err == nil) != c.good || block != c.good || crc != c.good {
			t.Errorf("%s: manifest %v, block %v, checksum %v", name, err, block, crc)
		}
	}
	if s.verifier.Check(seg.Manifest, 2, seg.Pieces[1]) {
		t.Error("one block passed for another")
	}
}
