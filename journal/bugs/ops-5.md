# ops-5: a certificate could expire with no order placed

**Found by** the independent review of f5c650e.

**How it showed.** That happened if the authority's advice hung, or named a time after the expiry. A saved chain that was cut short was served.

**Cause.** The advice used up the order's time, and was followed without limit. Package tls passes over a broken last block.

**Mend.** The advice has 30 s of its own, and is followed only until a sixth of the certificate's life is left. A file with anything after its last whole block is ordered afresh.

**Tests.** `TestACertificateIsRenewedInTimeWhateverTheAdvice`, `TestASavedChainThatIsCutShortIsReplaced`.

A chain that was cut exactly between two certificates still passed. So the key is now saved last, and any cut loses it (`TestASavedFileThatIsCutBetweenItsBlocksIsOfNoUse`). An older file has its key first until it is renewed.
