# feed-205: a splice in MP4 segments came three times if repeated, and never if late

**Found by** an independent test of the feed.

**Cause.** The rules for both were only in the reader of MPEG-TS.

**Mend.** They are in the queue that both readers fill.

**Test.** `TestASpliceInCMAFComesOnceThoughItIsLateOrOutlastsItsTime`.
