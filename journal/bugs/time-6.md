# time-6: no picture far from a tracker, or long after losing it

*Superseded in part: a viewer [no longer keeps time by manifests](../one-clock.md).*

**Found by** the independent review of f5c650e.

**How it showed.** A viewer whose round trip was over a segment never had a picture, and one that no tracker answered lost it after 88 minutes.

**Cause.** It played only at a moment that was surely neither late nor over a segment early, and such bounds leave none.

**Mend.** It now plays by its later bound, which is never late, and early by about as long as its Hello took. It does so if the bounds were once
close, or if three answers bear them out. A queue that is filling or draining does not pass for distance. This supersedes the price in
[clock-sync](../clock-sync.md).

Three more causes turned up.

- **A newcomer's own handshakes** filled an uplink of under 100 kbit/s, and held up every Hello after the first, which had paid for a handshake itself. It played 0.4 s early.
  Now, if the first answer took over 250 ms, the second Hello leaves ahead of the dials. In 16 seeds, 26 to 258 pictures were early in each, and now none is.
- **A far browser gave up its handshakes.** It began more after 0.8 s, and once there were 16, each new one ended the oldest, which was nearly done. A handshake now has
  eight round trips, and the hurry to a first picture is longer by those that joining takes. At 0.5 to 0.9 s, about 9 of 60 viewers were under 99%, and now under one is, on average.
- **Drift** parted the bounds by half of the delay in five and a half hours with no tracker. Now, once it has added a tenth of the delay, the viewer takes the promptest of
  each 256 manifests to be no older than such were before. The later bound falls no faster than a clock can drift.

**Tests.** `TestSimulatedViewersFarFromTheTrackerGetTheBase`, `TestSimulatedBrowsersFarFromEveryoneGetTheBase`, `TestSimulatedSlowUplinksPlayNoMoreThanAShortSegmentEarly`,
`TestAViewerCanPlayAllDayWithNoTracker`, `TestOnAnyPathToTheTrackerAViewerPlaysOnTimeOrSaysWhyItCannot`, `TestAQueueThatFillsOrDrainsOnTheWayThereIsNotTakenForDistance`.

**Cost, and limits.** One more Hello from many newcomers on WebRTC. Bounds over half of the delay apart give no picture: at the default, that is a round trip of 4 s.
A first picture takes a browser some 13 round trips, which is over 10 s from about 0.8 s. One far browser in ten still skips a segment or two just after it.

After two hours with no tracker the later bound is a reckoning, and no longer a proof. Pictures are 0.9 s early, or up to twice that if the
viewer's clock is fast. A viewer with such bounds has only a tenth of a segment's room for a late timer.

**Mended: slower manifests passed for drift.** If they stayed a second slower for hours, or only 300 ms where the viewer's clock is slow, pictures became late. A change of over 150 ms
from one run to the next is no drift, and now counts towards their age. The test is `TestWithNoTrackerManifestsThatBecomeSlowerMakeNoPictureLate`. See also [test-7](test-7.md).

**Open: manifests that creep.** Those that become slower by a part in 10,000 arrive at the same readings as they would on a clock that is as fast. So the viewer must in the end be late in the one
case, or lose its picture in the other. The second is far more common, so it keeps playing. `TestWithNoTrackerManifestsThatCreepSlowerMakeNoPictureLate` is expected to fail.

**Open: the farthest browsers.** The 12 seeds that the mend was made on had nobody under 99%. Of 12 fresh ones, after other changes to the core, five had one to three.
The first picture comes 9 to 12 s after joining, about when it is first owed, and some then skip one or two of the next seven segments.
Holding it until a second's worth of bases had begun to come was tried: on seeds 21 to 36, 22 viewers were under 99% where 5 had been. Only a join of under 13 round trips would leave anything in hand. `TestSimulatedEveryFarBrowserSoonHasAPicture` is expected to fail.

**Open, and no exchange of messages can mend it.** A newcomer behind a standing queue in its uplink plays as much early: `TestANewcomerBehindAStandingQueuePlaysNoMoreThanASegmentEarly`
is expected to fail. Move that queue to its download, and put its clock back by as much. Every message, manifests too, then leaves and arrives at the same
reading of its clock, so it must play at the same reading. With a queue of 2.5 s, a moment that is at most a segment early in the first case is at least 1.5 s late in the second.
The choice is between early, late and no picture, and early is the one that breaks no promise. A manifest shows only that the time is no earlier, and the doubt here is whether it is later.
