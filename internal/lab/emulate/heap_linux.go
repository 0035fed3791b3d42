package emulate

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// adviseChunk is small enough that it matters little if the runtime clears one.
const adviseChunk = 32 << 20

// UseHugePages asks for huge pages under the next so many bytes of the heap,
// which cost nothing until they are used. A run spends half of its time waiting
// for memory, and with small pages most waits are two. Go has no setting for
// this, but the advice outlasts the allocation that it was given for.
func UseHugePages(bytes int) {
	var chunks [][]byte
	for ; bytes > 0; bytes -= adviseChunk {
		chunk := make([]byte, adviseChunk)
		_ = unix.Madvise(chunk, unix.MADV_HUGEPAGE) // only ever a hint
		chunks = append(chunks, chunk)
	}
	runtime.KeepAlive(chunks)
	runtime.GC()
}
