# time-70: after a cut that hid a pause, a skip was reported late (open)

**Found by** an independent tester, once, in [the full check at f6d255f](../results/promises.md#the-full-check-at-f6d255f).

**How it shows.** A viewer was cut off for 14 s, in which the feed paused twice. It reported each deadline meanwhile, with no number. It was back 0.5 s before the deadline of the last segment before a pause of 4 s.
It then stopped those reports, and numbered the five segments that it had lost at one a second. So the last was reported 3.7 s late, which breaks B2. No picture was late.

**Cause, by the record alone.** With no manifest for those segments, it seems to count their deadlines back from one that came after the pause.

**Tried.** Fourteen runs aimed at it, seven of them at 807c5d2, all passed. In one that was read, the numbers came as late, but each deadline had already been reported without one.

**Test.** None yet.
