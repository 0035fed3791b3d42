# num-6: a lost disk let the format change

**How it showed.** With other settings on a blank disk, 353 was signed again after 600, and viewers skipped for good.

**Cause.** Only the disk's label held the format.

**Mend.** Receipts now carry it, as manifests do. An origin that is shown another signs nothing, says `failing`, and names the settings.

**Tests.** `TestLostDiskWithOtherSettingsIsRefused`, `TestABlankDiskKeepsTheFormatThatItIsShown`.

**Cost.** Receipts are longer, and those of 0.1 are refused.
