# archive-51: an export said "no holes" though the feed was down at a match's start or end

**Found by** two independent tests, of the ledger and of the operator's tools.

**Cause.** The first and last segments were not compared with the match's own times.

**Fix.** They are. A feed that stops within a delay of `match end` is still taken for the match's end, since the programme keeps only the later of the two times.
**Test.** `TestAMatchThatHadNoFeedAtItsStartOrItsEndHasHoles`.
