# archive-5: a damaged file was never replaced

**Found by:** an independent test of real processes, which changed one bit.

**Cause:** A file's name counted as a copy.

**Fix:** Every file is checked after a start, daily, and when it is read. One that fails is copied again. See [the design](../the-archive-loses-nothing.md).

**Test:** `TestADamagedFileIsFoundUnaskedAndReplaced`.
