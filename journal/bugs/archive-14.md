# archive-14: an export misnamed holes, left some out, or stopped at one

**Found by:** an independent test of real processes lost a whole export to one read error. The audit saw skipped numbers called "not in the archive". A reading of the code found that a pause beside a hole went unreported.

**Cause:** Only wrong bytes counted as damage, nothing recorded a jump, and time was compared only between neighbours.

**Fix:** An unreadable file is damaged. The catalogue records each jump, and the furthest number that was witnessed before it. Any time that the missing numbers do not explain is a pause.

**Test:** `TestNoHoleHidesAnother`.
