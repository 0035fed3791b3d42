# test-7: Liars at the origin are at their test's limit

**Open.** `TestFalseNeedsWinLittleMoreThanAFairShare` allows a quarter of the origin's children 47% of its blocks, if they claim to need all that is nearly due.
On 8 of seeds 1 to 100 they get 47% or 48%, so `make test-seeds` fails. On one of those they also just pass the 30% that is allowed for the newest segment.

**Tried.** Nothing. The limit was left as it is.

**Test.** `TestFalseNeedsWinNoMoreThanThatWithLuck`, which is expected to fail.
