//go:build !unix

package httpd

import "math"

func fileLimit() int { return math.MaxInt32 }
