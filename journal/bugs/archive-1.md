# archive-1: a full disk, an export or a longer `history_s` deleted recorded matches

**Found by:** an independent test of real processes. Another program filled the disk for 12 s, and a match was gone. So it was after an export to the same disk, and after a restart with `history_s = 3600`.

**Cause:** The archive deleted its oldest video to keep a reserve free, and reckoned that reserve from the settings.

**Fix:** Only `archive_gb` deletes. The archive stops adding, and the ledger reserves its own room. An export checks both of the origin's disks, before and while it writes. See [the design](../the-archive-loses-nothing.md).

**Test:** `TestAFullDiskCostsNoRecording`.
