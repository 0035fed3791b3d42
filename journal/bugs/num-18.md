# num-18: a changed bit in the record was believed

**Found by** a model's independent test of the operator's tools.

**How it showed.** One bit passed over a number. Another put the broadcast's clock 27 hours ahead.

**Cause.** The record had no digest.

**Mend.** It has one. A record that is damaged knows nothing, and the disk is then not whole.

**Test.** `TestARecordWithAnyBitChangedKnowsNothing`.

**Cost.** A folder from an earlier build counts as a copy, once.
