# time-12: a relay that was behind told of a pause

**Found by** the independent check of the promises.

**How it showed.** On real processes, a viewer in a relay's queue said `off_air` for a second or two while the broadcast went on, just after the relay had been frozen for 2.5 s.

**Cause.** An answer names the newest segment and gives the time, and a viewer takes it that nothing more had been made by then. The relay read a Hello before the manifests that
had come meanwhile, so it put a fresh time to old news. The records do not hold its answer, but the times fit that, and a test does the same.

**Mend.** A viewer dates the word by the earlier bound on the time. Unless a relay has the origin's notice of a pause, it holds that bound at just after its next segment should have been made.
That is still a true bound, and shows no pause. It has since moved to a field of its own: see [relay-21](relay-21.md).

**Tests.** `TestARelayThatIsBehindTellsNobodyOfAPause`. `TestARelaysTimeAloneIsEnoughToPlayBy` holds the other side.

**Cost, and limits.** While its next manifest was late, a relay's bounds were wider, which caused relay-21.
When the origin dies, it takes a lone tracker to say `off_air`. One of those that is frozen or cut off used to name old news too: see [time-13](time-13.md).

**A flicker in the queue.** A viewer that has had a manifest but no picture asks for news only once the next segment is overdue. So in a relay's queue it said `no_signal` for a round trip, about every 4 s.
One that has been told why it waits now keeps that reason until the segment would be due, which is as long as one with a picture has for an answer. If it really is cut off, it says `no_signal` 4.8 s later than it did,
and is `queued` all the while. The tests are `TestAViewerInARelaysQueueKeepsToOneReason` and `TestAViewerInTheQueueOfARelayThatIsGoneSaysSo`.
