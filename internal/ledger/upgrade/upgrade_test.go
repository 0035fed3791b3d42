package upgrade

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/programme"
)

// The folders in testdata were written by the released programs themselves. testdata/make-folder says how.
var releases = []string{"0.1", "0.2", "0.2-chosen"}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// fixture is such a folder, in memory. Git keeps no birth of a file, so unless it is to be a copy, it gives those that the release noted.
type fixture struct {
	*store.Mem
	cfg         ledger.Config
	last        stream.Mark
	born, stamp string
}

func (f *fixture) Changed(string) string { return f.stamp }

func (f *fixture) Touch(string) error {
	f.stamp += "+"
	return nil
}

func (f *fixture) Birth(name string) string {
	if name == recordFile {
		return f.born
	}
	return f.Mem.Birth(name)
}

func load(release string) *fixture {
	f, data := &fixture{Mem: &store.Mem{}}, filepath.Join("testdata", release)
	for _, path := range must(filepath.Glob(filepath.Join(data, "broadcasts", "final", "*"))) {
		must(0, store.WriteFile(f, filepath.Base(path), must(os.ReadFile(path))))
	}
	record, _ := f.Read(recordFile)
	stamp, _ := f.Read(stampFile)
	f.born, f.stamp = parseRecord(record).born, string(stamp)

	block, _ := pem.Decode(must(os.ReadFile(filepath.Join(data, "origin.key"))))
	// The settings have no ladder, as by default, though two of the folders were begun with one.
	f.cfg = ledger.Config{Key: must(x509.ParsePKCS8PrivateKey(block.Bytes)).(ed25519.PrivateKey), Name: "final", Format: stream.Format{Segment: 500 * time.Millisecond, Delay: 2 * time.Second}}
	var answer struct {
		Seq   uint32
		DueMs int64 `json:"due_ms"`
	}
	must(0, json.Unmarshal(must(os.ReadFile(filepath.Join(data, "answer"))), &answer))
	f.last = stream.Mark{Seq: answer.Seq, Due: time.Duration(answer.DueMs) * time.Millisecond}
	return f
}

func (f *fixture) file(pattern string) string {
	names := must(f.List())
	return names[slices.IndexFunc(names, func(name string) bool { return must(filepath.Match(pattern, name)) })]
}

func layers(n uint32) [][]byte {
	return [][]byte{fmt.Appendf(nil, "base %02d", n), fmt.Appendf(nil, "top %02d", n)}
}

// origin runs a ledger on the folder, from just after the last segment was ready.
type origin struct {
	*ledger.Ledger
	disk      store.FS
	now       mesh.Time
	job       func(store.FS) error
	announced []stream.Segment
}

func (o *origin) Send(string, ledger.Lane, []byte) {}
func (o *origin) Save(job func(store.FS) error)    { o.job = job }
func (o *origin) Announce(s stream.Segment)        { o.announced = append(o.announced, s) }
func (o *origin) Notify(stream.Notice)             {}
func (o *origin) Post(stream.Bulletin)             {}

func (o *origin) settle() {
	for o.Wake(o.now); o.job != nil; o.Wake(o.now) {
		job := o.job
		o.job = nil
		o.Saved(o.now, job(o.disk))
	}
}

func (f *fixture) open() *origin {
	o := &origin{disk: f, now: f.last.Due - f.cfg.Format.Delay + f.cfg.Format.Segment}
	o.Ledger = must(ledger.Open(o.now, f.cfg, f, o, rand.New(rand.NewPCG(1, 2))))
	o.settle()
	return o
}

func (o *origin) put(n uint32) (got ledger.Receipt, err error) {
	o.Submit(o.now, ledger.Handover{Feed: "feed", Index: fmt.Sprint(n), Layers: layers(n)}, func(r ledger.Receipt, e error) { got, err = r, e })
	for o.settle(); got.Seq == 0 && err == nil; o.settle() {
		o.now += 10 * time.Millisecond
	}
	return got, err
}

