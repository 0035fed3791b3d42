# summary-42: a match that 0.3 restored from a backup has a short summary with no doubt

**Found by** an independent test of the operator's tools. It is open, and no fix has been tried.

**Cause.** A ledger of 0.3 did not record its jumps. Only the manifests show them.

**To try.** Search the manifests when a catalogue is first made. **Test.** `TestASummaryIsDoubtedThoughOnlyTheManifestsShowARestore`, which is expected to fail.
