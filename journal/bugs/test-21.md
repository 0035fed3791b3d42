# test-21: Tests and the group's demo gave a port back before they used it

**Found** by a run of `make test`, in which something else took a port of `TestAMeshCarriesOnWithoutItsTrackers`.

**Cause.** Twelve places each chose a port by opening a socket and closing it. The system may give that port to the next socket of any process.

**Fix.** All now use `internal/network/ports`. It chooses below the system's own range, and keeps a twin port bound, which other processes that use it see.
The twins were first put from 20000 up. The browser tests count their own ports from there, and one failed on a clash.

**Test:** `TestEachIsFreeAndNobodyElseIsGivenIt`. It costs one open socket for each port.
