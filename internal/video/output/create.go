package output

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// File is where a result is written: a new file, an empty one, a named pipe or a device.
type File struct {
	*os.File
	begun bool
	path  string // as it was asked for
	part  int    // its number, from 1
}

// Create opens a file, unless it has something in it. That may be the only copy of a match.
func Create(path string) (*File, error) {
	// A named pipe that is opened for reading too does not wait for its player.
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return nil, err
	}
	f := &File{File: writeOnly(file), path: path, part: 1}
	if err := checkEmpty(f.File); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// Write looks again before the first bytes, which may come long after another program's.
func (f *File) Write(b []byte) (int, error) {
	if !f.begun {
		// Two viewers of one broadcast begin at the same moment, and would both find it empty.
		if !claim(f.File) {
			return 0, fmt.Errorf("%s is being written by another program, and is left to it", f.Name())
		}
		if err := checkEmpty(f.File); err != nil {
			return 0, err
		}
		f.begun = true
	}
	return f.File.Write(b)
}

// turn closes a file on disk, and goes on in a new one beside it. After match.mp4 comes match-2.mp4, or the next number that is free.
func turn(f *File) error {
	for ext := filepath.Ext(f.path); ; {
		f.part++
		next, err := os.OpenFile(fmt.Sprintf("%s-%d%s", strings.TrimSuffix(f.path, ext), f.part, ext), os.O_WRONLY|os.O_CREATE|os.O_EXCL|os.O_APPEND, 0o666)
		if err == nil {
			f.Close()
			f.File, f.begun = next, false
		}
		if !errors.Is(err, os.ErrExist) {
			return err
		}
	}
}

func checkEmpty(f *os.File) error {
	info, err := f.Stat()
	if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
		return fmt.Errorf("%s already exists, and is left as it is", f.Name())
	}
	return err
}

// Replace writes a file for all to read, and its folder if need be. Any old one stays until the new one is whole.
func Replace(path string, data []byte) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() { // such as /dev/stdout, which must stay what it is
		return os.WriteFile(path, data, 0o644)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	f, err := os.CreateTemp(filepath.Dir(path), ".unfinished-")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(data)
	if err = errors.Join(err, f.Chmod(0o644), f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), path)
}
