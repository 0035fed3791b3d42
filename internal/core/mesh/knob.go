package mesh

import (
	"fmt"
	"os"
	"strconv"
	"sync"
)

func Knob(name string, usual float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return usual
}

var dbgMu sync.Mutex
var dbg = map[string]float64{}
var On bool

func Count(k string, v float64) {
	dbgMu.Lock()
	if On {
		dbg[k] += v
	}
	dbgMu.Unlock()
}
func Dump() {
	fmt.Print("dbg")
	for _, k := range []string{"end", "beyond", "late", "seed", "unfed", "held"} {
		fmt.Printf(" %s %.3f", k, dbg[k]/dbg["all"])
	}
	for _, k := range []string{"aim", "age", "short", "nc"} {
		fmt.Printf(" %s %.2f", k, dbg[k]/dbg["n"])
	}
	fmt.Print("\ndbg busy")
	for _, k := range "0123456789" {
		fmt.Printf(" %.2f", dbg["b"+string(k)]/dbg["t"+string(k)])
	}
	for _, k := range []string{"lanes", "seeds", "kids", "cover", "est"} {
		fmt.Printf(" %s %.2f", k, dbg[k]/dbg["tn"])
	}
	fmt.Printf(" idle %.2f lateness %.2f\n", dbg["idle"]/dbg["up"], dbg["lateness"]/dbg["ln"])
}
