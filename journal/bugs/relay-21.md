# relay-21: after a lost disk, a relay's viewers skipped segments that they held

**Found by** a model's independent test of the mend to [relay-16](relay-16.md).

**How it showed.** On real processes, in 5 of 16 losses of the origin's disk, viewers with no UDP said `clock_unsure` for up to 3 s. They skipped up to three segments, and reported them up to 1.8 s late.
That broke R1 of [the promises](../../docs/promises.md).

**Cause.** A relay that awaits a manifest put the earlier bound of its time back, so as not to tell of a pause ([time-12](time-12.md)). That does no harm beside a viewer's own bounds.
But an origin with a new disk has a new clock, and the viewer had only those wide bounds for it.

**Mend.** A relay gives its true bounds, and the age of its word apart from them, as a lone tracker does.

**Test.** `TestANewClockCostsARelaysViewersNothingThatTheyHold`.
