// Package xp has the switches and counters of a trial. It never lands.
package xp

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// K returns a switch from $X.
func K(name string, usual float64) float64 {
	for _, kv := range strings.Split(os.Getenv("X"), ",") {
		if k, v, _ := strings.Cut(kv, "="); k == name {
			f, err := strconv.ParseFloat(v, 64)
			if err != nil {
				return 1
			}
			return f
		}
	}
	return usual
}

// Ms is K for a time.
func Ms(name string, usual float64) time.Duration { return time.Duration(K(name, usual) * 1e6) }

// Counter counts something.
type Counter struct {
	Name string
	atomic.Int64
}

// All is every counter.
var All []*Counter

// C makes one.
func C(name string) *Counter {
	c := &Counter{Name: name}
	All = append(All, c)
	return c
}

// Ages has each block's at each viewer. Runs use one core.
var Ages = map[[2]int][]time.Duration{}
