# num-6: a lost disk let the format change

**Found by** the independent review of f5c650e.

**How it showed.** With other settings on a blank disk, 353 was signed again after 600, and viewers skipped for good.

**Cause.** Only the disk's label held the format.

**Mend.** Receipts now carry it, as manifests do. An origin that is shown another signs nothing, says `failing`, and names the settings.

Once it has saved a segment, it passes over the other format's numbers instead. At first it stopped then too, so anyone who had kept a manifest of an earlier
broadcast with that key and name could end this one, again after each restart.

**Tests.** `TestAManifestOfAnEarlierBroadcastCannotEndThisOne`, `TestLostDiskWithOtherSettingsIsRefused`, `TestABlankDiskKeepsTheFormatThatItIsShown`.

**Cost.** Receipts are longer, and those of 0.1 are refused.
