package folder

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"layermesh/internal/programs/origin/settings"
)

func TestAFolderThatMayNotBeReadIsNotCalledDamaged(t *testing.T) {
	f, result := Folder{Path: t.TempDir()}, make(chan error)
	os.WriteFile(filepath.Join(f.Path, CurrentFile), []byte("final\n"), 0)
	go func() {
		runtime.LockOSThread() // and so the thread ends with this
		unix.Setfsuid(65534)   // since root may read anything
		_, err := f.Broadcast(settings.Config{})
		result <- err
	}()
	if err := <-result; !errors.Is(err, os.ErrPermission) {
		t.Errorf("got %v", err)
	}
}
