# order-94: a lost disk published a link that an upgrade had kept secret

**Found by** an independent test of the operator's tools.

**Cause.** Only a file on that disk said that the link was secret.

**First fix, superseded by [What a restore may assume](../what-a-restore-may-assume.md).** Receipts say so too, and a blank disk gives the link to nobody until an encoder or the operator has called. If the receipts are lost as well, the guide has the operator restore that file with the key.
To keep every rebuilt origin's link secret was rejected, since it would take the bare address from all the rest.

**Test:** `TestAfterALostDiskTheLinkIsPublicOnlyIfAReceiptShowsThatItWas`.
