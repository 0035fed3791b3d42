# feed-rate-stays: the frame rate of a feed's first ten pictures stayed for the whole match

**Found** by an independent test of the operator's tools. After a slate at 5 frames a second, a match at 50 went out at 5. The other way, a match at 15 after a slate at 60 listed 15 false holes a second.

**Cause.** The pacer chose its cadence once for each opening, and took every fourth showing of a picture for a loss.

**Fix.** A gauge reads the rate each second. The cadence changes at a segment's edge, and a new encoder takes over, with nothing lost: see [the design](../a-rate-that-changes.md). A picture that comes at the pace of the last three, up to 0.5 s apart, is no loss.
A file of 120 frames a second went out at 40, because ffmpeg's guess of 240.00001 was over a limit of 240. That is rounded now.

**What failed.** At first each new encoder had `low_delay`'s run-up, and two changes on a busy machine lost 19 s of 28. The run-up and the measure of lateness now outlast a change, and the same run lost nothing there.

A second test found that one step was enough to hide the next gap, and that a slower stretch could lower the cadence for the match after it. Both are mended.

**Tests:** `TestTheCadenceFollowsTheFeedsRate`, `TestAChangeOfCadenceHasNoRunUp`, `TestEachRateHasAConsumerOfWholeSegments`.

**Cost.** The new workers start only once the old have finished, so one segment is about 0.55 s late, and a standby may take over (feed-turn-late, open). No video was lost by that in five runs.
The first 3 or 4 s at a new rate keep the old cadence. The first three steps of a slow slate are still listed as holes.
