# sec-11: A parent drew Dismisses without end

**Found by** the independent review of f5c650e.

**Showed.** 5,000 frames of 4 bytes drew 490 kB. [The rest of this bug](sec-11-network.md) was in the transport.

**Cause.** A Request from a node that is no child was answered, and not charged.

**Mended.** It adds to the debt like any other small answer.

**Test.** `TestAParentCannotCallForDismissalsWithoutEnd`.
