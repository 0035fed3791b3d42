# time-80: viewers who are cut off together in a pause report late (open in part)

*Superseded: [a pause is now a promise](../a-pause-is-a-promise.md), which ends what was open here.*

**Found by** a model's independent test of the promises.

**How it showed.** The origin was away for 16 s. A second before its encoder's backlog ended that pause, three viewers of six lost everyone but each other. They went on saying `off_air`,
and said nothing of three to five deadlines until the cut healed, 13 to 18 s later. That breaks B2 and V3. No picture was wrong.

**Cause.** A viewer [doubts a pause](time-3.md) once its parents are silent, and these were not. So it went by its last word for a delay. Meanwhile it took every deadline up to a parent's last heartbeat to have been in the pause,
and so never reported them.

**Mended in part.** Only word of the pause settles a deadline now. Once that is stale, all since are reported. In the same case on real processes, the first came about 4 s late. It can be up to a delay.

**Cost.** A viewer whose word of a pause goes stale reports up to a delay's deadlines at once, though the pause may have gone on.

**Open.** Notices are 2 s apart, so for that long such a viewer receives just what it would in a pause, and no rule can report within a second.
Doubting the pause after 4.5 s was tried, and the core's tests of pauses passed. It was not kept. It is still late, and in a large audience a lone tracker's answers are nearly that far apart, so one lost answer would change a viewer's state.

**Tests.** `TestViewersWhoAreCutOffTogetherInAPauseReportEachDeadlineWithinADelay`. `TestViewersWhoAreCutOffTogetherInAPauseReportEachDeadlineOnTime` is expected to fail.
