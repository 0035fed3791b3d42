# time-9: viewers were told what was not so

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

**Open.** Only the words of `no_room` changed, on the page too. At a cover of 8, with strict NATs and a few liars, up to four viewers of 61 are still
queued for it. Nothing more was tried. `TestSimulatedViewersAreNotToldThatARichMeshHasNoRoom` is expected to fail.
