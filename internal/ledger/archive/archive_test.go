package archive

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/bubble"
	"layermesh/internal/network/programme"
)

var (
	key         = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	format      = stream.Format{Segment: 100 * time.Millisecond, Delay: time.Second, Ladder: []int{80, 160}}
	semi, final = LabelOf(identity("semi")), LabelOf(identity("final"))
)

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
	return must(stream.Sign(key, name, format, seq, time.Duration(seq)*format.Segment, [][]byte{bytes.Repeat([]byte{byte(seq)}, 1000), bytes.Repeat([]byte{2}, 2000)}))
}

func config(root, name string, segments int64) Config {
	return Config{Root: root, Current: LabelOf(identity(name)), Limit: segments * blockLen}
}

func fill(t *testing.T, cfg Config, spans ...Span) *Archive {
	return record(t, cfg, Catalogue{}, spans...)
}

func record(t *testing.T, cfg Config, c Catalogue, spans ...Span) *Archive {
	t.Helper()
	a := New(cfg)
	var all []stream.Segment
	for seq := range Spans(spans).Numbers {
		all = append(all, segment(cfg.Current.Identity().Name, seq))
	}
	if err := errors.Join(a.Learn(Inventory{cfg.Current: {Catalogue: c}}), a.Put(cfg.Current, all...)); err != nil {
		t.Fatal(err)
	}
	return a
}

func (a *Archive) file(seq uint32) string { return FolderOf(a.cfg.Root, a.cfg.Current).file(seq) }
func (a *Archive) disk() Disk             { return Disk(a.cfg.Root) }

func heldBy(source Source, label Label) Spans {
	all, _ := source.List(context.Background())
	return all[label].Held
}

func holds(source Source, want ...Span) bool { return slices.Equal(heldBy(source, final), want) }

