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
func broadcast(t *testing.T, s *Env, disk store.FS, lines []record.Segment, from, to mesh.Time) []record.Segment {
	b := s.NewBroadcaster(from, BroadcasterConfig{Disk: disk, Resume: lines, Note: func(l record.Segment) { lines = append(lines, l) }})
	for b.NextWake() < to {
		if b.Wake(b.NextWake()); b.Err != nil {
			t.Fatal(b.Err)
		}
	}
	return lines
}

func TestOutageDelaysAnnouncementsAndChangesNothingElse(t *testing.T) {
	const end = 20 * time.Second
	want := broadcast(t, newTestEnv(0), new(store.Mem), nil, 0, end)
	for i := 5; i < 12; i++ {
		want[i].AnnouncedMs = 11_500
	}
	// Each seed cuts the power at its own step of saving the sixth segment.
	for seed := range int64(40) {
		s := newTestEnv(seed, scenario.Event{Do: scenario.OriginCrash, AtS: 5, ForS: 6.5})
		if got := broadcast(t, s, new(store.Mem), nil, 0, end); !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d:\ngot  %v\nwant %v", seed, got, want)
		}
	}

	s, disk := newTestEnv(0), new(store.Mem)
	killed := broadcast(t, s, disk, nil, 0, 5*time.Second)
	if got := broadcast(t, s, disk, killed, 11_500*time.Millisecond, end); !reflect.DeepEqual(got, want) {
		t.Errorf("in a new process:\ngot  %v\nwant %v", got, want)
	}
}

func TestTheCacheTakesNothingOnTrustButTheSameMemory(t *testing.T) {
	s := newTestEnv(0)
	e := encoder{format: s.Plan.Format()}
	handover, line := e.encode(0)
	signed, err := stream.Sign(s.Key, s.Stream.Name, e.format, 1, time.Hour, handover.Layers)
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
