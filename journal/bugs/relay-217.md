# relay-217: a relay that started during a break did not list it

**Found by** reading [the design of timed data](../timed-data.md).

**Cause.** A splice was only in the segment where it began. A relay that skipped that segment, or started later, lacked the tag, and gave the break's end another ID.

**Mend.** The encoder keeps the same list of ranges as a relay does, with the same code. It repeats each event, with its age in segments, for as long as any relay might list it. So one segment makes up for any gap.
A relay reads only the repeats of segments that it missed. It could otherwise list a break twice, if the encoder's count and the origin's ever differed.

That was exact only within a run. Dates jump at a discontinuity, by an amount that the encoder does not know, so a late relay counted back to another date and ID.
The origin now reads the same boxes with the same code (`hls.Marks`). When a range outlasts its run, the origin signs its date in a bulletin. Tags are replayed from the set of dated events, so the order of learning them does not matter.
A repeat that the origin has never seen began in a segment that was not broadcast. The origin dates that too, and relays guess nothing.

| option | why not |
| --- | --- |
| The encoder copies dates from its receipts into the repeats. | A standby or a restarted encoder has no receipt for the break's start. |
| The manifest carries the dates. | They would enter the ledger's state, its digests and every receipt, since a restored origin must sign the same bytes again. |
| A bulletin for every event, and no repeats. | A feed with a date range each second would keep the whole audience fetching bulletins. This way, a broadcast with no discontinuity has none. |
| Dates that do not jump. | They would fall behind the wall clock by every pause. |

At first the origin dropped a range 21 s after its end. Random stories of faults showed that a playlist spans twelve segments, and not twelve seconds, so it now counts segments. 300 such stories then agreed.

**Not done.** Reading back through the archive takes 1,200 requests for 20 minutes, and fails where [relay-216](relay-216.md) did.

**Cost.** About 110 bytes in each base for each open splice, within the 4 KiB that timed data already had.

**Tests.** `TestAServerThatStartsInABreakListsItAsTheOthersDo`, `TestABreakHasOneIDAtEveryRelayAcrossAnyDiscontinuity`, `TestABreakThatBeganInAnOutageIsListedByEveryRelay`, `TestRelaysAgreeOnRandomBreaksAndFaults` and `TestTheDateOfABreakOutlastsARestartOfTheOriginAndOfItsEncoder`.
