# archive-8: an export lost or mixed matches when the ledger's folder was deleted or stale

**Found by:** an independent test of real processes, which deleted `broadcasts/` as the guide says. Another made a member's disk fail, and its export of one match had two.

**Cause:** The export took the matches from the local ledger, uncommitted orders included, and the video from everywhere.

**Fix:** Each source gives a catalogue with its video, and the archive saves it. Only what is committed counts. See [the design](../the-archive-loses-nothing.md).

**Test:** `TestWhatAnEarlierBroadcastLeftInItsLedgerIsArchivedWithItsMatches`, `TestNoLedgerTakesAMatchFromTheCatalogue` and `TestAFolderTellsOnlyOfWhatIsCommitted`.
