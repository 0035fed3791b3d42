# time-17: behind a proxy, a tracker still takes a reset for the origin's end (open)

**Found by** an independent tester of the mend to [time-15](time-15.md).

**How it showed.** On real processes, the lone tracker was behind nginx. Three times a firewall cut the origin off with resets for 22 s, while it went on signing. All four viewers said `off_air`, and reported 156 skips up to 14 s late.
That breaks V3 and B2 of [the promises](../docs/promises.md). A second run did the same. Without nginx it held.

**Cause.** nginx answers a reset by closing its socket to the tracker in the usual way, which is all that the tracker goes by.

**Test.** `TestATrackerBehindAProxyDoesNotTakeAResetForTheEndOfTheOrigin` is expected to fail. It tells the tracker of that closing itself, and runs no proxy.
