# base-301: an origin flooded its fallen line a second time

**Found by** tracing a seeded test that another change had flipped. [base-20](base-20.md) had recorded it, at 17 seeds of 100, as not traced.

**How it showed.** The line fell from 60 to 15 Mbps under 24 viewers who share nothing. Some skipped one to three segments, several seconds after the origin had slowed down.

**Cause.** After the cut the origin sent only the base, and receipts were prompt. So its figure leapt by half every 0.4 s, to three times the line, although it was sending no more. It then offered the upper layers.

**Fix.** The figure leaps only while 70% of it is in use. Some viewer now skips on 1 seed of 30.

**Cost.** An origin with little to send regains a tenth a second, so the page's share returns more slowly.

**Test.** `TestALineDoesNotLeapFromAFigureThatItIsNotUsing`.
