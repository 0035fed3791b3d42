//go:build !linux

package output

import (
	"io"
	"os"
)

// Elsewhere a pipe holds less than a fragment, so a player that is behind shows as a write that waits.

func widen(io.Writer) {}

func capacity(io.Writer) int { return 0 }

func holds(io.Writer) int { return 0 }

func takeBack(io.Writer, int) int { return 0 }

func look(io.Writer) (unread int, deserted bool) { return 0, false }

func writeOnly(file *os.File) *os.File { return file }

func claim(*os.File) bool { return true }
