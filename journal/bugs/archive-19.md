# archive-19: an archive whose own disk hung lost video, with no warning

**Found by:** an independent test of a single origin, which froze that disk for 35 s.

**Cause:** the loss is [archive-2](archive-2.md). Only a write that returned could report a problem.

**Fix:** a batch that has taken over 10 s is a problem, and the backlog is measured apart from the copying.

**Test:** `TestACopyThatHangsIsReported`.
