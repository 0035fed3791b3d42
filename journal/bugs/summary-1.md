# summary-1: A power cut emptied a summary's old minutes

**Found** by an independent test with XFS under a disk that loses unsynced writes. 46 minutes watched became 0.

**Cause.** A late report rewrites old minutes, and each was renamed into place with no sync.

**Fix.** Every file is synced before its rename, and a summary is saved before it is given.
Syncing each second, as first written, doubled the time of the ledger's own syncs on a disk that takes 150 ms, and the feed fell behind. So `store.Regularly` rests for 15 times as long as a save took.

**Tests:** `TestAPowerCutLeavesAMinuteAsItWasOrAsItWasSaved`, `TestRegularSavesLeaveASlowDiskMostlyFreeAndEndWithOneMore`.

**Cost.** Up to a sixteenth of the disk's time.
