# busy-2: A viewer who skipped the end of a break stayed in it

**Found by** tracing `TestAViewerWhoJoinsDuringABreakIsToldOfItOnce`, which failed on a busy host. That run's log was not kept, so this is one way in which it fails, and perhaps not the only one.

**How it showed.** With the segment of the `in` skipped, the page never told the site, whose banner stayed up for the break's planned length, or 20 minutes. `watch --json` did the same.

**Cause.** Later segments repeat the `in`, but `Latecomer` used them only to find missed starts. The test also took the break's first segment from a tab, which may have skipped it.

**Mend.** A viewer that knows of a break is told of its missed end once, with `elapsed`. The test takes segment numbers from the feed, and checks each event against what the tab showed.

**Tests.** `TestAViewerWhoSkipsTheEndOfABreakIsToldOfItOnce`, in `video/hls` and in the browser. Both failed without it.
