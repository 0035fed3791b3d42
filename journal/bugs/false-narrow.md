# false-narrow: viewers took their parents' queues for a narrow download

**Found by** the same tally as [false-start](false-start.md). With the gate off, 18% of a tight rush believed that their downloads carried one or two bases, where the least was 3.75. They had four fifths of the first skips.

**Cause.** New uplinks overrate themselves, so their buffers fill and overflow. A child saw delay and loss from several at once, and set a limit of the base itself, although half of that was coming through. It could then never catch up.

**Mend.** With several parents, and a cover of 2.5 at most, a first limit needs a queue that nearly all parents' frames have met, and most of a base coming through. The share who are mistaken fell to 3%.

**Test.** `TestInATightMeshLateFramesMeanAFullLinkOnlyIfAllParentsMeetTheQueueAndTheBaseComesThrough`.

**Cost.** In such a mesh, a short buffer is found later. `narrow-download` missed no more of the base, on 121 runs.
