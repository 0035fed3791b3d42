# relay-212: a relay dropped an open break from its playlists

**Found by** an independent test of the clients.

**How it showed.** After 32 short date ranges the `SCTE35-OUT` vanished, and its end came under another ID.

**Cause.** The oldest tag made room, whether or not it had ended.

**Mend.** The one that ends first does.

**Test.** `TestAnOpenBreakOutlastsAnyNumberOfShortRanges`.
