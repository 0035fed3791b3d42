# half-segment: a base of which a browser showed half counted as played

**Found** by reading [the entry that allowed it](../the-last-viewers.md). A base that was late was waited for until 30 ms before it was due.

**Looked for:** a later time at which it is still shown whole. In Chromium, every third segment was held back until so long before it was due:

| held until, ms | 30 | 80 | 120 | 160 | 200 | 250 | 400 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| segments that lost 8 to 14 frames in a row, of 30 | 6 of 6 | 0 of 5 | 0 of 5 | 5 of 5 | 0 of 5 | 0 of 5 | 4 of 5 |

So it is no matter of a threshold. It seems to go by the page's state: one that has stalled runs earlier, and asks for more than its usual 400 ms. Only the lead that it asks for is safe.

**Fix.** A running player gets a base by that lead, or the segment is skipped. Only a first picture is waited for until the last moment.

**Not built.** To hand it over and report a skip would keep the frames, but a report would then deny video that was shown.

**Cost.** A viewer loses the frames that it would have had of such a segment. `scripts/compare`, on 2,588 simulated runs, against a baseline from a few commits before:

| | before | after |
| --- | --- | --- |
| runs that failed | 535 | 571 |
| owed base that was missed, % | 0.653 | 0.671 |
| backlog that was skipped, % | 3.3 | 3.6 |
| `short-delay`: base lost after a first picture, % | 0.77 | 0.95 |
| `short-delay/parents-lost`, likewise | 0.08 | 0.21 |
| efficiency | 0.788 | 0.789 |

A base that is in hand is still counted as played if the viewer's own timer is late.

**Tests:** `TestABaseThatComesTooLateToBeShownWholeIsASkip`, `TestOnlyAFirstBaseIsWaitedForUntilTheLastMoment`.
