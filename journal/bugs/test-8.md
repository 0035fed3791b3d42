# test-8: plans of the audit overwrote each other's tallies

**Found by** the independent check of the promises, at 99f9b59.

**Showed.** The plan `both` had a gap in its numbers. Eight copies side by side failed four times, and six that each had a `/dev/shm` of their own all held.

**Cause.** An encoder keeps its tally in `/dev/shm`, under the path of its receipts. Each plan has its own `/run`, so all have the same path, but they shared `/dev/shm`.
An encoder that finds another's tally rightly distrusts its receipt, and the origin jumps. So would two in containers that share `/dev/shm` and that path: a gap, and never a reuse.

**Mended.** Each plan's processes keep it in their own `/run`. No check or limit changed.

**Test.** `make audit`, plan `both`.
