# summary-42: a match that 0.3 restored from a backup had a short summary with no doubt

**Found by** an independent test of the operator's tools.

**Cause.** A ledger of 0.3 did not record its jumps. Only the manifests show them.

**Fix.** When a catalogue is read, so is the first segment after each gap that it does not explain. A folder of 0.3 with no archive has no such trace.

**Test:** `TestASummaryIsDoubtedThoughOnlyTheManifestsShowARestore`.
