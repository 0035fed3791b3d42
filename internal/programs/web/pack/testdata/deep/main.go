// Deep does all that makes the runtime read its tables: it grows a stack, collects garbage, recovers, and at last panics.
package main

import "runtime"

func descend(depth int, above *int) int {
	if depth == 0 {
		runtime.GC()
		return 0
	}
	here := *above + 1
	return descend(depth-1, &here) + here
}

func survive(m map[int]int) {
	defer func() { println("recovered:", recover() != nil) }()
	m[0] = 1
}

//go:noinline
func giveUp() { panic("enough") }

func main() {
	println("sum:", descend(1000, new(int)))
	survive(nil)
	giveUp()
}
