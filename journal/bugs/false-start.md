# false-start: a newcomer began with nothing in hand, and was then put out

**Found by** a tally of every skip in the ramp of `rtc-tight`. The median watcher's first loss was its second segment, and lacked one block.

**Cause.** A safe start was waived after 1.15 delays, which in a rush was before any first picture. The origin's children also escaped the head start, and began on segments that hardly anyone else fetched.
The new watcher was the most junior, so the lateness that it had helped to make put it in the queue.

**Mend.** In a mesh that is not roomy, a first picture always waits for the next bases, and is never one that the viewer has left out. The head start binds all. A newcomer gives up bases that are late,
and only a cover under 1 presses on a watcher. See [the design](../a-place-before-a-picture.md).

**Tests.** `TestStories` in `playout`, `TestInATightMeshAFirstPictureIsNotOneThatTheViewerHasLeftOut`, `TestANewcomerLeavesACrowdedMeshItsFirstSegmentsEvenIfItHoldsThem`, `TestANewcomerToATightMeshGivesUpBasesThatAreLate`.

**Cost.** A later first picture in a late mesh. The design has the figures.

**Behind a strict NAT.** The first version waived the safe start a delay after the tracker's answer, in any roomy mesh. `rtc-match-day` at 200,000 then left 149 short, and 100 of the 167 who skipped twice had begun after 8 to 10 s.
That waiver now needs half a delay with a parent, and links that carry the base. A walled viewer goes on gathering for two delays, and not one. Small audiences show neither the fault nor a cost, beyond a second on the longest wait.

**A delay of two segments or less.** An independent test of the mesh found that the safe start then never came, in a tight mesh or on a narrow download: the next segment is hardly made when the first is due.
Such a stream now starts with its first whole base (`TestAFirstPictureDoesNotWaitForASegmentThatHasHadNoTimeToCome`). No saved scenario of ordinary video has so short a window, so no comparison had shown it.
