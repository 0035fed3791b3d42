package output

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"layermesh/internal/video/media"
)

// Preview records what viewers would be shown: in 1.mp4 one who has only the
// base, in 2.mp4 one who has two layers, and so on.
type Preview struct {
	files  []*File
	muxers []media.Muxer
	begun  bool
}

// NewPreview creates the files, and their folder if need be. It replaces none.
func NewPreview(dir string, layers int) (*Preview, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	p := &Preview{muxers: make([]media.Muxer, layers)}
	for j := range layers {
		file, err := Create(filepath.Join(dir, fmt.Sprint(j+1, ".mp4")))
		if err != nil {
			return nil, errors.Join(err, p.Close())
		}
		p.files = append(p.files, file)
	}
	return p, nil
}

// Add appends a segment to every file.
func (p *Preview) Add(layers [][]byte) error {
	for j, file := range p.files {
		f, err := p.muxers[j].Mux(layers[:j+1])
		if err == nil && !p.begun {
			_, err = file.Write(f.Init)
		}
		if err == nil {
			_, err = file.Write(f.Data)
		}
		if err != nil {
			return err
		}
	}
	p.begun = true
	return nil
}

// Close closes the files.
func (p *Preview) Close() (err error) {
	for _, file := range p.files {
		err = errors.Join(err, file.Close())
	}
	return err
}
