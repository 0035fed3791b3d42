# outage-blame: viewers took an outage of the origin for a fault of their parents, or of their own link

**Found** by tracing the fault explorer's failures, frame by frame.

| seed | how it showed | cause | mend | test |
| --- | --- | --- | --- | --- |
| 80000260, 80000336 | A viewer left four or seven parents just as the backlog began. | It had had no block for 3 s, and no parent had offered one, which is how decoys look. | That time runs from when the stream came back. | `TestParentsAreNotBlamedForWhatAnOutageHeldBack` |
| 81001111 | A viewer began to redial 2.7 s after the crash, and 1.3 s after the restart. | A narrow download excuses a late heartbeat. | It does not once the stream has stopped. | `TestANarrowViewerGivesASilentOriginLongerOnlyWhileTheStreamRuns` |
| 81001111 | It then asked for 6,700 kbit/s down a link of 1,420, and young blocks held up the old. | An idle link was taken as evidence against its limit. | The limit stands through the outage and its backlog. | `TestALimitOfTheDownloadIsNotForgottenWhileTheStreamIsAway` |
| 80000185 | A base that needed about half of the download was never tried. | The viewer counts on 0.55 of it. | In a backlog, it counts on 0.8. | `TestANarrowDownloadTriesForABacklogThatNeedsMostOfItButNotAll` |
| 80000260 | The origin heard of three of four segments that were needed 250 ms late. | Needs were told four times a second, and the first manifest used the turn. | In a backlog, they are told every 60 ms. | `TestTheOriginHearsOfNeedsSoonerInABacklog` |

**Cost.** A viewer among decoys begins afresh up to 3 s later after each outage. That gives liars nothing new: one whose manifests were always late already had that effect.

Each gain is small. [The explorer's failures](../the-explorers-failures.md) has the numbers.
