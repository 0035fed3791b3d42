# time-70: after a cut that hid two pauses, a skip was reported late

**Found by** an independent model, once, in [the full check at f6d255f](../runs/promises.md#the-full-check-at-f6d255f).

**How it showed.** A viewer was cut off for 14 s, in which the feed paused twice. It reported each deadline meanwhile, with no number. It was back 0.5 s before the deadline of the last segment before a pause of 4 s.
It then stopped those reports, and numbered the five segments that it had lost at one a second. So the last was reported 3.7 s late, which breaks B2. No picture was late.

**Cause.** The mend to [time-3](time-3.md) allowed for one pause between two known segments. Each segment between them is then due as counted on from the first, or as counted back from the second.
One that lies between two pauses is neither. It shows only if the viewer hears of the later segment, and never gets the manifest of the one between, so 21 runs that were aimed at it had missed it.

**Mend.** While such segments are unaccounted for, every deadline up to the later one is reported as `missed`. Those that would lie in a pause of which the viewer had word are left out.

**Tests.** `TestEachDeadlineIsReportedAfterACutThatHidTwoPauses` sweeps the moment of return against five feeds, and 40 deadlines went unreported before the mend.
`TestAPauseThatWasSeenHasNoDeadlinesThoughTheFirstSegmentAfterItNeverComes` holds the exception.
On real processes, seven viewers were cut off through two pauses, and had their tracker back a few seconds before their neighbours. Five reported a skip 4.5 s late, and with the mend none did.

**Cost.** Such a viewer reports more deadlines that lay in a pause, as it does while it is cut off.
