# feed-202: passthrough lost AAC that straddled PES packets

**Found by** an independent test of the feed.

**Cause.** Each packet was parsed alone.

**Mend.** Frames are found in the whole track. See [what-the-bytes-mean](../what-the-bytes-mean.md).

**Test.** `TestAStreamIsTheSameHoweverItIsCutIntoPacketsAndSegments`.
