// Package trial has switches for a study: X=name,name=number.
package trial

import (
	"os"
	"strconv"
	"strings"
)

// Get returns a switch, or its default.
func Get(name string, usual float64) float64 {
	for _, s := range strings.Split(os.Getenv("X"), ",") {
		if k, v, has := strings.Cut(s, "="); k == name {
			if !has {
				return 1
			}
			x, _ := strconv.ParseFloat(v, 64)
			return x
		}
	}
	return usual
}

// On reports whether one is set.
func On(name string) bool { return Get(name, 0) != 0 }
