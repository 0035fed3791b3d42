# door-put-off: a turn could be put off without limit

**Found by** the explorer, with seed 61000284. After a partition, a viewer never reached the tracker, so it neither played nor skipped a segment.

**Causes.** A turn that was put off again went to the back of the late lane. And the door was always 2 s behind: the 155 visitors who were in took all of the tracker's 0.3 Mbps,
and the 200 who had been let in never began. That was the simulator's fault. A real tracker holds those who are in to half of its upload.

**Mend.** A turn is [put off at most twice](../a-turn-for-each-viewer.md). That alone did not mend the seed. The simulated tracker now keeps to the same half, and the violation no longer shows.
**It is still open.** That tracker is kinder than the real one, and with one that drops and resends, the violation returns: see [the review](../runs/test-reviews.md#the-tests-that-were-changed-for-release-06).
The trial still loses the base, which no system could have carried.

**Test.** `TestATurnIsPutOffNoMoreThanTwice`, `TestASmallTrackerThatIsFullOfTalkersStillLetsOthersIn`.

**Cost.** In 278 runs of the causes `rush` and `restart`, only `rush/small-door` changed: it missed 8.14% of the base, from 8.13%.
