# channel-off-tail: a channel that was off lost its last segment as the members were rebuilt

**Found** by an independent test of the origin. All members were killed just after they had acknowledged a segment, and before any had archived it.
The channel was turned off, and each member was rebuilt in turn. The segment was then on no disk.

**Cause.** A rebuilt member [copied the closed log](channel-rebuilt.md) and the archive, but none of the ledger's video. Nothing archives a closed ledger.

**Fix.** It first fetches each video that the log names, and any backlog that the archives lack, from whichever member has one with the right digest. It saves the log only after those,
and says `catching_up` until then. A video that no member can read is passed over.

**Cost.** A rebuilt member fetches the ledger's recent video once more for each channel that is off. The saved manifests are not copied, so that video needs the broadcast's key until it has run.

**Tests:** `TestAClosedLogOutlivesEachDiskInTurnButNotMostAtOnce`, `TestAClosedLogIsCopiedWithAllThatNoArchiveHas`.
