//go:build !unix

package httpd

import "math"

// FileLimit returns how many files the process may have open.
func FileLimit() int { return math.MaxInt32 }
