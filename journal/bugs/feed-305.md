# feed-305: live DASH with a short first segment never started

**Found by** an independent test of the feed.

**How it showed.** Nothing was broadcast in 36 s of a healthy feed.

**Cause.** Before a follower began, each reading was numbered by its time over its mean length, and that mean changed. So the list never seemed to grow.

**Mend.** A reading is numbered from the one that is being watched.

**Test.** `TestLiveDASHWithAShortFirstSegmentIsJoined`.

**Cost.** Nothing.
