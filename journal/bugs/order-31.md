# order-31: A request that was held up aired twice after a lost disk

**Found** by a review of the known issues.

**Cause.** The log no longer knew the segment (lim-10).

**Fix.** It is refused once a later one of its feed has been offered.

**Test:** `TestARequestThatWasHeldUpIsNotAiredAgainAfterALostDisk`.
