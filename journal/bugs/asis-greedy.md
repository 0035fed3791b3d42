# asis-greedy: a rendition that could not be shared was fetched without end, and not counted

**Found** by an independent test of the loader. One with files of over 31 MiB took 14 GB in 36 s. With its packager stopped, the encoder
made 28 requests a second.

**Cause.** A trial fetched eight files twice, and was repeated after 0.5 or 5 s. The origin counted only what it had signed.

**Fix and cost:** [a guest at the CDN](../a-guest-at-the-cdn.md). A mended CDN is noticed up to 30 s later, and a packager that returns up
to 2 s later.

**Tests:** `TestTheEncoderKeepsToItsBudgetAndCountsAllThatItTakes`.
