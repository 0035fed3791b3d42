# archive-6: damaged video was served to caches as immutable

**Found by:** an independent test of real processes. A relay and a CDN went on serving it when only good members were left.

**Cause:** The origin left the checking to viewers, and caches check nothing.

**Fix:** Each layer is checked against its manifest before it is sent. If it fails, it comes from another member. See [the design](../the-archive-loses-nothing.md).

**Test:** `FuzzPart`.
