package x

import (
	"os"
	"strconv"
	"strings"
)

var m = func() map[string]float64 {
	r := map[string]float64{}
	for _, k := range strings.Split(os.Getenv("X"), ",") {
		a, b, ok := strings.Cut(k, "=")
		v := 1.0
		if ok {
			v, _ = strconv.ParseFloat(b, 64)
		}
		r[a] = v
	}
	return r
}()

func On(k string) bool { return m[k] != 0 }
func F(k string, d float64) float64 {
	if v, ok := m[k]; ok {
		return v
	}
	return d
}
