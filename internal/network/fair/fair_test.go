package fair

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

func TestASourceIsAnIPv4AddressOrAnIPv6Home(t *testing.T) {
	for _, c := range []struct {
		a, b string
		same bool
	}{
		{"192.0.2.1", "::ffff:192.0.2.1", true},
		{"192.0.2.1", "192.0.2.2", false},
		{"2001:db8:0:100::1", "2001:db8:0:1ff::2", true},
		{"2001:db8:0:100::1", "2001:db8:0:200::1", false},
	} {
		if same := SourceOf(netip.MustParseAddr(c.a)) == SourceOf(netip.MustParseAddr(c.b)); same != c.same {
			t.Errorf("%s and %s share a source: %v", c.a, c.b, same)
		}
	}
}

func TestTheVictimIsTheStalestOfTheLargestSource(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var table Table[int]
	var stalestFirst []int
	sources := map[int]mesh.Source{}
	for range 20_000 {
		v := rng.IntN(60)
		_, present := sources[v]
		stalestFirst = slices.DeleteFunc(stalestFirst, func(w int) bool { return w == v })
		switch op := rng.IntN(3); {
		case op == 0:
			table.Remove(v)
			delete(sources, v)
		case op == 1 && present:
			table.Use(v)
			stalestFirst = append(stalestFirst, v)
		default:
			sources[v], stalestFirst = mesh.Source(rng.IntN(12)), append(stalestFirst, v)
			table.Add(0, sources[v], v)
		}
		if len(sources) == 0 {
			continue
		}
		held := map[mesh.Source]int{}
		for _, s := range sources {
			held[s]++
		}
		want := slices.MaxFunc(stalestFirst, func(a, b int) int { return held[sources[a]] - held[sources[b]] })
		if got, n := table.Victim(0); got != want || n != held[sources[want]] || table.Len() != len(sources) {
			t.Fatalf("the victim is %d, one of %d; want %d", got, n, want)
		}
	}
}

// fill adds an entry every millisecond to a table of a thousand places, and returns how long each lasted.
func fill(grace time.Duration, n int, source func(i int) mesh.Source) map[int]time.Duration {
	table, lasted := Table[int]{Grace: grace}, map[int]time.Duration{}
	for i := range n {
		now := mesh.Time(i) * time.Millisecond
		if table.Add(now, source(i), i); table.Len() > 1000 {
			v, _ := table.Victim(now)
			table.Remove(v)
			lasted[v] = time.Duration(i-v) * time.Millisecond
		}
	}
	return lasted
}

func TestACrowdedSourcesNewcomersGetTheirGraceInAFullTable(t *testing.T) {
	const grace = 500 * time.Millisecond
	for i, d := range fill(grace, 10_000, func(i int) mesh.Source { return mesh.Source(i * (i % 2)) }) {
		if d < grace {
			t.Fatalf("entry %d lasted %v", i, d)
		}
	}
}

func TestAFloodOfNewEntriesDisplacesOnlyItself(t *testing.T) {
	const others = 100
	for i := range fill(5*time.Second, 20_000, func(i int) mesh.Source { return mesh.Source(min(i, others)) }) {
		if i < others {
			t.Fatalf("entry %d gave way", i)
		}
	}
}

func TestSourcesAreServedInRotation(t *testing.T) {
	var q Queue[string]
	for _, v := range []string{"a1", "a2", "a3", "b1", "c1", "b2"} {
		q.Push(mesh.Source(v[0]), v)
	}
	var got []string
	for q.Sources() > 0 {
		q.Serve(func(v string) bool {
			got = append(got, v)
			return v == "a2"
		})
	}
	if want := []string{"a1", "b1", "c1", "a2", "a3", "b2"}; !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestARationIsKeptForThoseWithinTheirShare(t *testing.T) {
	const rate, depth, seconds = 40, 100, 30
	for _, floods := range []int{1, 100} {
		var r Bucket
		taken := 0
		for ms := range seconds * 1000 {
			now := time.Duration(ms) * time.Millisecond
			if r.Take(now, mesh.Source(ms%floods), rate, depth) {
				taken++
			}
			if ms > 5000 && ms%500 == 0 && !r.Take(now, mesh.Source(ms), rate, depth) {
				t.Fatalf("among %d floods, a newcomer was refused at %v", floods, now)
			}
		}
		if taken < 0.8*rate*seconds || taken > rate*seconds+depth {
			t.Errorf("%d floods took %d", floods, taken)
		}
	}
}
