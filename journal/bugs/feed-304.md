# feed-304: one advert parted sound, subtitles and timed data from the picture

**Found by** an independent test of the feed.

**How it showed.** After an advert with an earlier clock, subtitles and date ranges stopped, each advert put the sound further out, and a standby lost 3 s. Ten seconds were silent after a clock went back. Packed AAC stayed early after a dropout. DASH's offsets and periods' bounds were ignored. A track that moved to a dated backup alone stayed silent or out of step.

**Cause.** Each ffmpeg, the pacer, both queues of cues and passthrough had a way of its own to close a jump. ffmpeg takes a time that is 60 s before the first for a wrap, and then corrects the next jump even with `-copyts`.

**Mend.** `video/timeline` maps every track onto one clock before a decoder sees it. See [the design](../one-timeline.md).

**Test.** `video/trials`, and the tests of `video/timeline`.

**Cost.** Sound is held for up to a second when only its own clock leaps.
