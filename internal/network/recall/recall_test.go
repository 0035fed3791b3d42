package recall

import (
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/node"
	"layermesh/internal/network/transport"
)

// family is an endpoint that keeps whatever it is given.
type family struct {
	children []transport.Kept
	closed   bool
}

func (f *family) Recall(_ mesh.Time, kept []transport.Kept) { f.children = append(f.children, kept...) }
func (f *family) Keep() []transport.Kept                    { return f.children }
func (f *family) Close()                                    { f.closed = true }
func (f *family) Leave() []transport.Kept {
	f.Close()
	return f.children
}

func fileIn(t *testing.T, folder string) File {
	dir, err := store.OpenDir(folder)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dir.Close() })
	return File{folder, dir.Birth}
}

// left returns the file of an origin that had one child.
func left(t *testing.T) File {
	f := fileIn(t, t.TempDir())
	if err := f.save([]transport.Kept{{Addr: 99}}); err != nil {
		t.Fatal(err)
	}
	return f
}

func start(t *testing.T, file File) (*Keeper, *family) {
	f, loop := new(family), node.NewLoop()
	t.Cleanup(loop.Stop)
	return Start(file, loop, f, slog.New(slog.DiscardHandler)), f
}

func TestAFileIsTakenUpOnceAndACopyOfItNever(t *testing.T) {
	original, backup := left(t), t.TempDir()
	time.Sleep(20 * time.Millisecond) // files that are made in one tick of the kernel have one time of birth
	if err := os.CopyFS(backup, os.DirFS(original.Folder)); err != nil {
		t.Fatal(err)
	}
	if copied, first, second := fileIn(t, backup).take(), original.take(), original.take(); len(copied) != 0 || len(first) != 1 || len(second) != 0 {
		t.Errorf("the copy gave %v, and the file %v and then %v", copied, first, second)
	}
}

func TestAnOriginThatIsKilledAgainAtOnceStillLeavesItsChildren(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		file := left(t)
		k, _ := start(t, file)
		defer k.Close(true)
		k.Recall()
		synctest.Wait()
		if kept := file.take(); len(kept) != 1 {
			t.Errorf("the next would find %v", kept)
		}
	})
}

func TestAnOriginThatStopsBeforeItServesLeavesTheFileAlone(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		file := left(t)
		k, _ := start(t, file)
		time.Sleep(2 * saveEvery)
		k.Close(true)
		if kept := file.take(); len(kept) != 1 {
			t.Errorf("the next would find %v", kept)
		}
	})
}

func TestAHungDiskHoldsUpNeitherJoiningNorLeavingTheMesh(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		file, thaw := left(t), make(chan struct{})
		birth := file.Birth
		file.Birth = func(name string) string {
			<-thaw
			return birth(name)
		}
		k, f := start(t, file)
		k.Recall()
		synctest.Wait()
		k.Close(false)
		close(thaw)
		<-k.done
		if !f.closed || len(f.children) != 0 {
			t.Errorf("the endpoint is %+v", f)
		}
	})
}
