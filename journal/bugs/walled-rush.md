# walled-rush: in a rush, a viewer behind a strict NAT waited up to half a minute

**Found by** simulating `rtc-match-day` at its full size. One strict viewer in ten waited 11 s for a picture, and [about one in a thousand then lost it](../walled-in.md).

**Cause,** from a trace of each dial. Nearly all of the wait came before the first parent. A busy tracker gave one to three contacts a visit, of which a sixth were within reach, and the visits grew ever further apart.
It did keep a list of viewers that can be reached. But that list was of those who had served a *stranded* viewer, and most of those had merely had a bad first contact.
From the second visit running, a single contact was also an elder, whatever its NAT.

**Mend.** A Hello says whether its viewer is walled in, which the dialer already knew. Only the parent of such a viewer goes on the list. A stranded viewer is given whichever of eight from it is free soonest,
and an elder no longer takes that one's place. Liars gain nothing: they could say that they were stranded, and can now say this.

| match day's audience, simulated | waited over 20 s | longest wait, s | strict viewers who share nothing: median, 90% and 99%, s |
| --- | --- | --- | --- |
| 3,400 in 30 s at 6 Mbps, before; seed 1 | 7 | 28.0 | 4.8, 9.1, 24.4 |
| after; seeds 1 and 2 | 0 | 10.5 | 4.3, 6.8, 8.4 to 9.0 |
| 25,000 in 22 s at 60 Mbps, after; seed 1 | 0 | 14.0 | 4.6, 8.0, 10.0 |

No watcher was short in the last run, and its other classes had 9.2 to 10.0 s at the 99th percentile. The small run has no watcher short either way, so it says nothing of that loss.

We had thought that only the few on the panel could be known to be open, and that they were too few. But a panel has about 300 such, who can greet 1,000 a second between them.

**Test.** `TestInARushTheStrandedAreGivenOneThatCanBeReachedPastAStrictNAT`, `TestAViewerTellsATrackerThatItIsWalledInOnlyIfMostOfItsDialsFail`.

**Cost.** A spare bit of the Hello, and up to 256 more handshakes a second for elders. A viewer of release 0.5 puts nobody on the list, but is given those who are on it.
In 278 runs of the causes `nats`, `liars` and `rush`, nothing changed beyond chance. `nats/turned-away-takers` failed on 6 seeds of 48, against 2.

**Still open at full size.** The small runs ended before the fault begins, which is after a minute. [With 200,000](../runs/release-0.6.md#simulated), 149 watchers were short, for 929 in release 0.5.
Nearly all were behind strict NATs, and had started with too few parents. Holding their start left 34 short, but 116 then waited over 20 s. They still find parents too slowly.
