# test-4: `make soak` did not run

**Found by** the independent review of f5c650e.

**How it showed.** It stopped at its first sample.

**Cause.** Its probe hooked `WebAssembly.instantiateStreaming` and a segment's `fragment`, and the player had ceased to use either.

**Mended.** It hooks `instantiate` and `layermesh:shown`. It now also holds what was shown to the 99%, and fails if a tab runs dry with no skip.
