# archive-23: an export that was cut inside a pause was short, and said "no holes"

**Found by:** an independent test of [the redesigned archive](../the-archive-loses-nothing.md).

**Cause:** Times were turned into numbers and forgotten, and a pause has no numbers.

**Fix:** The times are kept, and compared with the first and last segments.

**Test:** `TestTimeThatIsMissingAtEitherEndIsAHole`.
