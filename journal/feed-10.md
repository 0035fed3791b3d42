# feed-10: One picture from the future stops the rest

**Showed.** In an FLV file, which is what RTMP carries, one picture was stamped an hour ahead. No later picture came. A live feed should be opened again after 4 s without one; that was not tried.

**Cause.** ffmpeg drops every picture with an earlier time than the last, and puts timestamps right only in a transport stream.

**Open.** The cure for sound in [feed-1](feed-1.md) gives up the first packet after a leap. For pictures that would lose each slide of a slow show, so it was not tried.
Nor does that cure hold for two packets of sound in a row, which it takes for a real leap: the picture goes on in silence. Keeping more back would only move the limit, and was not tried.

**Tests.** Failing: `TestOnePictureFromTheFutureCostsNoMore`, `TestTwoPacketsOfSoundFromTheFutureCostNoMore`.
