# feed-201: passthrough damaged a picture that spanned two PES packets

**Found by** an independent test of the feed.

**Cause.** A packet with no time was dropped.

**Mend.** Pictures are found by their units. See [what-the-bytes-mean](../what-the-bytes-mean.md).

**Test.** `TestAStreamIsTheSameHoweverItIsCutIntoPacketsAndSegments`.
