# time-6: no picture far from a tracker, or long after losing it

**How it showed.** A viewer whose round trip was over a segment never had a picture, and one that no tracker answered lost it after 88 minutes.

**Cause.** It played only at a moment that was surely neither late nor over a segment early, and such bounds leave none.

**Mend.** It now plays by its later bound, which is never late, and early by about as long as its Hello took. It does so if the bounds were once
close, or if three answers bear them out. A queue that is filling or draining does not pass for distance. This supersedes the price in
[clock-sync](clock-sync.md).

**Tests.** `TestSimulatedViewersFarFromTheTrackerGetTheBase`, `TestAViewerThatLosesOnlyItsTrackerKeepsThePicture`,
`TestOnAnyPathToTheTrackerAViewerPlaysOnTimeOrSaysWhyItCannot`, `TestAQueueThatFillsOrDrainsOnTheWayThereIsNotTakenForDistance`.

**Cost, and what is left.** No exchange can tell a queue that stands still from distance, so a newcomer behind one plays as much early. With no
tracker, a viewer gets earlier by 0.36 s an hour. Bounds over half of the delay apart still give no picture, since little would have arrived by then:
at the default, that is a round trip of 4 s, or five hours with no tracker.

**Open.** The queue and the five hours have expected failures: `TestANewcomerBehindAStandingQueuePlaysNoMoreThanASegmentEarly` and `TestAViewerCanPlayAllDayWithNoTracker`.
So has `far` on the WebRTC wire, in `TestSimulatedBrowsersFarFromEveryoneGetTheBase`. There a first picture takes 12 s, where 10 are allowed, and one viewer
in four skips a segment or two just after it. No later segment is missed. Nothing was tried.

A viewer with such bounds also has less room for a late timer: a tenth of a segment, and not a quarter. On busy cores one skipped 2 segments of 33 that it held.

The queue can be the viewer's own. On an uplink of 82 kbit/s, in the explorer's seed 6100271, a newcomer plays 309 ms early for 22 s, with segments of 250 ms; with ten times the uplink it does not.
Its first handshakes seem to delay its Hellos alike. Before the mend such viewers were never early, and missed more of the base. Nothing was tried, and
`TestSimulatedSlowUplinksPlayNoMoreThanAShortSegmentEarly` is expected to fail.
