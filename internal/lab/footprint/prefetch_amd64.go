package footprint

// prefetch asks the processor for some memory, without waiting for it. Any address will do.
//
//go:noescape
func prefetch(extents []extent)
