# time-17: behind a proxy, a tracker still took a reset for the origin's end

**Found by** a model's independent test of the mend to [time-15](time-15.md).

**How it showed.** On real processes, the lone tracker was behind nginx. Three times a firewall cut the origin off with resets for 22 s, while it went on signing. All four viewers said `off_air`, and reported 156 skips up to 14 s late.
That breaks V3 and B2 of [the promises](../../docs/promises.md). A second run did the same. Without nginx it held.

**Cause.** nginx answers a reset by closing its socket to the tracker in the usual way, which is all that the tracker went by.

**Mend.** Only two things now mean the end, and no cut gives either:

- The origin says Bye, as it does whenever it stops in good order.
- Its own machine closes the socket. The origin names the port that it dialled from, and a tracker that sees another knows that something is between them. That needs no setting or header, so it holds for a tunnel too.

The same three cuts behind nginx now break nothing. An origin that is stopped there is `off_air`, and so is one that is killed with no proxy (real, one run each).

**Tests.** `TestATrackerBehindAProxyDoesNotTakeAResetForTheEndOfTheOrigin`, `TestATrackerBehindAProxyVouchesForAPauseOnceTheOriginHasSaidGoodbye`. They replace one of the first name that told the tracker of the end itself, and so could never have passed.

**Cost.** If the origin is killed or crashes, a tracker behind a proxy, or behind a NAT that changes the port, no longer vouches for a pause. Viewers say `no_signal` and report each deadline. That is true, but it is not the `off_air` of V5, so it joins [time-15](time-15.md).
