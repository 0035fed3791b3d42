# base-12: Stray skips of real viewers on a busy machine

**Found by** the runs that were made to measure the mends.

**Showed.** Of 100 real viewers at a cover of 8.5, on a machine that was 73% busy, one of 22.8 Mbps missed two segments, and so was under 99%. At 77% busy the same viewer,
which had 93 children, skipped one between pictures of five layers. At 44% nobody skipped. [The results](../runs/release-0.2.md#what-the-mends-of-020-cost) have the three runs.

**Cause.** That process was the busiest, and handed other segments over up to 174 ms after it meant to. At 250 ms a segment is past due, and since
[time-8](time-8.md) it is then skipped. Only the timer played segments, and it waits its turn behind every frame. Late timers give the same skips in virtual time.
The real run does not prove that they were its cause.

**Mend.** Any frame that finds a segment due now plays it. And a viewer whose timer has been late hands over what it holds three times as much sooner, but never
over 0.9 of a segment early. That wears off by a millisecond a second.

**Tests.** `TestAViewerWhoseTimerWaitsBehindItsFramesSkipsNothing`, `TestAViewerThatIsOftenKeptWaitingHandsOverSoonEnoughForALongerWait`.

**Cost, and limits.** Such a viewer has up to 0.65 s less for its upper layers, and for serving others. A stall of over 250 ms that comes with no warning still costs a segment.

[The check of the promises](../runs/promises.md), also on busy cores, saw a few viewers skip once or twice just after their first picture, at a relay or on leaving the queue. The second was at a cover of 1.2,
and is [base-6](base-6.md): in the scenario `cover-1.25`, a quarter of those who leave the queue do it.

**Mended: a false start with room.** A newcomer goes back for less as its guess of the cover falls. It could show the older segments that it already held, and then skip those
that it had passed over. It now waits until they have gone by, as it did in a tight mesh. In 200 openings of `poor-crowd` there were 30 skips, and now there is one.
The test is `TestEvenWithRoomAFirstPictureDoesNotComeBeforeASegmentThatWasPassedOver`.

**Mended: just let in at a relay.** A first picture waits for a start on the next base, but that wait ran out a delay after the viewer came, which it had spent in the relay's queue. It now counts from when it is given a place (`Peer.Seat`).
`TestAViewerLetInFromARelaysQueueDoesNotSkipAfterItsFirstPicture` showed it in virtual time, with a narrow download.

The run that showed it was repeated at ec75f00, on a machine that was 85% busy. Nobody was under 99%.
