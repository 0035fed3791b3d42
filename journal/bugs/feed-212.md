# feed-212: the wrap of a transport stream's clock changed what came out

**Found by** an independent test of the feed.

**Cause.** Times were reduced to one turn, so the wrap was a jump, which each track met at another moment.

**Mend.** Both tracks are unwrapped by one reference. The frames are now the same to the byte as with no wrap.

**Test.** `TestTheClockMayWrapAtAnyMoment`.
