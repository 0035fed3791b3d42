# sec-42: With the default settings, page loads took all of the origin's upload

**Found by** the check of the promises.

**Showed.** Ten honest first visits a second stopped all video from an origin of 60 Mbps within 5 s. So did one address with ten downloads at a time, at 20 Mbps.

**Cause.** Seeding's reserve is three copies of the stream. It was reckoned from the settings, which by default leave the ladder to the encoder, so it was three copies of nothing. Every test had named a ladder.

**Mended.** It is reckoned from the broadcast's own ladder, once the disk or the first segment gives that, and until then from the usual one.

**Test.** `TestSeedingKeepsThreeCopiesOfTheLadderThatTheEncoderChose`.

**Cost.** Pages have 48 of the default 60 Mbps, as was always meant.
