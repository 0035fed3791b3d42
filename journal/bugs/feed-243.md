# feed-243: the mends to the feed broke four ordinary sources

**Found by** an independent test of those mends.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A playlist that was cached for 20 s lost over half of its video. | At each stall the follower skipped to the present, and so threw away what would have carried it over the next. | To skip once in two minutes still lost the first burst. It now skips only if the list could not be read, or grows again within a segment. | `TestOnlyABacklogThatWouldStandIsSkipped` |
| Live DASH with a sliding `SegmentList` aired video twice. | Segments were matched by times that such a list does not keep. | Addresses are matched first. | `TestEachSegmentOfDASHComesOnceAndInOrder` |
| A manifest in ISO-8859-1 was refused. | The parser had no reader of character sets. | It has one. | The same |
| A damaged sector silently ended an FLV file. | A wrong length was read to the end. | The reader looks for the next whole tag. | `TestAnFLVFileGoesOnAfterADamagedSector` |

An encoder that starts on such a list waits for its first burst, and keeps that too: `TestACachedListIsJoinedWithEnoughToLastUntilItsNextBurst`.