func wantHeld(t *testing.T, source Source, label Label, want ...Span) {
	t.Helper()
	if got := heldBy(source, label); !slices.Equal(got, want) {
		t.Fatalf("of %s it holds %v, want %v", label.Identity().Name, got, want)
	}
	for seq := range Spans(want).Numbers {
		if _, err := source.Read(t.Context(), label, seq); err != nil {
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

// run starts an archivist.
func run(t *testing.T, cfg Config, ledger Source, others ...Source) *Archivist {
	return runOn(t, func() Lines { return Idle }, cfg, ledger, others...)
}

func runOn(t *testing.T, lines func() Lines, cfg Config, ledger Source, others ...Source) *Archivist {
	members := &Members{Now: func() (all []Member) {
		for i, source := range others {
			all = append(all, Member{fmt.Sprint("member", i), true, source})
		}
		return all
	}}
	k := NewArchivist(New(cfg), Sources{Ledgers: ledger, Members: members, Rate: 1e9, Lines: lines})
	var running sync.WaitGroup
	running.Go(func() { k.Run(t.Context()) })
	running.Go(func() { members.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return k
}

// simulated runs a test on a clock that passes only while everything waits.
func simulated(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	bubble.Test(t, test)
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
			if a.Has(seq) != inA[seq] || both.Has(seq) != (inA[seq] || inB[seq]) || a.Among(b).Has(seq) != (inA[seq] && inB[seq]) ||
				rest.Has(seq) != (inA[seq] && !inB[seq]) || part.Has(seq) != (inA[seq] && bounds.First <= seq && seq <= bounds.Last) {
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
	notes := filepath.Join(filepath.Dir(fill(t, config(root, "semi", 10), Span{997, 1002}).file(997)), "997.segment")
	must(0, os.WriteFile(notes, nil, 0o600))
	a := fill(t, config(root, "final", 10), Span{1, 8})
	wantHeld(t, a.disk(), semi, Span{1001, 1002})
	wantHeld(t, a, final, Span{1, 8})

	a = fill(t, config(root, "final", 10), Span{9, 15})
	must(0, a.Put(final, segment("final", 2)))
	wantHeld(t, a.disk(), semi)
	wantHeld(t, a, final, Span{6, 15})
	wantHeld(t, a.disk(), final, Span{6, 15})
	if _, err := os.Stat(notes); err != nil || a.used != 10*blockLen {
		t.Errorf("it counts %d bytes (%v)", a.used, err)
	}
}

func TestTheLimitGoesByWhenVideoWasBroadcastAndNotByItsFiles(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	later := fill(t, config(root, "final", 10), Span{101, 104})
	must(0, os.Chtimes(later.file(104), time.Unix(1, 0), time.Unix(1, 0)))
	fill(t, config(root, "semi", 10), Span{1, 4})
	fill(t, config(root, "next", 10), Span{1, 4})
	wantHeld(t, Disk(root), semi, Span{3, 4})
	wantHeld(t, Disk(root), final, Span{101, 104})
}

func TestTheLimitWarnsAndThenTakesUntitledVideoBeforeAnyMatch(t *testing.T) {
	simulated(t, func(t *testing.T) {
		root := t.TempDir()
		record(t, config(root, "semi", 10), told(4, ended(1, "Semi", 1, 4)), Span{1, 4})
		ledger := record(t, config(t.TempDir(), "final", 100), told(4), Span{1, 4})
		k := run(t, config(root, "final", 10), ledger)
		goOn := func(seq uint32, matches ...programme.Match) string {
			must(0, errors.Join(ledger.Learn(Inventory{final: {Catalogue: told(seq, matches...)}}), ledger.Put(final, segment("final", seq))))
			await(t, "it is dealt with", func() bool { return !k.Owed(seq) })
			synctest.Wait()
			return k.Status().NextToGo
		}
		if early, next := goOn(4), goOn(5); early != "" || !strings.Contains(next, "untitled") || !holds(k, Span{1, 5}) {
			t.Fatalf("it warns of %q and then of %q", early, next)
		}
		for seq := uint32(6); seq <= 12; seq++ {
			wantHeld(t, k.disk(), semi, Span{1, 4})
			if next := goOn(seq, ended(1, "", 1, 5), live(2, "Final", 6)); strings.Contains(next, "Semi") != (seq >= 11) {
				t.Errorf("after %d, it warns of %q", seq, next)
			}
		}
		time.Sleep(time.Minute) // in which it must not copy again what it has deleted
		wantHeld(t, k.disk(), semi, Span{2, 4})
		wantHeld(t, k.disk(), final, Span{6, 12})
	})
}

func TestAFullDiskCostsNoRecording(t *testing.T) {
	simulated(t, func(t *testing.T) {
		var disk atomic.Int64 // what others have left of it
		disk.Store(100 * blockLen)
		cfg, ledger := config(t.TempDir(), "final", 1000), fill(t, config(t.TempDir(), "final", 8), Span{1, 8})
		cfg.Spare, cfg.Free = 20*blockLen, func(string) (float64, error) { return float64(disk.Load() - sizeOf(cfg.Root)), nil }
		k := run(t, cfg, ledger)
		await(t, "all is kept", func() bool { return holds(k, Span{1, 8}) })
		disk.Store((8 + 20) * blockLen)
		must(0, ledger.Put(final, segment("final", 9)))
		time.Sleep(time.Minute)
		if st := k.Status(); !errors.Is(st.Problem, ErrNoRoom) || st.Backlog == 0 || !k.Owed(9) || k.Owed(8) {
			t.Errorf("with no room, it says %+v", st)
		}
		wantHeld(t, k.disk(), final, Span{1, 8})
		disk.Store((8 + 21) * blockLen)
		await(t, "it has caught up", func() bool { return holds(k, Span{1, 9}) && k.Status() == Status{Segments: 9, Bytes: 9 * blockLen} })
	})
}

// A write fills a draft, makes a folder, and renames the draft. A power cut may also undo the rename.
func TestACrashAtAnyPointIsMadeUpFromTheLedger(t *testing.T) {
	simulated(t, func(t *testing.T) {
		ledger, data := fill(t, config(t.TempDir(), "final", 10), Span{999, 1001}), encode(segment("final", 1000))
		for _, written := range []int{-1, 0, 1, 500, len(data)} {
			cfg := config(t.TempDir(), "final", 10)
			before := fill(t, cfg, Span{998, 999}, Span{1001, 1001})
			if written >= 0 {
				must(0, os.WriteFile(filepath.Join(cfg.Root, string(final), draftFile+"7"), data[:written], 0o600))
			}
			wantHeld(t, before.disk(), final, Span{998, 999}, Span{1001, 1001})
			k := run(t, cfg, ledger)
			await(t, "the hole is filled", func() bool { return holds(k, Span{998, 1001}) })
			if wantHeld(t, k.disk(), final, Span{998, 1001}); sizeOf(cfg.Root) != 4*blockLen {
				t.Errorf("after %d bytes, something is left over", written)
			}
		}
	})
}

func TestItCarriesOnIfTheOperatorDeletesIt(t *testing.T) {
	simulated(t, func(t *testing.T) {
		cfg, ledger := config(filepath.Join(t.TempDir(), "archive"), "final", 4), fill(t, config(t.TempDir(), "final", 4), Span{1, 4})
		k := run(t, cfg, ledger)
		await(t, "all is kept", func() bool { return holds(k, Span{1, 4}) })
		must(0, os.Rename(cfg.Root, cfg.Root+".gone"))
		must(0, ledger.Put(final, segment("final", 5)))
		await(t, "it has what the ledger has", func() bool { return holds(k.disk(), Span{2, 5}) })
	})
}

func TestADamagedFileIsFoundUnaskedAndReplaced(t *testing.T) {
	simulated(t, func(t *testing.T) {
		cfg := config(t.TempDir(), "final", 100)
		before := fill(t, cfg, Span{1, 9})
		for _, seq := range []uint32{2, 5, 8} {
			must(0, os.Truncate(before.file(seq), 3000))
		}
		ledger, other := fill(t, config(t.TempDir(), "final", 100), Span{7, 9}), fill(t, config(t.TempDir(), "final", 100), Span{4, 6})
		k := run(t, cfg, ledger, other)
		time.Sleep(time.Minute)
		if wantHeld(t, k, final, Span{1, 1}, Span{3, 9}); k.Status() != (Status{Segments: 8, Bytes: 9 * blockLen, Damaged: 1}) || !k.Owed(2) {
			t.Errorf("it says %+v", k.Status())
		}
		must(0, os.WriteFile(before.file(2), encode(segment("final", 2)), 0o600))
		await(t, "it sees that the operator has mended it", func() bool { return k.Status().Damaged == 0 })
	})
}

func TestABacklogOnTheSameDiskIsMovedThoughThereIsNoRoomToSpare(t *testing.T) {
	t.Parallel()
	cfg, ledger := config(t.TempDir(), "final", 100), fill(t, config(t.TempDir(), "final", 100), Span{1, 9})
	cfg.Spare, cfg.Low, cfg.Free = 2*roomToMove, 3*roomToMove, func(string) (float64, error) { return 2 * roomToMove, nil }
	k := NewArchivist(New(cfg), Sources{Ledgers: ledger, Movable: func() Inventory { return Inventory{final: {Held: Spans{{1, 6}}}} }})
	must(0, k.Learn(nil))
	if _, err := k.copyBatch(t.Context(), must(ledger.List(t.Context()))); !errors.Is(err, ErrNoRoom) || !k.Status().Low {
		t.Errorf("it says %v, and %+v", err, k.Status())
	}
	wantHeld(t, k, final, Span{1, 6})
}

func TestVideoThatALedgerCannotGiveIsReported(t *testing.T) {
	simulated(t, func(t *testing.T) {
		ledger := &fickle{Source: fill(t, config(t.TempDir(), "semi", 100), Span{1, 3})}
		ledger.stingy.Store(true)
		k := run(t, config(t.TempDir(), "final", 100), ledger)
		await(t, "it says so", func() bool { return k.Status() == Status{Stranded: 3} })
	})
}

func TestAMemberWithNoRoomDoesNotStayUnready(t *testing.T) {
	simulated(t, func(t *testing.T) {
		for _, second := range []Span{{1, 30}, {3, 30}} {
			cfg := config(t.TempDir(), "final", 100)
			cfg.Spare, cfg.Free = blockLen, func(string) (float64, error) { return 0, nil }
			holding := func(s Span) Source { return record(t, config(t.TempDir(), "final", 100), told(30), s) }
			k := run(t, cfg, holding(Span{5, 30}), holding(Span{1, 30}), holding(second))
			if time.Sleep(time.Minute); (k.Lacks() == nil) != (second.First == 1) {
				t.Errorf("with a second copy of %v, it says %v", second, k.Lacks())
			}
		}
	})
}

func TestAMemberThatIsBackInTouchIsReadyAtOnce(t *testing.T) {
	simulated(t, func(t *testing.T) {
		other := &fickle{Source: record(t, config(t.TempDir(), "final", 100), told(30), Span{1, 30})}
		k := run(t, config(t.TempDir(), "final", 100), other.Source, other)
		time.Sleep(time.Second)
		for cut := 3 * time.Second; cut < 6*time.Second; cut += 700 * time.Millisecond {
			other.silent.Store(true)
			time.Sleep(cut)
			other.silent.Store(false)
			if time.Sleep(2 * hailEvery); k.Lacks() != nil {
				t.Errorf("after a cut of %v, it says %v", cut, k.Lacks())
			}
		}
	})
}

// fickle is a member that can be made to answer nothing, or only to list what it has.
type fickle struct {
	Source
	silent, stingy atomic.Bool
}

func (f *fickle) List(ctx context.Context) (Inventory, error) {
	if f.silent.Load() {
		return nil, ErrAway
	}
	return f.Source.List(ctx)
}

func (f *fickle) Read(ctx context.Context, label Label, seq uint32) (stream.Segment, error) {
	if f.silent.Load() || f.stingy.Load() {
		return stream.Segment{}, ErrAway
	}
	return f.Source.Read(ctx, label, seq)
}

func TestABlankMemberSaysWhatItLacksUntilItHasEveryBroadcast(t *testing.T) {
	simulated(t, func(t *testing.T) {
		root, matches := t.TempDir(), told(4, ended(1, "Semi", 1, 4))
		record(t, config(root, "semi", 100), matches, Span{1, 4})
		other := &fickle{Source: record(t, config(root, "final", 100), told(30), Span{1, 30})}
		other.silent.Store(true)
		other.stingy.Store(true)
		k := run(t, config(t.TempDir(), "final", 100), record(t, config(t.TempDir(), "final", 100), told(30)), other)
		time.Sleep(5 * time.Second)
		_, unknown := k.Known()
		_, partial := k.from.Members.List(t.Context())
		if _, err := k.from.Members.Read(t.Context(), final, 1); k.Lacks() == nil || unknown == nil || partial == nil || !errors.Is(err, ErrAway) {
			t.Fatalf("it takes silence for none: %v, %v, %v, %v", k.Lacks(), unknown, partial, err)
		}
		other.silent.Store(false)
		time.Sleep(time.Minute)
		if known, err := k.Known(); k.Lacks() == nil || k.OnlyAt("member0") == nil || k.OnlyAt("") != nil || err != nil || known.Held.Len() != 30 {
			t.Fatalf("with nothing copied, it knows of %v (%v), and says %v and %v", known.Held, err, k.Lacks(), k.OnlyAt("member0"))
		}
		other.stingy.Store(false)
		await(t, "it lacks nothing", func() bool { return k.Lacks() == nil })
		wantHeld(t, k.disk(), semi, Span{1, 4})
		wantHeld(t, k.disk(), final, Span{1, 30})
		if got := listed(must(k.disk().List(t.Context()))[semi].Catalogue); got != listed(matches) || k.OnlyAt("member0") != nil {
			t.Errorf("it lists %q (%v)", got, k.OnlyAt("member0"))
		}
	})
}

// hung is a member that lists what it has, and takes for ever to read it.
type hung struct{ Source }

func (hung) Read(ctx context.Context, _ Label, _ uint32) (stream.Segment, error) {
	pause(ctx, answerWithin, nil)
	return stream.Segment{}, ErrAway
}

func TestAMemberWhoseDiskHasHungIsWaitedForOnlyOnce(t *testing.T) {
	simulated(t, func(t *testing.T) {
		other := fill(t, config(t.TempDir(), "final", 100), Span{1, 90})
		k := run(t, config(t.TempDir(), "final", 100), Union{}, hung{other}, other)
		time.Sleep(answerWithin + 5*time.Second)
		wantHeld(t, k, final, Span{1, 90})
		if began := time.Now(); must(k.from.Members.Read(t.Context(), final, 1)).Seq != 1 || time.Since(began) > 0 {
			t.Errorf("a later read took %v", time.Since(began))
		}
	})
}

func TestACopyThatHangsIsReported(t *testing.T) {
	simulated(t, func(t *testing.T) {
		k := run(t, config(t.TempDir(), "final", 100), hung{fill(t, config(t.TempDir(), "final", 100), Span{1, 3})})
		if time.Sleep(hungAfter + time.Second); k.Status().Problem == nil {
			t.Errorf("it says %+v", k.Status())
		}
	})
}

// distant is a member whose line takes a second over each segment.
type distant struct{ Source }

func (d distant) Read(ctx context.Context, label Label, seq uint32) (stream.Segment, error) {
	pause(ctx, time.Second, nil)
	return d.Source.Read(ctx, label, seq)
}

func TestCopyingGivesWayToTheLiveVideo(t *testing.T) {
	simulated(t, func(t *testing.T) {
		other := distant{fill(t, config(t.TempDir(), "final", 100), Span{1, 50})}
		for lines, want := range map[Lines]int{Behind: 0, Carrying: 10, Idle: 40} {
			k := runOn(t, func() Lines { return lines }, config(t.TempDir(), "final", 100), Union{}, other)
			if time.Sleep(40 * time.Second); k.Status().Segments > want || k.Status().Segments < want*8/10 {
				t.Errorf("it took %d s of 40 on the line, want %d", k.Status().Segments, want)
			}
		}
	})
}

func served(t *testing.T, h http.Handler) Remote {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return Remote{server.Client(), server.URL}
}

func TestAMemberGetsWhatItMissedPastOnesThatAreFrozenOrDamaged(t *testing.T) {
	t.Parallel()
	damaged, sound := fill(t, config(t.TempDir(), "final", 100), Span{1, 9}), fill(t, config(t.TempDir(), "final", 100), Span{5, 12})
	must(0, os.Truncate(damaged.file(7), 3000))
	must(0, os.Truncate(damaged.file(4), 3000))
	frozen := served(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))

	k := run(t, config(t.TempDir(), "final", 10), Union{}, frozen, served(t, Handler(damaged)), served(t, Handler(sound)))
	await(t, "it has the newest that fit", func() bool { return holds(k, Span{2, 3}, Span{5, 12}) && !k.Owed(1) })
	time.Sleep(200 * time.Millisecond) // in which it must not swap those for older ones
	wantHeld(t, k.disk(), final, Span{2, 3}, Span{5, 12})
}

func TestMalformedRequestsAreRefused(t *testing.T) {
	h, of := Handler(fill(t, config(t.TempDir(), "final", 10), Span{1, 1})), string(final)+"/"
	for request, want := range map[[2]string]int{
		{"GET", of + "1"}: 200, {"GET", of + "2"}: 404, {"GET", of + "-1"}: 400, {"GET", of + "99999999999"}: 400, {"GET", of + "..%2f..%2forigin.key"}: 400,
		{"GET", "..%2f" + of + "1"}: 400, {"GET", "final~00/1"}: 400, {"GET", string(semi) + "/1"}: 404, {"DELETE", of + "1"}: 405,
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
