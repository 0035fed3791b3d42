# loader-versions: Shaka 5.0 to 5.2 and video.js 8.10 never shared

**Found by** an independent review. Their states were `low_latency` and `idle`.

**Cause.** Those Shakas ask for the chunks of all that they prefetch. That video.js does not say what a request is for.

**Mend.** Shaka's configuration and manifest say whether it plays chunks. A request of video.js is for video if its playlist has the address, which also leaves its sound alone. The least versions are checked on attaching.

**Test.** `TestTheLoaderCarriesInTheLeastVersionOfEachPlayer`.
