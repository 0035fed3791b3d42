# upgrade-tail: a match that ended beside a member of 0.4 lost its last segment

**Found** by `make test-upgrades`, from release 0.4 with seed 2. It failed in 2 runs of 12, and the second was read. Segment 11 was acknowledged and archived, but a member listed the match as 9 to 10.

The leader ran 0.6, the third member was down, and the match was started and ended at the member of 0.4.

**Cause.** It has not been traced. Release 0.4 ends a match at once, while a later leader goes on taking the video from before the end, so their records differ by that segment.
Which way the shorter one reaches the others is not known. In other runs the matches' numbers jumped, so the ledger had recalled a programme from the archives, where `Match.progress` ranks an abrupt end above one that is still closing.

**Open.** No fix has been tried. The test does not show it every time, so it is not marked as expected to fail.
