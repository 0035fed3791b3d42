package knob

import ("os";"strconv";"fmt")

func F(name string, def float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil { return v }
	return def
}
func On(name string) bool { return F(name, 0) != 0 }
var Trace = On("TRACE")
var Who = uint64(F("WHO", 0))
func P(f string, a ...any) { fmt.Printf(f+"\n", a...) }
