package recall

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"layermesh/internal/network/transport"
)

const name, draft = "connections", "connections.new"

// File is where the connections are kept. It is never synced: no child waits as long as a machine takes to boot.
//
// Two processes that had one connection's keys would use the same record numbers. So only the file itself is
// taken up, and only once. The process that wrote a copy's original may still be running.
type File struct {
	Folder string
	// Birth names a file of the folder as no copy of it is named, on this machine or another. Renaming must not change it.
	Birth func(name string) string
}

type contents struct {
	Birth string
	Kept  []transport.Kept
}

// take reads the file and deletes it. Without it, children only come back more slowly.
func (f File) take() []transport.Kept {
	var c contents
	path, birth := filepath.Join(f.Folder, name), f.Birth(name)
	data, err := os.ReadFile(path)
	err = errors.Join(err, os.Remove(path), json.Unmarshal(data, &c))
	if err != nil || c.Birth != birth {
		return nil
	}
	return c.Kept
}

func (f File) save(kept []transport.Kept) error {
	path, next := filepath.Join(f.Folder, name), filepath.Join(f.Folder, draft)
	if len(kept) == 0 {
		_ = os.Remove(path) // there is usually none
		return nil
	}
	out, err := os.OpenFile(next, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	err = json.NewEncoder(out).Encode(contents{f.Birth(draft), kept})
	err = errors.Join(err, out.Close())
	if err != nil {
		return err
	}
	return os.Rename(next, path)
}
