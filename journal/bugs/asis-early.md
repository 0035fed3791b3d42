# asis-early: the encoder left 404s in the CDN's cache

**Found** by an independent test of the loader. Behind nginx, with files half a second late, a player with no loader was refused 18 files
of 18.

**Cause.** DASH that is numbered by the clock was fetched as soon as it was due, and any missing file was asked for again every 100 ms.

**Fix and cost:** [a guest at the CDN](../a-guest-at-the-cdn.md). Such DASH is signed 2 s later, and each check may cost the packager a
request.

**Tests:** `TestTheEncoderLeavesNo404InACache`, `TestWhatCannotBeSharedIsNamed`.
