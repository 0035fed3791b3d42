# time-2: a step of the origin's clock made every picture late

*Superseded in part: a viewer [no longer guesses at a new clock](../one-clock.md).*

**Found by** the independent review of f5c650e.

**How it showed.** After a step of 3 s, a viewer played 2.7 s late until its next Hello, which in a large audience is 17 minutes.

**Cause.** Nothing but a tracker's answer could change the bounds, and nothing made the viewer ask.

**Mend.** Every manifest and every answer names the origin's clock. A restart keeps the name if the machine has not been booted since. When the newest
manifest names another clock than the bounds are on, the viewer asks, and ignores a tracker that still names the old one. A whole audience takes long to answer, so
meanwhile it plays on, as if the step might be half a second, or as much as the new manifests are sooner than the old.
That margin comes in gradually: all at once, it made a real viewer skip the segment that it was about to play.

The origin also signs no manifest over a delay and a segment before it is due. One that comes sooner refutes the bounds, and nothing is played until the next answer.

If it is the viewer's own clock that has stood still, most of its parents' adverts seem to have come quicker than ever. From 100 ms, that makes it ask too.

**Tried first.** Watching how soon manifests come. That took 16 segments, missed any step under 350 ms, and caused [time-11](time-11.md).

**Tests.** `TestNoPictureIsLateAfterASmallStepOfTheOriginsClock`, `TestAViewerPlaysOnAndIsNotLateWhileItWaitsToHearOfTheOriginsNewClock`,
`TestAnotherClockThatTellsTheSameTimeCostsNoPicture`, `TestATrackerThatIsStillOnTheOldClockIsNotBelieved`, `TestAViewerNoticesThatItsOwnClockHasStoodStill`, and the rest of `clock_step_test.go`.

**Cost, and limits.** Four bytes in a manifest, a Hello and an Introduction. A saved segment that is announced again on another clock has a second manifest, for the same video.
What plays between the step and the first manifest after it is by the old clock, as it was signed.

**Mended: a frozen virtual machine.** The rules about pace had also noticed an origin whose clock stood still, and without them viewers stayed as much early.
The origin now takes another name if its encoder's reckoning of the clock leaps 100 ms ahead, or its time service steps or slews the wall clock by as much.
It does so at most once a minute, since each name draws a Hello from everyone. So a slew of over 0.5% can make pictures late between two names. The tests are
`TestAnOriginThatWasFrozenGivesItsClockAnotherName` and `TestWhatGivesTheClockAnotherName`. A real origin was made to lose 1.3 s, with a lone tracker and a relay.
In two runs, both viewers were right again within 8 s and skipped nothing. One said `clock_unsure` for a second. In each run one child of the origin then fell to the base, once for
over 50 s, taking its download for 450 kbit/s. That was [base-16](base-16.md).

**Mended: early after a backlog.** The first mend caused this, and `make audit` found it in `match`. An origin restarted, and soon came back again on an empty disk, with a new name
for a clock that had not moved. Five viewers of 21 played a segment 1.2 s early, and skipped the next up to 1.9 s before it was due. New manifests were compared with an average of the
last eight, which the first restart's backlog had dragged down by seconds. Now a late manifest lowers that mark by a hundredth of a segment at most, and a prompt one raises it half way.
Going by the very promptest was tried, but one that came 0.8 s sooner than the rest then hid half of a real step.
Also, the margin no longer brings a skip, or a report of a missed deadline, over a segment forward. The tests are `TestABacklogDoesNotMakeTheNextClockSeemAhead` and `TestNoSkipIsEarlyOnAGuessAtTheOriginsNewClock`.

That has a cost until a tracker answers. After a real step of over a second, a skip is reported late by the excess. If manifests had slowed in the last minute or so, a real step is
underestimated by what is left of the difference. And an encoder that has lagged for minutes, and catches up just as the name changes, still looks like a step: pictures are as much early.
If that is over 1.9 s, a skip can be early too, since it must come before the next picture. `TestNoPictureIsEarlyWhenAnEncoderCatchesUpJustAsTheClockIsRenamed` is expected to fail.
No rule for the viewer can mend that, since both cases bring the same manifests at the same readings, and to guess the other way makes pictures late.
A time of signing in each manifest would tell them apart, and was tried, in four spare bits. But a segment that is handed over again, or read back after a restart, then gets another manifest each time, and
over a dozen of the publisher's tests failed with "signed twice". That one number has one manifest on one clock is what they check reuse by, and is worth more. Nor would it help where the mesh has lagged, and not the encoder. So it was taken out.

**Mended: frozen, encoder and all.** Nothing on the machine shows that until its time service acts, but a lone tracker's pongs do. Each bounds how far that clock is ahead of the origin's, and the origin takes another name
when it is 100 ms further ahead than it can have been. No delay can feign that. The tests are `TestALoneTrackersClockShowsTheOriginThatItWasFrozen` and `TestOnlyTimeThatTheOriginLosesMakesATrackersClockLeap`.
The cost is that a false tracker can draw a Hello from everyone once a minute, and a freeze of under 100 ms and a round trip goes unseen.

**Mended: frozen, with no lone tracker.** The origin's children have clocks too. To each, its next block seems to have been sent before it was asked for, and it says so with a spare bit of its next Request.
The origin takes another name when over two thirds of them have within 15 s, with no source counting for more than its part. The first try kept that reckoning with the link, and failed on real processes:
children give the origin up after a short silence, and dial it again. With that mended, a real origin that lost 1.3 s took a new name 0.2 s later.
The tests are `TestAnOriginsChildrenShowItThatItWasFrozen` and `TestOnlyMostChildrenTogetherCanTellTheOriginThatItStoodStill`.
The cost is that liars who hold two thirds of the origin's places, from many sources, can draw a Hello from everyone once a minute. An origin that restarts on a clock that is behind, or whose children come back one by one, may take one name more than it needs.

**Open.** If a third of the children are silent about a freeze, and there is no lone tracker elsewhere, the origin keeps its name. Viewers are early by as much: until the time service acts or their next Hello, or from about 2 s until
a manifest seems overdue. `TestNoPictureIsEarlyAfterAFreezeThatTheOriginCannotSee` is expected to fail. To a viewer it looks like a late encoder, and going by that was tried: see [time-11](time-11.md).
