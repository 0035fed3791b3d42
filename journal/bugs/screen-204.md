# screen-204: the quick start failed at kick-off, or flooded a stale cache

**Found by** an independent test of the page.

**How it showed.** It gave no picture, or made two requests for each second of the break.

**Cause.** It counted back from the newest segment as if there had been no break, and then asked ahead from the old segment's due time.

**Mend.** It passes over segments from before a break, and never asks more than 3 s ahead.

**Test.** `TestPreludeBeginsWithTheFirstSegmentAfterABreak`.
