# The cost of an arrival

**Decided.** A tracker's sockets have no writing goroutine, and viewers on the census's panel keep their sockets.
