# Release 0.5 at full size

## The questions

1. Do `rtc-cup-final` and `rtc-match-day` hold their targets at their own 200,000? Match day has never been run at that size on this mesh. Each run needs a machine of 32 cores to itself for over half an hour.
2. Does the release carry 200,000 on real sockets and clocks, through halftime, while whole machines and the leading origin are destroyed? [The last such run](../where-the-time-goes.md) left 1,257 viewers under 99% of the base, mostly on one stalled machine. One machine carries a twentieth of that audience in real time, so it cannot say.
3. How does the release compare with release 0.4, and with [the baseline](../00-baseline.md), on the same work?
