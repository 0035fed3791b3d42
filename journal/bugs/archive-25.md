# archive-25: the alarm outlasted a damaged file that had been put back

**Found by:** an independent test of [the redesigned archive](../the-archive-loses-nothing.md).

**Cause:** It was not read again for a day.

**Fix:** It is read again every 10 s.

**Test:** `TestADamagedFileIsFoundUnaskedAndReplaced`.
