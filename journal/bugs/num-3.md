# num-3: a refused standby silenced the encoder that had the receipt

**Found by** the independent review of f5c650e.

**How it showed.** After a restart the standby asked first, the main encoder was told 410 and forgot its receipt, and 4 followed 10.

**Cause.** The floor went to whoever asked, even if it was refused.

**Mend.** Only a segment that is taken gains the floor. The receipts of those that are turned away are heard too, and an encoder never forgets one.

**Tests.** `TestStandbyDoesNotSilenceTheReceipt`, `TestStandbyDoesNotCauseAReuse`, `TestAStandbyKeepsItsReceiptAndIsOverheard`.
