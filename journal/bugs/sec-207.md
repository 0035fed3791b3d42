# sec-207: resent video was charged to the page

**Found by** an independent test of narrow viewers, as part of [base-50](base-50.md). **Cause.** All that left by UDP beyond 1.15 times the video counted as strangers' doing.

**Mend.** Resent data is counted apart, and stays with seeding. A connection can resend only what it has earned.

**Test.** `TestResendsAreCountedApartFromWhatTheFarEndCallsFor` checks the count. No test covers the origin's subtraction of it.
