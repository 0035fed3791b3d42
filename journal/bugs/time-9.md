# time-9: viewers were told what was not so

**Found by** the independent review of f5c650e.

**How it showed.** A viewer said `playing` through eight skips, or through any number that were scattered. One said that the broadcast was full at a
cover of 9. When the origin died, viewers said `no_signal` although lone trackers answered.

**Cause.** One count decided both what a viewer was told and whether it lost its place, so it was slow to act. `no_room` is a reading of the viewer's
own neighbourhood, and spoke of the whole broadcast. A lone tracker heard of a segment only at the next ping, so it named an older one than viewers
held, and seemed out of touch.

**Mend.** From the third skip in close succession, or while it skips over a fifth, a viewer says `not_receiving` until its next picture, and keeps its
place. `no_room` now says what the viewer knows: those within its reach have no upload to spare. The origin pings the trackers as it announces each
segment.

**Tests.** `TestSimulatedViewersDoNotSayThatTheyArePlayingThroughARunOfSkips`, `TestStories` in `playout`, `TestTrackersAreToldOfEachSegmentAtOnce`.

**Cost, and what is left.** The state changes more often in a mesh that is failing, and the score counts such a viewer as evicted.

**Queued in a rich mesh.** At a cover of 8, with strict NATs and a few liars, up to five viewers of 61 were queued with `no_room`. They shared nothing, and could reach only slow parents. Those truly told of a
cover of 6 to 15, too far above the viewer's own links to be believed. Now a viewer is not queued while most of its trusted parents tell of 2 or more, or did when it last had three (`peer/admission`).
Over 30 seeds, 115 such viewers became 1, which was not traced. As many as before miss some of the base there (275, against 266), and are told `not_receiving`: that is [K16](K15.md).
Having them take the mesh for roomy as well doubled the misses, since that corner of it really is short.

Liars who are most of a viewer's parents can keep it out of the queue of a full mesh. The tests are `TestSimulatedHowOftenAViewerIsToldThatARichMeshHasNoRoom` and `TestAViewerInAPoorCornerOfARichMeshIsNotQueued`.

**A flicker as the origin returns.** While the origin signs an encoder's backlog, a viewer could go from `off_air` to `no_signal` and back within 40 ms, with a `missed` line between. Real processes showed it twice.
A manifest that is long overdue ends the word of a pause, and leaves the viewer not knowing how far the origin has got. The next word names a segment that is still overdue, which is what a pause looks like.
The `missed` line was true both times: the segment for that deadline came too late, and its skip followed. The second `off_air` is what misleads.
A backlog comes faster than segments are made. So after a new manifest that is itself late, word shows a pause only if it is from a segment's time later. If the origin does stop again just then, the viewer says `no_signal` until the next word, up to 3 s more.
The test is `TestAViewersStatusDoesNotFlickerWhileTheOriginSignsItsBacklog`.
