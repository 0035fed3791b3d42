package output

import (
	"fmt"
	"os"
)

// File is where video is written: a new file, an empty one, a named pipe or a device.
type File struct {
	*os.File
	begun bool
}

// Create opens a file, unless it has something in it. That may be the only copy of a match.
func Create(path string) (*File, error) {
	// A named pipe that is opened for reading too does not wait for its player.
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return nil, err
	}
	f := &File{File: file}
	if err := f.checkEmpty(); err != nil {
		file.Close()
		return nil, err
	}
	return f, nil
}

// Write looks again before the first bytes, which may come long after another program's.
func (f *File) Write(b []byte) (int, error) {
	if !f.begun {
		if err := f.checkEmpty(); err != nil {
			return 0, err
		}
		f.begun = true
	}
	return f.File.Write(b)
}

func (f *File) checkEmpty() error {
	info, err := f.Stat()
	if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
		return fmt.Errorf("%s already exists, and is left as it is", f.Name())
	}
	return err
}
