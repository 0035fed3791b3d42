# order-80: an upgrade that also began another broadcast gave out a secret link

**Found by** an independent test of the operator's tools.

**Cause.** Only the current broadcast was looked at to tell a folder of 0.1 or 0.2, and there was none.

**Fix.** A folder is old if any of its broadcasts is, and none has been converted. **Test.** `TestAnUpgradeThatBeginsAnotherBroadcastKeepsItsLinkSecret`.
