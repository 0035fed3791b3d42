package archive

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/core/stream"
)

var key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func identity(name string) stream.Identity {
	return stream.Identity{Key: key.Public().(ed25519.PublicKey), Name: name}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// segment returns one that takes a single block of the disk.
func segment(name string, seq uint32) stream.Segment {
	f := stream.Format{Segment: 100 * time.Millisecond, Delay: time.Second, Ladder: []int{80, 160}}
	return must(stream.Sign(key, name, f, seq, time.Duration(seq)*f.Segment, [][]byte{bytes.Repeat([]byte{byte(seq)}, 1000), bytes.Repeat([]byte{2}, 2000)}))
}

func config(root, name string, segments int64) Config {
	return Config{Root: root, Stream: identity(name), Limit: segments * blockLen}
}

func fill(t *testing.T, cfg Config, spans ...Span) *Archive {
	t.Helper()
	a := must(Open(cfg))
	for seq := range Spans(spans).Numbers {
		if err := a.Put(segment(cfg.Stream.Name, seq)); err != nil {
			t.Fatal(err)
		}
	}
	return a
}

func holds(source Source, want ...Span) bool {
	return slices.Equal(must(source.Held(context.Background(), All)), want)
}

func wantHeld(t *testing.T, source Source, want ...Span) {
	t.Helper()
	if !holds(source, want...) {
		t.Fatalf("it holds %v, want %v", must(source.Held(t.Context(), All)), want)
	}
	for seq := range Spans(want).Numbers {
		if _, err := source.Read(t.Context(), seq); err != nil {
			t.Fatal(err)
		}
	}
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for limit := time.Now().Add(time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("gave up waiting until " + what)
		}
	}
}

// run starts an archivist, and wakes it often.
func run(t *testing.T, cfg Config, ledger, members Source) *Archivist {
	k := NewArchivist(cfg, ledger, members)
	var running sync.WaitGroup
	running.Go(func() { k.Run(t.Context()) })
	running.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			k.Wake()
		}
	})
	t.Cleanup(running.Wait)
	return k
}

func sizeOf(root string) (size int64) {
	filepath.WalkDir(root, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			size += blockLen
		}
		return nil
	})
	return size
}

func TestSpansAgreeWithAPlainSet(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var a, b Spans
		var inA, inB [42]bool
		for range rng.IntN(60) {
			i, j := 1+rng.Uint32N(40), 1+rng.Uint32N(40)
			a.Add(i)
			b.Add(j)
			inA[i], inB[j] = true, true
		}
		bounds := Span{rng.Uint32N(42), rng.Uint32N(42)}
		both, rest, part := unite(slices.Concat(a, b)), a.Without(b), a.Within(bounds)
		for seq := range uint32(42) {
			if a.Has(seq) != inA[seq] || both.Has(seq) != (inA[seq] || inB[seq]) || rest.Has(seq) != (inA[seq] && !inB[seq]) || part.Has(seq) != (inA[seq] && bounds.First <= seq && seq <= bounds.Last) {
				t.Fatalf("%d is wrong, in %v and %v", seq, a, b)
			}
		}
		for i, seq := range slices.Collect(a.Numbers) {
			if a.At(i) != seq || !slices.Equal(unite(slices.Clone(a)), a) {
				t.Fatalf("%v is not in order, or its spans touch", a)
			}
		}
	}
}

func TestTheLimitTakesTheOldestOfAnyBroadcastAndNobodyElsesFiles(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	semi := fill(t, config(root, "semi", 10), Span{997, 1002})
	notes := filepath.Join(filepath.Dir(semi.file(997)), "997.segment")
	must(0, os.WriteFile(notes, nil, 0o600))
	final := fill(t, config(root, "final", 10), Span{1, 8})
	wantHeld(t, semi.Folder, Span{1001, 1002})
	wantHeld(t, final, Span{1, 8})

	final = fill(t, config(root, "final", 10), Span{9, 15}, Span{2, 2})
	wantHeld(t, semi.Folder)
	wantHeld(t, final, Span{6, 15})
	wantHeld(t, final.Folder, Span{6, 15})
	if _, err := os.Stat(notes); err != nil || final.Status().Bytes != 10*blockLen {
		t.Errorf("it counts %d bytes (%v)", final.Status().Bytes, err)
	}
}

