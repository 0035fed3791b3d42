# door-put-off: a viewer on an island never learned which segments it had skipped

**Found by** the explorer, with seed 61000284. After a partition, a viewer reported each deadline as missed, on time. But for 60 s it reached no tracker, so it never gave those skips their numbers.

**First mends.** A turn is [put off at most twice](../a-turn-for-each-viewer.md), and the simulated tracker holds those who are in to half of its upload. That only hid the violation:
with a tracker that drops and resends, as the real one does, [it came back](../runs/test-reviews.md#the-tests-that-were-changed-for-release-06).

**Causes,** from a trace of that viewer's calls.

- It never asked for a turn. Its parents had been cut off with it, and were alive, so it was calm, and a calm viewer left the door to others. At a full door, such an island stayed dark for as long as the rush lasted.
- It dialled the origin eight times a second, for ever, and each dial was a call that the door had to answer.
- The simulated door was never told how far behind its gate was, as the real one is. So it let in visits that then waited until they gave up.

**Mend.** A calm viewer takes a turn once no tracker has answered it since a segment became overdue, and a delay has passed. In a large audience it waits up to 30 s, since an outage looks the same to everyone.
A former child dials the origin ever less often after 6 s, down to once a second, and not while it waits for a turn. The simulated tracker drops and resends, and its door hears of the gate.

| the seed, with a tracker that drops and resends, at ten first timeouts from 0.2 to 1 s | violations |
| --- | --- |
| before | 5 |
| the viewer's two changes | 2 |
| the simulated door's alone, or all three | 0 |

**Test.** `TestAViewerOnAnIslandTakesATurnAtAFullDoorAndNumbersItsSkips` (0 of 112 deadlines had numbers before), `TestAFormerChildDialsTheOriginEverLessOftenAndNotWhileItWaitsForATurn`,
`TestATurnIsPutOffNoMoreThanTwice`, `TestASmallTrackerThatIsFullOfTalkersStillLetsOthersIn`.

**What is left.** A number needs evidence, since the feed may have paused. So it still comes no sooner than the viewer's turn. The deadline itself is reported on time.

**Cost.** In 213 runs of the causes `rush`, `restart`, `cut-off` and `group`, nothing changed beyond chance. After an outage of over 38 s, a child may find the origin up to 1 s later.

**Still open.** After other changes to the mesh, that seed has the violation again, by another cause. Seven viewers now ask for turns, and none is answered in the last 60 s.
At that door of 0.61 Mbps, one was told to come in 14 s, then in 22 s more, and then in 2 s. Its next three calls went unanswered or were refused, and it was sent to the back, for 35 s.
So a turn is not kept where the door admits far fewer than it planned. Why those calls failed has not been traced.
