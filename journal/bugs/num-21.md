# num-21: a broadcast begun by accident cost the encoder its receipt

**Found by** a model's independent test of the operator's tools.

**How it showed.** The origin's folder was lost. The services started again by themselves, on a new broadcast, before the operator could put back the key. With no viewer online, the old link could not be brought back.

**Cause.** The encoder kept one receipt for each origin's address.

**Mend.** It keeps the last receipt of eight other broadcasts too, and shows them all. The origin takes its own.

**Test.** `TestAReceiptOutlivesAnotherBroadcast`.

**Cost.** Such a receipt shows only how far the broadcast got, so [there is a gap](num-9.md).
