//go:build !linux

package store

import (
	"errors"
	"os"
)

func nameless(string) (*os.File, error) { return nil, errors.ErrUnsupported }
func allocate(*os.File, int64) error    { return errors.ErrUnsupported }
