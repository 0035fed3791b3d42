package store

import (
	"errors"
	"syscall"
	"testing"
)

func TestAReserveIsGivenUpOnlyAsItIsNeeded(t *testing.T) {
	const mb = 1 << 20
	d, err := OpenDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	if err := d.Reserve(8*mb, 1<<60); err != nil || d.reserve.size != 0 {
		t.Fatalf("with nothing to spare, it took %d bytes (%v)", d.reserve.size, err)
	} else if err := d.Reserve(8*mb, 0); errors.Is(err, errors.ErrUnsupported) {
		t.Skip("this file system cannot reserve room")
	} else if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ short, left, taken int64 }{{-2, 10, 8}, {3, 5, 5}, {6, -1, 0}} {
		left, err := d.reserve.yield(c.short * mb)
		info, _ := d.reserve.file.Stat()
		if taken := info.Sys().(*syscall.Stat_t).Blocks * 512 / mb; err != nil || left != c.left*mb || taken != c.taken {
			t.Errorf("%+v leaves %d bytes, and takes %d MB (%v)", c, left, taken, err)
		}
	}
	if names, _ := d.List(); len(names) != 1 {
		t.Errorf("a backup would copy %v", names)
	}
}