// wantWhole checks that the folder goes on just as the release that wrote it would have.
func (f *fixture) wantWhole(t *testing.T) {
	t.Helper()
	o := f.open()
	var seqs []uint32
	for _, s := range o.announced {
		if seqs = append(seqs, s.Seq); !bytes.Equal(slices.Concat(s.Pieces[1:]...), slices.Concat(layers(s.Seq)...)) || !slices.Equal(s.Format.Ladder, []int{40, 80}) {
			t.Errorf("segment %d has other bytes, or the ladder %v", s.Seq, s.Format.Ladder)
		}
	}
	if len(seqs) < 3 || seqs[len(seqs)-1] != 12 {
		t.Errorf("it announced %v again", seqs)
	}
	for n := uint32(3); n <= 13; n++ {
		if got, err := o.put(n); got.Seq != n || n == 12 && got.Mark != f.last {
			t.Fatalf("the encoder's segment %d got %+v, %v", n, got, err)
		}
	}
	if names := must(f.List()); slices.ContainsFunc(names, isOld) {
		t.Errorf("old files are left among %q", names)
	}
}

// shutsOut reports whether the released programs would refuse the folder. They do if it has a label that is not their own.
func (f *fixture) shutsOut() bool { return slices.Contains(must(f.List()), "broadcast-ledger") }

func TestAWholeFolderGoesOnWithNoGap(t *testing.T) {
	for _, release := range releases {
		t.Run(release, func(t *testing.T) {
			f := load(release)
			if format, last, err := Peek(f, f.cfg); err != nil || last != f.last || !slices.Equal(format.Ladder, []int{40, 80}) || f.shutsOut() {
				t.Errorf("a look found %+v, %+v, %v", format, last, err)
			}
			for _, want := range []bool{true, false} {
				if converted, damage, err := Run(f, f.cfg); converted != want || damage != nil || err != nil || !f.shutsOut() {
					t.Fatalf("got %v, %v, %v", converted, damage, err)
				}
			}
			f.wantWhole(t)
		})
	}
}

func TestAPowerCutAtAnyStepLosesNothing(t *testing.T) {
	t.Parallel()
	for _, release := range releases {
		original := load(release)
		for step, done := 0, false; !done; step++ {
			for seed := range uint64(12) {
				f, rng := *original, rand.New(rand.NewPCG(seed, uint64(step)))
				f.Mem = original.Snapshot()
				// First the process is killed or the power fails, and then the power fails during the next try.
				for i, steps := range []int{step, rng.IntN(80)} {
					f.FailAfter(steps)
					_, _, err := Run(&f, f.cfg)
					if f.Heal(); i == 0 {
						done = err == nil && !slices.ContainsFunc(must(f.List()), isOld)
					}
					if i > 0 || seed%2 == 0 {
						f.PowerLoss(rng)
					}
					names := must(f.List())
					untouched := !slices.Contains(names, ledger.HeadFile) && !slices.ContainsFunc(must(original.List()), func(name string) bool { return !slices.Contains(names, name) })
					if !untouched && !f.shutsOut() {
						t.Fatalf("%s, cut at step %d: an old program would sign from %q", release, step, names)
					}
				}
				if _, damage, err := Run(&f, f.cfg); damage != nil || err != nil {
					t.Fatalf("%s, cut at step %d: %v, %v", release, step, damage, err)
				}
				if f.wantWhole(t); t.Failed() {
					t.Fatalf("that was %s, cut at step %d with seed %d", release, step, seed)
				}
			}
		}
	}
}

func TestAFolderThatMayHaveMissedSomethingJumps(t *testing.T) {
	for name, c := range map[string]struct {
		release string
		spoil   func(*fixture)
	}{
		"a copy of 0.1's":       {"0.1", func(f *fixture) { f.stamp = "1" }},
		"a copy of 0.2's":       {"0.2", func(f *fixture) { f.born = "1 2" }},
		"no record":             {"0.2", func(f *fixture) { f.Remove(recordFile) }},
		"a damaged record":      {"0.2", func(f *fixture) { store.WriteFile(f, recordFile, must(f.Read(recordFile))[1:]) }},
		"a backup's hard links": {"0.2", func(f *fixture) { store.WriteFile(f, recordFile, must(f.Read(recordFile)), []byte("out of date\n")) }},
	} {
		f := load(c.release)
		c.spoil(f)
		_, _, err := Run(f, f.cfg)
		o := f.open()
		o.now += time.Second
		o.Amend(o.now, ledger.Amendment{Order: &programme.Order{Action: programme.Start}}, func(error) {})
		o.settle()
		o.now += 8 * time.Second
		o.put(13) // the first may have been held up
		o.now += time.Second
		if got, refusal := o.put(14); err != nil || got.Seq <= 12+20 {
			t.Errorf("with %s, it went on after 20 segments' time with %d: %v", name, got.Seq, cmp.Or(err, refusal))
		}
	}
}