func TestItGivesWayAsTheDiskFillsAndResumesAfter(t *testing.T) {
	t.Parallel()
	var disk atomic.Int64 // what others have left of it
	disk.Store(100 * blockLen)
	cfg, ledger := config(t.TempDir(), "final", 1000), fill(t, config(t.TempDir(), "final", 8), Span{1, 8})
	cfg.Reserve, cfg.Free = 20*blockLen, func(string) (float64, error) { return float64(disk.Load() - sizeOf(cfg.Root)), nil }
	k := run(t, cfg, ledger, Union{})
	await(t, "all is kept", func() bool { return holds(k, Span{1, 8}) })
	disk.Store(23 * blockLen)
	await(t, "the reserve is free again, though no segment has come", func() bool { return holds(k, Span{6, 8}) })
	disk.Store(19 * blockLen)
	must(0, ledger.Put(segment("final", 9)))
	await(t, "it has no room", func() bool { return errors.Is(k.Status().Problem, ErrNoRoom) && sizeOf(cfg.Root) == 0 })
	disk.Store(100 * blockLen)
	await(t, "it has all that the ledger still has", func() bool { return holds(k, Span{2, 9}) && k.Status().Problem == nil })
}

// A write makes a folder, fills a draft, and renames that. A power cut may also undo the rename.
func TestACrashAtAnyPointIsMadeUpFromTheLedger(t *testing.T) {
	t.Parallel()
	ledger, data := fill(t, config(t.TempDir(), "final", 10), Span{999, 1001}), encode(segment("final", 1000))
	for _, written := range []int{-1, 0, 1, 500, len(data)} {
		cfg := config(t.TempDir(), "final", 10)
		before := fill(t, cfg, Span{998, 999}, Span{1001, 1001})
		if written >= 0 {
			must(0, os.WriteFile(filepath.Join(before.Path, draftFile), data[:written], 0o600))
		}
		wantHeld(t, before.Folder, Span{998, 999}, Span{1001, 1001})
		k := run(t, cfg, ledger, Union{})
		await(t, "the hole is filled", func() bool { return holds(k, Span{998, 1001}) })
		if wantHeld(t, k.Folder, Span{998, 1001}); sizeOf(cfg.Root) != 4*blockLen {
			t.Errorf("after %d bytes, something is left over", written)
		}
	}
}

func TestItCarriesOnIfTheOperatorDeletesIt(t *testing.T) {
	t.Parallel()
	cfg, ledger := config(filepath.Join(t.TempDir(), "archive"), "final", 4), fill(t, config(t.TempDir(), "final", 4), Span{1, 4})
	k := run(t, cfg, ledger, Union{})
	await(t, "all is kept", func() bool { return holds(k, Span{1, 4}) })
	must(0, os.Rename(cfg.Root, cfg.Root+".gone"))
	must(0, ledger.Put(segment("final", 5)))
	await(t, "it has what the ledger has", func() bool { return holds(k.Folder, Span{2, 5}) })
}

func served(t *testing.T, h http.Handler) Remote {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return Remote{server.Client(), server.URL, identity("final")}
}

func TestAMemberGetsWhatItMissedPastOnesThatAreFrozenOrDamaged(t *testing.T) {
	t.Parallel()
	damaged, sound := fill(t, config(t.TempDir(), "final", 100), Span{1, 9}), fill(t, config(t.TempDir(), "final", 100), Span{5, 12})
	must(0, os.Truncate(damaged.file(7), 3000))
	must(0, os.Truncate(damaged.file(4), 3000))
	frozen := served(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	others := Union{frozen, served(t, Handler(damaged)), served(t, Handler(sound))}
	members := &Members{List: func() Union { return others }}
	members.Survey(t.Context())

	k := run(t, config(t.TempDir(), "final", 10), Union{}, members)
	await(t, "it has the newest that fit", func() bool { return holds(k, Span{2, 3}, Span{5, 12}) })
	time.Sleep(200 * time.Millisecond) // in which it must not swap those for older ones
	wantHeld(t, k.Folder, Span{2, 3}, Span{5, 12})
}

func TestMalformedRequestsAreRefused(t *testing.T) {
	h := Handler(fill(t, config(t.TempDir(), "final", 10), Span{1, 1}))
	for request, want := range map[[2]string]int{
		{"GET", "1"}: 200, {"GET", "2"}: 404, {"GET", "-1"}: 400, {"GET", "99999999999"}: 400, {"GET", "..%2f..%2forigin.key"}: 400, {"DELETE", "1"}: 405,
	} {
		w := httptest.NewRecorder()
		if h.ServeHTTP(w, httptest.NewRequest(request[0], Path+request[1], nil)); w.Code != want {
			t.Errorf("%v gave %d, want %d", request, w.Code, want)
		}
	}
}

func FuzzDecode(f *testing.F) {
	genuine := encode(segment("final", 7))
	f.Add(genuine)
	f.Add(genuine[:len(genuine)-1])
	f.Add(encode(segment("final", 8)))
	f.Add(encode(segment("semi", 7)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if seg, err := decode(identity("final"), 7, data); (err == nil) != bytes.HasPrefix(data, genuine) || err == nil && !bytes.Equal(encode(seg), genuine) {
			t.Fatalf("a record of %d bytes gave %v", len(data), err)
		}
	})
}
