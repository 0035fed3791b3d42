//go:build !linux

package output

import (
	"io"
	"os"
)

// Elsewhere a pipe holds less than a fragment, so a player that is behind shows as a write that waits.

func widen(io.Writer) {}

func look(io.Writer) (waiting, deserted bool) { return false, false }

func writeOnly(file *os.File) *os.File { return file }

func claim(*os.File) bool { return true }