func TestWhatACrashOrADiskLeftBehindKeepsItsNumber(t *testing.T) {
	f := load("0.2")
	newest := f.file("0000000012-*")
	f.Rename(newest, newest+draftSuffix)
	store.WriteFile(f, strings.Replace(newest, "12-", "13-", 1)+draftSuffix, []byte("never announced"))
	if _, damage, err := Run(f, f.cfg); damage != nil || err != nil {
		t.Fatal(damage, err)
	}
	f.wantWhole(t)

	f = load("0.1")
	store.WriteFile(f, f.file("0000000012-*"), []byte("rot"))
	if _, damage, err := Run(f, f.cfg); err != nil || fmt.Sprint(damage) != "segment 12 is damaged" {
		t.Fatal(damage, err)
	}
	if got, err := f.open().put(13); got.Seq != 13 {
		t.Errorf("after a damaged segment 12 came %d: %v", got.Seq, err)
	}
}

func TestOtherSettingsAreRefusedByName(t *testing.T) {
	for _, release := range releases {
		for _, converted := range []bool{false, true} {
			f := load(release)
			if converted {
				Run(f, f.cfg)
			}
			before, cfg := must(f.List()), f.cfg
			cfg.Format.Delay = 4 * time.Second
			_, _, err := Peek(f, cfg)
			if Run(f, cfg); !errors.Is(err, ledger.ErrFormat) || !strings.Contains(err.Error(), "delay_ms is 4000, and must be 2000") || !slices.Equal(before, must(f.List())) {
				t.Errorf("%s: got %v, and the folder has %q", release, err, must(f.List()))
			}
			cfg = f.cfg
			cfg.Name = "semi"
			if _, _, err := Peek(f, cfg); err == nil || !strings.Contains(err.Error(), "another key or name") {
				t.Errorf("%s: under another name, got %v", release, err)
			}
		}
	}
}

func TestABlankFolderShutsOutTheOldProgramsToo(t *testing.T) {
	f := load("0.2")
	f.Mem = &store.Mem{}
	if converted, _, err := Run(f, f.cfg); converted || err != nil || !f.shutsOut() {
		t.Errorf("got %v, %v, and %q", converted, err, must(f.List()))
	}
}

func FuzzFolder(fuzz *testing.F) {
	original := load("0.2-chosen")
	for _, name := range must(original.List()) {
		fuzz.Add(name, must(original.Read(name)))
	}
	fuzz.Fuzz(func(t *testing.T, name string, data []byte) {
		f := *original
		f.Mem = original.Snapshot()
		store.WriteFile(&f, name, data)
		if converted, _, err := Run(&f, f.cfg); converted && err == nil && f.open().Status(0).Last.Seq < f.last.Seq {
			t.Error("a number was forgotten")
		}
	})
}

// tight is a folder with room for only so many files of video.
type tight struct {
	*fixture
	room int
}

func (f *tight) Create(name string) (store.File, error) {
	videos := slices.DeleteFunc(must(f.List()), func(name string) bool { return !ledger.IsVideo(name) && !strings.HasSuffix(name, ".seg") })
	if len(videos) >= f.room {
		return nil, errors.New("the disk is full")
	}
	return f.fixture.Create(name)
}

func TestAConversionNeedsRoomForOnlyOneMoreSegment(t *testing.T) {
	for _, release := range releases {
		f := &tight{load(release), 1 + len(must(filepath.Glob(filepath.Join("testdata", release, "broadcasts", "final", "*.seg"))))}
		must(0, store.WriteFile(f, "0000000001-cut-short.video")) // as release 0.3 left them
		if _, damage, err := Run(f, f.cfg); damage != nil || err != nil {
			t.Fatalf("%s: %v, %v", release, damage, err)
		}
		f.wantWhole(t)
	}
}

func TestABackupThatIsPutBackAroundTheSameLockIsNoticed(t *testing.T) {
	f := load("0.1")
	backup := f.Copy()
	for _, want := range []error{nil, ledger.ErrDoubt} {
		if _, _, err := Run(f, f.cfg); err != nil {
			t.Fatal(err)
		} else if o := f.open(); !errors.Is(o.Status(o.now).Problem, want) {
			t.Errorf("its problem is %v, and not %v", o.Status(o.now).Problem, want)
		}
		f.Mem = backup
	}
}
