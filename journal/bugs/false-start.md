# false-start: a newcomer began with nothing in hand, and was then put out

**Found by** a tally of every skip in the ramp of `rtc-tight`. The median watcher's first loss was its second segment, and lacked one block.

**Cause.** A safe start was waived after 1.15 delays, which in a rush was before any first picture. The origin's children also escaped the head start, and began on segments that hardly anyone else fetched.
The new watcher was the most junior, so the lateness that it had helped to make put it in the queue.

**Mend.** In a mesh that is not roomy, a first picture always waits for the next bases, and is never one that the viewer has left out. The head start binds all. A newcomer gives up bases that are late,
and only a cover under 1 presses on a watcher. See [the design](../a-place-before-a-picture.md).

**Tests.** `TestStories` in `playout`, `TestInATightMeshAFirstPictureIsNotOneThatTheViewerHasLeftOut`, `TestANewcomerLeavesACrowdedMeshItsFirstSegmentsEvenIfItHoldsThem`, `TestANewcomerToATightMeshGivesUpBasesThatAreLate`.

**Cost.** A later first picture in a late mesh. The design has the figures.
