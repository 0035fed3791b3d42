# test-9: a test of the ingest raced with itself

**Found by** a run of `make test`.

**How it showed.** Once, the race detector failed `TestFeedOutlastsLostRequestsLostRepliesAndALostDisk`.

**Cause.** The test's server counts requests with no lock. After one is aborted, the next comes on a new connection, in another goroutine.

**Mend.** A lock around that handler. Its faults and its check are as they were.
