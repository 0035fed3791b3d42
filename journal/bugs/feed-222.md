# feed-222: Chromium stops playing a recording where its sample rate changes (open)

**Found** by an independent test of the fix of [feed-207](feed-207.md), which caused it.

**Cause.** Chromium refuses a packet whose ADTS header differs from the file's own header.

**Not fixed.** That fix stays, because before it every player had the wrong pitch and length, and now ffmpeg has both right. A new file at each change of format would suit every player, but has no answer for `-o -`.

**Test:** `TestARecordingHoldsOnlySoundThatItsHeaderDescribes`, which is expected to fail.
