//go:build !linux

package output

import "io"

// Elsewhere a pipe holds less than a fragment, so a player that is behind shows as a write that waits.

func widen(io.Writer) {}

func unread(io.Writer) bool { return false }
