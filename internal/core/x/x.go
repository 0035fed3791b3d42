// Package x has the switches of an experiment, from the variable X. It is for a trial branch only.
package x

import (
	"os"
	"strconv"
	"strings"
)

// V returns a switch's value, which is 1 if it has none, and 0 if it is off.
func V(name string) float64 {
	for _, s := range strings.Split(os.Getenv("X"), ",") {
		if k, v, has := strings.Cut(s, "="); k == name {
			if f, _ := strconv.ParseFloat(v, 64); has {
				return f
			}
			return 1
		}
	}
	return 0
}

// The switches.
var (
	FC             = V("fc")
	Idle           = V("idle") > 0
	Founders       = V("founders")
	T0, TG         = V("t0"), V("tg")
	More           = V("more") > 0
	Hold           = V("hold")
	Patient        = V("patient") > 0
	N0             = V("n0")
	R0, G          = V("r0"), V("g")
	NoQuit, NoGate = V("noquit") > 0, V("nogate") > 0
	Usual          = V("usual") > 0
	Head           = V("head")
)
