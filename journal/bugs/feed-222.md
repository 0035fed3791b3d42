# feed-222: Chromium stopped playing a recording where its sample rate changed

**Found by** an independent test of the fix of [feed-207](feed-207.md), which caused it.

**Cause.** Chromium refuses a packet whose ADTS header differs from the file's own header.

**Mend.** A recording goes on in a new file at each change of format.

**Test.** `TestARecordingHoldsOnlySoundThatItsHeaderDescribes`.

**Limit.** A pipe or the standard output is one stream. Chromium takes only one rate from a file, so the sound would have to be decoded, resampled and encoded again. `watch` has no codec, and writes only bytes that were signed. Those keep ADTS, as does a file in a folder where no other can be made.
