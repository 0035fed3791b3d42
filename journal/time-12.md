# time-12: a relay that was behind told of a pause

**Found by** the independent check of the promises.

**How it showed.** On real processes, a viewer in a relay's queue said `off_air` for a second or two while the broadcast went on, just after the relay had been frozen for 2.5 s.

**Cause.** An answer names the newest segment and gives the time, and a viewer takes it that nothing more had been made by then. The relay read a Hello before the manifests that
had come meanwhile, so it put a fresh time to old news. The records do not hold its answer, but the times fit that, and a test does the same.

**Mend.** A viewer dates the word by the earlier bound on the time. Unless a relay has the origin's notice of a pause, it holds that bound at just after its next segment should have been made.
That is still a true bound, and shows no pause.

**Tests.** `TestARelayThatIsBehindTellsNobodyOfAPause`. `TestARelaysTimeAloneIsEnoughToPlayBy` holds the other side.

**Cost, and limits.** While its next manifest is over 0.4 s late, a relay's bounds are wider by the excess. That matters only to a viewer with no better answer, which asks again.
When the origin dies, it takes a lone tracker to say `off_air`. One of those that is frozen or cut off still names old news, since to it that is just like an origin that is away.

**Open.** A viewer that has had a manifest but no picture asks for news only once the next segment is overdue. So in a relay's queue it says `no_signal` for a round trip, about every 4 s.
No mend was tried. `TestAViewerInARelaysQueueKeepsToOneReason` is expected to fail.
