# base-9: A small origin collapses under its own tracker

**Open.** An origin of 1.2 Mbps keeps half of 150 newcomers waiting for up to 31 s. One of 0.93 Mbps with 288 viewers never recovers, and one segment goes unreported (K17).

**Cause.** Introductions and handshakes share the uplink with the video: see [small origins](small-origins.md). A tracker on another machine avoids it.

The unreported segment is no fault of its own. Nine Hellos in ten go unanswered, and a viewer gets no frame from anyone for over a minute. It reports each deadline
on time as `missed`, but has no word from which to number the skips.

**Tried.** Nothing beyond what that entry has.

**Tests.** `TestSimulatedSmallOriginLetsACrowdIn` and `TestSimulatedSmallOriginRecoversFromACrowd`, which are expected to fail.
